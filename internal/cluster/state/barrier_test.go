package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// timedGang has placed job 1 on nodes 1 and 2, with a limit of a minute and one retry.
func timedGang(t *testing.T) *rig {
	r := newRig(t, 2)
	r.start(r.add(Spec{Accelerators: 16, Command: []string{"train"}, Retries: 1, TimeLimit: time.Minute}), 1, 2)
	return r
}

// claims has the nodes claim their tasks of job 1, and reports whether the last of them is released.
func (r *rig) claims(nodes ...site.NodeID) (released bool) {
	for _, node := range nodes {
		released = r.ok(Command{Claim: &Claim{Node: node, Job: 1, Attempt: r.Job(1).AttemptNumber, Nonce: 7}}).Released
		r.State = must(Decode(r.Encode()))
	}
	return released
}

func TestOnlyTheLastClaimReleasesAGang(t *testing.T) {
	r := timedGang(t)
	if r.claims(1, 1) {
		t.Fatal("one rank is released by itself")
	}
	r.refuses(Command{Claim: &Claim{Node: 1, Job: 1, Attempt: 1, Nonce: 8}}, Conflict, "already started")
	if !r.claims(2) || r.Job(1).RunningFrom() != r.now || r.Job(1).CountedFrom() != r.now || !r.claims(1) {
		t.Errorf("with both claimed the job is %+v", r.Job(1))
	}
}

func TestAGangThatIsStoppedAtItsBarrierIsNeverReleased(t *testing.T) {
	r := timedGang(t)
	r.claims(1)
	r.ok(Command{Cancel: &Cancel{Job: 1}})
	r.refuses(Command{Claim: &Claim{Node: 2, Job: 1, Attempt: 1, Nonce: 7}}, NotFound, "told to stop")
	if r.claims(1) {
		t.Error("it is released")
	}
}

func TestARankThatWaitedForItsPeerIsNotBlamed(t *testing.T) {
	r := timedGang(t)
	r.claims(1)
	r.now = r.now.Add(20 * time.Second)
	r.end(1, 2, wire.TaskFailed, 126)
	r.end(1, 1, wire.TaskUnstarted, 0)
	if r.want(1, Queued, "code 126"); r.Job(1).Losses != 0 {
		t.Errorf("the job is %+v", r.Job(1))
	}
}

func TestAQuickFailureStandsThoughAPeerHadYetToHearOfTheRelease(t *testing.T) {
	r := timedGang(t)
	r.claims(1)
	r.now = r.now.Add(20 * time.Second)
	r.claims(2)
	r.end(1, 2, wire.TaskFailed, 3)
	r.end(1, 1, wire.TaskUnstarted, 0)
	if r.want(1, Queued, "code 3 on node n2"); r.Job(1).FailedRank != 1 {
		t.Errorf("rank %d is said to have failed", r.Job(1).FailedRank)
	}
}

// The first rank is unheard, and every controller restarts. The late one gets no time from that, since it may not begin at all.
func TestALateRankKeepsItsGangsLimitThoughTheFirstIsUnheard(t *testing.T) {
	r := timedGang(t)
	r.claims(1, 2)
	r.now = r.now.Add(time.Minute)
	r.ok(Command{Skip: time.Minute})
	r.end(1, 2, wire.TaskUnstarted, 0)
	r.ok(Command{Ends: []End{{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskFailed, ExitCode: 1, Ago: time.Second, Lasted: 30 * time.Second}}}})
	if r.want(1, Queued, "node n2 never started"); r.Job(1).Failures != 0 || r.Job(1).FailedRank != 0 {
		t.Errorf("the job is %+v", r.Job(1))
	}
}

func TestAGangsWindowWidensWithItsLimit(t *testing.T) {
	for limit, want := range map[time.Duration]time.Duration{
		time.Second: 3 * time.Second, time.Minute: 3 * time.Second, 10 * time.Minute: 30 * time.Second, 24 * time.Hour: time.Minute,
	} {
		job := Job{Spec: Spec{TimeLimit: limit}}
		if got := job.StartWindow(); got != want {
			t.Errorf("with a limit of %v the window is %v", limit, got)
		}
	}
}

