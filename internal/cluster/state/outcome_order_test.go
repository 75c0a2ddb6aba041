package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// This file enumerates the stories of a gang of three: an order, and for each rank an end, with or without a notice,
// before or after that order. Every order of arrival must give one outcome, and that must be true to the story.

const (
	storyOrderAt = 30 * time.Second
	storySpan    = 5 * time.Second
	storyLimit   = time.Hour
)

// rankEnd is what one rank's node reports.
type rankEnd struct {
	how    wire.TaskState
	notice wire.StopCause
	late   bool // it came after the time of the order
}

// at gives each rank its own time, too far from any other's to be taken for it.
func (e rankEnd) at(rank int) time.Duration {
	at := 22*time.Second + time.Duration(rank*2%3)*2*time.Second // rank 0 is first, and then rank 2
	if e.late {
		at += 12 * time.Second
	}
	return at
}

var rankEnds = []rankEnd{
	{wire.TaskDone, 0, false}, {wire.TaskDone, 0, true},
	{wire.TaskDone, wire.ForCurtailment, false}, {wire.TaskDone, wire.ForTimeLimit, true},
	{wire.TaskFailed, 0, false}, {wire.TaskFailed, 0, true},
	{wire.TaskStopped, 0, true}, {wire.TaskStopped, wire.ForCurtailment, true},
	{wire.TaskOverran, 0, true},
	{wire.TaskLost, 0, false}, {wire.TaskLost, 0, true},
}

var storyOrders = map[string]Command{
	"no order":     {},
	"a preemption": preemptJob1,
	"a requeue":    {RequeueJob: &RequeueJob{Job: 1, Attempt: 1}},
	"a silence":    {Abandons: []Abandon{{Job: 1, Attempt: 1, Node: 2}}},
}

type story struct {
	mpi   bool
	order string
	ends  [3]rankEnd
}

func newStoryGang(t *testing.T, mpi bool) *runningGang {
	r := newRig(t, 3)
	c := submission(24)
	c.Explain = true
	spec := &c.Submit.Spec
	spec.Command = []string{"train"}
	spec.MPI = mpi
	spec.Preemptible = true
	spec.TimeLimit = storyLimit
	spec.RequeueAtLimit = true
	spec.Signal = 10
	spec.NoticeSpan = storySpan
	r.ok(c)
	r.start(1, 1, 2, 3)
	r.add(Spec{Accelerators: 8, Priority: 1})
	r.claims(1, 2, 3)
	return &runningGang{r, r.now}
}

// play returns the job once its ranks' reports have come, long after their ends and in some order.
func (s story) play(ordered *runningGang, ranks []int) *Job {
	g := &runningGang{&rig{TB: ordered.TB, State: ordered.Clone()}, ordered.began}
	for i, rank := range ranks {
		end, heard := s.ends[rank], time.Duration(2+i)*time.Minute
		status := wire.TaskStatus{Job: 1, Attempt: 1, State: end.how, Yielded: end.notice, Ago: heard - end.at(rank), Lasted: end.at(rank)}
		if end.how == wire.TaskFailed {
			status.ExitCode = int32(7 + rank)
		}
		g.do(heard, Command{Ends: []End{{Node: site.NodeID(rank + 1), Status: status}}})
	}
	return g.Job(1)
}

// workers returns the ends of the ranks that ran a command. A waiting task of an MPI job counts only if it went before that command did.
func (s story) workers() []rankEnd {
	if !s.mpi || s.ends[0].how != wire.TaskDone {
		return s.ends[:]
	}
	ends := []rankEnd{s.ends[0]}
	for rank, end := range s.ends {
		if end.at(rank) < s.ends[0].at(0) {
			ends = append(ends, end)
		}
	}
	return ends
}

// finished reports whether nothing in the story casts doubt on the job's work, and nobody was promised another attempt.
func (s story) finished() bool {
	return !slices.ContainsFunc(s.workers(), func(e rankEnd) bool {
		return e.how != wire.TaskDone || e.notice != 0 || e.late && s.order == "a requeue"
	})
}

// leftOnPurpose reports whether the first rank to end had been told that its job would run again.
func (s story) leftOnPurpose() bool {
	first := 0
	for rank, end := range s.ends {
		if end.at(rank) < s.ends[first].at(first) {
			first = rank
		}
	}
	return s.ends[first].notice != 0 || s.ends[first].late && s.order == "a requeue"
}

