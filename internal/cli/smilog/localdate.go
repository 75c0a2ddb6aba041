package smilog

import (
	"strings"
	"time"
)

// A spreadsheet saves dates with the year last, and with the month or the day first by its locale. Only the
// time between a log's rows matters, and a log spans days at most. So each date is read in whichever order
// puts it nearer to the one before.

// The two readings of a date with the year last.
const (
	monthFirst = iota
	dayFirst
	orders
)

var localLayouts = [orders]string{monthFirst: "1/2/", dayFirst: "2/1/"}

// localDate is a date and time in each order. It is the zero Time in one that gives no date, such as a 13th month.
type localDate [orders]time.Time

func parseLocalDate(cell string) (date localDate, ok bool) {
	day, ofDay, _ := strings.Cut(cell, " ")
	text := strings.NewReplacer(".", "/", "-", "/").Replace(strings.TrimSuffix(day, ",")) + " " + strings.ToUpper(ofDay)
	for order, layout := range localLayouts {
		for _, rest := range []string{"2006 15:04:05", "2006 3:04:05 PM", "06 15:04:05", "06 3:04:05 PM"} {
			t, err := time.Parse(layout+rest, text)
			if err == nil && t.Unix() >= 0 && t.Unix() < latest {
				date[order] = t
				break
			}
		}
	}
	return date, date != localDate{}
}

// localDates reads the dates of one log.
type localDates struct {
	previous localDate
	at       time.Duration // that previous was given
}

// read returns the time of a cell. If the first date could be either, one with slashes has its month first.
func (l *localDates) read(cell string) (time.Duration, bool) {
	date, ok := parseLocalDate(cell)
	if !ok {
		return 0, false
	}
	step, follows := l.previous.until(date)
	switch {
	case follows:
		l.at += step
	case date[dayFirst].IsZero(), !date[monthFirst].IsZero() && strings.Contains(cell, "/"):
		l.at = time.Duration(date[monthFirst].UnixNano())
	default:
		l.at = time.Duration(date[dayFirst].UnixNano())
	}
	l.previous = date
	return l.at, true
}

// until returns the shortest time from d to next, among the orders in which both are dates.
func (d localDate) until(next localDate) (step time.Duration, found bool) {
	for order := range orders {
		if d[order].IsZero() || next[order].IsZero() {
			continue
		}
		if between := next[order].Sub(d[order]); !found || between.Abs() < step.Abs() {
			step = between
			found = true
		}
	}
	return step, found
}
