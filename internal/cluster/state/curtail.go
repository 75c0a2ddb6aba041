package state

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

// Stated limits on curtailments.
const (
	// MaxCurtailments is how many may be unfinished before automation is refused another. Operators may have as many again.
	MaxCurtailments = 512
	// KeepCurtailments is how many finished ones are kept, with their keys.
	KeepCurtailments = 1000
	// MaxIntervals is the most in one order: a day of quarter hours.
	MaxIntervals = 96
	MaxRamp      = 24 * time.Hour
	// MaxAhead is the farthest that an order may begin or end.
	MaxAhead = 366 * 24 * time.Hour
)

// Orderer is who orders a curtailment. One who is no operator may end only their own.
type Orderer struct {
	Name     string `cbor:"1,keyasint,omitempty"`
	Operator bool   `cbor:"2,keyasint,omitempty"`
}

// Curtailment bounds the draw for a time. Whether it holds is a matter of the time alone, and
// it is kept after its end, so a clock that is wrong for a while loses none.
type Curtailment struct {
	ID     uint64         `cbor:"1,keyasint"`
	Scope  curtail.Scope  `cbor:"2,keyasint,omitzero"`
	Course curtail.Course `cbor:"3,keyasint"`

	Orderer Orderer   `cbor:"4,keyasint"`
	Ordered site.Time `cbor:"5,keyasint"`
	Reason  string    `cbor:"6,keyasint,omitempty"`
	// Key and Revision are the order's, and Digest tells a repeat of that from another with the same.
	Key      string `cbor:"7,keyasint,omitempty"`
	Revision int64  `cbor:"8,keyasint,omitempty"`
	Digest   uint64 `cbor:"9,keyasint"`
	// EndedBy is who ended it before its time, if anybody did.
	EndedBy string `cbor:"10,keyasint,omitempty"`
	// Timed says that the order stated a time, for which a job's grace period is cut short if need be.
	Timed bool `cbor:"11,keyasint,omitempty"`
	// Undated says that the order named no date, so that all its times count from when it was given.
	Undated bool `cbor:"300,keyasint,omitempty" since:"3"`
	// Step is the Number of the last [ClockStep] that moved its dates, and FirstOrdered is what Ordered was before any had.
	Step         uint64    `cbor:"1060,keyasint,omitempty" since:"5"`
	FirstOrdered site.Time `cbor:"1061,keyasint,omitempty" since:"5"`
	// Brisk is the order's.
	Brisk bool `cbor:"1620,keyasint,omitempty" since:"5"`
}

// Curtail orders one curtailment for each of its intervals, all or none. Repeating an orderer's Key with the same order
// changes nothing. With a higher Revision it replaces the earlier order, and with no intervals it only ends that.
// The Key of an order that has a Revision is the utility's, and so is the same whoever gives it for one scope.
type Curtail struct {
	Scope     curtail.Scope `cbor:"1,keyasint,omitzero"`
	Intervals []Interval    `cbor:"2,keyasint,omitempty"`
	// Ramp is the least time to take each way. The site's limits on its swing may lengthen it, and a short notice shortens the way down.
	Ramp     time.Duration `cbor:"3,keyasint,omitempty"`
	Reason   string        `cbor:"4,keyasint,omitempty"`
	Key      string        `cbor:"5,keyasint,omitempty"`
	Revision int64         `cbor:"6,keyasint,omitempty"`
	// Operator says whether the command's By is one.
	Operator bool `cbor:"7,keyasint,omitempty"`
	// Skew is how far the site clock is ahead of most of the controllers' wall clocks.
	// Nobody can tell which is right, so a curtailment covers its dates by both.
	Skew time.Duration `cbor:"8,keyasint,omitempty"`
	// Brisk gives the ramps the lengths of [State.ramps] that use most of a swing budget. The proposing controller sets it.
	Brisk bool `cbor:"1620,keyasint,omitempty" since:"5,optional"`
}

// Interval is one stretch of an order.
type Interval struct {
	Watts site.Watts `cbor:"1,keyasint"`
	// It is to be met by the date By, or if that is 0, In after the order. With neither it is met as soon as may be.
	By site.Time     `cbor:"2,keyasint,omitempty"`
	In time.Duration `cbor:"3,keyasint,omitempty"`
	// It holds until the date Until, or for For, or with neither until it is ended.
	Until site.Time     `cbor:"4,keyasint,omitempty"`
	For   time.Duration `cbor:"5,keyasint,omitempty"`
}

// EndCurtailment brings a curtailment's end forward to now.
type EndCurtailment struct {
	ID       uint64 `cbor:"1,keyasint"`
	Operator bool   `cbor:"2,keyasint,omitempty"` // as in Curtail
}