// failedAlone reports whether a rank failed before the order, with no notice or loss anywhere to explain that.
func (s story) failedAlone() bool {
	explained := slices.ContainsFunc(s.ends[:], func(e rankEnd) bool { return e.notice != 0 || e.how == wire.TaskLost })
	return !explained && s.order != "a silence" && slices.Contains(s.workers(), rankEnd{how: wire.TaskFailed})
}

// possible leaves out the waiting tasks that exit with 0 or have notice, which none does.
func (s story) possible() bool {
	return !s.mpi || !slices.ContainsFunc(s.ends[1:], func(e rankEnd) bool { return e.how == wire.TaskDone || e.notice != 0 })
}

func (s story) check(t *testing.T, ordered *runningGang) {
	var outcomes []string
	var j *Job
	for _, ranks := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		j = s.play(ordered, ranks)
		outcomes = append(outcomes, fmt.Sprint(j.State, " ", j.Reason, j.ExitCode, j.Failures, j.Losses, j.Preemptions, j.FailedOn, j.Past.Attempts[0].Cause))
	}
	outcomes = slices.Compact(outcomes)
	switch {
	case len(outcomes) > 1:
		t.Fatalf("%+v depends on the order of arrival: %q", s, outcomes)
	case s.finished() != (j.State == Done):
		t.Fatalf("%+v has finished: %t, but is %s", s, s.finished(), outcomes[0])
	case s.leftOnPurpose() && (j.State != Queued || j.Failures > 0):
		t.Fatalf("%+v was to run again with no retry used, but is %s", s, outcomes[0])
	case s.failedAlone() && j.State != Failed:
		t.Fatalf("%+v has failed, but is %s", s, outcomes[0])
	}
}

func TestEveryStoryOfThreeRanksHasOneTrueOutcome(t *testing.T) {
	for order, command := range storyOrders {
		for _, mpi := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, mpi %t", order, mpi), func(t *testing.T) {
				ordered := newStoryGang(t, mpi)
				ordered.do(storyOrderAt, command)
				kinds := len(rankEnds)
				for i := range kinds * kinds * kinds {
					s := story{mpi, order, [3]rankEnd{rankEnds[i%kinds], rankEnds[i/kinds%kinds], rankEnds[i/kinds/kinds]}}
					if s.possible() {
						s.check(t, ordered)
					}
				}
			})
		}
	}
}

// The controller that dated the order may be a little ahead of the leader, which dates the end.
func TestAJobThatRequeuesItselfAndExitsAtOnceIsQueuedAgain(t *testing.T) {
	for _, how := range []wire.TaskState{wire.TaskDone, wire.TaskFailed, wire.TaskOverran} {
		for _, skew := range []time.Duration{5 * time.Millisecond, -clockSlack / 2} {
			g := newStoryGang(t, false)
			g.hears(10*time.Second, 1, datedEnd{how: wire.TaskDone, at: 9 * time.Second})
			g.hears(10*time.Second, 2, datedEnd{how: wire.TaskDone, at: 9 * time.Second})
			g.do(storyOrderAt, storyOrders["a requeue"])
			g.hears(storyOrderAt+time.Second, 0, datedEnd{how: how, at: storyOrderAt + skew})
			g.want(1, Queued, "requeued by")
		}
	}
}

func TestAFailureLongBeforeAnyNoticeStands(t *testing.T) {
	g := newStoryGang(t, false)
	saved := wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone, Yielded: wire.ForCurtailment, Ago: time.Second, Lasted: 5 * time.Minute}
	g.do(5*time.Minute+time.Second, Command{Ends: []End{{Node: 1, Status: saved}, {Node: 2, Status: saved}}})
	g.hears(6*time.Minute, 2, datedEnd{how: wire.TaskFailed, at: time.Minute})
	g.want(1, Failed, "code 9")
}

func TestAnAttemptThatYieldedBeforeFormat6IsQueuedAgainOnce(t *testing.T) {
	g := newStoryGang(t, false)
	g.SetVersion(V5)
	saved := wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone, Yielded: wire.ForCurtailment}
	g.ok(Command{Ends: []End{{Node: 1, Status: saved}}})
	g.ok(Command{Upgrade: V6})
	g.ok(Command{Ends: []End{{Node: 2, Status: saved}}})
	g.end(1, 3, wire.TaskDone, 0)
	g.want(1, Queued, "on notice")
	if got := g.Job(1).Preemptions; got != 1 {
		t.Errorf("it has been preempted %d times", got)
	}
}
