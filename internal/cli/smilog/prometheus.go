package smilog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Prometheus answers /api/v1/query_range with a matrix, whose values are in quotes:
//
//	{"status": "success", "data": {"resultType": "matrix", "result": [
//	  {"metric": {"__name__": "DCGM_FI_DEV_POWER_USAGE", "gpu": "0", "Hostname": "n1"}, "values": [[1741996800, "650.2"]]}]}}

const dcgmPower = "DCGM_FI_DEV_POWER_USAGE"

var prometheusMember = regexp.MustCompile(`"(status|resultType|metric)"\s*:`)

func startsJSON(start []byte) bool { return bytes.HasPrefix(bytes.TrimSpace(start), []byte("{")) }

// IsOtherJSON reports whether a file that starts with these bytes is JSON, but not an answer of Prometheus's.
func IsOtherJSON(start []byte) bool {
	start, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), start) // it may end within a character
	return startsJSON(start) && !prometheusMember.Match(start)
}

type series struct {
	Labels labels              `json:"metric"`
	Values [][2]jsontext.Value `json:"values"`
}

// matrix keeps the readings of each metric of power apart, since only one of them may count.
type matrix struct {
	options Options
	names   *cardNames
	readers map[string]*reader
	other   string         // some metric that is not a power
	series  map[string]int // by metric
}

func readPrometheus(text io.Reader, options Options) (*reader, error) {
	m := matrix{options: options, names: newCardNames(), readers: map[string]*reader{}, series: map[string]int{}}
	// Each series is taken as it comes and then forgotten, so that the text is never held whole.
	type taken struct{}
	var refusal error
	take := json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, _ *taken) error {
		var s series
		if err := json.UnmarshalDecode(decoder, &s); err != nil {
			return err
		}
		refusal = m.take(&s)
		return refusal
	})
	var answer struct {
		Error    string   `json:"error"`
		Warnings []string `json:"warnings"`
		Data     struct {
			Type   string  `json:"resultType"`
			Result []taken `json:"result"`
		} `json:"data"`
	}
	err := json.UnmarshalRead(text, &answer, json.WithUnmarshalers(take))
	switch {
	case refusal != nil:
		return nil, refusal
	case err != nil:
		return nil, fmt.Errorf("not one whole answer of Prometheus's query_range: %w", err)
	case answer.Error != "":
		return nil, fmt.Errorf("it holds Prometheus's refusal of the query: %.200q", answer.Error)
	case answer.Data.Type != "matrix":
		return nil, fmt.Errorf("data.resultType is %.40q and not matrix; save the answer of /api/v1/query_range", answer.Data.Type)
	case len(m.readers) == 0 && m.other != "":
		return nil, notPower(m.other)
	case len(m.readers) == 0:
		return nil, errors.New("the query found no series; check its labels and times")
	}
	best := bestMetric(slices.Collect(maps.Keys(m.readers)))
	r, left := m.readers[best], -m.series[best]
	for _, count := range m.series {
		left += count
	}
	if left > 0 {
		r.note("left out %d series of other metrics than %.80q", left, best)
	}
	for _, warning := range answer.Warnings {
		r.note("Prometheus warned: %.200q", warning)
	}
	return r, nil
}

func (m *matrix) take(s *series) error {
	metric := s.Labels.metric()
	m.series[metric]++
	if !s.Labels.isPower(m.options.Columns) {
		m.other = metric
		return nil
	}
	card, err := m.names.of(s.Labels)
	if err != nil {
		return err
	}
	r := m.readers[metric]
	if r == nil {
		r, err = newReader(Options{Unit: m.options.Unit})
		if err != nil {
			return err
		}
		r.layout, m.readers[metric] = seriesLayout(metric), r
		r.layout.powers = []power{{heading: metric}}
	}
	unquoted := func(value jsontext.Value) string { return string(bytes.Trim(value, `"`)) }
	for _, pair := range s.Values {
		at, err := r.clock.parse(unquoted(pair[0]), time.Second)
		if err == nil {
			err = r.reading(at, []string{unquoted(pair[1])}, &card)
		}
		if err != nil {
			return fmt.Errorf("the series of %.80q: %w", card.gpu, err)
		}
	}
	return nil
}
