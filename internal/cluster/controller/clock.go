package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
)

// Every decision that depends on the time goes by the site clock. That runs on monotonic clocks and passes from leader
// to leader, so no wall clock can move it. Wall clocks matter only when every controller has restarted, and a new site
// clock has to be started. The invariant is this:
//
//	While most of the voters' wall clocks are right, or the nodes remember the last site clock, a restart makes no
//	curtailment begin later or end sooner, no token last longer, and no job begin sooner than was ordered.
//
// If two or more voters all have the same date, that counts as the true one for whatever was ordered by a date.
//
// The new clock starts from the median of the voters' wall clocks. The nodes have gone on counting the last site clock, so
// they can tell a long outage from a step. If there was a step, the leader moves the stored dates by it, with a
// [state.ClockStep], before it does anything else. Until a controller has the site clock it does not lead, dates no
// command and answers no read, and its Host tells the nodes that its clock is a guess.
//
//	14:00  "to 6 MW now, for an hour"
//	14:10  the only controller restarts, and its wall clock says 16:10; the nodes say 14:10
//	16:10  the curtailment now holds until 17:00, which is 50 minutes away

const (
	// clocksAgree is by how much two controllers' readings of the time may differ and still count as one.
	clocksAgree = 500 * time.Millisecond
	// leastStep is the least step that the nodes are believed about, since their requests may have been held up.
	leastStep = 5 * time.Second
	// clockPatience is how long a start waits for readings that do not come.
	clockPatience = 1500 * time.Millisecond
	// bootPatience takes its place while a curtailment rests on wall clocks alone and no node has called.
	// A machine that has just booted may have its network late, and that is also when its clock is most often wrong.
	bootPatience = 30 * time.Second
	// warnedOffset is the difference from the site clock at which a wall clock is reported.
	warnedOffset = 5 * time.Second
)

// timekeeping is what a controller knows of the clocks.
type timekeeping struct {
	clocks  allocator.Clocks
	started mono.Time // this process
	// set says that the controller has the site clock, or has chosen it.
	set bool
	// waiting is since when it has had a leader and a current state, but no site clock; 0 if it has not.
	waiting mono.Time
	// step is what this leader has yet to see applied, if anything. proposed is when it last proposed that.
	step     *state.ClockStep
	proposed mono.Time
	// doubt is nil unless the site clock began from wall clocks alone.
	doubt *clockDoubt
	// told is the Shift of the last late [allocator.Seed].
	told time.Duration
}

// ClockStatus is how a controller's clocks stand.
type ClockStatus struct {
	// Set reports that the controller has the site clock. Until then its time is the Date.
	Set bool
	// Site is the site time.
	Site site.Time
	// Date is the time by the voters' wall clocks. Of two that have an equal claim, it is the one nearer the site clock.
	Date site.Time
	// WallAhead and DateAhead are how far this machine's wall clock and the Date are ahead of the site clock.
	WallAhead, DateAhead time.Duration
}

// Clocks returns how the clocks stand.
func (c *Controller) Clocks(now mono.Time) ClockStatus {
	at, own := c.Time(now), c.ownWall()
	earlier, later := site.Medians(now, c.walls())
	date := nearer(at, earlier, later)
	return ClockStatus{Set: c.time.set, Site: at, Date: date, WallAhead: own.Site(now).Sub(at), DateAhead: date.Sub(at)}
}

func (c *Controller) ownWall() site.Clock { return c.time.clocks.Walls[c.config.Consensus.Self] }

func (c *Controller) walls() []site.Clock { return slices.Collect(maps.Values(c.time.clocks.Walls)) }

// ClockWarning says which wall clocks differ from the site clock and what to do about it, or nothing if all agree.
func (c *Controller) ClockWarning(now mono.Time) string {
	status := c.Clocks(now)
	var wrong []string
	for _, id := range slices.Sorted(maps.Keys(c.time.clocks.Walls)) {
		wall := c.time.clocks.Walls[id]
		if ahead := wall.Site(now).Sub(status.Site); ahead.Abs() >= warnedOffset {
			wrong = append(wrong, fmt.Sprintf("controller %d's wall clock is %s", id, lead(ahead)))
		}
	}
	if !status.Set || len(wrong) == 0 {
		return ""
	}
	advice := "set each that is wrong, and check its NTP"
	if status.DateAhead.Abs() >= warnedOffset {
		advice += "; if it is the site's clock that is wrong, stop all the controllers and start them again"
	}
	return strings.Join(wrong, ", and ") + " the site's clock: " + advice
}

func lead(ahead time.Duration) string {
	if ahead < 0 {
		return fmt.Sprintf("%v behind", -ahead.Round(time.Second))
	}
	return fmt.Sprintf("%v ahead of", ahead.Round(time.Second))
}

// nearer returns whichever of two times is nearer to a third.
func nearer(to, earlier, later site.Time) site.Time {
	if later.Sub(to).Abs() < earlier.Sub(to).Abs() {
		return later
	}
	return earlier
}

