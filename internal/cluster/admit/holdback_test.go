package admit

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/test/openbug"
)

// sweep returns a function that keeps a few jobs like spec waiting, each of about ten seconds.
func (r *rig) sweep(spec state.Spec) func() {
	return func() {
		for r.state.Count(state.Queued) < 8 {
			r.add(spec, r.about(10*time.Second))
		}
	}
}

func TestASweepStarvesNoJobOfTheOtherKindInItsProject(t *testing.T) {
	for name, c := range map[string]struct {
		borrow      int
		user        string
		preemptible bool
	}{
		"at the borrowing limit": {0, "ada", false}, "within the guarantee": {unlimited, "ada", false},
		"its own user's": {0, "bob", false}, "a preemptible job behind firm ones": {0, "ada", true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 4, 8, 1)
			r.guarantee("llm", 16, c.borrow, 1)
			r.await(r.addFor("", 1, state.Spec{User: "cy", Accelerators: 16, Preemptible: true}), time.Second, nil)
			sweep := r.sweep(state.Spec{User: "bob", Project: "llm", Accelerators: 4, Preemptible: !c.preemptible})
			r.run(time.Minute, sweep)
			large := r.addFor("llm", 1, state.Spec{User: c.user, Accelerators: 16, Preemptible: c.preemptible})
			r.await(large, time.Minute, sweep)
		})
	}
}

func TestAFirmJobOfAHeavyUserGetsItsTurnBesideASweep(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.guarantee("llm", 16, 0, 1)
	r.add(state.Spec{User: "ada", Project: "llm", Accelerators: 16}, 30*time.Minute)
	r.run(30*time.Minute, nil)
	sweep := r.sweep(state.Spec{User: "bob", Project: "llm", Accelerators: 4, Preemptible: true})
	r.run(10*time.Second, sweep)
	const longestJob = 15 * time.Second
	passing := r.state.Count(state.Queued) + passedBy*16/4 + 1 // which may run one at a time
	r.await(r.addFor("llm", 1, state.Spec{User: "ada", Accelerators: 16}), time.Duration(passing)*longestJob, sweep)
}

func TestAUsersSweepStarvesNoEarlierJobOfTheirsAtTheQuota(t *testing.T) {
	for _, project := range []string{"", "vision"} {
		r := newRig(t, 8, 8, 1)
		r.guarantee("vision", 16, unlimited, 1)
		r.apply(state.Command{SetQuota: &state.SetQuota{User: "ada", Quota: state.Quota{Accelerators: new(16)}}})
		sweep := r.sweep(state.Spec{User: "ada", Project: project, Accelerators: 4, Preemptible: true})
		r.run(time.Minute, sweep)
		r.await(r.addFor("", 1, state.Spec{User: "ada", Accelerators: 16}), time.Minute, sweep)
	}
}

func TestAJobAtItsProjectsLimitKeepsNoQuotaFromOtherProjects(t *testing.T) {
	for _, teammate := range []state.Spec{{}, {Preemptible: true}, {Priority: 1}} {
		for _, project := range []string{"", "vision"} {
			r := newRig(t, 4, 8, 1)
			r.guarantee("llm", 16, 0, 1)
			r.guarantee("vision", 8, unlimited, 1)
			r.apply(state.Command{SetQuota: &state.SetQuota{User: "ada", Quota: state.Quota{Accelerators: new(16)}}})
			teammate.User, teammate.Accelerators = "bob", 8
			long := r.addFor("llm", 1, teammate)
			if teammate.Priority == 0 { // otherwise it fills the limit only after the quota has been kept
				r.await(long, time.Second, nil)
			}
			r.addFor("llm", 1, state.Spec{User: "ada", Accelerators: 16})
			r.await(r.addFor(project, 1, state.Spec{User: "ada", Accelerators: 8}), 5*time.Second, nil)
		}
	}
}

func TestAUsersSweepStarvesNoJobOfTheirsAtTheQuotaAndTheProjectsLimit(t *testing.T) {
	for _, preemptible := range []bool{false, true} {
		r := newRig(t, 4, 8, 1)
		r.guarantee("llm", 16, 0, 1)
		r.apply(state.Command{SetQuota: &state.SetQuota{User: "ada", Quota: state.Quota{Accelerators: new(16)}}})
		sweep := r.sweep(state.Spec{User: "ada", Project: "llm", Accelerators: 4, Preemptible: !preemptible})
		r.run(time.Minute, sweep)
		r.await(r.addFor("llm", 1, state.Spec{User: "ada", Accelerators: 16, Preemptible: preemptible}), time.Minute, sweep)
	}
}

