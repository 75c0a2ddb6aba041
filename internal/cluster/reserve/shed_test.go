package reserve

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
)

func (r *rig) shedPlan() *shed.Plan {
	offered, leaving := r.Offers(r.now, r.State)
	return shed.New(r.now, r.State, shed.World{Offered: offered, Leaving: leaving})
}

func (r *rig) curb() {
	if curb := r.shedPlan().Curb(); curb != nil {
		r.apply(state.Command{Curb: curb})
	}
}

// wantShed checks which gangs the scheduler is told to stop some time later.
func (r *rig) wantShed(after time.Duration, want ...string) {
	r.Helper()
	r.settle()
	r.now = r.now.Add(after)
	r.settle()
	r.curb()
	if got := r.Shed(r.now, r.State, "s/"); !slices.Equal(got, want) {
		r.Fatalf("%v are shed, want %v", got, want)
	}
}

func TestAGangThatWasShedDoesNotReturnOnTheWattsOfItsOwnPods(t *testing.T) {
	for name, c := range map[string]struct {
		claim           Claim
		starting, ended bool
	}{
		"it was listed as ended":        {claim: sized("victim", 8), ended: true},
		"it returned between two calls": {claim: sized("victim", 8), starting: true},
		"it names another node":         {claim: on("victim", 8, 3), starting: true},
		"it names the same node":        {claim: on("victim", 8, 2), starting: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, first, first, first)
			r.claim(sized("kept", 8), sized("victim", 8))
			r.run("kept", 1, 0xff)
			r.run("victim", 2, 0xff)
			r.request = Request{Scheduler: "s/", Sheddable: []string{"s/victim", "s/kept"}}
			r.powers(whole, 9)
			r.wantShed(ShedAfter, "s/victim")
			if c.ended {
				r.request.Ended = []string{"s/victim"}
				r.settle()
			}
			if c.starting {
				c.claim.Starting = 8
			}
			r.request = Request{Scheduler: "s/", Sheddable: []string{"s/kept"}, Claims: []Claim{c.claim}}
			r.Ask(r.now, r.request)
			if got := r.Shed(r.now, r.State, "s/"); len(got) > 0 {
				t.Fatalf("before the next plan, %v are shed", got)
			}
			r.want(Watts)
			r.wantShed(time.Second)
			r.powers(whole, 17)
			r.want(Watts)
			r.run("victim", 2, 0)
			r.want(Held)
		})
	}
}

func TestNoGangThatRunsIsShedForOneThatHasNotBegun(t *testing.T) {
	r := newRig(t, first, first, first)
	r.run("running", 1, 0xff)
	r.claim(sized("pending", 8))
	r.request = Request{Scheduler: "s/", Sheddable: []string{"s/running"}}
	r.powers(whole, 9)
	r.wantShed(ShedAfter)
	r.request.Sheddable = []string{"s/running", "s/pending"}
	r.wantShed(0, "s/pending")

	// The gang that runs has its own time for a deeper cut to be undone.
	r.request.Sheddable = []string{"s/running"}
	r.powers(whole, 4)
	r.wantShed(ShedAfter / 2)
	r.wantShed(ShedAfter/2, "s/running")
}

func TestALowerRackShedsAGangBeneathIt(t *testing.T) {
	r := newRig(t, first, first, first)
	r.wire(16)
	r.run("beneath", 1, 0xff)
	r.run("elsewhere", 3, 0xff)
	r.request.Sheddable = []string{"s/elsewhere", "s/beneath"}
	r.wire(4)
	r.wantShed(ShedAfter, "s/beneath")
}

// curtailedRig has three nodes, and a curtailment in an hour that leaves room for a job on only two.
func curtailedRig(t *testing.T) *rig {
	r := newRig(t, first, first, first)
	r.World.Curtailments = r.shedPlan
	r.apply(state.Command{Curtail: &state.Curtail{Intervals: []state.Interval{{Watts: r.Total().Floors - 1, In: time.Hour}}}})
	return r
}

func TestAClaimWaitsIfACurtailmentCouldNotBeMetWithIt(t *testing.T) {
	for _, third := range []Claim{on("c", 8, 3), sized("c", 8)} {
		brief, sheddable := third, third
		brief.TimeLimit, sheddable.Sheddable = time.Minute, true
		for _, passes := range []Claim{brief, sheddable} {
			r := curtailedRig(t)
			r.run("a", 1, 0xff)
			r.claim(sized("b", 8), third)
			r.want(Held, Curtailed)
			r.claim(sized("b", 8), passes)
			r.want(Held, Held)
		}
	}
}

func TestAGangThatIsShedAheadOfACurtailmentStaysAway(t *testing.T) {
	r := curtailedRig(t)
	for id, name := range []string{"a", "b", "victim"} {
		r.run(name, site.NodeID(id+1), 0xff)
	}
	r.request.Sheddable = []string{"s/victim"}
	r.wantShed(59*time.Minute, "s/victim")

	r.Planner = Planner{} // a new leader, which has heard no scheduler
	r.curb()
	if _, task := r.GangTask(3, "s/victim"); r.Job(task.Job).Shedding.At == 0 {
		t.Error("a new leader no longer counts on its end")
	}

	r.run("victim", 3, 0)
	again := sized("victim", 8)
	again.Sheddable = true
	r.claim(again)
	r.want(Curtailed)
}

// A node says that a gang's work has gone, and only in a later command that its task has ended.
func TestNoOtherGangIsShedBetweenAVictimsExitAndTheEndOfItsTask(t *testing.T) {
	again := sized("victim", 8)
	again.Starting = 8
	for name, request := range map[string]Request{
		"it was listed as ended":        {Ended: []string{"s/victim"}},
		"it returned between two calls": {Claims: []Claim{again}},
		"it is no longer listed":        {Released: []string{"s/victim"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, first, first, first)
			r.claim(sized("kept", 8), sized("victim", 8))
			r.run("kept", 1, 0xff)
			r.run("victim", 2, 0xff)
			r.request = Request{Scheduler: "s/", Sheddable: []string{"s/victim", "s/kept"}}
			r.powers(whole, 9)
			r.wantShed(ShedAfter, "s/victim")

			r.apply(state.Command{Adopt: &state.Adopt{Node: 2, Checked: true}})
			r.request = request
			r.request.Scheduler, r.request.Sheddable = "s/", []string{"s/kept"}
			r.Ask(r.now, r.request)
			if len(request.Claims) > 0 && r.Judge(r.State, &again).Verdict == Held {
				t.Error("the victim may start again on its earlier reservation")
			}
			if got := r.Shed(r.now, r.State, "s/"); len(got) > 0 {
				t.Errorf("before the next plan, %v are shed", got)
			}
			r.wantShed(time.Second)
			r.powers(whole, 4)
			r.wantShed(0, "s/kept")
		})
	}
}

func TestACurtailmentShedsNoOtherGangBetweenAVictimsExitAndTheEndOfItsTask(t *testing.T) {
	r := curtailedRig(t)
	for id, name := range []string{"a", "b", "victim"} {
		r.run(name, site.NodeID(id+1), 0xff)
	}
	r.request.Sheddable = []string{"s/victim"}
	r.wantShed(59*time.Minute, "s/victim")
	r.request.Sheddable, r.request.Ended = []string{"s/b"}, []string{"s/victim"}
	r.wantShed(time.Second)
	r.apply(state.Command{Adopt: &state.Adopt{Node: 3, Checked: true}})
	r.wantShed(time.Second)
}
