package shed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
	"splay/internal/power/wire"
	"splay/internal/power/wiring"
)

// ring has two nodes on each pair of the sources a, b and c, and a preemptible job on each node. Any one source may be lost.
func ring(t *testing.T) *rig {
	r, w := newRig(t), &state.Wiring{}
	for i, name := range []string{"a", "b", "c"} {
		cords := []wiring.Cord{{To: name, Weight: 1}, {To: string("bca"[i]), Weight: 1}}
		w.Limits = append(w.Limits, wiring.Limit{Name: name, Supply: wiring.Supply{Hard: 100_000}})
		w.Racks = append(w.Racks, state.Rack{Name: "r" + name, Nodes: fmt.Sprintf("n[%d-%d]", 2*i, 2*i+1), NodePeak: 16_000, Supply: wiring.Supply{Cords: cords}})
		w.Survive = append(w.Survive, wiring.Loss{name})
	}
	r.apply(state.Command{SetWiring: w})
	for range 6 {
		r.run(state.Spec{Accelerators: 8, Preemptible: true})
	}
	return r
}

// After either loss, a carries one rack and half of another: 14.4 kW at their floors, and 7.2 kW idle.
func TestACurtailedSourceShedsForEveryStatedLoss(t *testing.T) {
	for watts := site.Watts(7200); watts <= 14_400; watts += 600 {
		r := ring(t)
		r.apply(state.Command{Curtail: &state.Curtail{Scope: curtail.Scope{Limit: "a"}, Intervals: []state.Interval{{Watts: watts, In: time.Hour}}}})
		marked := r.plan(World{})
		rack := func(first site.JobID) (draw site.Watts) {
			for _, job := range []site.JobID{first, first + 1} {
				draw += 2400
				if !slices.Contains(marked, job) {
					draw += 2400
				}
			}
			return draw
		}
		worst, o := max(rack(1)+rack(5)/2, rack(1)/2+rack(5)), New(r.now, r.State, World{}).Outlooks[0]
		if worst > watts || o.Short > 0 || o.Jobs != len(marked) || watts == 14_400 && len(marked) > 0 {
			t.Errorf("for %v, jobs %v are shed, which leaves %v after a loss; %d are said to be, and %v to be left", watts, marked, worst, o.Jobs, o.Short)
		}
	}
	if reach := Reaches(ring(t).State, World{}, curtail.Scope{Limit: "a"}, time.Hour)[0]; reach.Lowest != 7200 {
		t.Errorf("it is said to be able to come down to %v", reach.Lowest)
	}
}

func TestEachStateOfANodeCountsAtWhatItMayDraw(t *testing.T) {
	adopts := state.Command{Enrol: &state.NodeSpec{Name: "n0", Mode: site.Adopt, Hardware: newRig(t).Node(1).Hardware}}
	stops := state.Command{Stop: &state.Stop{Node: 1, Boot: 1}}
	for name, c := range map[string]struct {
		commands []state.Command
		draws    site.Watts
	}{
		"off":                  {[]state.Command{{Down: &state.Down{Node: 1}}}, 2400},
		"locked out":           {[]state.Command{{Down: &state.Down{Node: 1, LockedOut: true}}}, 0},
		"stopped":              {[]state.Command{stops}, 2400},
		"adopting and stopped": {[]state.Command{adopts, stops}, 4800},
		"adopting and silent":  {[]state.Command{adopts}, 4800},
	} {
		r := newRig(t)
		for _, command := range c.commands {
			r.apply(command)
		}
		r.order(state.Interval{Watts: 5*2400 - 1})
		if short := New(r.now, r.State, World{Silent: []site.NodeID{1}}).Outlooks[0].Short; short != c.draws+1 {
			t.Errorf("a node that is %s counts at %v, want %v", name, short-1, c.draws)
		}
	}
}

func TestNoNumberOfOrdersThatHoldKeepsAnotherFromTheNodes(t *testing.T) {
	r := newRig(t)
	for i := range site.Watts(100) {
		r.order(state.Interval{Watts: 90_000 + i})
	}
	for i := range 40 {
		r.order(state.Interval{Watts: 50_000, In: time.Duration(i+1) * time.Hour, For: time.Minute})
	}
	r.plan(World{})
	if told := len(r.Book().Cuts); told != 100+curtail.CutsAhead {
		t.Errorf("the nodes are told of %d", told)
	}
}

