package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// Stated limits on curtailments.
const (
	// Each orderer's latest OwnCurtailments are kept, with their keys, and so many may be unfinished.
	OwnCurtailments = 256
	// MaxCurtailments bounds all orderers' together. An operator is never refused for the sake of it.
	MaxCurtailments = 4096
	MaxRamp         = 24 * time.Hour
)

// Orderer is who orders a curtailment. One who is no operator may end only their own.
type Orderer struct {
	Name     string `cbor:"1,keyasint,omitempty"`
	Operator bool   `cbor:"2,keyasint,omitempty"`
}

// Curtailment is a temporary cap on the site. Whether it holds is a matter of the time alone, and
// it is kept after its end, so a clock that is wrong for a while loses none.
type Curtailment struct {
	ID      uint64    `cbor:"1,keyasint"`
	Cut     lease.Cut `cbor:"2,keyasint"`
	By      Orderer   `cbor:"3,keyasint"`
	Ordered site.Time `cbor:"4,keyasint"`
	Reason  string    `cbor:"5,keyasint,omitempty"`
	Key     string    `cbor:"6,keyasint,omitempty"`
	// Digest is of the order, by which a repeat is told from another with the same Key.
	Digest uint64 `cbor:"7,keyasint"`
	// EndedBy is who ended it before its time, if anybody did.
	EndedBy string `cbor:"8,keyasint,omitempty"`
}

// Curtail orders a curtailment. Repeating an orderer's Key with the same order returns the same one.
type Curtail struct {
	Watts site.Watts `cbor:"1,keyasint"`
	// It begins at the date Start, or if that is 0, In after the order.
	Start site.Time     `cbor:"2,keyasint,omitempty"`
	In    time.Duration `cbor:"3,keyasint,omitempty"`
	Ramp  time.Duration `cbor:"4,keyasint,omitempty"`
	// It ends at the date End, or For after it begins, or with neither when it is ended.
	End    site.Time     `cbor:"5,keyasint,omitempty"`
	For    time.Duration `cbor:"6,keyasint,omitempty"`
	Reason string        `cbor:"7,keyasint,omitempty"`
	Key    string        `cbor:"8,keyasint,omitempty"`
	// Operator says whether the command's By is one.
	Operator bool `cbor:"9,keyasint,omitempty"`
	// Skew is how far the site clock is ahead of the wall clock of the controller that took the order.
	// Nobody can tell which is right, so the curtailment covers its dates by both.
	Skew time.Duration `cbor:"10,keyasint,omitempty"`
}

// EndCurtailment brings a curtailment's end forward to now.
type EndCurtailment struct {
	ID       uint64 `cbor:"1,keyasint"`
	Operator bool   `cbor:"2,keyasint,omitempty"` // as in Curtail
}

// Curtailments returns those that are kept, in the order of their ids. The caller must not change them.
func (s *State) Curtailments() []Curtailment { return s.head.Curtailments }

// Curtailment returns a curtailment, or nil.
func (s *State) Curtailment(id uint64) *Curtailment {
	if i := slices.IndexFunc(s.head.Curtailments, func(c Curtailment) bool { return c.ID == id }); i >= 0 {
		return &s.head.Curtailments[i]
	}
	return nil
}

// Curtailing returns the curtailment that brings the cap lowest in the span from an instant, and
// to what. It returns nil and 0 if none holds anything down then.
func (s *State) Curtailing(from site.Time, span time.Duration) (lowest *Curtailment, watts site.Watts) {
	for i := range s.head.Curtailments {
		c := &s.head.Curtailments[i]
		if lower := lease.Lower(watts, c.Cut.Lowest(s.head.Book.Cap, from, span)); lower != watts {
			lowest, watts = c, lower
		}
	}
	return lowest, watts
}

func (c *Curtail) check() *Refusal {
	switch {
	case c.Watts < 1 || c.Watts >= NoCap:
		return refuse(Invalid, "cap: %v is not between 1 W and 10 TW", c.Watts)
	case c.Ramp < 0 || c.Ramp > MaxRamp:
		return refuse(Invalid, "ramp: %v is not between 0 and %v", c.Ramp, MaxRamp)
	case min(c.Start, c.End) < 0 || min(c.In, c.For) < 0:
		return refuse(Invalid, "start and end: neither may be negative")
	case c.Start != 0 && c.In != 0:
		return refuse(Invalid, "start: give a date or a delay, and not both")
	case c.End != 0 && c.For != 0:
		return refuse(Invalid, "end: give a date or a duration, and not both")
	}
	return first(checkText("reason", c.Reason, MaxTextBytes), checkText("key", c.Key, MaxNameBytes))
}

