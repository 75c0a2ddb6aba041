package hang

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

const (
	ranks = 3
	span  = 30 * time.Second
)

// rig is a leader's state and Watch, with some running jobs of three ranks. Only job 1 asks to be ended.
type rig struct {
	*testing.T
	state *state.State
	watch *Watch
	now   mono.Time
	jobs  int
	stuck map[site.JobID]bool
}

func newRig(t *testing.T, jobs int, stallAfter time.Duration) *rig {
	r := &rig{T: t, state: state.New(state.DefaultLeast), now: 1e12, jobs: jobs}
	r.watch = New(r.now)
	for node := range ranks {
		r.apply(state.Command{Enrol: &state.NodeSpec{Name: fmt.Sprint("n", node), Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300}}})
	}
	for job := range jobs {
		r.apply(state.Command{Submit: &state.Submit{Spec: state.Spec{User: "ada", Accelerators: ranks, StallAfter: stallAfter}}})
		stallAfter = 0
		start := state.Start{Job: site.JobID(job + 1), Attempt: 1}
		for node := range ranks {
			start.Placement = append(start.Placement, state.Piece{Node: site.NodeID(node + 1), Slots: 1 << job})
		}
		if !r.state.Place(site.Time(r.now), &start) {
			t.Fatalf("job %d was not placed", job+1)
		}
	}
	return r
}

func (r *rig) apply(c state.Command) {
	r.Helper()
	c.At = site.Time(r.now)
	if result, _ := r.state.Apply(&c); result.Refusal != nil {
		r.Fatal(result.Refusal)
	}
}

// says gives what a rank says some time into a run, or false if it is not heard.
type says func(job site.JobID, rank uint32, into time.Duration) (wire.Lull, bool)

func rests(length time.Duration) wire.Lull { return wire.Lull{For: length, Sure: length, Seen: true} }

// only has the first jobs rest, and the others work.
func only(jobs site.JobID) says {
	return func(job site.JobID, _ uint32, into time.Duration) (wire.Lull, bool) {
		if job > jobs {
			return wire.Lull{}, true
		}
		return rests(into), true
	}
}

// run goes on for some time, and returns how far into that job 1 went on record as hung, or 0.
func (r *rig) run(length time.Duration, word says) (hungAfter time.Duration) {
	for into := time.Second; into <= length && r.state.Job(1).State == state.Running; into += time.Second {
		r.now = r.now.Add(time.Second)
		for i := range r.jobs * ranks {
			m := wire.Meter{Job: site.JobID(i/ranks + 1), Attempt: 1, Rank: uint32(i % ranks)}
			var heard bool
			if m.Lull, heard = word(m.Job, m.Rank, into); heard {
				r.watch.Hear(r.now, site.Time(r.now), &m)
			}
		}
		if verdict := r.watch.Judge(r.now, r.state, func(site.JobID) time.Duration { return 8 * time.Second }, r.stuck); verdict != nil {
			r.apply(state.Command{JudgeHangs: verdict})
		}
		if hungAfter == 0 && r.state.Job(1).Hung != (state.Hung{}) {
			hungAfter = into
		}
	}
	return hungAfter
}

func (r *rig) want(got, want time.Duration) {
	r.Helper()
	if got != want {
		r.Errorf("the job was called hung after %v, want %v (0 is never)", got, want)
	}
}

func TestAHangIsEndedAtItsSpanEvenOnASiteOfOneJob(t *testing.T) {
	for _, jobs := range []int{1, 2, 5} {
		r := newRig(t, jobs, span)
		r.want(r.run(time.Hour, only(1)), span)
		if job := r.state.Job(1); job.State != state.Stopping || job.Hung.First != 0 {
			t.Errorf("among %d jobs it is %v, and node %d stopped first", jobs, job.State, job.Hung.First)
		}
	}
}

func TestWhatOneRankSaysCanRuleAHangOut(t *testing.T) {
	for name, c := range map[string]struct {
		lull          func(time.Duration) wire.Lull
		silent, hangs bool
	}{
		"it works":                 {lull: func(time.Duration) wire.Lull { return wire.Lull{} }},
		"its limit may hide work":  {lull: func(time.Duration) wire.Lull { return wire.Lull{Hidden: true} }},
		"it falls silent":          {lull: rests, silent: true},
		"it has always been idle":  {lull: func(d time.Duration) wire.Lull { return wire.Lull{For: d, Sure: d} }, hangs: true},
		"its readings are unclear": {lull: func(d time.Duration) wire.Lull { return wire.Lull{For: d, Seen: true} }, hangs: true},
	} {
		r := newRig(t, 3, span)
		hungAfter := r.run(5*time.Minute, func(job site.JobID, rank uint32, into time.Duration) (wire.Lull, bool) {
			if job == 1 && rank == 2 {
				return c.lull(into + time.Hour), !c.silent || into < 5*time.Second
			}
			return only(1)(job, rank, into)
		})
		if (hungAfter != 0) != c.hangs {
			t.Errorf("if %s, the job is called hung after %v", name, hungAfter)
		}
	}
}

