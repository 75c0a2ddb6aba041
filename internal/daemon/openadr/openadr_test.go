package openadr

import (
	_ "embed"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

//go:embed testdata/event.json
var sample string

func edited(old, next string) []byte { return []byte(strings.Replace(sample, old, next, 1)) }

func TestAnEventsIntervalsBecomeCurtailments(t *testing.T) {
	start := site.Time(time.Date(2027, 1, 9, 16, 0, 0, 0, time.UTC).UnixNano())
	at := func(watts site.Watts, from, length int) state.Interval {
		return state.Interval{Watts: watts, By: start.Add(time.Duration(from) * time.Minute), For: time.Duration(length) * time.Minute}
	}
	plain := []state.Interval{at(45e6, 0, 90), at(40_000_500, 90, 30), at(1, 180, 15)}
	for name, c := range map[string]struct {
		text []byte
		want []state.Interval
	}{
		"plain":         {[]byte(sample), plain},
		"notified":      {[]byte(`{"objectType": "EVENT", "operation": "UPDATE", "object": ` + sample + `}`), plain},
		"deleted":       {[]byte(`{"objectType": "EVENT", "operation": "DELETE", "object": ` + sample + `}`), nil},
		"deleted by id": {[]byte(`{"operation": "DELETE", "object": {"id": "ev-881"}}`), nil},
		"spaced date":   {edited("09T17", "09 17"), plain},
		"cut short":     {edited(`"targets": null`, `"duration": "PT1H"`), []state.Interval{at(45e6, 0, 60)}},
		"repeated":      {edited(`"targets": null`, `"duration": "PT4H"`), append(slices.Clone(plain), at(45e6, 195, 45))},
		"with a gap":    {edited(`{"duration": "PT15M"}`, `{"start": "2027-01-09T22:00:00Z", "duration": "P9999Y"}`), append(plain[:2:2], at(1, 360, 0))},
		"at once":       {edited(`"2027-01-09T17:00:00+01:00", "duration": "PT1H"`, `"0001-01-01", "duration": "P9999Y"`), []state.Interval{{Watts: 45e6}}},
		"of no length":  {[]byte(strings.NewReplacer("PT1H", "PT0S", "PT15M", "PT0S").Replace(sample)), nil},
	} {
		order, err := Order(c.text)
		if err != nil || !slices.Equal(order.Intervals, c.want) || order.Key != "openadr/ev-881" || order.Revision < int64(start.Add(-30*time.Hour)) {
			t.Errorf("%s: got %+v, %v", name, order, err)
		}
	}
}

func TestAWrongEventIsRefusedWithItsField(t *testing.T) {
	for want, text := range map[string][]byte{
		"not the JSON":                         []byte("[" + sample + "]"),
		"object.id":                            []byte(`{"operation": "DELETE", "object": {}}`),
		"only KW":                              edited(`"KW"`, `"PERCENT"`),
		"not EVENT":                            edited(`"EVENT"`, `"REPORT"`),
		"with its zone":                        edited("17:00:00+01:00", "17:00:00"),
		"intervals[3].intervalPeriod.duration": edited("PT15M", "-PT15M"),
		"intervals[0].intervalPeriod.duration": edited("PT1H", "PT1"),
		"not a JSON number":                    edited("[45000]", `["45,000"]`),
		"none has a payload":                   []byte(strings.ReplaceAll(sample, "IMPORT_CAPACITY_LIMIT", "SIMPLE")),
		"more than 96 times":                   edited(`"targets": null`, `"duration": "P9999Y"`),
	} {
		if _, err := Order(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
