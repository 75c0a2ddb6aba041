package state

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/power/wire"
)

// runningPair returns a rig whose job 1 runs a command on nodes 1 and 2.
func runningPair(t *testing.T, edit func(*Spec)) *rig {
	r := newRig(t, 4)
	c := submission(16)
	c.Explain = true
	c.Submit.Spec.Command = []string{"train"}
	edit(&c.Submit.Spec)
	r.ok(c)
	r.start(1, 1, 2)
	r.claims(1, 2)
	return r
}

func (r *rig) endPair(how wire.TaskState) {
	r.end(1, 1, how, 0)
	r.end(1, 2, how, 0)
}

func (r *rig) wantStopCause(want wire.StopCause) {
	r.Helper()
	if task := r.Node(2).Assignment.Tasks[0]; !task.Stop || task.Cause != want {
		r.Errorf("the task has stop %t for %q, want %q", task.Stop, task.Cause, want)
	}
}

func (r *rig) wantLastAttempt(want events.Cause) {
	r.Helper()
	attempts := r.Job(1).Past.Attempts
	if got := attempts[len(attempts)-1]; got.Cause != want || got.Number != r.Job(1).AttemptNumber {
		r.Errorf("the last attempt is %+v, want the cause %q", got, want)
	}
}

func hangOf(attempt uint32, length time.Duration, first site.NodeID) Command {
	return Command{JudgeHangs: &JudgeHangs{Hung: []Hang{{Job: 1, Attempt: attempt, For: length, First: first}}}}
}

func TestAHangIsRecordedOnceAndEndsNothingUnasked(t *testing.T) {
	r := runningPair(t, func(*Spec) {})
	r.leaves(hangOf(1, time.Minute, 2), "job 1 of ada has hung: no rank has computed for 1m0s, and rank 1 on node n2 stopped first")
	r.leaves(hangOf(1, time.Hour, 2))
	r.want(1, Running, "")
	r.leaves(Command{JudgeHangs: &JudgeHangs{Resumed: []Resumed{{Job: 1, Attempt: 1, Pause: time.Minute}}}}, "job 1 of ada computes again after 1m2s")
	if job := r.Job(1); job.Hung != (Hung{}) || job.LongestPause != time.Minute {
		t.Errorf("after it has resumed, the job is %+v", job)
	}
}

func TestAHangOfTheJobsSpanUsesARetry(t *testing.T) {
	r := runningPair(t, func(s *Spec) { s.StallAfter, s.Retries, s.Shape = 2*time.Minute, 1, Even })
	r.ok(hangOf(1, time.Minute, 1))
	r.want(1, Running, "")
	for attempt, fate := range []JobState{Queued, Failed} {
		r.ok(hangOf(uint32(attempt), time.Hour, 1)) // a late word on the attempt before
		r.want(1, Running, "")
		r.ok(hangOf(uint32(attempt+1), 2*time.Minute, 1))
		r.wantStopCause(wire.ForHang)
		r.endPair(wire.TaskStopped)
		r.want(1, fate, "hung: no rank has computed for 2m0s, and rank 0 on node n1 stopped first")
		r.wantLastAttempt(events.Hung)
		if fate == Queued {
			r.start(1, 1, 2)
			r.claims(1, 2)
		}
	}
	if !slices.Contains(r.Job(1).FailedOn, 1) {
		t.Error("the node that stopped first is not suspected")
	}
}

func TestARequeueByHandUsesNoRetry(t *testing.T) {
	r := runningPair(t, func(*Spec) {})
	requeue := Command{By: "ada", RequeueJob: &RequeueJob{Job: 1, Attempt: 1}}
	r.refuses(Command{RequeueJob: &RequeueJob{Job: 1, Attempt: 2}}, Conflict, "in attempt 1")
	r.leaves(requeue, "ada asked to requeue job 1")
	r.leaves(requeue)
	r.wantStopCause(wire.ForRequeue)
	r.tells(func() { r.endPair(wire.TaskStopped) }, "job 1 of ada went back to the queue: it was requeued by hand")
	r.want(1, Queued, "requeued by ada")
	r.refuses(requeue, Conflict, "not running")
}

