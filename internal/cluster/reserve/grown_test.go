package reserve

import (
	"testing"

	"splay/internal/cluster/state"
	"splay/test/openbug"
)

// A workload of two pods is passed with a default of one accelerator, which rises to four before either is made.
func TestPodsThatAreMadeAfterADefaultHasRisenTakeNoOthersWatts(t *testing.T) {
	r := newRig(t, first, first, first)
	r.powers(whole, 10)
	r.claim(sized("a", 2), sized("b", 8))
	r.run("a", 1, 0x0f)
	r.run("a", 2, 0x0f)
	r.run("b", 3, 0xff)
	r.wantCeiling("a", 1, hardware.Floor)
	r.wantCeiling("a", 2, hardware.Floor)
	r.wantCeiling("b", 3, 0)
	r.run("b", 3, 0)
	r.request.Ended = []string{"s/b"}
	r.wantCeiling("a", 1, 0)
	r.wantCeiling("a", 2, 0)
	r.claim(sized("c", 3))
	r.want(Watts)
}

func TestAfterACutOnlyAMemberThatReplacesAnotherIsAdmitted(t *testing.T) {
	for _, deferred := range []bool{false, true} {
		r := newRig(t, first, first, first, first)
		r.deferred = deferred
		r.powers(whole, 24)
		r.claim(sized("a", 8), sized("b", 12), sized("late", 4))
		r.claim()
		r.run("a", 1, 0xff)
		r.run("b", 2, 0xff)
		r.run("b", 3, 0x0f)
		r.settle()
		r.powers(whole, 15)

		r.run("b", 2, 0)
		r.run("b", 4, 0xff)
		r.wantCeiling("b", 4, 0)
		r.run("a", 1, 0)
		r.run("a", 2, 0xff)
		r.wantCeiling("a", 2, 0)

		r.run("late", 1, 0x0f)
		r.wantCeiling("late", 1, hardware.Floor)
		r.run("b", 3, 0xff)
		r.wantCeiling("b", 3, hardware.Floor)
	}
}

func TestAfterACutNoGangIsAdmittedInTheGapThatAReplacedMemberLeaves(t *testing.T) {
	for _, deferred := range []bool{false, true} {
		r := newRig(t, first, first, first)
		r.deferred = deferred
		r.powers(whole, 24)
		r.claim(sized("a", 8), sized("b", 8), sized("c", 8))
		r.claim()
		r.run("a", 1, 0xff)
		r.run("c", 3, 0xff)
		r.settle()
		r.powers(whole, 17)

		r.run("a", 1, 0)
		r.run("b", 2, 0xff)
		r.wantCeiling("b", 2, hardware.Floor)
		r.run("a", 1, 0xff)
		r.wantCeiling("a", 1, 0)
		r.wantCeiling("b", 2, hardware.Floor)

		r.run("a", 1, 0)
		r.request.Ended = []string{"s/a"}
		r.wantCeiling("b", 2, 0)
	}
}

func TestAMemberOfAGangThatRanBeforeAnUpgradeIsReplacedAfterACut(t *testing.T) {
	r := newRig(t, first, first)
	r.SetVersion(state.V5)
	r.powers(whole, 16)
	r.claim(sized("a", 8), sized("c", 8))
	r.claim()
	r.run("a", 1, 0xff)
	r.run("c", 2, 0xff)
	r.settle()
	r.apply(state.Command{Upgrade: state.V6})
	r.powers(whole, 9)
	r.run("a", 1, 0)
	r.run("a", 1, 0xff)
	r.wantCeiling("a", 1, 0)
}

func TestAMemberThatIsReplacedOnAnotherFeederNeedsRoomThere(t *testing.T) {
	r := newRig(t, first, second, second)
	r.claim(on("a", 8, 1, 2), on("c", 8, 3))
	r.claim()
	r.run("a", 1, 0xff)
	r.run("c", 3, 0xff)
	r.powers(1, 9)
	r.run("a", 1, 0)
	r.run("a", 2, 0xff)
	r.wantCeiling("a", 2, hardware.Floor)
}

func TestAGangThatWasLetStartKeepsItsWattsFromSplaysOwnQueueThroughALongSilence(t *testing.T) {
	r := newRig(t, first)
	start := r.own()
	r.powers(whole, 8)
	r.claim(sized("pending", 8))
	r.want(Held)
	if plan := r.Plan(r.now.Add(2*ReservationsLast), r.State, r.World); plan != nil {
		r.apply(state.Command{Admission: plan})
	}
	r.apply(state.Command{Starts: []state.Start{start}})
	own := r.Job(start.Job).State
	openbug.Expect(t, "a silent connector's watts are given away", own != state.Queued, "splay's own job is %v", own)
}