// Curtailments returns those that are kept, in the order of their ids. The caller must not change them.
// Many may be over, so their number says nothing of the site: ask [State.Curtailed].
func (s *State) Curtailments() []Curtailment { return s.head.Curtailments }

// Curtailed reports whether some curtailment is not over at an instant. It may have yet to begin.
func (s *State) Curtailed(at site.Time) bool {
	return slices.ContainsFunc(s.head.Curtailments, func(c Curtailment) bool { return !c.Course.Over(at) })
}

func (c *Curtail) check() *Refusal {
	switch {
	case len(c.Intervals) == 0 && c.Revision == 0:
		return refuse(Invalid, "intervals: there are none")
	case len(c.Intervals) > MaxIntervals:
		return refuse(Invalid, "intervals: %d are more than the limit of %d", len(c.Intervals), MaxIntervals)
	case c.Ramp < 0 || c.Ramp > MaxRamp:
		return refuse(Invalid, "ramp: %v is not between 0 and %v", c.Ramp, MaxRamp)
	case c.Scope.OnFeeder && c.Scope.Limit != "":
		return refuse(Invalid, "feeder and limit: give at most one")
	}
	for _, interval := range c.Intervals {
		if refusal := interval.check(); refusal != nil {
			return refusal
		}
	}
	return first(checkText("reason", c.Reason, MaxTextBytes), checkText("key", c.Key, 2*MaxNameBytes), checkText("limit", c.Scope.Limit, MaxNameBytes))
}

func (i Interval) check() *Refusal {
	switch {
	case i.Watts < 1 || i.Watts >= NoCap:
		return refuse(Invalid, "cap: %v is not between 1 W and 10 TW", i.Watts)
	case min(i.By, i.Until) < 0 || min(i.In, i.For) < 0:
		return refuse(Invalid, "by and until: neither may be negative")
	case max(i.In, i.For) > MaxAhead:
		return refuse(Invalid, "by and until: neither may be more than a year ahead")
	case i.By != 0 && i.In != 0:
		return refuse(Invalid, "by: give a date or a delay, and not both")
	case i.Until != 0 && i.For != 0:
		return refuse(Invalid, "until: give a date or a duration, and not both")
	}
	return nil
}

// course returns the interval's times, for an order that is made at an instant. A utility's event may end on any date.
func (i Interval) course(at site.Time, skew time.Duration, event bool) (curtail.Course, *Refusal) {
	if i.By.Sub(at) > MaxAhead || i.Until.Sub(at) > MaxAhead && !event {
		return curtail.Course{}, refuse(Invalid, "by and until: neither may be more than a year ahead")
	}
	by, until := cmp.Or(i.By, at.Add(i.In)), cmp.Or(i.Until, curtail.Forever)
	if i.For != 0 {
		until = by.Add(i.For)
	}
	if until <= by && until > at {
		return curtail.Course{}, refuse(Invalid, "until: it is not after the time by which the curtailment is to be met")
	}
	if i.By != 0 {
		by = by.Add(min(skew, 0))
	}
	if i.Until != 0 || i.By != 0 && i.For != 0 {
		until = until.Add(max(skew, 0))
	}
	return curtail.Course{Watts: i.Watts, By: max(by, at), Until: until}, nil
}

func (s *State) curtail(at site.Time, name string, c *Curtail) Result {
	plain := *c
	plain.Skew = 0 // A repeat may reach another controller.
	plain.Brisk = false
	order := Curtailment{Scope: c.Scope, Orderer: Orderer{name, c.Operator}, Ordered: at, Reason: c.Reason, Key: c.Key, Revision: c.Revision, Digest: digest(&plain)}
	plain.Operator = !plain.Operator
	withdraws := len(c.Intervals) == 0 && (c.Operator || s.endsOwn(&order)) // which another's order of one scope cannot have done
	if result, settled := s.meetsAnothersEvent(&order, digest(&plain)); settled && !withdraws {
		return result
	}
	if len(c.Intervals) == 0 {
		return s.withdrawCurtailment(&order)
	}
	if result, known := s.repeatsCurtailment(&order); known {
		return result
	}
	if refusal := s.CheckScope(c.Scope); refusal != nil {
		return Result{Refusal: refusal}
	}
	added, refusal := s.curtailmentsOf(&order, c)
	if refusal != nil {
		return Result{Refusal: refusal}
	}
	kept, replaces := slices.Clone(s.head.Curtailments), false
	for i := range kept {
		if s.revises(&order, &kept[i]) {
			replaces = true
			kept[i].handOver(at, added)
			kept[i].end(at, name)
		}
	}
	if len(added) == 0 && !replaces {
		return refused(Invalid, "until: it has passed")
	}
	if refusal := roomForCurtailments(at, kept, added); refusal != nil {
		return Result{Refusal: refusal}
	}
	for i := range added {
		s.head.LastCurtailment++
		added[i].ID = s.head.LastCurtailment
	}
	for i := range kept { // so that no earlier revision can come back, even if this one adds nothing
		if s.revises(&order, &kept[i]) && len(added) == 0 {
			kept[i].Revision, kept[i].Digest = order.Revision, order.Digest
		}
	}
	s.head.Curtailments = forgetCurtailments(at, append(kept, added...))
	s.shareRamps(at)
	return Result{Order: order.Digest}
}

