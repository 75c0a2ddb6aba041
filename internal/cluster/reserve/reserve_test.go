package reserve

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

const whole = state.WholeSite

var first, second, shadow = Pool{}, Pool{Feeder: 1}, Pool{Shadow: true}

func TestTheQueueLeavesTheWattsThatAnotherSchedulerWasGiven(t *testing.T) {
	r := newRig(t, first)
	start := r.own()
	r.powers(whole, 8)
	r.claim(on("a", 8, 1))
	r.want(Held)
	r.apply(state.Command{Starts: []state.Start{start}})
	if r.Job(start.Job).State != state.Queued {
		t.Fatal("splay's own job took the reserved watts")
	}
	r.request = Request{Scheduler: "s/", Released: []string{"s/a"}}
	r.settle()
	r.apply(state.Command{Starts: []state.Start{start}})
	if r.Job(start.Job).State != state.Running {
		t.Error("the released watts did not come free")
	}
}

func TestAReservationThatWasPlannedBeforeAStartIsCheckedAgain(t *testing.T) {
	r := newRig(t, first)
	start := r.own()
	r.powers(whole, 8)
	r.Ask(r.now, Request{Scheduler: "s/", Claims: []Claim{on("a", 8, 1)}})
	plan := r.Plan(r.now, r.State, r.World)
	r.apply(state.Command{Starts: []state.Start{start}})
	r.apply(state.Command{Admission: plan})
	if r.Job(start.Job).State != state.Running || r.Reservation("s/a") != nil {
		t.Error("both have the same watts, or neither has")
	}
}

func TestTheQueueAndAnotherSchedulerTakeTurnsByAge(t *testing.T) {
	r := newRig(t, first, first)
	older := r.Job(r.own().Job)
	r.powers(whole, 10)
	r.run("running", 1, 0x0f)
	r.Front, r.FrontWatts = older, 8*each
	r.claim(on("small", 1, 2))
	r.want(Turn)

	r.Front = nil
	r.claim(on("large", 8, 2))
	r.want(Watts)
	load := r.LoadOf([]state.Share{{Each: each, Count: 1}})
	newer := &state.Job{Submitted: r.now}
	urgent := &state.Job{Submitted: r.now, Spec: state.Spec{Priority: 1}}
	if r.Yields(r.State, older, load) || !r.Yields(r.State, newer, load) || r.Yields(r.State, urgent, load) {
		t.Error("only the newer job of the same priority should wait")
	}
}

func TestSmallClaimsPassOnlyOneThatCouldNeverFit(t *testing.T) {
	r := newRig(t, first, first, first, first)
	r.powers(whole, 17)
	r.run("running", 4, 0x0f)
	r.claim(on("huge", 8, 1, 2, 3), on("fits", 4, 4), on("large", 8, 1, 2), on("small", 1, 3))
	r.want(TooLarge, Held, Watts, Turn)
	r.powers(whole, 24)
	r.want(Watts, Held, Turn, Turn)
}

func TestALineOnASpentFeederHoldsUpNoOther(t *testing.T) {
	r := newRig(t, first, first, first, first, second)
	r.powers(whole, 24)
	r.powers(0, 8)
	r.run("running", 1, 0xff)
	r.claim(on("a", 8, 2), on("b", 8, 3), on("c", 8, 4), on("elsewhere", 8, 5))
	r.want(Watts, Turn, Turn, Held)
}

func TestClaimsWaitForTheRampInTheirOrder(t *testing.T) {
	r := newRig(t, first, first, shadow)
	r.Ramp = func(_ string, accelerators int, _ *state.Node) bool { return accelerators < 8 }
	r.claim(on("large", 8, 1), on("small", 1, 2), on("watched", 8, 3))
	r.want(Ramp, Ramp, Held)
}

func TestACutTakesBackAReservationThatWasNotActedOn(t *testing.T) {
	r := newRig(t, first, first)
	started := on("started", 4, 2)
	started.Started = true
	r.claim(started, on("a", 8, 1))
	r.powers(whole, 10)
	if r.Judge(r.State, &r.request.Claims[1]).Verdict == Held {
		t.Fatal("a job may start after the cut")
	}
	r.want(Held, Watts)
}

