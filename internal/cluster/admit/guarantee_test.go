package admit

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/guarantee"
	"splay/internal/cluster/state"
	"splay/test/openbug"
)

const unlimited = guarantee.Unlimited

func (r *rig) guarantee(project string, accelerators, borrow, weight int) {
	terms := &state.SetGuarantee{Accelerators: &accelerators, BorrowingLimit: &borrow, Weight: &weight}
	r.apply(state.Command{SetProject: &state.SetProject{Name: project, Everyone: new(true), Guarantee: terms}})
}

// addFor queues so many endless jobs for a project, and returns the last.
func (r *rig) addFor(project string, count int, spec state.Spec) (last site.JobID) {
	spec.Project, spec.Shape = project, state.Even
	if spec.User == "" {
		spec.User = project
	}
	for range count {
		last = r.add(spec, 0)
	}
	return last
}

func (r *rig) heldBy(project string) int { return r.state.Ledger().UseOf(project).Held.All }

func (r *rig) markBorrowers() {
	if marks := r.BorrowerMarks(1 << 20); len(marks) > 0 {
		r.apply(state.Command{Borrowers: marks})
	}
}

func (r *rig) requireWhy(id site.JobID, want string) {
	r.Helper()
	if why := r.why(id); !strings.Contains(why, want) {
		r.Errorf("job %d says %q, which lacks %q", id, why, want)
	}
}

const reclaimTime = state.DefaultGrace + 5*time.Second

func TestAProjectReclaimsItsGuaranteeAndNoMore(t *testing.T) {
	r := newRig(t, 8, 8, 2)
	r.guarantee("llm", 32, unlimited, 1)
	r.guarantee("vision", 24, unlimited, 1)
	r.addFor("llm", 20, state.Spec{Accelerators: 4, Preemptible: true, Priority: 900})
	r.run(time.Second, nil)
	last := r.addFor("vision", 5, state.Spec{Accelerators: 8, Preemptible: true, Priority: -900})
	r.run(reclaimTime, nil)
	if r.heldBy("vision") != 24 {
		t.Fatalf("vision holds %d: %s", r.heldBy("vision"), r.why(last))
	}
	r.run(10*time.Minute, nil)
	if r.heldBy("llm") != 40 || r.preemptions() != 6 {
		t.Errorf("llm holds %d after %d preemptions", r.heldBy("llm"), r.preemptions())
	}
}

func TestOnlyPreemptibleJobsBorrow(t *testing.T) {
	r := newRig(t, 8, 8, 2)
	r.guarantee("llm", 16, 8, 1)
	r.guarantee("idle", 32, 0, 1)
	firm := r.addFor("llm", 3, state.Spec{Accelerators: 8})
	loose := r.addFor("llm", 2, state.Spec{Accelerators: 8, Preemptible: true})
	other := r.addFor("", 3, state.Spec{Accelerators: 8, User: "ada"})
	r.run(time.Minute, nil)
	if use := r.state.Ledger().UseOf("llm").Held; use != (guarantee.Sum{All: 24, Firm: 16}) || r.state.Total().Used != 40 {
		t.Errorf("llm holds %+v of %d", use, r.state.Total().Used)
	}
	r.requireWhy(loose, "project: it needs 8 accelerators, and project llm holds 24, with a guarantee of 16 and a borrowing limit of 8")
	r.requireWhy(other, "hold 16 of the 16 that no project is guaranteed")
	r.guarantee("llm", 16, 16, 1)
	r.await(loose, time.Second, nil)
	r.guarantee("llm", 16, 24, 1)
	r.requireWhy(firm, "project llm has 16 of its guarantee of 16 in jobs that cannot be preempted")
}

func TestBorrowersShareByWeight(t *testing.T) {
	r := newRig(t, 12, 8, 2)
	r.guarantee("heavy", 8, unlimited, 3)
	r.guarantee("light", 24, unlimited, 1)
	held := map[string]int{}
	const span = 30 * time.Minute
	r.run(span, func() {
		for _, project := range []string{"heavy", "light"} {
			for r.state.Ledger().UseOf(project).Waiting.All < 8 {
				r.add(state.Spec{User: project, Project: project, Accelerators: 1, Preemptible: true}, r.about(time.Minute))
			}
			held[project] += r.heldBy(project)
		}
	})
	if heavy := float64(held["heavy"]) / float64(span/step); heavy < 8+47 || heavy > 8+49 {
		t.Errorf("of 64 to borrow, the project with 3 parts in 4 had %.1f", heavy-8)
	}
}

