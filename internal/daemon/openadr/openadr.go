// Package openadr reads an event of OpenADR 3.0 or 3.1 as an order to curtail. It is no client of a utility's server:
// something else fetches the event, decides that it is meant for this site, and reports back.
//
// Only IMPORT_CAPACITY_LIMIT states a bound on the draw, so other payloads are passed over. The rules for the
// intervals' times are those of section 7.3 of the OpenADR 3.1 User Guide.
package openadr

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/sosodev/duration"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

const (
	limitType = "IMPORT_CAPACITY_LIMIT"
	// A start on this date means now, or just after the interval before.
	beginningOfTime = "0001-01-01"
	// forever stands for any duration over a year, such as the standard's P9999Y.
	forever = 2 * state.MaxAhead
)

type event struct {
	ID          string `json:"id"`
	ObjectType  string `json:"objectType"`
	Name        string `json:"eventName"`
	Created     string `json:"createdDateTime"`
	Modified    string `json:"modificationDateTime"`
	Duration    string `json:"duration"`
	Period      period `json:"intervalPeriod"`
	Descriptors []struct {
		Type  string `json:"payloadType"`
		Units string `json:"units"`
	} `json:"payloadDescriptors"`
	Intervals []interval `json:"intervals"`

	// A notification has these instead.
	Operation string `json:"operation"`
	Object    *event `json:"object"`
}

type period struct {
	Start    string `json:"start"`
	Duration string `json:"duration"`
}

type interval struct {
	Period   period `json:"intervalPeriod"`
	Payloads []struct {
		Type   string `json:"type"`
		Values []any  `json:"values"`
	} `json:"payloads"`
}

// stretch is a limit for some time from an event's start. It has no watts if its interval states no limit.
type stretch struct {
	watts    site.Watts
	from, to time.Duration
}

// Order returns the order that an event, or a notification of one, amounts to. A later revision of the event replaces
// it, and one that is deleted or has no duration ends it.
func Order(text []byte) (*state.Curtail, error) {
	var whole event
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &whole); err != nil {
		return nil, fmt.Errorf("it is not the JSON of one event: %w", err)
	}
	e := cmp.Or(whole.Object, &whole)
	if kind := cmp.Or(whole.ObjectType, "EVENT"); kind != "EVENT" {
		return nil, fmt.Errorf("objectType: %.40q is not EVENT", kind)
	}
	if whole.Operation == "DELETE" && e.ID == "" {
		return nil, errors.New("object.id: a DELETE needs that of the event")
	}
	order := &state.Curtail{Key: "openadr/" + cmp.Or(e.ID, fmt.Sprintf("%x", sha256.Sum256(text))), Reason: e.Name, Revision: 1}
	modified, err := date("modificationDateTime", cmp.Or(e.Modified, e.Created))
	if err != nil {
		return nil, err
	}
	order.Revision = max(order.Revision, int64(modified))
	if whole.Operation == "DELETE" {
		order.Revision++
		if e.Modified == "" { // it ends whichever revision stands
			order.Revision = math.MaxInt64
		}
		return order, nil
	}
	order.Intervals, err = e.intervals()
	return order, err
}

func (e *event) intervals() (intervals []state.Interval, err error) {
	for _, descriptor := range e.Descriptors {
		if descriptor.Type == limitType && descriptor.Units != "" && !strings.EqualFold(descriptor.Units, "KW") {
			return nil, fmt.Errorf("payloadDescriptors: the units of %s are %.40q, and only KW is known", limitType, descriptor.Units)
		}
	}
	start, stretches, err := e.stretches()
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(stretches, func(s stretch) bool { return s.watts > 0 }) {
		return nil, fmt.Errorf("intervals: none has a payload of the type %s, and no other states a bound on the draw", limitType)
	}
	stretches, err = e.repeat(stretches)
	if err != nil {
		return nil, err
	}
	for _, s := range merged(stretches) {
		next := state.Interval{Watts: s.watts, In: s.from}
		if start != 0 {
			next.By, next.In = start.Add(s.from), 0
		}
		if s.to < forever {
			next.For = s.to - s.from
		}
		intervals = append(intervals, next)
	}
	return intervals, nil
}