// takeClocks takes the Host's copy of the site clock, and its other readings if it sent any.
func (c *Controller) takeClocks(clock site.Clock, clocks *allocator.Clocks) {
	if clocks != nil {
		c.time.clocks = *clocks
	}
	if clocks == nil || !clocks.Guess {
		c.clock = clock
		c.setClock()
	}
	c.seekClock()
}

// setClock ends the wait for the site clock.
func (c *Controller) setClock() {
	if c.time.set {
		return
	}
	c.time.set, c.due = true, true
	c.time.step = nil
	c.takeLead()
}

// seekClock chooses the site clock, as soon as enough is known and unless another controller has one running.
func (c *Controller) seekClock() {
	t := &c.time
	if t.set || c.halted {
		return
	}
	if t.step != nil {
		c.finishStep()
		return
	}
	if t.waiting == 0 && c.reads.ready && c.role.Leader != 0 {
		t.waiting = c.now
	}
	evidence := c.evidence()
	seed, agreed := evidence.seed()
	patience := clockPatience
	if evidence.restsOnWallClocks() && !t.clocks.Called {
		patience = bootPatience
	}
	waited := t.waiting != 0 && c.now.Sub(t.waiting) >= patience
	c.clock.Set(c.now, seed)

	// The log shows the time twice a minute, so a seed that follows it closely is wrong by little if at all.
	gap := seed.Sub(evidence.logged)
	followsLog := evidence.logged != 0 && gap >= -clocksAgree && gap <= longestStep
	leads := c.role.Leader == c.config.Consensus.Self && c.reads.ready && t.clocks.Vouched
	switch {
	case agreed && followsLog && c.hasWholeLog() && !c.state.HasDates():
		c.setClock()
	case leads:
		c.startClock(&evidence, agreed, waited)
	case followsLog && t.waiting != 0 && c.now.Sub(t.waiting) >= 2*clockPatience:
		c.setClock() // Its pings do not reach the leader, but it can still serve the API.
	}
}

// hasWholeLog reports whether the state shows every order so far. A new leader's does if only its own first, empty entry is still to be applied.
func (c *Controller) hasWholeLog() bool {
	if c.reads.ready {
		return true
	}
	status := fromRaft(c, (*consensus.Node).Status)
	return c.role.Leader == c.config.Consensus.Self && status.Term == c.role.Term && status.Last <= c.applied+1
}

// startClock is the leader's part of seekClock.
func (c *Controller) startClock(evidence *clockEvidence, agreed, waited bool) {
	if !agreed && len(evidence.walls) < evidence.voters && !waited {
		return
	}
	step := evidence.step()
	atStake := c.state.HasDates() || c.state.Count(state.Running)+c.state.Count(state.Stopping) > 0
	confirmed := evidence.remembered != 0 && step == nil
	switch {
	case atStake && c.state.Total().Nodes > 0 && !confirmed && !waited:
		// The first node to call may be one that has long been cut off, so a step waits for the others.
	case step == nil:
		c.time.doubt = evidence.doubt()
		c.setClock()
	default:
		c.time.doubt = evidence.doubt()
		step.Number = c.state.ClockSteps().Count + 1
		c.time.step = step
		c.finishStep()
	}
}

// finishStep proposes the ClockStep until it is applied. If the lead is lost first, the next leader starts afresh.
func (c *Controller) finishStep() {
	t := &c.time
	switch {
	case c.role.Leader != c.config.Consensus.Self:
		t.step, t.proposed = nil, 0
	case c.state.ClockSteps().Count >= t.step.Number:
		c.setClock()
	default:
		c.proposeStep()
	}
}

func (c *Controller) proposeStep() {
	t := &c.time
	if t.proposed == 0 || c.now.Sub(t.proposed) >= resendAfter {
		t.proposed = c.now
		c.post(&state.Command{ClockStep: t.step}, true)
	}
}

func (c *Controller) evidence() clockEvidence {
	clocks, own := &c.time.clocks, c.ownWall()
	e := clockEvidence{now: c.now, walls: c.walls(), own: own.Site(c.now), voters: clocks.Voters, logged: c.state.LatestChange()}
	e.restored = c.state.Book().Held
	if !e.restored {
		e.doubted = c.state.ClockDoubt()
	}
	e.curtailed, e.pending = c.state.HeldUntilADate(), c.state.CurtailmentPending()
	switch shift := c.state.ClockSteps().Shift; {
	case len(clocks.Steady) > 0:
		steady, _ := site.Medians(c.now, clocks.Steady)
		e.remembered = steady.Add(shift)
	case clocks.Voters == 1 && c.config.Steady != 0: // Other voters might have started a newer clock meanwhile.
		e.remembered = c.config.Steady.Add(c.now.Sub(c.time.started) + shift)
	}
	return e
}

// awakens reports whether the log has shown no change since long before this process started.
func (c *Controller) awakens() bool { return c.state.SleptUntil(c.Time(c.time.started)) }
