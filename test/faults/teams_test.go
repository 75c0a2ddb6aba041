package faults

import (
	"testing"
	"time"

	"splay/internal/cluster/guarantee"
	"splay/internal/cluster/state"
)

// Guarantees meet every fault, and in some trials curtailments, the wiring or a seal too. All the other checks hold, and
// every job finishes. Beside those, no project's jobs start past its limits, and the ledger always agrees with the jobs.
func TestGuaranteedSearch(t *testing.T) {
	searchSome(t, (*seeds+3)/4, []string{"lapses", "curtailments", "looks at a job over its guarantee", "looks at a reclaim"}, func(t *trial) {
		t.teams, t.curtailing = true, t.seed%2 == 0
		t.sealed = t.seed%16 == 1
		t.rated = t.sealed
		if t.seed%8 == 3 {
			t.wired = new(wired)
		}
	})
}

// The jobs that never end leave four accelerators, and each user's jobs are a project's.
var teamTerms = map[string]guarantee.Terms{"ada": {Accelerators: 3, BorrowingLimit: 1, Weight: 2}, "bo": {Accelerators: 1, BorrowingLimit: 3, Weight: 1}}

func (t *trial) startTeams() {
	for _, name := range []string{"ada", "bo"} {
		terms := teamTerms[name]
		change := &state.SetGuarantee{Accelerators: &terms.Accelerators, BorrowingLimit: &terms.BorrowingLimit, Weight: &terms.Weight}
		t.Propose(state.Command{SetProject: &state.SetProject{Name: name, Everyone: new(true), Guarantee: change}}, func(state.Result) {})
	}
	t.every(700*time.Millisecond, t.submitJob)
}

// joinTeam charges a job to its user's project, and has it borrow if it must.
func (t *trial) joinTeam(spec *state.Spec) {
	spec.Project = spec.User
	if spec.Accelerators > teamTerms[spec.User].Accelerators {
		spec.Preemptible, spec.Protected = true, false
	}
}

func (t *trial) lookAtTeams() {
	s := t.newest.State
	held := map[string]guarantee.Sum{}
	for job := range s.Jobs(state.Running, state.Stopping) {
		sum := held[job.Project]
		sum.Add(job.Ask(), +1)
		held[job.Project] = sum
		if job.OverGuarantee {
			t.tally["looks at a job over its guarantee"]++
		}
		if urgent := s.Job(job.PreemptedFor()); urgent != nil && urgent.Priority <= job.Priority {
			t.tally["looks at a reclaim"]++
		}
	}
	for name, terms := range teamTerms {
		sum := held[name]
		if sum.Firm > terms.Accelerators || sum.All > terms.Accelerators+terms.BorrowingLimit || sum != s.Ledger().UseOf(name).Held {
			t.failf("project %s holds %+v, and its ledger says %+v", name, sum, s.Ledger().UseOf(name).Held)
		}
	}
}
