package remote

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // A zone's name must mean the same on a machine that has no table of them.

	"google.golang.org/protobuf/types/known/timestamppb"
)

var dateForm = regexp.MustCompile(`^(?:(\d{4}-\d\d-\d\d)[Tt ])?(\d{1,2}):(\d\d)(?::(\d\d)(?:\.\d+)?)? ?([+-]\d\d(?::?\d\d)?|[A-Za-z][\w/+-]*)?$`)

// parseDate reads 17:00 or 2027-01-06 17:00:30, which a zone may follow: Z, UTC, +01:00 or Europe/Berlin.
// With no zone it is in that of after. With no day it is the first such time that follows after.
func parseDate(text string, after time.Time) (time.Time, error) {
	parts := dateForm.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return time.Time{}, fmt.Errorf(`%.60q is not a time: write 17:00, "2027-01-06 17:00", "17:00 Europe/Berlin", 2027-01-06T16:00Z or +10m`, text)
	}
	zone, err := parseZone(parts[5], after.Location())
	if err != nil {
		return time.Time{}, err
	}
	day := cmp.Or(parts[1], after.In(zone).Format(time.DateOnly))
	wall, err := time.Parse(time.DateTime, day+" "+parts[2]+":"+parts[3]+":"+cmp.Or(parts[4], "00"))
	if err != nil {
		return time.Time{}, fmt.Errorf("%q: there is no such day or time", text)
	}
	instants := instantsOf(wall, zone)
	if parts[1] == "" && !wall.After(wallOf(after.In(zone))) {
		instants = instantsOf(wall.AddDate(0, 0, 1), zone)
	}
	switch len(instants) {
	case 0:
		return time.Time{}, fmt.Errorf("%q does not come, because the clocks go forward then", text)
	case 1:
		return instants[0], nil
	}
	return time.Time{}, fmt.Errorf("%q comes twice, because the clocks go back then: give the offset, %s or %s",
		text, instants[0].Format("-07:00"), instants[1].Format("-07:00"))
}

// wallOf returns the time in UTC that reads as t does in its own zone.
func wallOf(t time.Time) time.Time {
	_, offset := t.Zone()
	return t.UTC().Add(time.Duration(offset) * time.Second)
}

// instantsOf returns the instants at which a zone's clocks read as wall does: none, one or two.
func instantsOf(wall time.Time, zone *time.Location) (instants []time.Time) {
	for _, days := range []int{-1, 1} {
		near := wall.AddDate(0, 0, days).In(zone)
		t := wall.Add(near.Sub(wallOf(near))).In(zone)
		if wallOf(t).Equal(wall) && (instants == nil || !instants[0].Equal(t)) {
			instants = append(instants, t)
		}
	}
	return instants
}

func parseZone(text string, otherwise *time.Location) (*time.Location, error) {
	switch {
	case text == "":
		return otherwise, nil
	case strings.EqualFold(text, "Z") || strings.EqualFold(text, "UTC"):
		return time.UTC, nil
	case text[0] == '+' || text[0] == '-':
		digits := (strings.ReplaceAll(text, ":", "") + "00")[:5]
		if offset, _ := strconv.Atoi(digits); max(offset, -offset) <= 1400 && max(offset, -offset)%100 < 60 {
			return time.FixedZone("", (offset/100*60+offset%100)*60), nil
		}
	case strings.Contains(text, "/"): // An abbreviation such as CST names several zones, and says nothing of summer time.
		if zone, err := time.LoadLocation(text); err == nil {
			return zone, nil
		}
	}
	return nil, fmt.Errorf("%.60q is not a zone: write UTC, an offset such as -05:00, or a name such as America/Chicago, with the time in 24 hours", text)
}

// zoned shows a time with its offset, as parseDate reads it.
func zoned(t *timestamppb.Timestamp) string {
	return when(t != nil, "%s", t.AsTime().Local().Format(time.DateTime+" -07:00"))
}
