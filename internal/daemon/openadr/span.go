package openadr

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/sosodev/duration"
)

// A start on this date means now, or just after the interval before.
const beginningOfTime = "0001-01-01"

var (
	// now stands for the start of an event that has no date. It is before every date that is taken.
	now = time.Unix(0, 0).UTC()
	// never is after every such date. It stands for the end of a duration like the standard's P9999Y.
	never = time.Date(2201, 1, 2, 0, 0, 0, 0, time.UTC)
)

// date returns the zero time for no text, and for the beginning of time. Any other keeps its offset.
func date(field, text string) (time.Time, error) {
	if text == "" || strings.HasPrefix(text, beginningOfTime) {
		return time.Time{}, nil
	}
	usual := strings.ToUpper(strings.Replace(text, " ", "T", 1)) // RFC 3339 allows a space and small letters, and Go does not
	at, err := time.ParseInLocation(time.RFC3339, usual, time.UTC)
	if err != nil { // strftime writes an offset with no colon
		at, err = time.ParseInLocation("2006-01-02T15:04:05Z0700", usual, time.UTC)
	}
	if err != nil || at.Year() < 1971 || at.Year() > 2200 {
		return at, fmt.Errorf("%s: %.40q is not a date with its zone, such as 2027-01-08T16:00:00Z", field, text)
	}
	return at, nil
}

// A span is a duration, of which the years and months are the calendar's.
type span struct {
	months  int
	rest    time.Duration
	endless bool
}

// endlessDays is the least that counts as no end at all.
const endlessDays = 100 * 365

// wellFormed matches a duration whose units each come once, and in order.
var wellFormed = regexp.MustCompile(`^P([\d.]+Y)?([\d.]+M)?([\d.]+W)?([\d.]+D)?(T([\d.]+H)?([\d.]+M)?([\d.]+S)?)?$`)

func readSpan(field, text string) (span, error) {
	parsed, err := duration.Parse(text)
	if err != nil || !wellFormed.MatchString(text) || !strings.ContainsAny(text, "0123456789") {
		return span{}, fmt.Errorf("%s: %.40q is not a duration such as PT1H30M", field, text)
	}
	days := 365*parsed.Years + 30*parsed.Months + 7*parsed.Weeks + parsed.Days + (parsed.Hours+parsed.Minutes/60+parsed.Seconds/3600)/24
	if days >= endlessDays {
		return span{endless: true}, nil
	}
	months := 12*parsed.Years + parsed.Months
	if months != math.Trunc(months) {
		return span{}, fmt.Errorf("%s: %.40q has a part of a month, which is of no certain length", field, text)
	}
	parsed.Years, parsed.Months = 0, 0
	return span{months: int(months), rest: parsed.ToTimeDuration()}, nil
}

// isZero reports whether a text is a duration, and of no length.
func isZero(text string) bool {
	s, err := readSpan("", text)
	return err == nil && s == span{}
}

// from returns the span's end. A month from a day that the next one lacks ends on that one's last day.
func (s span) from(field string, start time.Time) (time.Time, error) {
	if s.endless {
		return never, nil
	}
	if s.months > 0 && start.Year() < 1971 {
		return start, fmt.Errorf("%s: months and years need a start that is a date, so give it in days", field)
	}
	end := start.AddDate(0, s.months, 0)
	if end.Day() != start.Day() {
		end = end.AddDate(0, 0, -end.Day())
	}
	return earlier(end.Add(s.rest), never), nil
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
