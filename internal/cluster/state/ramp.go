package state

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

const (
	// A ramp uses from leastRampUse to rampUse of a limit on the swing, and the jobs' own wobble takes the rest.
	// On a sealed site it uses sealedRampUse, and the corridor's width takes the rest.
	leastRampUse, rampUse, sealedRampUse = 0.25, 0.65, 0.5
	// wobbleUnits is about the swing, in U, of scattered jobs that a cap holds down.
	wobbleUnits = 1.3

	// A brisk ramp has an operator's budget to keep, on a site that is not sealed.
	// On its way down it uses filledRampUse if ballast can fill the jobs' dips.
	filledRampUse = 0.7
	// On its way up it uses risingRampUse. A higher cap forces no draw, and the band paces the rise.
	risingRampUse = 0.96
)

// RatingAdds is about the most that a surge rating adds to the draw, as a part of the cap. A curtailment takes that away too.
const RatingAdds = 0.1

// ratedTop returns about the most that is drawn before a curtailment begins.
func (b *Beneath) ratedTop() site.Watts {
	return site.Watts(float64(b.Top) * min(max(b.Rated.Ratio, 1), 1+RatingAdds))
}

// fallsFrom returns the draw from which a ramp's depth counts. Ballast can make up what a rating had added.
func (s *State) fallsFrom(b *Beneath, brisk bool) site.Watts {
	if brisk && s.fillsRamps() {
		return b.Top
	}
	return b.ratedTop()
}

// rampTop is [State.fallsFrom] with the idle draw of the machines that wait for their floors.
func (s *State) rampTop(c *Curtailment) site.Watts {
	sums := s.Beneath(c.Scope)
	return s.fallsFrom(&sums, c.Brisk) + s.head.Book.Ramped(c.Scope)
}

// fillsRamps reports whether feedback keeps the site's swing, and ballast can fill every accelerator's exchanges.
func (s *State) fillsRamps() bool {
	return !s.keepsCorridor() && !s.head.Swing.NoBallast && s.total.WithoutBallast+s.total.WithFiller == 0
}

// ramps returns how long a line must take over some watts, each way, to keep the site's limits on its swing.
// A sealed site's limits hold through an outage too, when the nodes follow the line alone, so no ramp is brisk there.
func (s *State) ramps(watts site.Watts, brisk bool) (down, up time.Duration) {
	budget, gentlest := s.head.Swing.Budget, s.gentlestRamp(watts, s.wobble())
	if !brisk || gentlest == 0 || s.keepsCorridor() {
		return gentlest, gentlest
	}
	// A fall that fits one window is a ramp all the same, since only along a ramp are the dips filled.
	using := func(part float64) time.Duration {
		minutes := float64(watts) / (part * float64(budget))
		return min(gentlest, time.Duration(min(minutes*float64(time.Minute), float64(MaxRamp))).Round(time.Second))
	}
	if s.fillsRamps() {
		return using(filledRampUse), using(risingRampUse)
	}
	return gentlest, using(risingRampUse)
}

// shareRamps lengthens the ramps that have yet to begin, so that the curtailments keep the limits on the swing together. Orders that
// stand at one time may fall together, and may be ended together. So each takes as long as all their watts would need in one order.
// No ramp is made to begin in the past, so a short notice still comes first.
func (s *State) shareRamps(at site.Time) {
	if s.version < V4 || len(s.Limits()) == 0 {
		return
	}
	orders := slices.Clone(s.head.Curtailments)
	s.changes.effort += curtailmentEffort * len(orders)
	var standing []standingOrder
	scopes := map[curtail.Scope]*rampedScope{}
	for i := range orders {
		c := &orders[i]
		if c.Course.Over(at) {
			continue
		}
		if scopes[c.Scope] == nil { // the oldest order speaks for its scope, so one from before an upgrade keeps its deeper fall
			scopes[c.Scope] = &rampedScope{len(scopes), s.rampTop(c), s.partOfSwing(c.Scope)}
		}
		standing = append(standing, standingOrder{c, scopes[c.Scope]})
	}
	deepest := make([]site.Watts, len(scopes))
	for longer := true; longer; { // a longer ramp may reach another order
		longer = false
		for _, c := range standing {
			alone := site.Watts(float64(c.top-c.Course.Watts) / c.part)
			down, up := s.ramps(max(c.fallsWith(standing, deepest), alone), c.Brisk)
			longer = c.lengthen(at, down, up) || longer
		}
	}
	s.head.Curtailments = orders
}