func TestNeitherASetUpNorALullOfWhichNobodyIsSureIsAHang(t *testing.T) {
	for _, lull := range []wire.Lull{{For: time.Hour, Sure: time.Hour}, {For: time.Hour, Seen: true}} {
		r := newRig(t, 1, span)
		r.want(r.run(5*time.Minute, func(site.JobID, uint32, time.Duration) (wire.Lull, bool) { return lull, true }), 0)
	}
}

func TestTheRankThatStoppedFirstIsNamed(t *testing.T) {
	r := newRig(t, 1, 0)
	hungAfter := r.run(2*time.Minute, func(_ site.JobID, rank uint32, into time.Duration) (wire.Lull, bool) {
		if rank == 1 {
			into += 2 * time.Second
		}
		return rests(into), true
	})
	r.want(hungAfter, ShownAfter)
	if job := r.state.Job(1); job.State != state.Running || job.Hung.First != 2 {
		t.Errorf("the job is %v, and node %d stopped first", job.State, job.Hung.First)
	}
}

func TestACheckpointThatHasBeenSeenIsNoHangUnderAnyLeader(t *testing.T) {
	r := newRig(t, 3, span)
	for _, pause := range []time.Duration{28 * time.Second, 34 * time.Second} {
		r.want(r.run(pause, only(1)), 0)
		r.run(10*time.Second, only(0))
		r.watch = New(r.now)
	}
	r.want(r.run(time.Hour, only(1)), 45*time.Second)
}

func TestAJobThatComesBackIsNoLongerHungAndIsExcusedAsLongAgain(t *testing.T) {
	r := newRig(t, 3, 0)
	r.want(r.run(90*time.Second, only(1)), ShownAfter)
	r.want(r.run(10*time.Second, only(0)), 0)
	r.want(r.run(90*time.Second, only(1)), 0)
}

func TestAStallOfMostJobsIsNoHangAndTeachesNoPause(t *testing.T) {
	r := newRig(t, 5, span)
	r.want(r.run(10*time.Minute, only(3)), 0)
	r.run(10*time.Second, only(0))
	r.want(r.run(time.Hour, only(2)), span)
}

func TestAJobThatOutstaysTheSitesStallHasItsWholeSpan(t *testing.T) {
	r := newRig(t, 3, span)
	r.run(10*time.Minute, only(3))
	r.want(r.run(time.Hour, func(job site.JobID, rank uint32, into time.Duration) (wire.Lull, bool) {
		return only(1)(job, rank, into+10*time.Minute)
	}), span)
}

// The lull's first 20 s may have been part of a stall of the site.
func TestANewLeaderWatchesForAWholeSpan(t *testing.T) {
	r := newRig(t, 3, span)
	r.want(r.run(time.Hour, func(job site.JobID, rank uint32, into time.Duration) (wire.Lull, bool) {
		return only(1)(job, rank, into+20*time.Second)
	}), span)
}

func TestALeaderThatWasFrozenWatchesForAWholeSpan(t *testing.T) {
	r := newRig(t, 3, span)
	r.run(time.Minute, only(0))
	r.now = r.now.Add(time.Minute)
	r.want(r.run(time.Hour, func(job site.JobID, rank uint32, into time.Duration) (wire.Lull, bool) {
		return only(1)(job, rank, into+time.Minute)
	}), span+time.Second)
}

func TestASetUpFarBeyondAnEarlierOneIsPointedOutAndNotEnded(t *testing.T) {
	for earlier, excused := range map[time.Duration]time.Duration{0: 0, time.Minute: LeastSetUp, 10 * time.Minute: 30 * time.Minute} {
		r := newRig(t, 1, span)
		r.watch.Hear(r.now, site.Time(r.now), &wire.Meter{Job: 1, Attempt: 1, SetUp: earlier})
		var slowAfter time.Duration
		r.want(r.run(time.Hour, func(_ site.JobID, _ uint32, into time.Duration) (wire.Lull, bool) {
			slowAfter = cmp.Or(slowAfter, r.watch.SlowSetUp(1))
			return wire.Lull{For: into, Sure: into}, true
		}), 0)
		if slowAfter != excused {
			t.Errorf("after a set-up of %v, the next is called slow after %v (0 is never)", earlier, slowAfter)
		}
	}
}

func TestARankThatMayDoLighterWorkPutsTheVerdictOff(t *testing.T) {
	const evaluation = 5 * time.Minute
	r := newRig(t, 3, span)
	r.want(r.run(time.Hour, func(job site.JobID, rank uint32, into time.Duration) (wire.Lull, bool) {
		lull, heard := only(1)(job, rank, into)
		if job == 1 && rank == 0 {
			lull.Unclear = min(into, evaluation)
		}
		return lull, heard
	}), evaluation+span)
}
