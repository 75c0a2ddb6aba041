package openadr

import (
	_ "embed"
	"fmt"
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
		"bare offset":   {edited("+01:00", "+0100"), plain},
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
		"createdDateTime: ":                    []byte(`{"createdDateTime": "yesterday"}`),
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

// limited is an event with some fields of its own, and an interval of 5 kW, 6 kW and so on for each period.
func limited(fields string, periods ...string) []byte {
	for i, period := range periods {
		periods[i] = fmt.Sprintf(`{"intervalPeriod": {%s}, "payloads": [{"type": "IMPORT_CAPACITY_LIMIT", "values": [%d]}]}`, period, 5+i)
	}
	return fmt.Appendf(nil, `{"id": "e", %s, "intervals": [%s]}`, fields, strings.Join(periods, ","))
}

func from(start, length string) string {
	return fmt.Sprintf(`"intervalPeriod": {"start": %q, "duration": %q}`, start, length)
}

func TestEachFormOfACancellationOrdersNothing(t *testing.T) {
	minimal := from("0001-01-01T00:00:00Z", "PT0S")
	for _, text := range [][]byte{
		limited(minimal),
		limited(minimal, `"duration": "PT30M"`, `"duration": "PT2H"`),
		limited(minimal, `"start": "2027-01-10T16:00:00Z", "duration": "PT30M"`),
		limited(from("0001-01-01", "PT1H")+`, "duration": "PT0S"`, ""),
		limited(from("2027-01-10T16:00:00Z", "PT0H")),
	} {
		if order, err := Order(text); err != nil || len(order.Intervals) > 0 {
			t.Errorf("%s gives %+v, %v", text, order, err)
		}
	}
}

func TestLongIntervalsEndWhenTheCalendarSays(t *testing.T) {
	for want, text := range map[string][]byte{
		"2027-03-01T00 2027-04-01T00;":                             limited(from("2027-03-01T00:00:00Z", "P1M"), ""),
		"2027-02-28T23 2027-03-31T23;2027-03-31T23 2027-04-30T23;": limited(from("2027-03-01T00:00:00+01:00", "P1M"), "", ""),
		"2027-01-31T00 2027-02-28T00;":                             limited(from("2027-01-31T00:00:00Z", "PT1H")+`, "duration": "P1M"`, ""),
		"2027-03-01T00 2029-03-01T00;":                             limited(from("2027-03-01T00:00:00Z", "P2Y"), ""),
		"2023-01-01T00 2027-01-01T00;2027-01-01T00 2027-01-31T00;": limited(from("2023-01-01T00:00:00Z", "P1461D"), "", `"duration": "P30D"`),
	} {
		order, err := Order(text)
		if err != nil {
			t.Fatal(err)
		}
		hour := func(at site.Time) string { return time.Unix(0, int64(at)).UTC().Format("2006-01-02T15") }
		var got strings.Builder
		for _, interval := range order.Intervals {
			fmt.Fprintf(&got, "%s %s;", hour(interval.By), hour(max(interval.By.Add(interval.For), interval.Until)))
		}
		if got.String() != want {
			t.Errorf("got %s, want %s", &got, want)
		}
	}
}

func TestWhatCouldMeanTwoThingsIsRefused(t *testing.T) {
	for want, text := range map[string][]byte{
		`operation: "Delete"`: []byte(`{"operation": "Delete", "object": ` + sample + `}`),
		`operation: ""`:       []byte(`{"object": ` + sample + `}`),
		"give it in days":     limited(from("0001-01-01", "P1M"), ""),
		"over a year":         limited(from("0001-01-01", "P400D"), ""),
		"a part of a month":   limited(from("2027-03-01T00:00:00Z", "P0.5M"), ""),
		"not a duration":      limited(from("2027-03-01T00:00:00Z", "PT1H2H"), ""),
		"intervals of months": limited(from("2027-03-01T00:00:00Z", "P1M")+`, "duration": "P6M"`, "", ""),
		"its zero cancels":    limited(from("0001-01-01", "P9999Y")+`, "duration": "PT0S"`, ""),
		"of a cancellation":   limited(`"programID": "p"`, `"start": "0001-01-01", "duration": "PT0S"`, `"duration": "PT1H"`),
	} {
		if _, err := Order(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnEventsFreeTextsNeverHaveItRefused(t *testing.T) {
	long := strings.Repeat("é", state.MaxTextBytes)
	order, err := Order([]byte(strings.NewReplacer("evening peak", `peak\n`+long, "ev-881", long).Replace(sample)))
	if err != nil || order.Reason != "peak "+long[:state.MaxTextBytes-6] || len(order.Key) > state.MaxNameBytes {
		t.Errorf("got %+v, %v", order, err)
	}
}
