package usage

import (
	"iter"
	"math/bits"
	"time"

	"splay/internal/base/site"
)

// Month is a calendar month in UTC, counted from January of the year 0.
type Month int32

// Undated stands for the month of usage that has none.
const Undated Month = 0

// longestPeriod bounds the months that one entry can touch after a step of the clock.
const longestPeriod = 5 * 365 * 24 * time.Hour

// MonthOf returns the month that a date is in.
func MonthOf(date time.Time) Month {
	year, month, _ := date.UTC().Date()
	return Month(12*year + int(month) - 1)
}

func monthAt(at site.Time) Month { return MonthOf(time.Unix(0, int64(at))) }

// Start returns the month's first instant.
func (m Month) Start() time.Time { return time.Date(0, time.Month(m+1), 1, 0, 0, 0, 0, time.UTC) }

// String returns the month as 2027-01, or nothing if it is Undated.
func (m Month) String() string {
	if m == Undated {
		return ""
	}
	return m.Start().Format("2006-01")
}

// Period is the time from From up to To.
type Period struct {
	_        struct{} `cbor:",toarray"`
	From, To site.Time
}

// split shares an amount among the months of a period, by the time that each has of it. The shares add up
// to the amount exactly. A period of no length gives it all to the month of its end.
func (p Period) split(amount int64) iter.Seq2[Month, int64] {
	return func(yield func(Month, int64) bool) {
		from := min(max(p.From, p.To.Add(-longestPeriod)), p.To)
		for month := monthAt(from); amount > 0; month++ {
			end := site.Time((month + 1).Start().UnixNano())
			share := amount
			if from < end && end < p.To {
				share = proportion(amount, int64(end-from), int64(p.To-from))
			}
			if !yield(month, share) {
				return
			}
			from, amount = end, amount-share
		}
	}
}

// proportion returns amount × part / whole, rounded down, with no overflow. None is negative, and part is at most whole.
func proportion(amount, part, whole int64) int64 {
	high, low := bits.Mul64(uint64(amount), uint64(part))
	quotient, _ := bits.Div64(high, low, uint64(whole))
	return int64(quotient)
}
