package hold

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestSheddableJobsAreOfferedBeforeAnyCut(t *testing.T) {
	testGate(t, func(r *gateRig) {
		r.gate.Settings.Priorities = map[string]int32{"batch": -1}
		r.lists(2*time.Second, requeueable(row("1", "1", running, "batch", "None")), row("2", "2", running, "batch", "None"))
		if got := r.splay.asked.GetSheddable(); !slices.Equal(got, []string{"slurm//1/0"}) {
			r.Errorf("%v are offered", got)
		}
	})
}

func TestAJobIsListedAsEndedForAsLongAsItIsStopping(t *testing.T) {
	cancelled := row("1", "1", completing, "batch", "None")
	for _, stopping := range []string{cancelled, strings.Replace(cancelled, "|0|", "|1|", 1)} {
		testGate(t, func(r *gateRig) {
			r.lists(time.Minute, stopping)
			if got := r.splay.asked.GetEnded(); !slices.Contains(got, "slurm//1/0") {
				r.Errorf("for %q, %v are ended", stopping, got)
			}
		})
	}
}