// One rank always takes 20 s to begin, and gives up whenever that is past its window.
func TestAGangWhoseEveryStartIsSlowBeginsInTheEnd(t *testing.T) {
	r := timedGang(t)
	for r.claims(1, 2); r.Job(1).StartWindow() < 20*time.Second; r.claims(1, 2) {
		r.now = r.now.Add(20 * time.Second)
		r.end(1, 2, wire.TaskUnstarted, 0)
		r.end(1, 1, wire.TaskStopped, 143)
		r.want(1, Queued, "never started")
		r.start(1, 1, 2)
	}
	if job := r.Job(1); job.Losses != 3 || job.Failures != 0 {
		t.Errorf("the job is %+v", job)
	}
}

func TestARankThatNeverBeganExplainsItsPeersFailureWithinAWideWindow(t *testing.T) {
	r := newRig(t, 2)
	r.start(r.add(Spec{Accelerators: 16, Command: []string{"train"}, TimeLimit: time.Hour}), 1, 2)
	r.claims(1, 2)
	r.now = r.now.Add(10 * time.Second)
	r.end(1, 1, wire.TaskFailed, 1)
	r.end(1, 2, wire.TaskUnstarted, 0)
	r.want(1, Queued, "node n2 never started")
}

func TestOnlyASupervisorStopsAReleasedJobForItsLimit(t *testing.T) {
	r := timedGang(t)
	r.claims(1, 2)
	r.now = r.now.Add(time.Hour)
	r.ok(Command{Overruns: []Overrun{{Job: 1, Attempt: 1}}})
	r.want(1, Running, "")
	r.ok(Command{Progress: &Progress{Node: 2, Job: 1, Attempt: 1, Overran: true}})
	if r.want(1, Stopping, "time limit"); !r.Node(1).Assignment.Tasks[0].Stop {
		t.Error("the other rank is not warned")
	}
}

// The limit is a minute, and the reports are heard in either order, after the clock has stepped.
func TestAFailureIsJudgedByHowLongItsTaskRan(t *testing.T) {
	for name, c := range map[string]struct {
		ran, step time.Duration
		rebooted  bool
		reason    string
	}{
		"early":                           {ran: 30 * time.Second, reason: "code 3"},
		"early, by a fast clock":          {ran: 30 * time.Second, step: time.Hour, reason: "code 3"},
		"early, and a reboot":             {ran: 56 * time.Second, step: time.Hour, rebooted: true, reason: "code 3"},
		"just before the limit":           {ran: 58 * time.Second, reason: "code 3"},
		"within the window, and a reboot": {ran: 58 * time.Second, rebooted: true, reason: "time limit"},
		"at the limit":                    {ran: time.Minute, reason: "time limit"},
		"at the limit, by a slow clock":   {ran: time.Minute, step: -time.Hour, reason: "time limit"},
	} {
		const heard = 5 * time.Minute
		failed := wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskFailed, ExitCode: 3, Ago: heard - c.ran, Lasted: c.ran}
		if c.rebooted {
			failed.Ago, failed.Lasted, failed.Ran = 0, 0, c.ran
		}
		ends := []End{{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskOverran, ExitCode: 143}}, {Node: 2, Status: failed}}
		for first := range ends {
			t.Run(name, func(t *testing.T) {
				r := timedGang(t)
				r.claims(1, 2)
				r.now = r.now.Add(heard + c.step - time.Second)
				r.ok(Command{Ends: []End{ends[first], ends[1-first]}})
				r.want(1, map[string]JobState{"code 3": Queued, "time limit": Failed}[c.reason], c.reason)
			})
		}
	}
}

func TestARestoredGangIsNotTakenToWaitAtItsBarrier(t *testing.T) {
	r := timedGang(t)
	r.claims(1)
	r = r.restored(r.now.Add(time.Hour), 1) // the gang has been released meanwhile, and runs
	r.now = r.now.Add(time.Hour)
	r.ok(Command{Overruns: []Overrun{{Job: 1, Attempt: 1}}})
	r.want(1, Running, "")
}
