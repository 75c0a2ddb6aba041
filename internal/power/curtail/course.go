package curtail

import (
	"fmt"
	"math"
	"time"

	"splay/internal/base/site"
)

// Forever is the Until of a curtailment that lasts until somebody ends it. It leaves room to add a ramp.
const Forever = site.Time(math.MaxInt64 / 4 * 3)

// Linger is how much later than its course a curtailment is let go, since the site clock may be a little fast.
const Linger = 500 * time.Millisecond

// Scope is what a curtailment bounds: a feeder, a named limit, or with neither the whole site.
type Scope struct {
	OnFeeder bool          `cbor:"1,keyasint,omitempty" wire:"1"`
	Feeder   site.FeederID `cbor:"2,keyasint,omitempty" wire:"2"`
	Limit    string        `cbor:"3,keyasint,omitempty" wire:"3"`
}

// OnFeeder returns the Scope of a feeder.
func OnFeeder(id site.FeederID) Scope { return Scope{OnFeeder: true, Feeder: id} }

func (s Scope) String() string {
	switch {
	case s.OnFeeder:
		return fmt.Sprint("feeder ", s.Feeder)
	case s.Limit != "":
		return s.Limit
	}
	return "the site"
}

// Course is a curtailment in time. Its line falls straight to Watts in the Down before By, and rises again in the Up after Until.
// One that is ended on its way down has an Until before its By, and turns back from where it has got to.
type Course struct {
	Watts site.Watts    `cbor:"1,keyasint" wire:"1"`
	By    site.Time     `cbor:"2,keyasint" wire:"2"`
	Until site.Time     `cbor:"3,keyasint" wire:"3"`
	Down  time.Duration `cbor:"4,keyasint,omitempty" wire:"4"`
	Up    time.Duration `cbor:"5,keyasint,omitempty" wire:"5"`
}

// Begins returns when the line starts to fall.
func (c *Course) Begins() site.Time { return c.By.Add(-c.Down) }

// Holds reports whether the draw must be under Watts at an instant.
func (c *Course) Holds(at site.Time) bool { return c.By <= at && at < c.Until }

// Over reports whether the Course holds nothing down from an instant on.
func (c *Course) Over(at site.Time) bool { return at >= c.Until && c.Depth(at, at) == 0 }

// Depth returns the most of the cut that is made at any instant between two, from 0 to 1.
func (c *Course) Depth(from, to site.Time) float64 {
	at := min(max(c.Until-1, from), to) // the depth rises until Until, and falls from then on
	fallen := 1 - along(c.By.Sub(min(at, c.Until-1)), c.Down)
	return max(fallen-along(at.Sub(c.Until-1), c.Up), 0)
}

// along returns the part of a ramp that is covered in some time.
func along(elapsed, ramp time.Duration) float64 {
	switch {
	case elapsed <= 0:
		return 0
	case elapsed >= ramp:
		return 1
	}
	return float64(elapsed) / float64(ramp)
}

// Line returns the watts at a depth, for a line that falls from top.
func (c *Course) Line(top site.Watts, depth float64) site.Watts {
	return c.Watts + site.Watts((1-depth)*float64(max(top-c.Watts, 0)))
}

// Reaches returns when a line that falls from top comes down to some watts.
func (c *Course) Reaches(top, watts site.Watts) site.Time {
	left := min(max(float64(watts-c.Watts)/float64(max(top-c.Watts, 1)), 0), 1)
	return c.By.Add(-time.Duration(left * float64(c.Down)))
}
