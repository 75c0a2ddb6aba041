package lease

import (
	"math"
	"time"

	"splay/internal/base/site"
)

// Forever is the End of a Cut that lasts until somebody ends it.
const Forever = site.Time(math.MaxInt64)

// Cut is the course of a curtailment. From Start the cap falls in a straight line, and reaches
// Watts after Ramp. From End it rises again at the same slope.
type Cut struct {
	Watts site.Watts    `cbor:"Watts"`
	Start site.Time     `cbor:"Start"`
	Ramp  time.Duration `cbor:"Ramp"`
	End   site.Time     `cbor:"End"`
	// Peak is what it falls from on a site that has no cap: the most that the site could draw.
	Peak site.Watts `cbor:"Peak"`
}

// depth returns how much of the Cut is made at an instant, from 0 to 1.
func (c *Cut) depth(at site.Time) float64 {
	if c.Ramp == 0 {
		if c.Start <= at && at < c.End {
			return 1
		}
		return 0
	}
	fallen := min(min(at, c.End).Sub(c.Start), c.Ramp)
	return max(float64(fallen-max(at.Sub(c.End), 0))/float64(c.Ramp), 0)
}

// Over reports whether the Cut holds nothing down from an instant on.
func (c *Cut) Over(at site.Time) bool { return c.End <= c.Start || at >= c.End && c.depth(at) == 0 }

// Lowest returns the lowest that the Cut brings a standing cap in the span from an instant, or 0
// if it holds nothing down then.
func (c *Cut) Lowest(standing site.Watts, from site.Time, span time.Duration) site.Watts {
	depth := c.depth(min(max(c.End-1, from), from.Add(span)))
	if depth == 0 {
		return 0
	}
	if standing >= NoCap {
		standing = c.Peak
	}
	return c.Watts + site.Watts((1-depth)*float64(max(standing-c.Watts, 0)))
}

// Lower returns the lower of two caps, of which 0 is none.
func Lower(a, b site.Watts) site.Watts {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// NoCap stands for the cap of a site that has not been given one. Every real cap is lower.
const NoCap = 1e13

// Curb is the leader's word on what the curtailments come to.
type Curb struct {
	// Watts is the lowest of them for the next few seconds, or 0 if none holds anything down.
	Watts site.Watts `cbor:"Watts,omitempty"`
	// Cuts are the next to matter, for [Book.Bearable]. The slice is replaced, never changed.
	Cuts []Cut `cbor:"Cuts,omitempty"`
}

// Target returns what the site's grants must come to fit, and InForce follows:
//
//	max(floors, min(Cap, Curb.Watts) − Other)
func (b *Book) Target() site.Watts { return b.TargetUnder(b.Curb.Watts) }

// TargetUnder is Target under a curtailment to so many watts, or with 0 under none.
func (b *Book) TargetUnder(curtailed site.Watts) site.Watts {
	if curtailed == 0 && b.Other == 0 {
		return b.Cap
	}
	return max(b.left(curtailed), b.Floors())
}

// left returns what a curtailment and the other load leave of the cap, which may be less than the floors.
func (b *Book) left(curtailed site.Watts) site.Watts {
	limit := Lower(b.Cap, curtailed)
	if limit >= NoCap {
		return NoCap
	}
	return limit - b.Other
}

// Unshed returns by how much the floors and the other load exceed the cap under a curtailment to so many watts.
func (b *Book) Unshed(curtailed site.Watts) site.Watts { return max(b.Floors()-b.left(curtailed), 0) }

// SurgeOrdered returns the site's rating, or none while that would carry the draw over a curtailment.
func (b *Book) SurgeOrdered() site.Surge {
	if b.Curb.Watts != 0 && float64(b.Curb.Watts) < b.Surge.Ratio*float64(b.Cap) {
		return site.Surge{}
	}
	return b.Surge
}

// SetCurb takes the leader's word on the curtailments.
func (b *Book) SetCurb(curb Curb) {
	b.Curb = curb
	b.settle()
}

// SetOther sets how much of the site's cap is kept for load that is not the nodes'.
func (b *Book) SetOther(watts site.Watts) {
	b.Other = watts
	b.settle()
}

// Bearable returns the part of its share that each feeder can use and stay under the Cuts for
// a span. It is 1 as long as the leader's word keeps ahead of them. But leases outlast a Raft that
// cannot commit, and return before the leader has caught up, so every server asks for itself.
func (b *Book) Bearable(now site.Time, span time.Duration) float64 {
	var due site.Watts
	for i := range b.Curb.Cuts {
		due = Lower(due, b.Curb.Cuts[i].Lowest(b.Cap, now, span))
	}
	if due == 0 {
		return 1
	}
	spare, shares := b.TargetUnder(due)-b.Floors(), b.sum(func(f *Feeder) site.Watts { return f.Share })
	if shares <= spare {
		return 1
	}
	return float64(spare) / float64(shares)
}
