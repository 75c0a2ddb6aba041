package admit

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// outcome is what a dependency has come to, worked out from every job that it names.
func outcome(s *state.State, d state.Dependency) (met, broken bool) {
	var named, ended, undone int
	for id := d.First; id == d.First || id <= d.Last || d.Last == 0 && s.Job(id) != nil && s.Job(id).Array == d.First; id++ {
		named++
		if now := s.Job(id).State; now.Finished() {
			ended++
			undone += int(min(now-state.Done, 1))
		}
	}
	switch d.On {
	case state.AllDone:
		return ended == named && undone == 0, undone > 0
	case state.AnyUndone:
		return undone > 0, ended == named && undone == 0
	default:
		return ended == named, false
	}
}

// checkConditions fails if a job has started that may not, or a dependency has ended a job wrongly or not at all.
func (r *rig) checkConditions(held map[site.JobID]bool) {
	placed := map[site.JobID]int{}
	for id := site.JobID(1); r.state.Job(id) != nil; id++ {
		job, allMet, anyBroken := r.state.Job(id), true, false
		for _, d := range job.After {
			met, broken := outcome(r.state, d)
			allMet, anyBroken = allMet && met, anyBroken || broken
		}
		if job.State.Placed() {
			placed[job.Array]++
		}
		switch {
		case r.started(id) && (!allMet || job.Started < job.Submitted.Add(job.Delay)), held[id] && job.State.Placed():
			r.Fatalf("job %d has started too soon: %+v", id, job)
		case job.ArrayLimit > 0 && placed[job.Array] > job.ArrayLimit:
			r.Fatalf("array %d is over its limit", job.Array)
		case anyBroken && job.State != state.Cancelled, !anyBroken && job.State == state.Cancelled && job.Reason != "cancelled":
			r.Fatalf("job %d is %v (%s), after %v", id, job.State, job.Reason, job.After)
		}
	}
}

func (r *rig) randomSubmission(jobs int) *state.Submit {
	c := &state.Submit{Spec: state.Spec{
		User: "u", Shape: state.Split, Accelerators: 1 + r.random.IntN(4), Priority: -r.random.Int32N(2), Preemptible: true, Grace: time.Second,
		Retries: r.random.IntN(2), Hold: r.random.IntN(8) == 0, Delay: time.Duration(max(r.random.IntN(20)-14, 0)) * time.Second,
	}}
	if r.random.IntN(3) == 0 {
		c.Array, c.Spec.ArrayLimit = []uint32{0, 1, 2, 3, 4, 5}[:2+r.random.IntN(5)], r.random.IntN(3)
	}
	for range min(r.random.IntN(3), jobs) {
		d := state.Dependency{First: site.JobID(jobs - r.random.IntN(min(jobs, 10))), On: state.Condition(r.random.IntN(5) % 3)}
		if d.On != state.AnyUndone && r.random.IntN(3) == 0 {
			d.Last = min(d.First+site.JobID(r.random.IntN(8)), site.JobID(jobs))
		}
		c.Spec.After = append(c.Spec.After, d)
	}
	return c
}

