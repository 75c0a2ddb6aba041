package admit

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

func TestAJobDoesNotPassItsLikeThatACurtailmentHolds(t *testing.T) {
	for wait := range 10 {
		r := newRig(t, 2, 8, 1)
		r.curtailTo(curtail.Scope{}, 1)
		running, earlier := r.submit("u", 0, 1, 0), r.submit("u", 0, 1, 0)
		r.run(time.Second+time.Duration(wait)*step, r.replan)
		if !r.started(running) || r.started(earlier) {
			t.Fatalf("the reasons are %q and %q", r.why(running), r.why(earlier))
		}
		r.end(state.Start{Job: running, Attempt: 1})
		r.submit("u", 0, 1, 0)
		r.await(earlier, 5*time.Second, r.replan)
	}
}

func TestAJobDoesNotPassAMoreUrgentOneThatACurtailmentHolds(t *testing.T) {
	for wait := range 10 {
		r := newRig(t, 2, 8, 1)
		r.curtailTo(curtail.Scope{}, 2)
		running := r.submit("u", 0, 2, 0)
		r.await(running, time.Second, r.replan)
		urgent := r.submit("u", 5, 2, 0)
		r.run(time.Second+time.Duration(wait)*step, r.replan)
		r.end(state.Start{Job: running, Attempt: 1})
		r.submit("other", 0, 1, 0)
		r.await(urgent, 5*time.Second, r.replan)
	}
}
