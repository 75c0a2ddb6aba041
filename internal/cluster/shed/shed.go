// Package shed is the leader's plan for meeting the curtailments, and any cap that is under the floors. Like package admit it only
// proposes. It remembers nothing, so a new leader carries on from the state. Package curtail has the invariant.
//
// The draw comes down in this order, and each step is taken only as far as it is needed:
//
//  1. Ordinary jobs are slowed, down to their floors.
//  2. Accelerators with no job burn no ballast, and count at what they draw idle.
//  3. Preemptible jobs are stopped and queued again: those over their project's guarantee first, then the lowest priority, and then the latest to start.
//     A job that began inside its notice goes last.
//  4. Protected jobs are slowed, down to their floors.
//
// No other job is ever stopped. What is still over the curtailment then is its [Outlook.Short].
package shed

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
)

const (
	// Interval is the time between two steps of a ramp. Each takes a recount, and a lower cap begins that anew.
	Interval = time.Second
	// lead is how far ahead of its line a cap is ordered. It covers a step, an election and two recounts.
	lead = 4500 * time.Millisecond
	// A ramp down is also finished early by one part in earlyPart, up to mostEarly, for accelerators that are slow to obey.
	earlyPart, mostEarly = 25, 10 * time.Second
	// catchUp is how much faster than its line a sealed site's cap may fall.
	catchUp = 1.15
	// ratioStep is the step in which a rating is withdrawn.
	ratioStep = 0.002
	// surplusPart is the part of a ramp in which a rating comes down to what the draw uses of it.
	surplusPart = 0.1
	// mostCaps is how many caps that are under their floors the nodes are told of.
	mostCaps = curtail.MaxCuts / 4
)

// World is what only the leader knows.
type World struct {
	// LimitsStepped is when the leader last proposed a step of a named limit: see pause.go.
	LimitsStepped site.Time
	// Silent are the nodes that are not heard. They can be told nothing new.
	Silent []site.NodeID
	// FellSilent is when the last of those did.
	FellSilent site.Time
	// Returning says that those are being heard again, as after an outage or an election. Only then are they counted on to stop their
	// marked jobs. At other times their agents may be dead, so other jobs are shed as well.
	Returning bool
	// Restarting are those that have been silent for no longer than a restart of an agent takes.
	Restarting []site.NodeID
	// Offered are the gangs that other schedulers would stop, and Leaving are those that they are stopping.
	Offered, Leaving map[string]bool
}

// Outlook says how one curtailment is to be met.
type Outlook struct {
	state.Curtailment
	state.Beneath
	// Jobs counts those that have yet to be stopped for it, or are stopping. Freed is what their accelerators will then leave undrawn.
	Jobs  int
	Freed site.Watts
	// Ending is what the jobs that may not be shed will leave undrawn, because their time limits end them first. Only a leader
	// enforces those, so other jobs stay marked until that has happened. But no order is said to be short for them, and no start waits.
	Ending site.Watts
	// Short is by how much the draw may still be over it when all has been shed that may be.
	Short site.Watts

	offered site.Watts // what Freed would be with every job shed that may be
	spared  site.Watts // the part of offered that is shed only if some nodes do not come back
	late    site.Watts // the part of Freed that idle nodes save, if they cannot be idle for long enough by its time
	// settles is how long after a job's end its node may take to come down to what it draws idle.
	settles time.Duration
	// prolog is the longest that a job may wait to begin, which its time limit does not count.
	prolog time.Duration
	// otherwise are the same for the rest of a named limit's [state.State.Cases]. Jobs and Short allow for those too.
	otherwise []Outlook
}

// lowest returns the most that is drawn once the jobs are shed, with the protected ones at their peaks.
func (o *Outlook) lowest() site.Watts { return o.Floors + o.kept() - o.Idle - o.Freed }

// kept returns the watts that jobs are shed to keep for protected ones. A cap bounds the grants as well as the draw, so one that is under the floors leaves none.
func (o *Outlook) kept() site.Watts {
	if o.ID == 0 {
		return 0
	}
	return o.Protected
}

// Plan is what the curtailments that are not over come to at one instant.
type Plan struct {
	// Outlooks are in the order in which they begin.
	Outlooks []Outlook

	now    site.Time
	state  *state.State
	world  World
	scopes *scopes
	marks  map[site.JobID]state.Shedding
}

// Needed reports whether there is anything to plan.
func Needed(now site.Time, s *state.State) bool {
	return len(s.Book().Cuts) > 0 || len(s.Lowerings())+len(s.CapsUnderFloors()) > 0 || s.Curtailed(now)
}