func TestAJobIsShedInTimeForItsNodeToBeIdle(t *testing.T) {
	r := sleepingNode(t, time.Hour)
	r.offer(0x0f, true)
	r.offer(0xf0, true)
	if marked := r.plan(World{}); len(marked) != 2 {
		t.Fatalf("jobs %v are to be shed", marked)
	}
	for job := range r.Jobs(state.Running) {
		by := r.Curtailments()[0].Course.By.Add(-site.IdleAfter - killTakes)
		if job.Shedding.KillAt > by || job.Shedding.At.Add(job.GracePeriod()) > by {
			t.Errorf("job %d may run until %v after it must have ended", job.ID, job.Shedding.KillAt.Sub(by))
		}
	}
}

func TestAPrologCannotCarryAJobIntoACurtailment(t *testing.T) {
	for prolog, waits := range map[time.Duration]bool{0: false, time.Minute: false, 10 * time.Minute: true} {
		r := newRig(t)
		spec := r.Node(1).NodeSpec
		spec.Scripts.Prolog = prolog
		r.apply(state.Command{Enrol: &spec})
		r.order(state.Interval{Watts: 6 * 2400, In: 5 * time.Minute})
		job := state.Spec{Accelerators: 8, TimeLimit: time.Minute}
		held, _ := New(r.now, r.State, World{}).Obstacle(r.now, &state.Job{Spec: job}, []state.Piece{{Node: 1, Slots: 0xff}})
		r.run(job)
		if short := New(r.now, r.State, World{}).Outlooks[0].Short; (held != nil) != waits || (short > 0) != waits {
			t.Errorf("with a prolog of %v the job is held: %v, and if it starts it leaves the order short by %v", prolog, held != nil, short)
		}
	}
}

// The order is met to the watt, with n0 idle and one preemptible job elsewhere.
func TestNoJobIsShedForTheRestartOfAnotherNodesAgent(t *testing.T) {
	silent := []site.NodeID{1}
	for name, c := range map[string]struct {
		mode     site.Mode
		doubtful site.Slots
		stopped  bool
		world    World
		shed     int
	}{
		"it has just stopped":              {site.Adopt, 0, true, World{}, 0},
		"it has stopped, and is not heard": {site.Adopt, 0, true, World{Silent: silent, Restarting: silent}, 0},
		"it has just died":                 {site.Adopt, 0, false, World{Silent: silent, Restarting: silent}, 0},
		"it has yet to judge its cards":    {site.Schedule, 0xff, false, World{}, 0},
		"it stays stopped":                 {site.Adopt, 0, true, World{Silent: silent}, 1},
		"it stays dead":                    {site.Adopt, 0, false, World{Silent: silent}, 1},
		"it died in doubt":                 {site.Schedule, 0xff, false, World{Silent: silent}, 1},
	} {
		r := oneJobOnN1(t)
		r.order(state.Interval{Watts: 7 * 2400})
		spec := r.Node(1).NodeSpec
		spec.Mode, spec.Doubtful = c.mode, c.doubtful
		r.apply(state.Command{Enrol: &spec})
		if c.stopped {
			r.apply(state.Command{Stop: &state.Stop{Node: 1, Boot: 1}})
		}
		marked := r.plan(c.world)
		plan := New(r.now, r.State, c.world)
		if o := &plan.Outlooks[0]; len(marked) != c.shed || o.Short > 0 || plan.Reckoned(o) {
			t.Errorf("%s: jobs %v are shed, the order is short by %v, and is said to be met: %v", name, marked, o.Short, plan.Reckoned(o))
		}
	}
}

func oneJobOnN1(t *testing.T) *rig {
	r := newRig(t)
	r.run(state.Spec{Accelerators: 8})
	r.run(state.Spec{Accelerators: 8, Preemptible: true})
	r.apply(state.Command{Ends: []state.End{{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskLost}}}})
	return r
}

func TestNoOtherJobIsShedWhileAMarkedJobsAgentRestarts(t *testing.T) {
	for name, c := range map[string]struct {
		in         time.Duration
		restarting bool
		shed       int
	}{
		"it restarts":          {30 * time.Second, true, 1},
		"it stays dead":        {30 * time.Second, false, 2},
		"the deadline is near": {3 * time.Second, true, 2},
	} {
		r := newRig(t)
		r.run(state.Spec{Accelerators: 8, Preemptible: true})
		r.run(state.Spec{Accelerators: 8, Preemptible: true})
		r.order(state.Interval{Watts: 7 * 2400, In: c.in})
		first := r.plan(World{})
		if len(first) != 1 {
			t.Fatalf("%s: jobs %v are shed at first", name, first)
		}
		world := World{Silent: []site.NodeID{r.Job(first[0]).Placement[0].Node}}
		if c.restarting {
			world.Restarting = world.Silent
		}
		if marked := r.plan(world); len(marked) != c.shed {
			t.Errorf("%s: jobs %v are shed", name, marked)
		}
	}
}