// No job starts before its conditions are met, and every job ends once nothing holds it.
func TestJobsStartOnlyOnTheirConditionsAndNoneIsStranded(t *testing.T) {
	for seed := range uint64(60) {
		r := newRig(t, 3, 4, 1)
		r.random = rand.New(rand.NewPCG(seed, 3))
		r.fails = func(job *state.Job, _ site.NodeID) bool { return job.ID%7 == 0 }
		jobs, held := 0, map[site.JobID]bool{}
		try := func(c state.Command) bool {
			c.At = r.now
			result, changes := r.state.Apply(&c)
			r.Follow(changes)
			return result.Refusal == nil
		}
		for range 150 {
			some := site.JobID(max(jobs-r.random.IntN(12), 1))
			switch r.random.IntN(12) {
			case 0, 1, 2, 3:
				if c := r.randomSubmission(jobs); try(state.Command{Submit: c}) {
					for range max(len(c.Array), 1) {
						jobs++
						r.lengths[site.JobID(jobs)], held[site.JobID(jobs)] = r.about(3*time.Second), c.Spec.Hold
					}
				}
			case 4, 5:
				if try(state.Command{By: "u", Hold: &state.Hold{First: some, Last: some, Release: held[some]}}) {
					held[some] = !held[some]
				}
			case 6:
				try(state.Command{Cancel: &state.Cancel{Job: some}})
			case 7, 8: // Another leader starts a job of its own choice, which only the applier can stop.
				if job, node := r.state.Job(some), r.state.Node(1+site.NodeID(r.random.IntN(3))); job != nil && job.Delay == 0 {
					start := state.Start{Job: some, Attempt: job.NextAttempt(), Placement: []state.Piece{{Node: node.ID, Slots: 1<<job.Accelerators - 1}}}
					try(state.Command{Starts: []state.Start{start}})
					r.endAfter(time.Second, start)
				}
			case 9:
				r.restart(t)
			}
			r.tick()
			r.checkConditions(held)
		}
		try(state.Command{By: "u", Hold: &state.Hold{First: 1, Last: site.JobID(jobs), Release: true}})
		r.run(time.Hour, nil)
		r.checkConditions(nil)
		for job := range r.state.Jobs(state.Queued) {
			t.Fatalf("seed %d: job %d is stranded: %s", seed, job.ID, r.why(job.ID))
		}
		if len(r.arrays) > 0 || r.early.Len() > 0 || r.state.User("u").ActiveBytes != 0 {
			t.Fatalf("seed %d: an index keeps jobs that have finished", seed)
		}
	}
}

func TestALongChainEndsAlikeOnAControllerThatLoadsASnapshotMeanwhile(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	last := r.submit("u", 0, 1, 0)
	for range 2500 {
		last = r.add(state.Spec{Accelerators: 1, After: []state.Dependency{{First: last}}}, 0)
	}
	r.waits(last, "dependency: it waits for job 2500 to succeed")
	r.apply(state.Command{Cancel: &state.Cancel{Job: 1}})
	original := r.state
	if r.restart(t); !r.state.Ripe() {
		t.Fatal("one command has ended the whole chain, or the snapshot has lost the rest")
	}
	for r.state.Ripe() {
		r.apply(state.Command{Ripen: true})
		original.Apply(&state.Command{At: r.now, Ripen: true})
	}
	if reason := r.state.Job(last).Reason; reason != "dependency: job 2500 was cancelled" || !bytes.Equal(original.Encode(), r.state.Encode()) {
		t.Errorf("the last job ended with %q, or the two states differ", reason)
	}
}

func TestAnArraysLimitIsUsedInFullAndHoldsNobodyElseBack(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	r.apply(state.Command{Submit: &state.Submit{Spec: state.Spec{User: "u", Accelerators: 2, ArrayLimit: 2}, Array: []uint32{0, 1, 2, 3}}})
	r.apply(state.Command{By: "u", Hold: &state.Hold{First: 1, Last: 1}})
	other := r.submit("u", 0, 4, 0)
	r.tick()
	r.waits(4, "array: only 2 of")
	r.waits(1, "held: until")
	if !r.started(2) || !r.started(3) || !r.started(other) {
		t.Errorf("started: %v, %v and %v", r.started(2), r.started(3), r.started(other))
	}
}

// BenchmarkTurnoverWithDependencies is BenchmarkTurnover with every other job waiting for the one before.
func BenchmarkTurnoverWithDependencies(b *testing.B) {
	r := newRig(b, 50_000, 8, 64)
	fill := func() {
		for r.state.Count(state.Queued) < 100_000 {
			user := fmt.Sprint(r.random.IntN(1 + r.random.IntN(1000)))
			first := r.submit(user, 0, 4<<r.random.IntN(4), r.about(time.Minute))
			r.add(state.Spec{User: user, Accelerators: 4 << r.random.IntN(4), After: []state.Dependency{{First: first}}}, r.about(time.Minute))
		}
	}
	r.run(time.Minute, fill)
	before := r.state.Count(state.Done)
	b.ResetTimer()
	for r.state.Count(state.Done)-before < b.N {
		r.run(step, fill)
	}
}