func TestAReclaimTakesFromTheHighestShare(t *testing.T) {
	r := newRig(t, 8, 8, 2)
	r.guarantee("owner", 32, 0, 1)
	r.guarantee("heavy", 0, 32, 3)
	r.guarantee("light", 0, 32, 1)
	for _, project := range []string{"light", "heavy"} {
		r.addFor(project, 4, state.Spec{Accelerators: 8, Preemptible: true})
		r.run(time.Second, nil)
	}
	r.await(r.addFor("owner", 1, state.Spec{Accelerators: 32}), reclaimTime, nil)
	if r.heldBy("heavy") != 24 || r.heldBy("light") != 8 {
		t.Errorf("they are left with %d and %d", r.heldBy("heavy"), r.heldBy("light"))
	}
}

func TestAReclaimFindsRoomWhereTheNewestBorrowersAreScattered(t *testing.T) {
	r := newRig(t, 3, 8, 1)
	r.guarantee("llm", 16, unlimited, 1)
	r.guarantee("vision", 8, 0, 1)
	for _, spec := range []state.Spec{{Accelerators: 8, Preemptible: true}, {Accelerators: 5}, {Accelerators: 5}, {Accelerators: 3, Preemptible: true}, {Accelerators: 3, Preemptible: true}} {
		r.await(r.addFor("llm", 1, spec), time.Second, nil)
	}
	r.await(r.addFor("vision", 1, state.Spec{Accelerators: 8}), reclaimTime, nil)
	if r.preemptions() != 1 {
		t.Errorf("%d jobs were preempted", r.preemptions())
	}
}

func TestAJobThatCannotReclaimKeepsNoOtherProjectWaiting(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.guarantee("llm", 16, unlimited, 1)
	r.guarantee("stuck", 8, 0, 1)
	r.guarantee("vision", 8, 0, 1)
	for node := range 4 {
		r.await(r.addFor("llm", 1, state.Spec{Accelerators: 4, NodeList: fmt.Sprint("n", node)}), time.Second, nil)
	}
	r.await(r.addFor("llm", 4, state.Spec{Accelerators: 4, Preemptible: true}), time.Second, nil)
	r.addFor("stuck", 1, state.Spec{Accelerators: 8, Priority: 5})
	r.run(time.Minute, nil)
	r.await(r.addFor("vision", 2, state.Spec{Accelerators: 4}), reclaimTime, nil)
}

func TestAGuaranteeIsReclaimedFromBorrowersThatShareEveryNode(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.guarantee("llm", 8, 0, 1)
	r.guarantee("vision", 8, 0, 1)
	for range 2 {
		r.await(r.addFor("llm", 1, state.Spec{Accelerators: 4}), time.Second, nil)
		r.await(r.addFor("", 1, state.Spec{User: "ada", Accelerators: 4, Preemptible: true}), time.Second, nil)
	}
	id := r.addFor("vision", 1, state.Spec{Accelerators: 8})
	r.run(time.Hour, nil)
	openbug.Expect(t, "a guarantee waits while its borrowers share nodes with other jobs", !r.started(id), "after an hour, the job says %q", r.why(id))
}

func TestARestartAndASpareDoNotChaseEachOther(t *testing.T) {
	for _, seed := range []uint64{83, 133} {
		newRivalry(t, seed, map[string]int{}).run()
	}
}

func TestBorrowersKeepOffTheWattsThatAReclaimWaitsFor(t *testing.T) {
	newRivalry(t, 203, map[string]int{}).run()
}

func TestALargeJobIsNotStarvedAtItsProjectsLimit(t *testing.T) {
	r := newRig(t, 8, 8, 1)
	r.guarantee("llm", 16, 0, 1)
	users := 0
	stream := func() {
		for ; r.state.Count(state.Queued) < 4; users++ { // each has used nothing, and so is the fairest
			r.add(state.Spec{User: fmt.Sprint("u", users), Project: "llm", Accelerators: 1}, r.about(time.Minute))
		}
	}
	r.add(state.Spec{User: "ada", Project: "llm", Accelerators: 16}, time.Minute)
	r.run(3*time.Minute, stream)
	r.await(r.addFor("llm", 1, state.Spec{User: "ada", Accelerators: 16}), 15*time.Minute, stream)
}