// cut returns the course of an order that is made at an instant.
func (c *Curtail) cut(at site.Time) (lease.Cut, *Refusal) {
	start, end := cmp.Or(c.Start, at.Add(c.In)), cmp.Or(c.End, lease.Forever)
	if c.For != 0 {
		end = start.Add(c.For)
	}
	if c.Start != 0 {
		start = start.Add(min(c.Skew, 0))
	}
	if c.End != 0 || c.Start != 0 && c.For != 0 {
		end = end.Add(max(c.Skew, 0))
	}
	switch {
	case end <= at:
		return lease.Cut{}, refuse(Invalid, "end: it passed %v ago", at.Sub(end).Round(time.Second))
	case end <= start:
		return lease.Cut{}, refuse(Invalid, "end: it is not after the start")
	case end.Sub(start) < c.Ramp:
		return lease.Cut{}, refuse(Invalid, "end: it is %v after the start, so a ramp of %v would never reach the cap", end.Sub(start).Round(time.Second), c.Ramp)
	}
	return lease.Cut{Watts: c.Watts, Start: start, Ramp: c.Ramp, End: end}, nil
}

func (s *State) curtail(at site.Time, name string, c *Curtail) Result {
	by, order := Orderer{name, c.Operator}, *c
	order.Skew = 0 // A repeat may reach another controller.
	for _, known := range s.head.Curtailments {
		switch {
		case c.Key == "" || known.Key != c.Key || known.By != by:
		case known.Digest == digest(order):
			return Result{Curtailment: known.ID, Duplicate: true}
		default:
			return refused(Conflict, "key %q already names curtailment %d, which is different", c.Key, known.ID)
		}
	}
	cut, refusal := c.cut(at)
	if refusal != nil {
		return Result{Refusal: refusal}
	}
	if book := &s.head.Book; book.Cap == NoCap {
		cut.Peak = book.Other
		for node := range s.Nodes(0) {
			cut.Peak += node.Hardware.NodePeak()
		}
	}
	kept, refusal := s.roomForCurtailment(at, by)
	if refusal != nil {
		return Result{Refusal: refusal}
	}
	s.head.LastCurtailment++
	s.head.Curtailments = append(kept, Curtailment{
		ID: s.head.LastCurtailment, Cut: cut, By: by, Ordered: at, Reason: c.Reason, Key: c.Key, Digest: digest(order),
	})
	return Result{Curtailment: s.head.LastCurtailment}
}

// roomForCurtailment returns a copy of the curtailments with room for one more. Only one that is over
// is ever dropped, and an orderer's own go first, so that nobody's flood pushes out another's record.
func (s *State) roomForCurtailment(at site.Time, by Orderer) ([]Curtailment, *Refusal) {
	kept, own := slices.Clone(s.head.Curtailments), 0
	for i := range kept {
		if kept[i].By == by {
			own++
		}
	}
	if own < OwnCurtailments && len(kept) < MaxCurtailments {
		return kept, nil
	}
	oldest := slices.IndexFunc(kept, func(c Curtailment) bool { return c.Cut.Over(at) && (c.By == by || own < OwnCurtailments) })
	switch {
	case oldest >= 0:
		return slices.Delete(kept, oldest, oldest+1), nil
	case own >= OwnCurtailments:
		return nil, refuse(Conflict, "%s already has %d curtailments that are not over, which is the limit", by.Name, own)
	case !by.Operator:
		return nil, refuse(Conflict, "the site already has %d curtailments that are not over, which is the limit", len(kept))
	}
	return kept, nil
}

func (s *State) endCurtailment(at site.Time, name string, c *EndCurtailment) Result {
	switch known := s.Curtailment(c.ID); {
	case known == nil:
		return refused(NotFound, "there is no curtailment %d", c.ID)
	case !c.Operator && known.By != Orderer{Name: name}:
		return refused(Forbidden, "curtailment %d is not yours: only %s, who ordered it, or an operator may end it", c.ID, known.By.Name)
	case known.Cut.End <= at || known.EndedBy != "":
		return Result{Curtailment: c.ID, Duplicate: true}
	}
	s.head.Curtailments = slices.Clone(s.head.Curtailments)
	ended := s.Curtailment(c.ID)
	ended.Cut.End, ended.EndedBy = at, name
	return Result{Curtailment: c.ID}
}

// Lowered says what keeps the site's target under its standing cap, as a clause that begins with
// a semicolon. It returns "" if nothing does.
func (s *State) Lowered(now site.Time) string {
	book, text := &s.head.Book, ""
	if book.Curb.Watts != 0 && book.Curb.Watts < book.Cap {
		text = fmt.Sprintf("; the site is curtailed to %v", book.Curb.Watts)
		switch c, _ := s.Curtailing(now, 0); {
		case c == nil: // it is about to begin, or has just ended
		case c.Cut.End == lease.Forever:
			text += fmt.Sprintf(" until curtailment %d is ended", c.ID)
		case c.Cut.End > now:
			text += fmt.Sprintf(" by curtailment %d, which ends in %v", c.ID, c.Cut.End.Sub(now).Round(time.Second))
		default:
			text += fmt.Sprintf(", and rising since curtailment %d ended", c.ID)
		}
	}
	if book.Target() < book.Cap && book.Other > 0 {
		text += fmt.Sprintf("; %v of the cap is kept for other load (see `splay meter`)", book.Other)
	}
	return text
}