// endsOwn reports whether a withdrawal has something of its giver's to end, in whatever scope, or repeats one that had.
func (s *State) endsOwn(order *Curtailment) bool {
	return slices.ContainsFunc(s.head.Curtailments, func(c Curtailment) bool {
		return c.sameKey(order) && (c.Course.Until > order.Ordered || c.Digest == order.Digest)
	})
}

// withdrawCurtailment takes an order with no intervals. An operator's ends what anybody has ordered with its key.
// It never succeeds while it leaves such a curtailment standing, unless it ends the orderer's own.
func (s *State) withdrawCurtailment(order *Curtailment) Result {
	kept, result := slices.Clone(s.head.Curtailments), Result{Order: order.Digest, Duplicate: true}
	nothingEnded := refuse(NotFound, "no curtailment has the key %q, so nothing was ended", order.Key)
	found := false
	for i := range kept {
		c := &kept[i]
		switch {
		case c.Key != order.Key || c.Key == "":
		case !c.sameKey(order) && !order.Orderer.Operator:
			nothingEnded = c.notYours()
		case c.Digest == order.Digest:
			found = true
		case c.Revision > order.Revision || c.Revision == order.Revision && c.EndedBy == "" && (!s.isEvent(order) || c.Course.Until > order.Ordered):
			return refused(Conflict, "key %q names curtailment %d, and this order is no later revision of that", order.Key, c.ID)
		default:
			repeats := s.isEvent(order) && c.Revision == order.Revision // somebody has ended it already
			c.end(order.Ordered, order.Orderer.Name)
			c.Revision, c.Digest = order.Revision, order.Digest // so that no earlier revision can come back
			found, result.Duplicate = true, result.Duplicate && repeats
		}
	}
	if !found {
		return Result{Refusal: nothingEnded}
	}
	s.head.Curtailments = kept
	return result
}

func (c *Curtailment) notYours() *Refusal {
	return refuse(Forbidden, "curtailment %d is not yours: only %s, who ordered it, or an operator may end it", c.ID, c.Orderer.Name)
}

// curtailmentsOf returns a copy of an order's record for each of its intervals that has not passed.
func (s *State) curtailmentsOf(order *Curtailment, c *Curtail) (added []Curtailment, refusal *Refusal) {
	sums := s.Beneath(c.Scope)
	if s.version < V4 {
		sums.Top = s.topFormat3(c.Scope)
	}
	top := s.fallsFrom(&sums, c.Brisk)
	for _, interval := range c.Intervals {
		next := *order
		next.Course, refusal = interval.course(order.Ordered, c.Skew, s.isEvent(order))
		if refusal != nil {
			return nil, refusal
		}
		if next.Course.Until <= order.Ordered {
			continue
		}
		next.Timed = interval.By != 0 || interval.In != 0
		next.Undated = interval.By == 0 && interval.Until == 0
		next.Brisk = c.Brisk
		down, up := s.ramps(top-interval.Watts, c.Brisk)
		next.Course.Up = max(c.Ramp, up)
		next.Course.Down = min(max(c.Ramp, down), next.Course.By.Sub(order.Ordered))
		added = append(added, next)
	}
	return added, nil
}

func (c *Curtailment) sameKey(other *Curtailment) bool {
	return c.Key != "" && c.Key == other.Key && c.Orderer == other.Orderer
}

// isEvent reports whether an order is a utility's event, which anybody may have passed on.
func (s *State) isEvent(order *Curtailment) bool {
	return s.version >= V4 && order.Key != "" && order.Revision != 0
}

// sameOrder reports whether an order is some revision of the one that made a curtailment.
// An event that several have passed on is a separate order for each scope, so none of those can be moved to another.
func (s *State) sameOrder(order, c *Curtailment) bool {
	ofEvent := func(c *Curtailment) bool { return s.isEvent(order) && s.isEvent(c) && c.Key == order.Key }
	if ofEvent(c) && c.Scope == order.Scope {
		return true
	}
	anothers := func(c Curtailment) bool { return ofEvent(&c) && c.Orderer != order.Orderer }
	return c.sameKey(order) && !slices.ContainsFunc(s.head.Curtailments, anothers)
}