func TestTheReservationsOfASchedulerThatHasGoneAreReleased(t *testing.T) {
	r := newRig(t, first)
	r.claim(on("a", 8, 1))
	r.Planner = Planner{} // a new leader
	for _, after := range []time.Duration{0, ReservationsLast - time.Second} {
		if plan := r.Plan(r.now.Add(after), r.State, r.World); plan != nil {
			t.Fatalf("after %v: %+v", after, plan)
		}
	}
	if plan := r.Plan(r.now.Add(ReservationsLast), r.State, r.World); plan == nil || !slices.Equal(plan.Releases, []string{"s/a"}) {
		t.Errorf("%+v", plan)
	}
}

func TestAJobThatDoesNotFitGetsOnlyWattsThatNoOtherCanUse(t *testing.T) {
	r := newRig(t, first, first, first)
	r.powers(whole, 6)
	r.run("large", 1, 0xff)
	r.wantCeiling("large", 1, hardware.Floor+6*each/8) // it has the site to itself
	r.run("small", 2, 0x01)
	r.wantCeiling("small", 2, 0)
	r.wantCeiling("large", 1, hardware.Floor+(6*each-(hardware.Peak-hardware.Floor))/8)
	r.run("medium", 3, 0x0f)
	r.wantCeiling("large", 1, hardware.Floor)

	// Once it could fit, what comes free is kept for it.
	r.powers(whole, 9)
	r.claim(on("later", 1, 2))
	r.want(Turn)
	r.run("medium", 3, 0)
	r.wantCeiling("large", 1, 0)
	r.want(Watts)
}

func TestAPodThatIsReplacedAfterADefaultHasRisenWaitsForPower(t *testing.T) {
	r := newRig(t, first, first, first)
	r.powers(whole, 10)
	r.claim(sized("a", 2), sized("b", 8))
	r.run("a", 1, 0x01)
	r.run("a", 2, 0x01)
	r.run("b", 3, 0xff)
	// The watts of a pod that ends are kept for the one that replaces it.
	r.run("a", 2, 0)
	r.claim(sized("other", 1))
	r.want(Watts)
	r.run("a", 2, 0x0f)
	r.wantCeiling("a", 2, hardware.Floor)
	r.wantCeiling("a", 1, 0)
	r.run("b", 3, 0)
	r.request.Ended = []string{"s/b"}
	r.wantCeiling("a", 2, 0)
}

func TestAPodThatEndsBesideAnotherFreesItsWatts(t *testing.T) {
	r := newRig(t, first)
	r.powers(whole, 8)
	r.run("pair", 1, 0xff)
	r.claim(sized("next", 4))
	r.want(Watts)
	r.run("pair", 1, 0xf0)
	r.want(Held)
	r.run("next", 1, 0x0f)
	r.run("next", 1, 0x0f)
	r.wantCeiling("next", 1, 0)
	r.wantCeiling("pair", 1, 0)
}

func TestOnlyItsSchedulerFreesTheWattsOfAJobOnASilentNode(t *testing.T) {
	r := newRig(t, first, first)
	r.powers(whole, 8)
	r.run("lost", 1, 0xff)
	r.silent[1] = true
	r.claim(on("again", 8, 2))
	r.want(Watts)
	r.request.Ended = []string{"s/lost"}
	r.want(Held)
	// The node was only cut off, and its job now waits.
	r.silent[1], r.request.Ended = false, nil
	r.wantCeiling("lost", 1, hardware.Floor)
}

func (r *rig) wantPool(name string, want ...state.Share) {
	r.Helper()
	if got := r.Reservation("s/" + name).Shares; !slices.Equal(got, want) {
		r.Fatalf("%s has %+v, want %+v", name, got, want)
	}
}