func TestASignalIsListedOnceForEachOrder(t *testing.T) {
	r := runningPair(t, func(*Spec) {})
	usr1 := r.ticketed(Command{By: "ada", SignalJob: &SignalJob{Job: 1, Attempt: 1, Signal: 10}})
	r.leaves(usr1, "ada signalled job 1 (SIGUSR1)")
	r.leaves(usr1)
	r.ok(Command{SignalJob: &SignalJob{Job: 1, Attempt: 1, Signal: 12}})
	r.refuses(Command{SignalJob: &SignalJob{Job: 1, Attempt: 1, Signal: 19}}, Invalid, "signal")
	if got := r.Node(2).Assignment.Tasks[0].Signals.After(0); !slices.Equal(got, []site.Signal{10, 12}) {
		t.Errorf("the task is to get %v", got)
	}
}

func TestNoNumberOfSignalsPushesOneOut(t *testing.T) {
	r := runningPair(t, func(*Spec) {})
	flood := slices.Repeat([]site.Signal{10}, 5*wire.KeptSignals)
	for _, signal := range slices.Concat([]site.Signal{2, 12, 1}, flood) {
		r.ok(Command{SignalJob: &SignalJob{Job: 1, Attempt: 1, Signal: signal}})
	}
	r.State = must(Decode(r.Encode()))
	if got := r.Node(2).Assignment.Tasks[0].OlderSignals.After(1); !slices.Equal(got, []site.Signal{12, 1, 10}) {
		t.Errorf("a task that has had only the first is to get %v before the latest", got)
	}
}

func TestASignalAfterARestoreFollowsAllThatTheLostClusterSent(t *testing.T) {
	signal := func(r *rig, signal site.Signal) wire.Task {
		r.ok(Command{SignalJob: &SignalJob{Job: 1, Attempt: 1, Signal: signal}})
		return r.Node(2).Assignment.Tasks[0]
	}
	due := func(task wire.Task, passed uint32) []site.Signal {
		return append(task.OlderSignals.After(passed), task.Signals.After(passed)...)
	}
	lost := runningPair(t, func(*Spec) {})
	signal(lost, 1)
	backup := lost.Encode()
	for hour := range 2 { // the same backup is restored twice
		var passed uint32
		for range 3 * wire.KeptSignals {
			passed = signal(lost, 10).Signals.Count
		}
		now := site.Time(1.8e18).Add(time.Duration(hour) * time.Hour)
		lost = &rig{TB: t, State: must(Decode(backup)), now: now}
		lost.SkipAhead(now, 7)
		task := signal(lost, 12)
		if got := due(task, passed); !slices.Equal(got, []site.Signal{12}) {
			t.Errorf("a task that has had all the others is to get %v", got)
		}
		if got := due(task, 0); !slices.Equal(got, []site.Signal{1, 12}) {
			t.Errorf("a task that has had none is to get %v", got)
		}
	}
}

func TestOnlyTheQuickAttemptsSinceTheLastLongOneAreStumbles(t *testing.T) {
	const long = 6
	r := runningPair(t, func(s *Spec) { s.Retries = 50 })
	for attempt := 1; attempt <= 20; attempt++ {
		if attempt == long {
			r.now = r.now.Add(2 * QuickFailure)
		}
		r.end(1, 1, wire.TaskFailed, 3)
		_, stopping := r.Job(1).Stumbles()
		r.end(1, 2, wire.TaskStopped, 0)
		_, queued := r.Job(1).Stumbles()
		if want := attempt - long; attempt >= long && (stopping != want || queued != want) {
			t.Fatalf("attempt %d is stumble %d as it stops and %d once it has, want %d", attempt, stopping, queued, want)
		}
		r.start(1, 1, 2)
		r.claims(1, 2)
	}
}

func TestASignalIsRefusedDuringTheProlog(t *testing.T) {
	r := newRig(t, 1)
	node := *r.Node(1)
	node.Scripts.Prolog = time.Minute
	r.putNode(r.Node(1), &node)
	c := submission(8)
	c.Explain = true
	c.Submit.Spec.Command = []string{"train"}
	r.ok(c)
	r.start(1, 1)
	r.claims(1)
	usr1 := Command{SignalJob: &SignalJob{Job: 1, Attempt: 1, Signal: 10}}
	r.refuses(usr1, Conflict, "has yet to begin")
	r.ok(Command{Progress: &Progress{Node: 1, Job: 1, Attempt: 1, Held: time.Millisecond}})
	r.ok(usr1)
}