// revises reports whether such a revision may also replace the curtailment.
func (s *State) revises(order, c *Curtailment) bool {
	return (c.Orderer == order.Orderer || order.Orderer.Operator) && s.sameOrder(order, c)
}

// meetsAnothersEvent reports whether somebody else's order of the same event rules an order out, and if so what comes of it.
// twin is the digest that the order would have from an orderer of the other kind.
func (s *State) meetsAnothersEvent(order *Curtailment, twin uint64) (Result, bool) {
	var latest, own, anothers *Curtailment
	for i := range s.head.Curtailments {
		c := &s.head.Curtailments[i]
		if !s.sameOrder(order, c) {
			continue
		}
		latest = c
		switch {
		case c.Course.Until <= order.Ordered:
		case c.Orderer == order.Orderer:
			own = c
		default:
			anothers = c
		}
	}
	switch {
	case latest != nil && latest.Orderer != order.Orderer && own == nil && (latest.Digest == order.Digest || latest.Digest == twin):
		return Result{Order: latest.Digest, Duplicate: true}, true
	case anothers != nil && own == nil && !order.Orderer.Operator && (anothers.Orderer.Operator || anothers.Revision != order.Revision):
		return Result{Refusal: anothers.notYours()}, true
	}
	return Result{}, false
}

// handOver gives a ramp that has begun to the curtailment that replaces this one on the same way down, so that the line does not turn back.
func (c *Curtailment) handOver(at site.Time, heirs []Curtailment) {
	for i := range heirs {
		heir := &heirs[i].Course
		if c.Course.Until > at && heirs[i].Scope == c.Scope && heir.Watts == c.Course.Watts && heir.By.Sub(c.Course.By).Abs() < time.Second {
			heir.Down = max(heir.Down, c.Course.Down)
		}
	}
}

// end reports whether the curtailment had yet to end.
func (c *Curtailment) end(at site.Time, name string) bool {
	if c.Course.Until <= at {
		return false
	}
	c.Course.Until, c.EndedBy = at, name
	return true
}

// repeatsCurtailment reports whether an order's key rules it out, and if so what comes of it.
func (s *State) repeatsCurtailment(order *Curtailment) (Result, bool) {
	for _, latest := range slices.Backward(s.head.Curtailments) {
		switch {
		case !s.sameOrder(order, &latest):
		case !s.revises(order, &latest) && latest.Revision <= order.Revision:
		case latest.Digest == order.Digest:
			return Result{Order: order.Digest, Duplicate: true}, true
		case latest.Revision < order.Revision:
			return Result{}, false
		case latest.Revision > order.Revision:
			return refused(Conflict, "key %q names curtailment %d, which is a later revision of this order", order.Key, latest.ID), true
		default:
			return refused(Conflict, "key %q already names curtailment %d, which is different", order.Key, latest.ID), true
		}
	}
	return Result{}, false
}

// roomForCurtailments counts operators' orders apart from automation's, so that no flood of those keeps an operator out.
func roomForCurtailments(at site.Time, kept, added []Curtailment) *Refusal {
	unfinished := len(added)
	for i := 0; len(added) > 0 && i < len(kept); i++ {
		if kept[i].Course.Until > at && kept[i].Orderer.Operator == added[0].Orderer.Operator {
			unfinished++
		}
	}
	if unfinished > MaxCurtailments {
		return refuse(Conflict, "the site would have %d curtailments that have not ended, and the limit is %d; end some, or use `splay cap set`", unfinished, MaxCurtailments)
	}
	return nil
}

// forgetCurtailments drops the oldest of those that are over, beyond KeepCurtailments.
func forgetCurtailments(at site.Time, all []Curtailment) []Curtailment {
	surplus := -KeepCurtailments
	for i := range all {
		if all[i].Course.Over(at) {
			surplus++
		}
	}
	return slices.DeleteFunc(all, func(c Curtailment) bool {
		if !c.Course.Over(at) {
			return false
		}
		surplus--
		return surplus >= 0
	})
}

func (s *State) endCurtailment(at site.Time, name string, c *EndCurtailment) Result {
	kept := slices.Clone(s.head.Curtailments)
	i := slices.IndexFunc(kept, func(known Curtailment) bool { return known.ID == c.ID })
	switch {
	case i < 0:
		return refused(NotFound, "there is no curtailment %d", c.ID)
	case !c.Operator && kept[i].Orderer != Orderer{Name: name}:
		return Result{Refusal: kept[i].notYours()}
	}
	ended := kept[i].end(at, name)
	s.head.Curtailments = kept
	return Result{Duplicate: !ended}
}
