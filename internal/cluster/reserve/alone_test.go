package reserve

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A claim of each size and kind is made beside another job, which then ends. It was rightly called
// too large just if that has not helped it. Until then it may keep watts from a small claim behind it, and otherwise never.
func TestAClaimIsTooLargeJustIfNoOtherJobsEndWouldHelp(t *testing.T) {
	kept := map[string]func(*rig){
		"nothing":           func(*rig) {},
		"a narrow corridor": func(r *rig) { r.Silent, r.WhyKept = state.Load{whole: 4 * each}, "why" },
		"a dead node's peak": func(r *rig) {
			r.SilentPeaks, r.WhyKept = state.Load{whole: 4 * each}, "why"
		},
	}
	for name, keep := range kept {
		for size := 5; size <= 24; size++ {
			for _, has := range []int{0, 4} {
				for _, byNodes := range []bool{false, true} {
					r := newRig(t, first, first, first, first, first)
					r.powers(whole, 17)
					r.claim(on("other", 6, 5))
					if has > 0 {
						r.claim(on("large", has, 1))
						r.run("large", 1, 0x0f)
					}
					keep(r)
					r.checkTooLarge(name, size, has, byNodes)
				}
			}
		}
	}
}

// checkTooLarge makes that claim, for a gang that has some of its size already.
func (r *rig) checkTooLarge(name string, size, has int, byNodes bool) {
	r.Helper()
	large := sized("large", size)
	if byNodes {
		large = on("large", 0)
		for id, left := site.NodeID(1), size; left > 0; id++ {
			large.Nodes[id] = min(left, 8)
			left -= large.Nodes[id]
		}
	}
	large.Starting = size - has
	probe := large
	probe.Gang, probe.Probe = "s/probe", true
	r.claim(large, on("small", 1, 4), probe)
	judged, small := r.Judge(r.State, &large), r.Judge(r.State, &r.request.Claims[1])

	r.request.Ended = []string{"s/other", "s/small"}
	r.claim(large, probe)
	helped := r.Judge(r.State, &large).Verdict == Held
	if (judged.Verdict == TooLarge) == helped || (r.Judge(r.State, &probe).Verdict == Possible) != helped {
		r.Errorf("beside %s, %+v is judged %+v, its probe %+v, and helped is %v", name, large, judged, r.Judge(r.State, &probe), helped)
	}
	if !helped && (small.Verdict != Held || (judged.Cause != "") != (size <= 17)) {
		r.Errorf("beside %s, %+v is judged %+v, and the claim behind it %+v", name, large, judged, small)
	}
}

func TestAClaimThatWaitsForAnothersRestartIsNotTooLarge(t *testing.T) {
	r := newRig(t, first, first)
	r.powers(whole, 10)
	r.Restarts = state.Load{whole: 3 * each}
	r.claim(on("a", 8, 1))
	r.want(Watts)
}

func TestAJobThatHasPreemptedIsAheadOfOlderClaims(t *testing.T) {
	r := newRig(t, first)
	start := r.own()
	r.powers(whole, 8)
	r.claim(on("running", 4, 1), on("older", 8, 1))
	front := *r.Job(start.Job)
	front.Submitted, front.Nominated = r.now, &state.Nomination{}
	r.Front, r.FrontWatts = &front, 8*each
	r.request = Request{Scheduler: "s/", Claims: []Claim{on("older", 8, 1)}, Ended: []string{"s/running"}}
	r.want(Turn)
	if r.Yields(r.State, &front, state.Load{whole: 8 * each}) {
		t.Error("it leaves its victims' watts to the claim")
	}
}
