package shed

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestABorrowerIsShedBeforeAJobWithinItsGuarantee(t *testing.T) {
	r := newRig(t)
	r.apply(state.Command{SetProject: &state.SetProject{Name: "llm", Everyone: new(true), Guarantee: &state.SetGuarantee{Accelerators: new(8)}}})
	r.run(state.Spec{Accelerators: 8, Preemptible: true, Priority: 5})
	r.run(state.Spec{Accelerators: 8, Preemptible: true, Priority: -5, Project: "llm"})
	r.apply(state.Command{Borrowers: []state.MarkBorrower{{Job: 1, Attempt: 1}}})
	r.order(state.Interval{Watts: 19200 - 2400, In: time.Hour})
	if got := r.plan(World{}); !slices.Equal(got, []site.JobID{1}) {
		t.Errorf("jobs %v are shed", got)
	}
}