// rampedScope numbers a scope, and has where its line begins and its [State.partOfSwing].
type rampedScope struct {
	number int
	top    site.Watts
	part   float64
}

// standingOrder is a curtailment that is not over.
type standingOrder struct {
	*Curtailment
	*rampedScope
}

// fallsWith returns how far the curtailments that stand at some time of this one's lower the draw. deepest is room for a figure of each scope.
func (c standingOrder) fallsWith(standing []standingOrder, deepest []site.Watts) site.Watts {
	clear(deepest)
	for _, other := range standing {
		a, b := &c.Course, &other.Course
		if other.number != c.number && a.Begins() <= b.Until.Add(b.Up) && b.Begins() <= a.Until.Add(a.Up) {
			deepest[other.number] = max(deepest[other.number], other.top-b.Watts)
		}
	}
	total := max(c.top-c.Course.Watts, 0)
	for _, watts := range deepest {
		total += watts
	}
	return total
}

// lengthen makes each ramp that has yet to begin take at least so long, as far as the notice allows. It reports whether either has changed.
func (c *Curtailment) lengthen(at site.Time, down, up time.Duration) bool {
	before := c.Course
	if at >= before.Until {
		return false
	}
	c.Course.Up = max(before.Up, up)
	if at <= before.Begins() {
		c.Course.Down = max(before.Down, min(down, before.By.Sub(at)))
	}
	return c.Course != before
}

// partOfSwing returns the part of each limit on the swing that a scope's nodes may use. Each feeder of a sealed site
// keeps to its own part, which goes by its floors, and the other feeders' jobs may be using all of theirs.
func (s *State) partOfSwing(scope curtail.Scope) float64 {
	var feeders []site.FeederID
	if limit, named := s.wired.Find(scope.Limit); named {
		feeders = s.wired.Feeders(limit)
	}
	if scope.OnFeeder {
		feeders = append(feeders, scope.Feeder)
	}
	slices.Sort(feeders)
	var floors site.Watts
	for _, id := range slices.Compact(feeders) {
		if int(id) < len(s.feeders) {
			floors += s.feeders[id].Floors
		}
	}
	if floors == 0 || !s.keepsCorridor() {
		return 1
	}
	return float64(floors) / float64(s.total.Floors)
}

// keepsCorridor reports whether the site is sealed, or is to be for a grid's limits.
func (s *State) keepsCorridor() bool {
	return s.head.Contract.Sealed || len(s.head.Contract.Limits) > 0
}

// gentlestRamp returns how long a line must take over some watts, beside some wobble, to keep the site's limits on its swing.
func (s *State) gentlestRamp(watts site.Watts, wobble float64) (ramp time.Duration) {
	for _, limit := range s.Limits() {
		bound := limit.Bound()
		use := min(max(1-wobble/float64(bound.Watts), leastRampUse), rampUse)
		if s.keepsCorridor() {
			use = sealedRampUse
		}
		if windows := float64(watts) / (use * float64(bound.Watts)); windows > 1 {
			ramp = max(ramp, time.Duration(min(windows*float64(bound.Window), float64(MaxRamp))))
		}
	}
	return ramp.Round(time.Second)
}

// wobble returns about how far the running jobs swing by chance, if each goes from its floor to its peak.
// It is 0 where no ramp depends on it. It may note its result, so it belongs to the goroutine that applies commands.
func (s *State) wobble() float64 {
	if len(s.Limits()) == 0 || s.keepsCorridor() {
		return 0
	}
	if s.wobbles == nil {
		s.wobbles = new(s.sumWobble())
	}
	return *s.wobbles
}

func (s *State) sumWobble() float64 {
	var squares float64
	for job := range s.Jobs(Running) {
		var span site.Watts
		for _, piece := range job.Placement {
			if node := s.Node(piece.Node); node != nil {
				span += site.Watts(piece.Slots.Count()) * (node.Hardware.Peak - node.Hardware.Floor)
			}
		}
		squares += float64(float64(span) * float64(span)) // the conversion keeps every processor from fusing the two
	}
	return wobbleUnits * site.Unit(squares)
}
