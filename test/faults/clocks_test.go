package faults

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

// Wall clocks are set wrong and right again, and all the controllers restart. By true time, no curtailment may then
// begin late or end early, no token may outlast its expiry, and no job may begin early.
//
// In half of the trials one controller's clock is wrong, amid every other fault. In the rest any of the clocks may be,
// and only the nodes know better, so those have no fault of a node or of the network.
func TestClockSearch(t *testing.T) {
	mustHappen := []string{
		"restarts with a wrong clock", "steps of the site clock", "looks at a curtailment that holds",
		"looks at an expired token", "looks at a job that may not begin",
	}
	searchSome(t, (*seeds+3)/4, mustHappen, func(t *trial) {
		t.timed = &timed{onlyOne: t.seed%2 == 0, wrong: map[site.ControllerID]time.Duration{}}
		t.gentle, t.lingers = false, max(t.lingers, timedSpan+timedSlack)
	})
}

const (
	// timedSpan is how long the orders of a timed trial last, and timedSlack is by how much they may be out.
	timedSpan  = 40 * time.Second
	timedSlack = 6 * time.Second
	timedName  = "timed"
)

// timed is a trial's orders that depend on the time, and the errors of its wall clocks.
type timed struct {
	onlyOne bool // clock is ever wrong
	wrong   map[site.ControllerID]time.Duration
	// allWrong says that every voter's clock has been wrong by the same, which is taken for the true date.
	allWrong bool
	ordered  time.Duration // the true time from which the orders count
	job      site.JobID
}

// clockFaults returns the kinds of fault for a timed trial, given those that were drawn.
func (t *trial) clockFaults(drawn []fault) []fault {
	kinds := slices.DeleteFunc(drawn, func(f fault) bool {
		return f.name == "step a wall clock" || !t.timed.onlyOne && !f.gentle
	})
	own := []fault{{"set a wall clock", false, (*trial).setClock}, {"restart with a wrong clock", false, (*trial).restartWithWrongClock}}
	return append(kinds, slices.Repeat(own, 1+len(kinds)/4)...)
}

func (t *trial) setClock(time.Duration) {
	const day = 24 * time.Hour
	wrong := pick(t, 0, 30*time.Second, 2*time.Hour, 3650*day) * time.Duration(pick(t, 1, -1))
	victims := []site.ControllerID{site.ControllerID(1 + t.seed/2%3)}
	if !t.timed.onlyOne {
		victims = pick(t, t.controllers, t.controllers[:1], t.controllers[1:])
	}
	t.say("  the clocks of %v are %v ahead", victims, wrong)
	for _, id := range victims {
		t.StepWallClock(id, wrong-t.timed.wrong[id])
		t.timed.wrong[id] = wrong
	}
}

func (t *trial) restartWithWrongClock(span time.Duration) {
	t.setClock(span)
	t.tally["restarts with a wrong clock"]++
	t.cutPower(span / 4)
}

// startTimed gives the orders, and calls then once all are stored. Each controller still has the true time.
func (t *trial) startTimed(then func()) {
	t.timed.ordered = t.Now()
	now, watts := t.SiteTime(), site.Watts(100*t.scenario.Site.CapW) // which leaves the other checks their caps
	commands := []state.Command{
		{Curtail: &state.Curtail{Key: "from now", Intervals: []state.Interval{{Watts: watts, For: timedSpan}}}},
		{Curtail: &state.Curtail{Key: "dated", Intervals: []state.Interval{{Watts: watts, By: now.Add(timedSpan / 2), Until: now.Add(timedSpan)}}}},
		{IssueToken: &state.Token{ID: timedName, Role: "user", Name: timedName, Expires: now.Add(timedSpan / 2)}},
		{Submit: &state.Submit{Key: timedName, Spec: state.Spec{User: timedName, Name: timedName, Accelerators: 1, Hold: true, Delay: timedSpan}}},
	}
	left := len(commands)
	for _, command := range commands {
		command.By = timedName
		t.Propose(command, func(result state.Result) {
			t.timed.job = max(t.timed.job, result.Job)
			if left--; left == 0 {
				then()
			}
		})
	}
}

// lookAtClocks judges each controller that has the site clock and a current state.
func (t *trial) lookAtClocks() {
	if t.timed.job == 0 {
		return
	}
	elapsed, voters := t.Now()-t.timed.ordered, t.newest.Members.Voters()
	first := t.timed.wrong[voters[0]]
	differs := func(id site.ControllerID) bool { return t.timed.wrong[id] != first }
	t.timed.allWrong = t.timed.allWrong || first != 0 && !slices.ContainsFunc(voters, differs)
	for _, id := range t.controllers {
		status, up := t.Status(id)
		if !up || !status.Clocks.Set || !status.Ready || status.Applied < t.newest.Index {
			continue
		}
		t.judgeClock(id, t.Controller(id).State(), status.Clocks.Site, elapsed)
	}
	t.tally["steps of the site clock"] = int(t.newest.State.ClockSteps().Count)
}

func (t *trial) judgeClock(id site.ControllerID, s *state.State, at site.Time, elapsed time.Duration) {
	for _, c := range s.Curtailments() {
		begins, timed := map[string]time.Duration{"from now": 0, "dated": timedSpan / 2}[c.Key]
		if !timed || c.Key == "dated" && t.timed.allWrong || elapsed < begins+timedSlack || elapsed > timedSpan-timedSlack {
			continue
		}
		t.tally["looks at a curtailment that holds"]++
		if !c.Course.Holds(at) {
			t.failf("after %v, controller %d has the curtailment %q hold from %v to %v away", elapsed, id, c.Key, c.Course.By.Sub(at), c.Course.Until.Sub(at))
		}
		cuts := s.Book().Cuts
		if len(cuts) > 0 && !slices.ContainsFunc(cuts, func(cut curtail.Cut) bool { return cut.Course == c.Course }) {
			t.failf("after %v, controller %d tells the nodes other times than those of the curtailment %q", elapsed, id, c.Key)
		}
	}
	left := s.Token(timedName).Expires.Sub(at)
	if elapsed > timedSpan/2+timedSlack {
		t.tally["looks at an expired token"]++
		if left > 0 {
			t.failf("after %v, controller %d gives a token of %v another %v", elapsed, id, timedSpan/2, left)
		}
	}
	if job := s.Job(t.timed.job); elapsed < timedSpan-timedSlack {
		t.tally["looks at a job that may not begin"]++
		if job.EarliestStart() <= at {
			t.failf("after %v, controller %d lets a job begin that is to wait for %v", elapsed, id, timedSpan)
		}
	}
}
