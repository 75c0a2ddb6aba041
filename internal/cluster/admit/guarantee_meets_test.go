package admit

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

func TestAPreemptibleJobsSparesTakeNoOtherProjectsGuarantee(t *testing.T) {
	for size, spares := range map[int]int{8: 1, 16: 0} {
		r := newRig(t, 4, 8, 1)
		r.guarantee("llm", 16, unlimited, 1)
		r.guarantee("vision", 16, 0, 1)
		gang := r.addFor("llm", 1, state.Spec{Accelerators: size, Preemptible: true, Spares: 2})
		r.run(time.Minute, nil)
		r.await(r.addFor("vision", 1, state.Spec{Accelerators: 16}), reclaimTime, nil)
		if kept := r.state.Job(gang).SpareNodes; len(kept) != spares {
			t.Errorf("a job of %d has the spares %v, want %d", size, kept, spares)
		}
	}
}

func TestARestartWithinItsGuaranteeKeepsItsRoomFromAnUrgentBorrower(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.guarantee("llm", 16, 0, 1)
	gang := r.addFor("llm", 1, state.Spec{Accelerators: 16, Preemptible: true, Retries: 5})
	r.addFor("", 2, state.Spec{User: "ada", Accelerators: 16, Preemptible: true, Priority: 5, Grace: 10 * time.Minute})
	r.run(5*time.Second, nil)
	r.strike(gang, 0, wire.TaskFailed)
	r.awaitRestart(gang, time.Minute)
	if r.preemptions() != 0 {
		t.Errorf("%d jobs were preempted", r.preemptions())
	}
}

// behindProcessors queues a job within its guarantee, on a node whose processors all belong to another project's preemptible job.
func behindProcessors(t *testing.T, priority int32) (*rig, site.JobID) {
	r := rackedRig(t, 1, 1, 1)
	r.guarantee("llm", 4, 0, 1)
	hog, job := state.Spec{User: "ada", Reserves: true, Preemptible: true}, state.Spec{Accelerators: 4, Reserves: true, Priority: priority}
	hog.MilliCPUs, job.MilliCPUs = 16_000, 1000
	r.await(r.addFor("", 1, hog), time.Second, nil)
	return r, r.addFor("llm", 1, job)
}

func TestAGuaranteedJobPreemptsALowerOneThatHasOnlyProcessors(t *testing.T) {
	r, id := behindProcessors(t, 1)
	r.await(id, reclaimTime, nil)
}

func TestAGuaranteeIsReclaimedFromAJobThatHasOnlyProcessors(t *testing.T) {
	r, id := behindProcessors(t, 0)
	r.await(id, reclaimTime, nil)
}

func TestAJobWithOnlyProcessorsIsSafeWhileItsProjectBorrowsNothing(t *testing.T) {
	for _, size := range []int{1, 4} { // the second would borrow
		r := rackedRig(t, 1, 1, 1)
		r.guarantee("llm", 2, unlimited, 1)
		r.guarantee("vision", 2, unlimited, 1)
		hog, job := state.Spec{Reserves: true, Preemptible: true}, state.Spec{Accelerators: size, Reserves: true, Preemptible: true, Priority: 10}
		hog.MilliCPUs, job.MilliCPUs = 16_000, 1000
		r.await(r.addFor("vision", 1, hog), time.Second, nil)
		r.addFor("llm", 1, job)
		r.run(time.Minute, nil)
		if r.preemptions() != 0 {
			t.Errorf("it was preempted for another project's job of %d", size)
		}
	}
}