func TestTwoSweepsStarveNoJobBetweenAQuotaAndAProjectsLimit(t *testing.T) {
	r := newRig(t, 8, 8, 1)
	r.guarantee("llm", 16, 0, 1)
	r.apply(state.Command{SetQuota: &state.SetQuota{User: "ada", Quota: state.Quota{Accelerators: new(16)}}})
	sweeps := func() {
		queued := map[string]int{}
		for job := range r.state.Jobs(state.Queued) {
			queued[job.User]++
		}
		for _, spec := range []state.Spec{{User: "ada", Accelerators: 4}, {User: "bob", Project: "llm", Accelerators: 4}} {
			for range 8 - queued[spec.User] {
				r.add(spec, r.about(10*time.Second))
			}
		}
	}
	r.run(time.Minute, sweeps)
	large := r.addFor("llm", 1, state.Spec{User: "ada", Accelerators: 16})
	r.run(10*time.Minute, sweeps)
	openbug.Expect(t, "two sweeps starve a job between two limits", r.state.Job(large).State == state.Queued, "job %d still waits", large)
}

func TestAJobThatIsHeldBackSaysForWhat(t *testing.T) {
	r := newRig(t, 8, 8, 1)
	r.guarantee("llm", 16, 0, 1)
	r.apply(state.Command{SetQuota: &state.SetQuota{User: "cy", Quota: state.Quota{Accelerators: new(16)}}})
	var later [2]site.JobID
	for i, owner := range []state.Spec{{User: "ada", Project: "llm"}, {User: "cy"}} {
		small := state.Spec{User: owner.User, Accelerators: 4, Preemptible: true}
		r.await(r.addFor(owner.Project, 1, small), time.Second, nil)
		r.addFor(owner.Project, 1, state.Spec{User: owner.User, Accelerators: 16})
		later[i] = r.addFor(owner.Project, 1, small)
	}
	r.run(time.Minute, nil)
	r.requireWhy(later[0], "project: job 2 is ahead")
	r.requireWhy(later[1], "quota: an earlier job")
}

func TestATeammatesQuotaKeepsNoJobFromItsGuarantee(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.guarantee("llm", 16, unlimited, 1)
	r.apply(state.Command{SetQuota: &state.SetQuota{User: "bob", Quota: state.Quota{Accelerators: new(8)}}})
	r.addFor("llm", 200, state.Spec{User: "bob", Accelerators: 8, Preemptible: true})
	r.await(r.addFor("", 3, state.Spec{User: "cy", Accelerators: 8, Preemptible: true}), time.Second, nil)
	r.addFor("llm", 1, state.Spec{User: "ada", Accelerators: 24, Preemptible: true})
	r.await(r.addFor("llm", 1, state.Spec{User: "ada", Accelerators: 8, Preemptible: true}), reclaimTime, nil)
}

func TestAJobThatLacksWattsKeepsNoOtherProjectFromItsGuarantee(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.setCap(32*600 + 17*400)
	r.guarantee("a", 12, unlimited, 1)
	r.guarantee("b", 8, unlimited, 1)
	r.guarantee("d", 4, unlimited, 1)
	r.addFor("b", 1, state.Spec{Accelerators: 8})
	r.await(r.addFor("", 2, state.Spec{User: "cy", Accelerators: 4, Preemptible: true}), time.Second, nil)
	r.addFor("a", 1, state.Spec{Accelerators: 12})
	r.run(3*time.Second, nil)
	r.await(r.addFor("d", 1, state.Spec{Accelerators: 4}), reclaimTime, nil)
	if r.preemptions() != 1 {
		t.Errorf("%d jobs were preempted", r.preemptions())
	}
}

func TestAnUpdateCostsTheOldestJobNoTurn(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	r.submit("bob", 0, 8, 3*time.Second)
	r.tick()
	old := r.add(state.Spec{User: "ada", Accelerators: 8, TimeLimit: 2 * time.Hour}, 0)
	for range 60 {
		r.submit("bob", 10, 8, 4*time.Second)
	}
	r.run(seniority-3*time.Second, nil)
	r.apply(state.Command{UpdateJob: &state.UpdateJob{Job: old, TimeLimit: new(time.Hour)}})
	r.await(old, 10*time.Second, nil)
}

// The cap could power all eight nodes. Beside two silent ones' peaks, it powers two.
func TestASweepTakesNoWattsFromAGangBesideSilentNodes(t *testing.T) {
	r := newRig(t, 8, 8, 1)
	r.setCap(64*600 + 16*1400 + 16*400)
	r.SetAlive(7, false)
	r.SetAlive(8, false)
	sweep := r.sweep(state.Spec{User: "bob", Accelerators: 1})
	r.run(time.Minute, sweep)
	r.await(r.addFor("", 1, state.Spec{User: "ada", Accelerators: 16}), time.Minute, sweep)
}
