package remote

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A clockReading is what a clock in some zone shows.
type clockReading struct {
	shows time.Time // as if in UTC
	zone  *time.Location
	// undated says that it was given as a time of day.
	undated bool
}

// readClock reads a date and time, which is in the zone of day unless it gives an offset.
// A time alone gets the date that its own zone has at the instant day.
func readClock(text string, day time.Time) (clockReading, error) {
	for _, date := range []string{"2006-01-02T", "2006-01-02 ", ""} {
		for _, clock := range []string{"15:04", time.TimeOnly, "15:04Z07:00", "15:04:05Z07:00"} {
			parsed, err := time.Parse(date+clock, text)
			if err != nil {
				continue
			}
			_, offset := parsed.Zone()
			r := clockReading{parsed.UTC().Add(time.Duration(offset) * time.Second), day.Location(), date == ""}
			if strings.Contains(clock, "Z") {
				r.zone = time.FixedZone("", offset)
			}
			if r.undated {
				year, month, dayOfMonth := day.In(r.zone).Date()
				r.shows = r.shows.AddDate(year, int(month)-1, dayOfMonth-1)
			}
			return r, nil
		}
	}
	return clockReading{}, fmt.Errorf(`%.40q is not a time such as 16:00, "2027-01-08 16:00" or 2027-01-08T16:00:00Z`, text)
}

// readDayOrClock also takes a date alone, for its midnight.
func readDayOrClock(text string, day time.Time) (clockReading, error) {
	if midnight, err := time.Parse(time.DateOnly, text); err == nil {
		return clockReading{shows: midnight, zone: day.Location()}, nil
	}
	return readClock(text, day)
}

// candidates returns the instants that the reading would be by the zone's offsets of the day before and the day after.
func (r clockReading) candidates() (all []time.Time) {
	for _, days := range []int{-1, 1} {
		_, offset := r.shows.AddDate(0, 0, days).In(r.zone).Zone()
		all = append(all, r.shows.Add(-time.Duration(offset)*time.Second).In(time.FixedZone("", offset)))
	}
	return slices.CompactFunc(all, time.Time.Equal)
}

// namesUTC matches the values of TZ for which Go is right to use UTC. It does so for any that it cannot load.
var namesUTC = regexp.MustCompile(`^:?((Etc/)?(UTC|GMT)([+-]?0+)?)?$`)

// instant returns the one time at which the clock shows the reading.
func (r clockReading) instant() (time.Time, error) {
	if zone := os.Getenv("TZ"); r.zone == time.Local && r.zone.String() == "UTC" && !namesUTC.MatchString(zone) {
		return time.Time{}, fmt.Errorf("TZ: %.40q is not a zone that this machine has, such as Europe/Berlin; set one, or give the time with its offset, as in 16:00+01:00", zone)
	}
	all := r.candidates()
	shown := slices.DeleteFunc(slices.Clone(all), func(at time.Time) bool {
		_, assumed := at.Zone()
		_, offset := at.In(r.zone).Zone()
		return offset != assumed
	})
	if len(shown) == 1 {
		return shown[0], nil
	}
	fault := "comes twice"
	if len(shown) == 0 {
		fault = "is skipped"
	}
	return time.Time{}, fmt.Errorf("%s %s when the clocks change; give %s or %s",
		r.shows.Format(time.DateTime), fault, all[0].Format(time.RFC3339), all[len(all)-1].Format(time.RFC3339))
}

func (r clockReading) nextDay() clockReading {
	r.shows = r.shows.AddDate(0, 0, 1)
	return r
}

// after moves a time of day to the next day, unless it can be after an instant.
func (r clockReading) after(start time.Time) clockReading {
	if r.undated && !slices.ContainsFunc(r.meanings(), start.Before) {
		return r.nextDay()
	}
	return r
}

// meanings returns the instants that somebody could mean by the reading.
func (r clockReading) meanings() []time.Time {
	if at, err := r.instant(); err == nil {
		return []time.Time{at}
	}
	return r.candidates()
}