func TestAJobThatALoweredGuaranteeRulesOutHoldsNobodyBackAndFails(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.guarantee("llm", 16, 0, 1)
	large := r.addFor("llm", 1, state.Spec{Accelerators: 16})
	r.guarantee("llm", 8, 0, 1)
	r.await(r.addFor("llm", 1, state.Spec{Accelerators: 8}), time.Second, nil)
	for range 3 {
		r.now = r.now.Add(state.MisfitGrace / 2)
		r.apply(state.Command{Misfits: r.Misfits(r.now, 10)})
	}
	if job := r.state.Job(large); job.State != state.Failed || !strings.Contains(job.Reason, "project llm may hold 8") {
		t.Errorf("it is %v: %s", job.State, job.Reason)
	}
}

func TestABorrowerThatFailsKeepsNoRoomFromAGuarantee(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.guarantee("vision", 16, 0, 1)
	gang := r.addFor("", 1, state.Spec{User: "ada", Accelerators: 32, Preemptible: true, Retries: 5})
	r.run(2*time.Minute, r.markBorrowers)
	r.killNode(gang, 0)
	r.await(r.addFor("vision", 1, state.Spec{Accelerators: 16}), reclaimTime, nil)
}

func TestARestartReclaimsAStandIn(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.guarantee("llm", 16, 0, 1)
	gang := r.addFor("llm", 1, state.Spec{Accelerators: 16, Retries: 5})
	r.addFor("", 2, state.Spec{User: "ada", Accelerators: 8, Preemptible: true, Priority: 9})
	r.run(2*time.Minute, nil)
	r.killNode(gang, 0)
	r.awaitRestart(gang, reclaimTime)
}

func TestSparesCountTowardTheGuarantee(t *testing.T) {
	r := newRig(t, 8, 8, 1)
	r.guarantee("llm", 32, 0, 1)
	gang := r.addFor("llm", 1, state.Spec{Accelerators: 24, Spares: 3})
	r.run(time.Minute, nil)
	if spares := r.state.Job(gang).SpareNodes; len(spares) != 1 {
		t.Errorf("its spares are %v", spares)
	}
}

func TestBorrowersAreToldALowerPowerPriorityForAsLongAsTheyBorrow(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.guarantee("llm", 16, unlimited, 1)
	var ids []site.JobID
	for range 3 {
		ids = append(ids, r.addFor("llm", 1, state.Spec{Accelerators: 8, Preemptible: true, Priority: 8}))
		r.run(time.Second, r.markBorrowers)
	}
	require := func(id site.JobID, want int32) {
		t.Helper()
		r.run(reclaimTime, r.markBorrowers)
		if got := r.state.Node(r.state.Job(id).Placement[0].Node).Assignment.Tasks[0].Priority; got != want {
			t.Errorf("job %d has the power priority %d, want %d", id, got, want)
		}
	}
	require(ids[1], 8)
	require(ids[2], -498)
	r.apply(state.Command{Cancel: &state.Cancel{Job: ids[0]}})
	require(ids[2], 8)
	r.guarantee("llm", 0, unlimited, 1)
	require(ids[1], -498)
	r.apply(state.Command{SetProject: &state.SetProject{Name: "llm", Delete: true}})
	require(ids[1], 8)
}

// BenchmarkTurnoverOfProjects is BenchmarkTurnover with 100,000 queued jobs, each user in a project of their own, and three jobs in four preemptible.
func BenchmarkTurnoverOfProjects(b *testing.B) {
	for _, guaranteed := range []bool{false, true} {
		b.Run(fmt.Sprint("guaranteed=", guaranteed), func(b *testing.B) {
			r := newRig(b, 50_000, 8, 64)
			for i := range 1000 {
				r.apply(state.Command{SetProject: &state.SetProject{Name: fmt.Sprint(i), Everyone: new(true)}})
				if guaranteed {
					r.guarantee(fmt.Sprint(i), 300, unlimited, 1+i%3)
				}
			}
			fill := func() {
				for r.state.Count(state.Queued) < 100_000 {
					name := fmt.Sprint(r.random.IntN(1 + r.random.IntN(1000)))
					r.add(state.Spec{User: name, Project: name, Accelerators: 4 << r.random.IntN(4), Preemptible: r.random.IntN(4) > 0}, r.about(time.Minute))
				}
			}
			r.run(time.Minute, fill)
			before := r.state.Count(state.Done)
			b.ResetTimer()
			for r.state.Count(state.Done)-before < b.N {
				r.run(step, fill)
			}
			b.ReportMetric(float64(r.preemptions()), "preemptions")
		})
	}
}