// New returns the plan.
func New(now site.Time, s *state.State, world World) *Plan {
	orders := slices.DeleteFunc(slices.Concat(s.CapsUnderFloors(), s.Curtailments()), func(c state.Curtailment) bool {
		unwired := c.Scope.Limit != "" && s.CheckScope(c.Scope) != nil
		return unwired || c.Course.Over(now) && c.Course.Depth(now.Add(-curtail.Linger), now) == 0
	})
	var curtailed []curtail.Scope
	for i := range orders {
		curtailed = append(curtailed, orders[i].Scope)
	}
	p := &Plan{now: now, state: s, world: world, scopes: newScopes(s, world, curtailed), marks: map[site.JobID]state.Shedding{}}
	sums := map[curtail.Scope][]state.Beneath{}
	for _, c := range orders {
		if _, known := sums[c.Scope]; !known {
			sums[c.Scope] = p.sums(c.Scope)
		}
		p.Outlooks = append(p.Outlooks, p.outlook(&c, sums[c.Scope]))
	}
	slices.SortStableFunc(p.Outlooks, func(a, b Outlook) int { return cmp.Compare(a.Course.Begins(), b.Course.Begins()) })
	victims := map[curtail.Scope][][]victim{}
	for i := range p.Outlooks {
		o := &p.Outlooks[i]
		binds := func(b state.Beneath) bool { return !o.Bound(&b).Fits(bounds.AtPeaks) }
		if now >= o.Course.Until || !slices.ContainsFunc(sums[o.Scope], binds) {
			continue
		}
		for _, b := range sums[o.Scope][len(victims[o.Scope]):] {
			victims[o.Scope] = append(victims[o.Scope], p.victims(o.Scope, &b))
		}
		p.meet(o, victims[o.Scope])
	}
	return p
}

// sums returns the cases of a scope. Another scheduler may have started work on any of its nodes that is not heard.
// Their Regained is what the nodes would give back that may only be restarting.
func (p *Plan) sums(scope curtail.Scope) []state.Beneath {
	cases := p.state.Cases(scope)
	for _, node := range p.scopes.all[scope].silent {
		e := node.Exposure()
		var unwatched site.Watts
		if node.Mode != site.Schedule && !node.Off && !p.world.Returning {
			unwatched = e.Undrawn
		}
		_, restarting := slices.BinarySearch(p.world.Restarting, node.ID)
		for i := range cases {
			b := &cases[i]
			b.Idle -= p.state.Borne(node, b, unwatched)
			if restarting {
				b.Regained += p.state.Borne(node, b, unwatched)
			} else {
				b.Regained = max(b.Regained-p.state.Borne(node, b, e.Regained), 0)
			}
		}
	}
	return cases
}

// outlook returns a curtailment's, with nothing shed yet.
func (p *Plan) outlook(c *state.Curtailment, sums []state.Beneath) Outlook {
	cases := make([]Outlook, len(sums))
	for i := range sums {
		cases[i] = Outlook{Curtailment: *c, Beneath: sums[i], prolog: p.state.LongestScripts().Prolog}
		if p.state.Total().Gaps > 0 {
			cases[i].settles = site.IdleAfter
		}
	}
	cases[0].otherwise = cases[1:]
	cases[0].Top = p.steadyTop(&cases[0])
	return cases[0]
}

// steadyTop returns what a curtailment's line falls from. On a sealed feeder no newcomer lifts that, since the ramp would
// then be steeper than its length allows for. Only one that has its floor before the ramp begins counts.
func (p *Plan) steadyTop(o *Outlook) site.Watts {
	book := p.state.Book()
	if !p.state.Contract().Sealed || !o.Scope.OnFeeder || int(o.Scope.Feeder) >= len(book.Feeders) || p.now >= o.Course.By {
		return o.Top
	}
	page := &book.Feeders[o.Scope.Feeder]
	steady := p.now >= o.Course.Begins() || page.Reserved < page.Floors
	for _, last := range book.Cuts {
		if steady && last.Scope == o.Scope && last.Course == o.Course {
			return min(o.Top, last.Top)
		}
	}
	return o.Top
}

// cases yields the Outlook, and then those of its other cases.
func (o *Outlook) cases(yield func(int, *Outlook) bool) {
	more := yield(0, o)
	for i := 0; more && i < len(o.otherwise); i++ {
		more = yield(i+1, &o.otherwise[i])
	}
}

// cases yields each case of each curtailment.
func (p *Plan) cases() iter.Seq[*Outlook] {
	return func(yield func(*Outlook) bool) {
		for i := range p.Outlooks {
			for _, o := range p.Outlooks[i].cases {
				if !yield(o) {
					return
				}
			}
		}
	}
}

