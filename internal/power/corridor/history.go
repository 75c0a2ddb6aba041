package corridor

import (
	"iter"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Range is a lowest and a highest draw.
type Range struct {
	Least site.Watts `wire:"1"`
	Most  site.Watts `wire:"2"`
}

// Width returns how far a draw can move within the range.
func (r Range) Width() site.Watts { return r.Most - r.Least }

func (r Range) hull(s Range) Range  { return Range{min(r.Least, s.Least), max(r.Most, s.Most)} }
func (r Range) plus(s Range) Range  { return Range{r.Least + s.Least, r.Most + s.Most} }
func (r Range) minus(s Range) Range { return Range{r.Least - s.Least, r.Most - s.Most} }
func (r Range) times(count int) Range {
	return Range{r.Least * site.Watts(count), r.Most * site.Watts(count)}
}
func (r Range) within(s Range) Range  { return Range{max(r.Least, s.Least), min(r.Most, s.Most)} }
func (r Range) contains(s Range) bool { return r.hull(s) == r }

// A history remembers the ranges that have held, in steps of time. It errs only toward remembering for longer.
type history struct {
	steps []step // the oldest first
}

type step struct {
	began, last mono.Time
	Range
}

// note records that a range has held until now, and forgets what is older than keep.
func (h *history) note(now mono.Time, r Range, stride, keep time.Duration) {
	for len(h.steps) > 0 && now.Sub(h.steps[0].last) > keep {
		h.steps = h.steps[1:]
	}
	if n := len(h.steps); n > 0 {
		latest := &h.steps[n-1]
		if latest.Range == r || now.Sub(latest.began) < stride {
			latest.last, latest.Range = now, latest.hull(r)
			return
		}
	}
	h.steps = append(h.steps, step{now, now, r})
}

// since yields the steps that have held since an instant, the latest first.
func (h *history) since(at mono.Time) iter.Seq[step] {
	return func(yield func(step) bool) {
		for i := len(h.steps) - 1; i >= 0 && h.steps[i].last >= at; i-- {
			if !yield(h.steps[i]) {
				return
			}
		}
	}
}

// hull widens a range to cover all that has held since an instant.
func (h *history) hull(r Range, since mono.Time) Range {
	for step := range h.since(since) {
		r = r.hull(step.Range)
	}
	return r
}