func TestOnlyAPrologThatMayStillRunRefusesASignal(t *testing.T) {
	for _, restored := range []bool{false, true} {
		r := newRig(t, 1)
		addProlog := func() {
			node := *r.Node(1)
			node.Scripts.Prolog = time.Minute
			r.putNode(r.Node(1), &node)
		}
		c := submission(8)
		c.Explain = true
		c.Submit.Spec.Command = []string{"train"}
		r.ok(c)
		r.start(1, 1)
		if restored { // from a backup that was taken during the prolog
			addProlog()
			r.claims(1)
			r.SkipAhead(r.now, 0)
		} else { // the node gets its prolog while the job runs
			r.claims(1)
			addProlog()
		}
		r.ok(Command{SignalJob: &SignalJob{Job: 1, Attempt: 1, Signal: 10}})
	}
}

func TestAJobIsQueuedAgainAtItsLimitIfItAsks(t *testing.T) {
	yield := func(r *rig) {
		r.ok(Command{Ends: []End{{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone, Yielded: wire.ForTimeLimit}}}})
		r.want(1, Running, "") // the other rank may still be saving
		r.end(1, 2, wire.TaskDone, 0)
	}
	for name, end := range map[string]func(*rig){"stopped": func(r *rig) { r.endPair(wire.TaskOverran) }, "on notice": yield} {
		t.Run(name, func(t *testing.T) {
			r := runningPair(t, func(s *Spec) { s.TimeLimit, s.RequeueAtLimit = time.Minute, true })
			end(r)
			r.want(1, Queued, "time limit")
			r.wantLastAttempt(events.TimeLimit)
			r.start(1, 1, 2)
			r.claims(1, 2)
			r.endPair(wire.TaskDone)
			r.want(1, Done, "")
		})
	}
}

func TestTasksAreToldWhyTheyStop(t *testing.T) {
	for want, stop := range map[wire.StopCause]func(*rig){
		wire.ForCancel:    func(r *rig) { r.ok(Command{Cancel: &Cancel{Job: 1}}) },
		wire.ForPeer:      func(r *rig) { r.end(1, 1, wire.TaskFailed, 3) },
		wire.ForTimeLimit: func(r *rig) { r.end(1, 1, wire.TaskOverran, 0) },
		wire.ForCurtailment: func(r *rig) {
			r.ok(Command{Curb: &Curb{Sheds: []Shed{{Job: 1, Attempt: 1, Shedding: Shedding{At: r.now, For: 1}}}}})
		},
		wire.ForPreemption: func(r *rig) {
			urgent := r.add(Spec{User: "ada", Accelerators: 32})
			r.ok(Command{Preemptions: []Preemption{{Job: 1, Attempt: 1, For: urgent}}})
		},
	} {
		t.Run(want.String(), func(t *testing.T) {
			r := runningPair(t, func(s *Spec) { s.Preemptible, s.Priority, s.TimeLimit = true, -1, time.Hour })
			stop(r)
			r.wantStopCause(want)
		})
	}
}

func TestTheListOfAttemptsIsBoundedAndKeepsTheirSum(t *testing.T) {
	const attempts = KeepAttempts + 8
	r := runningPair(t, func(s *Spec) { s.Retries = attempts })
	var want time.Duration
	for range attempts {
		r.end(1, 1, wire.TaskFailed, 3)
		crashed := r.now
		r.end(1, 2, wire.TaskStopped, 0)
		r.start(1, 1, 2)
		r.claims(1, 2)
		want += r.now.Sub(crashed)
	}
	job := r.Job(1)
	got := job.Past.DroppedDowntime
	for i := range job.Past.Attempts {
		downtime, _ := job.Downtime(i)
		got += downtime
	}
	if len(job.Past.Attempts) != KeepAttempts || job.Past.Dropped != 8 || got != want {
		t.Errorf("%d attempts are listed and %d dropped, and they cost %v, want %v", len(job.Past.Attempts), job.Past.Dropped, got, want)
	}
}

func TestANoticeThatCannotBeGivenIsRefused(t *testing.T) {
	for words, edit := range map[string]func(*Spec){
		"is under 10s":        func(s *Spec) { s.StallAfter = time.Second },
		"has no time limit":   func(s *Spec) { s.RequeueAtLimit = true },
		"name one":            func(s *Spec) { s.NoticeSpan = time.Minute },
		"has no command":      func(s *Spec) { s.Signal, s.NoticeSpan, s.Command = 10, time.Minute, nil },
		"before it had begun": func(s *Spec) { s.Signal, s.NoticeSpan, s.TimeLimit = 10, time.Minute, time.Minute },
	} {
		c := submission(8)
		c.Submit.Spec.Command = []string{"train"}
		edit(&c.Submit.Spec)
		newRig(t, 1).refuses(c, Invalid, words)
	}
}