// meet marks the jobs to be shed for a curtailment, given the victims in each of its cases.
func (p *Plan) meet(o *Outlook, victims [][]victim) {
	chosen := map[site.JobID]bool{}
	for i, c := range o.cases {
		p.choose(c, victims[i], chosen)
		o.Short = max(o.Short, c.lowest()+c.late-c.spared-c.Ending-c.kept()-c.Course.Watts)
	}
	o.Jobs = len(chosen)
}

// Curb returns what the leader is to store, or nil if the state has all of it.
func (p *Plan) Curb() *state.Curb {
	if p.state.ClockWentBack(p.now) { // nothing is lifted until the curtailments have their new dates
		return &state.Curb{Cuts: p.state.Book().Cuts}
	}
	curb := &state.Curb{Lowered: p.lowered(), Sheds: p.sheds(), Cuts: p.cuts()}
	if len(curb.Lowered)+len(curb.Sheds)+len(p.state.VacatedDue(p.now)) == 0 && slices.Equal(curb.Cuts, p.state.Book().Cuts) {
		return nil
	}
	return curb
}

// cuts returns what the nodes are to be told. A curtailment is left out only while [curtail.CutsAhead] others of its scope are to end before it begins.
func (p *Plan) cuts() (cuts []curtail.Cut) {
	ends, caps := map[curtail.Scope][]site.Time{}, 0
	for i := range p.Outlooks {
		o := &p.Outlooks[i]
		if o.ID == 0 { // it needs no ramp, and must not take the place of an order that does
			caps++
		}
		earlier, _ := slices.BinarySearch(ends[o.Scope], o.Course.Begins()+1)
		if earlier >= curtail.CutsAhead && p.now < o.Course.Begins() || o.ID == 0 && caps > mostCaps || len(cuts) == curtail.MaxCuts {
			continue
		}
		if until := o.Course.Until; until > p.now {
			at, _ := slices.BinarySearch(ends[o.Scope], until)
			ends[o.Scope] = slices.Insert(ends[o.Scope], at, until)
		}
		cuts = append(cuts, p.cut(o))
	}
	return cuts
}

// cut returns the limits that meet a curtailment if every node keeps to them.
//
// The nodes may have any of the Cuts so far, and the sum must hold whichever each has. So watts are first kept for a new protected
// job, and it is counted only in a later Cut, once the others have had the time to hear. While any is silent, that waits.
func (p *Plan) cut(o *Outlook) curtail.Cut {
	cut := curtail.Cut{Scope: o.Scope, Course: o.Course, Top: o.Top, Counted: p.scopes.all[o.Scope].latestProtected}
	for _, c := range o.cases {
		cut.Kept = max(cut.Kept, c.kept())
	}
	for _, last := range p.state.Book().Cuts {
		same := last.Scope == o.Scope && last.Course.By == o.Course.By && last.Course.Watts == o.Course.Watts
		if same && (cut.Kept > last.Kept || p.Silent(o.Scope) > 0) {
			cut.Kept, cut.Counted = max(cut.Kept, last.Kept), last.Counted
		}
	}
	if o.Scope.Limit != "" {
		element, _ := p.state.Tree().Find(o.Scope.Limit)
		cut.Element, cut.Surging = element, o.Surging
	}
	cut.Others, cut.Protected, cut.Unaided = curtail.Steps, curtail.Steps, curtail.Steps
	waitingFloors, waitingSpan := p.state.Undrawable(o.Scope)
	for _, c := range o.cases {
		if c.Span == 0 { // as beneath a limit that is dark
			continue
		}
		spare := c.Row().Room(bounds.ForJobs)
		cut.Others = min(cut.Others, steps(spare+waitingFloors-cut.Kept, c.Span-waitingSpan-cut.Kept))
		cut.Protected = min(cut.Protected, steps(spare+c.Idle+c.Freed, cut.Kept))
		cut.Unaided = min(cut.Unaided, steps(spare, cut.Kept))
		cut.NoBallast = cut.NoBallast || spare < cut.Kept
	}
	return cut
}

// steps returns how many of the [curtail.Steps] of a span some watts afford.
func steps(watts, span site.Watts) uint16 {
	if span <= 0 {
		return 0
	}
	return uint16(min(max(watts, 0), span) * curtail.Steps / span)
}