func TestAWorkloadIsKeptOffAFeederThatCannotPowerIt(t *testing.T) {
	r := newRig(t, first, first, second, second)
	r.claim(sized("free", 8, first, second))
	r.wantPool("free", state.Share{Feeder: whole, Each: each, Count: 8})
	r.run("free", 1, 0xff)
	r.powers(0, 8)
	r.claim(sized("unlabelled", 8))
	r.want(Watts)
	r.claim(sized("kept", 8, first, second))
	r.wantPool("kept", state.Share{Feeder: 1, Each: each, Count: 8})

	// The feeder that has watts has no accelerators left.
	r.claim(sized("last", 8, first, second), sized("none", 8, first, second))
	r.want(Held, Watts)
}

func TestAWorkloadThatNoOneFeederCanPowerStartsOnlyWhereAllOfItHasWatts(t *testing.T) {
	r := newRig(t, first, first, second, second)
	r.powers(0, 12)
	r.powers(1, 12)
	confined := sized("confined", 16, first, second)
	confined.Allowed = NewNodeSet(1, 3)
	r.claim(sized("huge", 32, first, second), sized("wide", 16, first, second), confined)
	r.want(TooLarge, TooLarge, Held)
}

func TestAWorkloadThatOnlyNodesInTheShadowCanPowerStarts(t *testing.T) {
	r := newRig(t, first, shadow)
	r.powers(whole, 6)
	r.claim(sized("a", 8, first, shadow), sized("b", 8, first, shadow))
	r.want(Held, Watts)
	r.wantPool("a", state.Share{Shadow: true, Count: 8})
}

func TestACutShedsTheFewestJobsThatItsSchedulerAllows(t *testing.T) {
	r := newRig(t, first, first, first, second)
	for id, name := range []string{"kept", "large", "", "elsewhere"} {
		if name != "" {
			r.run(name, site.NodeID(id+1), 0xff)
		}
	}
	r.run("small", 3, 0x03)
	r.request.Sheddable = []string{"s/elsewhere", "s/small", "s/large"}
	wantShed := func(after time.Duration, want ...string) {
		t.Helper()
		r.now = r.now.Add(after)
		r.settle()
		if got := r.Shed(r.now, r.State, "s/"); !slices.Equal(got, want) {
			t.Fatalf("%v are shed, want %v", got, want)
		}
	}
	wantShed(time.Minute)
	r.powers(0, 12)
	wantShed(0)
	wantShed(ShedAfter, "s/large")
	// It takes a while to stop, and no other is shed in its place.
	r.request.Ended, r.request.Sheddable = []string{"s/large"}, []string{"s/elsewhere", "s/small"}
	wantShed(0)
	r.request.Ended = nil
	wantShed(time.Second)
}

func TestAJobThatStartsJustAfterACutMayBeShed(t *testing.T) {
	r := newRig(t, first)
	r.claim(sized("late", 8))
	r.request = Request{Scheduler: "s/", Sheddable: []string{"s/late"}}
	r.powers(whole, 4)
	r.run("late", 1, 0xff)
	r.settle()
	r.now = r.now.Add(ShedAfter)
	r.settle()
	if got := r.Shed(r.now, r.State, "s/"); !r.Waits(1) || len(got) != 1 {
		t.Errorf("%v are shed", got)
	}
}

func TestARestoredClusterReservesNothing(t *testing.T) {
	r := newRig(t, first, shadow)
	r.SkipAhead(r.now, 1)
	r.claim(on("governed", 8, 1), on("watched", 8, 2))
	r.want(Restore, Held)
}

func TestAWorkloadWaitsForItsFeederThoughNoAcceleratorIsFree(t *testing.T) {
	r := newRig(t, first, first)
	r.run("kept", 1, 0xff)
	r.run("stopping", 2, 0xff)
	r.powers(0, 9)
	r.claim(sized("next", 8, first))
	r.want(Watts)
	r.run("stopping", 2, 0)
	r.want(Watts)
	r.powers(0, 16)
	r.want(Held)
}

func TestAWorkloadThatNoOneFeederCanPowerStarts(t *testing.T) {
	r := newRig(t, first, first, second, second)
	r.divisible = true
	r.powers(0, 12)
	r.powers(1, 12)
	r.claim(sized("huge", 32, first, second), sized("wide", 16, first, second))
	r.want(TooLarge, Held)
}
