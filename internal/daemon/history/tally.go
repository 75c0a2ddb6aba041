package history

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
)

// millis is a site time or a length of time. All that is stored is of that grain.
type millis int64

const (
	second millis = 1000
	minute        = 60 * second
	hour          = 60 * minute
	day           = 24 * hour
)

func millisOf[T site.Time | time.Duration](t T) millis { return millis(t / T(time.Millisecond)) }

func (m millis) time() site.Time         { return site.Time(m.duration()) }
func (m millis) duration() time.Duration { return time.Duration(m) * time.Millisecond }
func (m millis) seconds() float64        { return float64(m) / float64(second) }

// reading is one figure of a series. The truth lies between value and value + unused + unheard.
type reading struct {
	at   millis
	span millis // the time before at that it stands for; 0 after a gap

	value, unheard site.Watts
	// limit is 0 if there is none. surge is what a cap's rating allows above it.
	limit, surge site.Watts
	// unused is what is stated and lately not drawn, which may yet be drawn at any instant: as in [telemetry.Sample], and [Load.Other].
	// other is the latter part, and is not stored.
	unused, other site.Watts
	nodes, silent int64
	// noise is as in [Load], and is not stored. doubtful says that it may be all that puts value over the limit.
	noise    float64
	doubtful bool
}

func (r reading) exceeds() bool { return r.figure().over() && !r.doubtful }

// wellHeard reports whether silent nodes could add no more than 2%. A large site always has some.
func (r reading) wellHeard() bool { return 50*r.unheard <= r.value }

// figure is a value, and the most that it was allowed to be, or 0.
type figure struct{ value, bound site.Watts }

func (r reading) figure() figure { return figure{r.value, r.limit + r.surge} }

func (f figure) over() bool { return f.bound > 0 && f.value > f.bound }

// part returns how much of its bound the figure takes, or −1 if it has none.
func (f figure) part() float64 {
	if f.bound == 0 {
		return -1
	}
	return float64(f.value) / float64(f.bound)
}

// compare puts the worse figure last.
func (f figure) compare(other figure) int {
	return cmp.Or(cmp.Compare(f.part(), other.part()), cmp.Compare(f.value, other.value))
}

// stretch is a time in which something was so, for lasted in all.
type stretch struct {
	from, to, lasted millis
	worst            figure
	unheard          site.Watts
	silent           int64
}

func between(from, to millis) stretch { return stretch{from: from, to: to, lasted: to - from} }

func (s *stretch) join(other stretch) {
	s.from, s.to = min(s.from, other.from), max(s.to, other.to)
	s.lasted = min(s.lasted+other.lasted, s.to-s.from)
	s.unheard, s.silent = max(s.unheard, other.unheard), max(s.silent, other.silent)
	if other.worst.compare(s.worst) > 0 {
		s.worst = other.worst
	}
}

// joined puts stretches in order, and makes one of any that are no further apart than within. It uses their memory.
func joined(stretches []stretch, within millis) []stretch {
	slices.SortFunc(stretches, func(a, b stretch) int { return cmp.Compare(a.from, b.from) })
	kept := stretches[:0]
	for _, s := range stretches {
		if n := len(kept); n > 0 && s.from-kept[n-1].to <= within {
			kept[n-1].join(s)
		} else {
			kept = append(kept, s)
		}
	}
	return kept
}

// thinned joins the closest stretches until there are at most so many. None is dropped.
func thinned(stretches []stretch, most int) []stretch {
	for within := second; len(stretches) > most; within += within / 2 {
		stretches = joined(stretches, within)
	}
	return stretches
}

// The lists of a tally. Only the site's draw has the last two.
const (
	excursions = iota
	gaps       // between first and last
	partlyHeard
	lists
)

// apart is the time that must lie between two stretches of each list for them to count as two.
var apart = [lists]millis{excursions: second, gaps: -1, partlyHeard: second}