// lowered returns the caps whose lowering is not what the curtailments now come to.
func (p *Plan) lowered() (changes []state.Lowered) {
	changes = p.state.Lowerings()
	stored := slices.Clone(changes)
	for i := range changes {
		changes[i] = state.Lowered{Scope: changes[i].Scope}
	}
	for o := range p.cases() {
		next := o.step(p.now)
		if next.Watts != 0 && p.state.Contract().Sealed {
			next.Watts = max(next.Watts, p.gentlestStep(o, stored))
		}
		switch at := slices.IndexFunc(changes, func(l state.Lowered) bool { return l.Scope == next.Scope }); {
		case next.Watts == 0:
		case at < 0:
			changes = append(changes, next)
		case changes[at].Watts == 0:
			changes[at] = next
		default:
			changes[at].Watts, changes[at].Surge = min(changes[at].Watts, next.Watts), changes[at].Surge.Min(next.Surge)
		}
	}
	changes = slices.DeleteFunc(changes, func(l state.Lowered) bool { return slices.Contains(stored, l) })
	return p.pauseRamps(changes, stored)
}

// Slope returns the watts a second of the steepest ramp down that is under way, or begins within some time.
func (p *Plan) Slope(now site.Time, within time.Duration) (steepest site.Watts) {
	for i := range p.Outlooks {
		o := &p.Outlooks[i]
		if c := &o.Course; c.Down > 0 && now.Add(within+lead) >= c.Begins() && now < min(c.By, c.Until) {
			steepest = max(steepest, site.Watts(math.Ceil(float64(o.Top-c.Watts)/c.Down.Seconds())))
		}
	}
	return steepest
}

// Fallen returns by how much the ramps down have lowered the caps within some time before now.
func (p *Plan) Fallen(now site.Time, within time.Duration) (fallen site.Watts) {
	since := now.Add(-within)
	for i := range p.Outlooks {
		o := &p.Outlooks[i]
		if c := &o.Course; c.Down > 0 {
			fallen += c.Line(o.Top, c.Depth(since, since)) - c.Line(o.Top, c.Depth(since, now.Add(lead)))
		}
	}
	return fallen
}

// gentlestStep returns the lowest that a sealed site's cap may go in one step. After an outage the nodes are on the line
// itself, where they went alone, and the cap would jump by its whole lead. So it goes on from there, and regains the lead slowly.
// Nor does it gain any while silent nodes follow the line, since they would jump as they returned.
func (p *Plan) gentlestStep(o *Outlook, stored []state.Lowered) site.Watts {
	c, last := &o.Course, o.Top
	if at := slices.IndexFunc(stored, func(l state.Lowered) bool { return l.Scope == o.Scope }); at >= 0 {
		last = min(last, stored[at].Watts)
	} else if c.Begins().Sub(o.Ordered) < lead { // there was no notice in which to gain it
		return 0
	}
	if c.Down == 0 {
		return 0
	}
	step := site.Watts(math.Ceil(catchUp * float64(o.Top-c.Watts) * Interval.Seconds() / c.Down.Seconds()))
	if p.Silent(o.Scope) > 0 && p.world.FellSilent > max(o.Ordered, c.Begins().Add(-time.Minute)) {
		step = 0
	}
	return min(last-step, c.Line(o.Top, c.Depth(p.now, p.now.Add(Interval))))
}

// step returns what one curtailment lowers its cap to now. It has no watts until the ramp is about to begin.
func (o *Outlook) step(now site.Time) state.Lowered {
	course := o.Course
	early := min(course.Down/earlyPart, mostEarly)
	course.By, course.Down = course.By.Add(-early-lead), course.Down-early
	depth := course.Depth(now.Add(-curtail.Linger), now)
	if depth == 0 || o.ID == 0 {
		return state.Lowered{Scope: o.Scope}
	}
	// The floors count idle accelerators in full. What those leave undrawn is granted to protected jobs that would otherwise
	// be slowed. The cap in force is then over the line, so the nodes keep to their own ceilings.
	line := course.Line(o.Top, depth)
	next := state.Lowered{Scope: o.Scope, Watts: max(line, min(line+o.Idle+o.Freed, o.Floors+o.Protected)), Surge: o.Rated}

	// A breaker's rating means nothing to a utility. Its top adds nothing to the draw and goes first, and the rest goes along the whole ramp.
	if o.Rated.Rated() && o.Rated.Ratio*float64(o.Top) > float64(course.Watts) {
		excess := o.Rated.Ratio - 1
		excess = max(excess*(1-depth/surplusPart), min(excess, state.RatingAdds)*(1-depth))
		next.Surge.Ratio = 1 + ratioStep*math.Floor(excess/ratioStep)
	}
	if next.Surge.Ratio <= 1 {
		next.Surge = site.Surge{}
	}
	return next
}
