package curtail

import (
	"fmt"
	"hash/fnv"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// CutsAhead is how many curtailments of one scope, one after another, the nodes are told of. They are told of any number that stand at one time.
const CutsAhead = 32

// MaxCuts bounds those of all scopes together. It is twice as many as may be ordered.
const MaxCuts = 2048

// Steps is how many parts a [Cut] divides an accelerator's range into, from its floor to its peak.
const Steps = 1000

// Cut is a curtailment with the limits that meet it if every node beneath it keeps to them.
type Cut struct {
	Scope  Scope  `cbor:"1,keyasint,omitzero" wire:"1"`
	Course Course `cbor:"2,keyasint" wire:"2"`
	// Top is what its line falls from.
	Top site.Watts `cbor:"3,keyasint" wire:"3"`
	// Protected is the limit, in Steps, of the protected tasks whose Since is at most Counted. Others is that of all other accelerators.
	Protected uint16 `cbor:"4,keyasint,omitempty" wire:"4"`
	Others    uint16 `cbor:"5,keyasint,omitempty" wire:"5"`
	Counted   uint64 `cbor:"6,keyasint,omitempty" wire:"6"`
	// Kept is the watts above the floors that Others leaves for protected tasks at their peaks.
	Kept site.Watts `cbor:"7,keyasint,omitempty" wire:"7"`
	// NoBallast says that the sum counts on accelerators with no job burning nothing.
	NoBallast bool `cbor:"8,keyasint,omitempty" wire:"8"`
	// Element is a named limit's place in the wiring, and Surging is as in its [Entry]. The Book has neither.
	Element int        `cbor:"9,keyasint,omitempty" wire:"9"`
	Surging site.Watts `cbor:"10,keyasint,omitempty" wire:"10"`
	// Unaided is what Protected would be if no job were shed and no accelerator stayed idle.
	Unaided uint16 `cbor:"310,keyasint,omitempty" since:"3" wire:"310"`
}

// Entry is a Cut, and how far the caps have followed it.
type Entry struct {
	Cut Cut `wire:"1"`
	// InForce is what the grants beneath it are known to fit, and Surging is what a rating lets the draw come to.
	// Neither rises over the line later, so both stay true through an outage.
	InForce site.Watts `wire:"2"`
	Surging site.Watts `wire:"3"`
}

// Schedule is what a node is told of the curtailments above it. Nobody changes one that has been made.
type Schedule struct {
	// Digest tells one Schedule from another. It is 0 for one with no entries.
	Digest  uint64  `wire:"1"`
	Entries []Entry `wire:"2"`
}

// NewSchedule returns the Schedule of some entries, which it keeps.
func NewSchedule(entries []Entry) Schedule {
	if len(entries) == 0 {
		return Schedule{}
	}
	hash := fnv.New64a()
	fmt.Fprintf(hash, "%#v", entries)
	return Schedule{hash.Sum64() | 1, entries}
}

// Reading is one reading of the site clock, which was made between two instants on a node's own.
type Reading struct {
	Site            site.Time
	Asked, Answered mono.Time
}

// DriftPart is the part of a span by which two clocks may come to differ. Each may be 2,000 ppm out.
const DriftPart = 250

// Bounds returns the earliest and the latest that the site clock can show at an instant. A node begins a cut by the latest,
// and ends it by the earliest. After an hour with no word it is so 14 s early on the way down, and as late on the way up.
func (r Reading) Bounds(now mono.Time) (earliest, latest site.Time) {
	least, most := now.Sub(r.Answered), now.Sub(r.Asked)
	return r.Site.Add(least - least/DriftPart), r.Site.Add(most + most/DriftPart)
}

// Ceiling is how far a node must go toward a Cut's limits by itself.
type Ceiling struct {
	*Cut
	// Weight is 0 while the cap in force keeps up with the line, and 1 when the node must be at those limits.
	Weight float64
}

// Ceilings appends those that apply at any instant between two. The Weight of each is the part of the way that
// the line has gone, from the cap in force to its end:
//
//	(InForce − line) ÷ (InForce − Watts)
//
// So a node takes the ramp over from wherever the controllers left it, with no step.
func (s *Schedule) Ceilings(into []Ceiling, from, to site.Time) []Ceiling {
	for i := range s.Entries {
		e := &s.Entries[i]
		course := &e.Cut.Course
		depth := course.Depth(from, to)
		inForce, line := min(e.InForce, e.Cut.Top), course.Line(e.Cut.Top, depth)
		switch {
		case depth == 1 && e.Surging > course.Watts:
			into = append(into, Ceiling{&e.Cut, 1})
		case inForce > line:
			into = append(into, Ceiling{&e.Cut, float64(inForce-line) / float64(inForce-course.Watts)})
		}
	}
	return into
}

// Limit returns the highest limit of an accelerator that would otherwise have usual. since is that of its task, if that is protected, and otherwise 0.
func (c Ceiling) Limit(hw *site.Hardware, usual site.Watts, since uint64) site.Watts {
	steps := c.Others
	if since != 0 && since <= c.Counted {
		steps = c.Protected
	}
	return c.toward(hw.Floor+(hw.Peak-hw.Floor)*site.Watts(steps)/Steps, usual)
}

// Ballast returns the highest least draw of an accelerator with no job that would otherwise have usual.
func (c Ceiling) Ballast(hw *site.Hardware, usual site.Watts) site.Watts {
	if c.NoBallast {
		return c.toward(hw.Idle, usual)
	}
	return c.Limit(hw, usual, 0)
}

func (c Ceiling) toward(final, usual site.Watts) site.Watts {
	return final + site.Watts((1-c.Weight)*float64(max(usual-final, 0)))
}