// tally sums up some readings of one series. The zero tally has none.
type tally struct {
	first, last millis // of the time that they cover
	// measured is how much of that they cover. In over they were over the limit, and in unproven what was not measured, or their noise, leaves that open.
	measured, over, unproven millis

	// A node that falls silent has not stopped drawing. So low and mean are of the readings that are
	// [reading.wellHeard], and wellHeard is their weight. Only if that is 0 are they of the others.
	low, high site.Watts
	mean      float64
	wellHeard millis

	worst   figure
	worstAt millis
	// atMost, unless it is 0, bounds the readings of a part of an interval in which the limit changed. It is not stored.
	atMost      site.Watts
	lowestLimit site.Watts
	unheard     site.Watts // at most
	silent      int64
	// ceiling is the highest that any reading comes to with its own unheard part. The highest reading and the widest
	// silence are seldom of one instant, so high + unheard can be far more than the site is able to draw.
	ceiling site.Watts

	stretches [lists][]stretch
}

// add takes a reading. If whole is set it keeps all the lists.
func (t *tally) add(r reading, whole bool) {
	one := tally{
		first: r.at - r.span, last: r.at, measured: r.span, low: r.value, high: r.value, mean: float64(r.value),
		worst: r.figure(), worstAt: r.at, lowestLimit: r.limit, unheard: r.unheard, silent: r.silent, ceiling: r.value + r.unheard,
	}
	if r.wellHeard() {
		one.wellHeard = max(r.span, 1)
	}
	during := stretch{one.first, one.last, r.span, one.worst, r.unheard, r.silent}
	if r.exceeds() {
		one.over = r.span
		t.note(excursions, during)
	} else if (figure{r.value + r.unused + r.unheard, one.worst.bound}).over() {
		one.unproven = r.span
	}
	if r.doubtful { // even straight after a gap
		one.unproven = max(r.span, 1)
	}
	if whole && r.silent > 0 {
		during.worst = figure{}
		t.note(partlyHeard, during)
	}
	// A reading comes before the first only if the clock has been set back.
	if missed := between(min(t.last, one.last), max(t.first, one.first)); whole && t.last != 0 && missed.lasted > 0 {
		t.note(gaps, missed)
	}
	t.mergeFigures(&one)
}

// clear empties the tally, and keeps the memory of its lists.
func (t *tally) clear() {
	t.last = 0
	for list := range t.stretches {
		t.stretches[list] = t.stretches[list][:0]
	}
}

func (t *tally) note(list int, s stretch) {
	known := t.stretches[list]
	if n := len(known); n > 0 && s.to >= known[n-1].from && s.from-known[n-1].to <= apart[list] {
		known[n-1].join(s)
		return
	}
	t.stretches[list] = append(known, s)
}

// merge adds another tally. It leaves the lists in no order.
func (t *tally) merge(other *tally) {
	t.mergeFigures(other)
	for list := range t.stretches {
		t.stretches[list] = append(t.stretches[list], other.stretches[list]...)
	}
}

func (t *tally) weight() float64 { return float64(cmp.Or(t.wellHeard, t.measured, 1)) }

func (t *tally) mergeFigures(other *tally) {
	if t.last == 0 {
		own := t.stretches
		*t = *other
		t.stretches = own
		return
	}
	if (t.wellHeard > 0) == (other.wellHeard > 0) {
		t.low = min(t.low, other.low)
		t.mean += (other.mean - t.mean) * other.weight() / (other.weight() + t.weight())
	} else if other.wellHeard > 0 {
		t.low, t.mean = other.low, other.mean
	}
	t.wellHeard += other.wellHeard
	t.first, t.last = min(t.first, other.first), max(t.last, other.last)
	t.measured += other.measured
	t.over += other.over
	t.unproven += other.unproven
	t.high = max(t.high, other.high)
	t.ceiling = max(t.ceiling, other.ceiling)
	t.atMost = max(t.atMost, other.atMost)
	t.unheard, t.silent = max(t.unheard, other.unheard), max(t.silent, other.silent)
	if other.lowestLimit != 0 && (t.lowestLimit == 0 || other.lowestLimit < t.lowestLimit) {
		t.lowestLimit = other.lowestLimit
	}
	if other.worst.compare(t.worst) > 0 {
		t.worst, t.worstAt = other.worst, other.worstAt
	}
}

// outside returns the parts of a period that none of some stretches covers. It uses their memory.
func outside(stretches []stretch, from, to millis) (rest []stretch) {
	for _, s := range joined(stretches, -1) {
		if end := min(s.from, to); end >= from {
			rest = append(rest, between(from, end))
		}
		from = max(from, s.to)
	}
	if from <= to {
		rest = append(rest, between(from, to))
	}
	return rest
}