// stretches returns the event's start, which is 0 for now, and a stretch for each value of each interval.
func (e *event) stretches() (start site.Time, stretches []stretch, err error) {
	start, err = date("intervalPeriod.start", e.Period.Start)
	if err != nil {
		return 0, nil, err
	}
	if len(e.Intervals) > 0 && e.Period.Start == "" && e.Intervals[0].Period.Start == "" {
		return 0, nil, errors.New("intervalPeriod.start: neither the event nor its first interval has one")
	}
	var from time.Duration
	for i := range e.Intervals {
		own, length, limits, err := e.Intervals[i].read(e.Period)
		switch {
		case err != nil:
			return 0, nil, fmt.Errorf("intervals[%d].%w", i, err)
		case own == 0:
		case i == 0:
			start = own
		case start == 0:
			return 0, nil, fmt.Errorf("intervals[%d].intervalPeriod.start: it is a date, and the event starts now", i)
		default:
			from = own.Sub(start)
		}
		for _, watts := range limits {
			to := min(from+length/time.Duration(len(limits)), forever)
			stretches, from = append(stretches, stretch{watts, from, to}), to
		}
	}
	return start, stretches, nil
}

// read returns the interval's own start or 0, its length, and the limits that share that equally.
func (i *interval) read(defaults period) (start site.Time, length time.Duration, limits []site.Watts, err error) {
	start, err = date("intervalPeriod.start", i.Period.Start)
	if err != nil {
		return 0, 0, nil, err
	}
	length, err = span("intervalPeriod.duration", cmp.Or(i.Period.Duration, defaults.Duration))
	if err != nil {
		return 0, 0, nil, err
	}
	for _, payload := range i.Payloads {
		if payload.Type != limitType {
			continue
		}
		if len(limits) > 0 || len(payload.Values) == 0 {
			return 0, 0, nil, fmt.Errorf("payloads: %s must come once, with at least one value", limitType)
		}
		for _, value := range payload.Values {
			kilowatts, numeric := value.(float64)
			if !numeric || kilowatts < 0 || 1000*kilowatts >= state.NoCap {
				return 0, 0, nil, fmt.Errorf("payloads: %.40q is not a JSON number of kilowatts from 0 to 10 TW", fmt.Sprint(value))
			}
			limits = append(limits, max(site.Watts(math.Round(1000*kilowatts)), 1))
		}
	}
	if len(limits) == 0 {
		limits = []site.Watts{0}
	}
	return start, length, limits, nil
}

// repeat applies the event's own duration, which cuts its intervals short or goes round them again. The standard's default is none.
func (e *event) repeat(once []stretch) (all []stretch, err error) {
	total, err := span("duration", cmp.Or(e.Duration, "PT0S"))
	round := once[len(once)-1].to
	switch {
	case err != nil || total == 0 || round <= 0:
		return once, err
	case len(once) == 1:
		return []stretch{{once[0].watts, 0, total}}, nil
	case total/round > state.MaxIntervals:
		return nil, fmt.Errorf("duration: it repeats the intervals more than %d times", state.MaxIntervals)
	}
	for shift := time.Duration(0); shift < total; shift += round {
		for _, s := range once {
			all = append(all, stretch{s.watts, s.from + shift, min(s.to+shift, total)})
		}
	}
	return all, nil
}

// merged leaves out the stretches that bound nothing, and joins neighbours of one limit.
func merged(stretches []stretch) (joined []stretch) {
	for _, s := range stretches {
		switch last := len(joined) - 1; {
		case s.watts == 0 || s.to <= s.from:
		case last >= 0 && joined[last].watts == s.watts && joined[last].to == s.from:
			joined[last].to = s.to
		default:
			joined = append(joined, s)
		}
	}
	return joined
}

// date returns 0 for no text, and for the beginning of time.
func date(field, text string) (site.Time, error) {
	if text == "" || strings.HasPrefix(text, beginningOfTime) {
		return 0, nil
	}
	at, err := time.Parse(time.RFC3339, strings.ToUpper(strings.Replace(text, " ", "T", 1))) // RFC 3339 allows both, and Go does not
	if err != nil || at.Year() < 1971 || at.Year() > 2200 {
		return 0, fmt.Errorf("%s: %.40q is not a date with its zone, such as 2027-01-08T16:00:00Z", field, text)
	}
	return site.Time(at.UnixNano()), nil
}

func span(field, text string) (time.Duration, error) {
	parsed, err := duration.Parse(text)
	if err != nil || parsed.Negative || !strings.HasPrefix(text, "P") || !strings.ContainsAny(text, "0123456789") {
		return 0, fmt.Errorf("%s: %.40q is not a duration such as PT1H30M", field, text)
	}
	days := 365*parsed.Years + 30*parsed.Months + 7*parsed.Weeks + parsed.Days + (parsed.Hours+parsed.Minutes/60+parsed.Seconds/3600)/24
	if days > state.MaxAhead.Hours()/24 { // which would overflow
		return forever, nil
	}
	return parsed.ToTimeDuration(), nil
}
