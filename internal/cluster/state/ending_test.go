package state

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestTheTasksReportsDecideTheOutcome(t *testing.T) {
	type report struct {
		how  wire.TaskState
		code int32
	}
	var (
		done, failed, stopped = report{wire.TaskDone, 0}, report{wire.TaskFailed, 3}, report{wire.TaskStopped, 143}
		overran, lost         = report{wire.TaskOverran, 7}, report{wire.TaskLost, 0}
		unfit, unstarted      = report{wire.TaskUnfit, 0}, report{wire.TaskUnstarted, 0}

		none    = Command{}
		limit   = Command{Overruns: []Overrun{{Job: 1, Attempt: 1}}}
		preempt = Command{Preemptions: []Preemption{{Job: 1, Attempt: 1, For: 2}}}
		abandon = Command{Abandons: []Abandon{{Job: 1, Attempt: 1, Node: 2}}}
		cancel  = Command{Cancel: &Cancel{Job: 1}}
	)
	for name, c := range map[string]struct {
		order            Command
		reports          [2]report
		state            JobState
		reason           string
		code             int32
		failures, losses int
	}{
		"done before the limit":          {limit, [2]report{done, done}, Done, "", 0, 0, 0},
		"failed before the limit":        {limit, [2]report{done, failed}, Failed, "code 3", 3, 1, 0},
		"stopped at the limit":           {limit, [2]report{failed, stopped}, Failed, "time limit", 143, 0, 0},
		"stopped by its own node":        {none, [2]report{overran, stopped}, Failed, "time limit", 7, 0, 0},
		"failed as its peer overran":     {none, [2]report{failed, overran}, Failed, "time limit", 7, 0, 0},
		"lost before the limit":          {limit, [2]report{stopped, lost}, Queued, "lost its task", 0, 0, 1},
		"hung until the limit on a loss": {none, [2]report{overran, lost}, Queued, "lost its task", 0, 0, 1},
		"never started by the limit":     {limit, [2]report{unstarted, unstarted}, Queued, "never started", 0, 0, 1},
		"failed beside a dead node":      {none, [2]report{failed, unstarted}, Queued, "never started", 0, 0, 1},
		"failed beside an unfit node":    {none, [2]report{failed, unfit}, Queued, "could not start", 0, 0, 0},
		"failed before its preemption":   {preempt, [2]report{failed, done}, Failed, "code 3", 3, 1, 0},
		"lost while it is preempted":     {preempt, [2]report{stopped, lost}, Queued, "preempted", 0, 0, 0},
		"failed while unheard":           {abandon, [2]report{done, failed}, Failed, "code 3", 3, 1, 0},
		"overran while unheard":          {abandon, [2]report{overran, overran}, Failed, "time limit", 7, 0, 0},
		"stopped beside a silent node":   {abandon, [2]report{stopped, failed}, Queued, "fell silent", 0, 0, 1},
		"cancelled":                      {cancel, [2]report{stopped, lost}, Cancelled, "cancelled", 143, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			for _, reports := range [][2]report{c.reports, {c.reports[1], c.reports[0]}} {
				if reflect.DeepEqual(c.order, none) && reports[0] == stopped {
					continue // no task is stopped before there is a cause
				}
				r := newRig(t, 2)
				r.start(r.add(Spec{Accelerators: 16, Preemptible: true, TimeLimit: time.Minute}), 1, 2)
				r.add(Spec{Accelerators: 8, Priority: 1})
				r.now = r.now.Add(time.Minute)
				r.ok(c.order)
				for i, report := range reports {
					r.State = must(Decode(r.Encode()))
					r.end(1, site.NodeID(i+1), report.how, report.code)
				}
				r.want(1, c.state, c.reason)
				if job := r.Job(1); job.ExitCode != c.code || job.Failures != c.failures || job.Losses != c.losses {
					t.Errorf("after %v the job is %+v", reports, job)
				}
			}
		})
	}
}

func TestAGangThatFailsBeforeAllOfItHasStartedIsNotRunAgain(t *testing.T) {
	r := newRig(t, 2)
	r.start(r.add(Spec{Accelerators: 16}), 1, 2)
	r.end(1, 1, wire.TaskFailed, 127)
	r.end(1, 2, wire.TaskUnstarted, 0)
	r.want(1, Failed, "code 127")
}

func TestAnUnstartedTaskIsALossByWhenItWasStoppedAndNotByWhenThatIsHeard(t *testing.T) {
	for ago, want := range map[time.Duration]JobState{5 * time.Second: Failed, time.Second: Queued} {
		r := newRig(t, 2)
		r.start(r.add(Spec{Accelerators: 16}), 1, 2)
		r.end(1, 1, wire.TaskFailed, 3)
		r.now = r.now.Add(5 * time.Second)
		r.ok(Command{Ends: []End{{Node: 2, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskUnstarted, Ago: ago}}}})
		r.want(1, want, "")
	}
}

func TestAnEarlyFailureStandsThoughAPeerHangsUntilTheLimit(t *testing.T) {
	r := newRig(t, 2)
	r.start(r.add(Spec{Accelerators: 16, TimeLimit: time.Hour, Retries: 1}), 1, 2)
	r.end(1, 1, wire.TaskFailed, 1)
	r.now = r.now.Add(time.Hour)
	r.end(1, 2, wire.TaskOverran, 143)
	r.want(1, Queued, "code 1")
}

func TestNodesThatCannotStartATaskNeverFailAJob(t *testing.T) {
	r := newRig(t, 2*MaxLosses)
	id := r.add(Spec{Accelerators: 8})
	for node := range r.Nodes(0) {
		r.start(id, node.ID)
		r.end(id, node.ID, wire.TaskUnfit, 0)
		r.want(id, Queued, "could not start")
	}
}

func TestAFailureCountsOnANodeThatWasSetAside(t *testing.T) {
	r := newRig(t, 1)
	r.ok(Command{Asides: []SetAside{{Node: 1}}})
	r.now = r.Node(1).Aside.Until
	r.ok(Command{Returns: []site.NodeID{1}})
	r.start(r.add(Spec{Accelerators: 8}), 1)
	r.end(1, 1, wire.TaskFailed, 1)
	r.want(1, Failed, "code 1")
}

func TestAnAttemptThatWasStoppingBeforeV2IsChargedOnce(t *testing.T) {
	r := newRig(t, 2)
	r.SetVersion(V1)
	r.start(r.add(Spec{Accelerators: 16, Retries: 1}), 1, 2)
	r.end(1, 1, wire.TaskFailed, 1)
	r.ok(Command{Upgrade: V2})
	r.end(1, 2, wire.TaskFailed, 1)
	if r.want(1, Queued, "node n1"); r.Job(1).Failures != 1 {
		t.Errorf("%+v", r.Job(1))
	}
}

func TestANodeThatStopsATaskOnPurposeNeverFailsItsJob(t *testing.T) {
	r := newRig(t, 1)
	id := r.add(Spec{Accelerators: 8})
	for range 2 * MaxLosses {
		r.start(id, 1)
		r.end(id, 1, wire.TaskStopped, 143)
		r.want(id, Queued, "stopped its task")
	}
}

func TestAnAttemptEndsWhenItsLastTaskDidAndNotWhenThatIsHeard(t *testing.T) {
	for name, c := range map[string]struct {
		agos [2]time.Duration
		ran  time.Duration
	}{
		"the last is heard first": {[2]time.Duration{50 * time.Minute, 55 * time.Minute}, 10 * time.Minute},
		"the last is heard last":  {[2]time.Duration{55 * time.Minute, 50 * time.Minute}, 10 * time.Minute},
		"one does not say":        {[2]time.Duration{0, 50 * time.Minute}, time.Hour},
		"before the start":        {[2]time.Duration{math.MaxInt64, 2 * time.Hour}, 0},
		"in the future":           {[2]time.Duration{-time.Hour, math.MinInt64}, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.start(r.add(Spec{Accelerators: 16}), 1, 2)
			r.now = r.Job(1).Started.Add(time.Hour)
			for i, ago := range c.agos {
				r.State = must(Decode(r.Encode()))
				command := Command{Ends: []End{{Node: site.NodeID(i + 1), Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone, Ago: ago}}}}
				if command.For(V1).Needs() > V1 {
					t.Error("the report would wait for an upgrade")
				}
				r.ok(command)
			}
			job := r.Job(1)
			if ran := job.Ended.Sub(job.Started); job.State != Done || (ran-c.ran).Abs() > 5*time.Second || job.Since() != job.Ended {
				t.Errorf("it ran for %v: %+v", ran, job)
			}
			if got, want := r.User(job.User).Use, (Use{}).withAttempt(16, job.Started, job.Ended); got != want {
				t.Errorf("its user's use is %v, not %v", got, want)
			}
		})
	}
}

func TestAGangsFailureStandsIfItCameBeforeTheStop(t *testing.T) {
	var (
		limit   = Command{Overruns: []Overrun{{Job: 1, Attempt: 1}}}
		preempt = Command{Preemptions: []Preemption{{Job: 1, Attempt: 1, For: 2}}}
		abandon = Command{Abandons: []Abandon{{Job: 1, Attempt: 1, Node: 2}}}
	)
	// The limit is 10 minutes, and the reports are heard after 20.
	for name, c := range map[string]struct {
		order    Command
		at       time.Duration
		peer     wire.TaskState
		ago, ran time.Duration
		state    JobState
		reason   string
		code     int32
	}{
		"before the limit's order":           {limit, 10 * time.Minute, wire.TaskStopped, 15 * time.Minute, 0, Failed, "code 3", 3},
		"before the limit, and a reboot":     {limit, 10 * time.Minute, wire.TaskStopped, 0, 5 * time.Minute, Failed, "code 3", 3},
		"before the limit that a node keeps": {Command{}, 0, wire.TaskOverran, 15 * time.Minute, 0, Failed, "code 3", 3},
		"after the limit that a node keeps":  {Command{}, 0, wire.TaskOverran, 9 * time.Minute, 0, Failed, "time limit", 143},
		"between the limit and a late order": {limit, 15 * time.Minute, wire.TaskOverran, 9 * time.Minute, 0, Failed, "time limit", 143},
		"before a preemption":                {preempt, 5 * time.Minute, wire.TaskStopped, 16 * time.Minute, 0, Failed, "code 3", 3},
		"after a preemption":                 {preempt, 5 * time.Minute, wire.TaskStopped, 14 * time.Minute, 0, Queued, "preempted", 0},
		"before its peer is lost":            {limit, 10 * time.Minute, wire.TaskLost, 15 * time.Minute, 0, Queued, "lost its task", 0},
		"as a node fell silent":              {abandon, 5 * time.Minute, wire.TaskStopped, 16 * time.Minute, 0, Queued, "fell silent", 0},
	} {
		t.Run(name, func(t *testing.T) {
			ends := []End{
				{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: c.peer, ExitCode: 143}},
				{Node: 2, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskFailed, ExitCode: 3, Ago: c.ago, Ran: c.ran}},
			}
			for first := range ends {
				r := newRig(t, 2)
				r.start(r.add(Spec{Accelerators: 16, Preemptible: true, TimeLimit: 10 * time.Minute}), 1, 2)
				r.add(Spec{Accelerators: 8, Priority: 1})
				r.now = r.Job(1).Started.Add(c.at)
				r.ok(c.order)
				r.now = r.Job(1).Started.Add(20 * time.Minute)
				for _, end := range []End{ends[first], ends[1-first]} {
					r.State = must(Decode(r.Encode()))
					r.ok(Command{Ends: []End{end}})
				}
				if r.want(1, c.state, c.reason); r.Job(1).ExitCode != c.code || (r.Job(1).Failures == 1) != (c.code == 3) {
					t.Errorf("with node %d heard first, the job is %+v", first+1, r.Job(1))
				}
			}
		})
	}
}

func TestAFailureAtAPeersLimitIsNotTheCauseThoughTheControllersSkippedTime(t *testing.T) {
	ends := []End{
		{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskOverran, ExitCode: 143, Ago: time.Second}},
		{Node: 2, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskFailed, ExitCode: 1, Ago: time.Second}},
	}
	for first := range ends {
		r := newRig(t, 2)
		r.start(r.add(Spec{Accelerators: 16, Retries: 1, TimeLimit: 10 * time.Minute}), 1, 2)
		r.ok(Command{Claim: &Claim{Node: 1, Job: 1, Attempt: 1, Nonce: 7}})
		r.ok(Command{Skip: time.Minute})
		r.now = r.Job(1).Started.Add(10*time.Minute + 2*time.Second)
		r.ok(Command{Ends: []End{ends[first], ends[1-first]}})
		if r.want(1, Failed, "time limit"); r.Job(1).Failures != 0 || len(r.Job(1).FailedOn) != 0 {
			t.Errorf("with node %d heard first, the job is %+v", first+1, r.Job(1))
		}
	}
}

func TestAGangsFailureStandsAfterASlowStart(t *testing.T) {
	for _, r := range []*rig{format2Rig(t), newRig(t, 2)} {
		failAfterASlowStart(r, true).want(1, Queued, "code 3")
	}
}

// Not even the tasks' ends say when they began, as after a reboot.
func TestAGangsFailureStandsAfterASlowStartThatNoRankReports(t *testing.T) {
	failAfterASlowStart(newRig(t, 2), false).want(1, Queued, "code 3")
}

// The claims are repeated 12 s after the placement, and the limit is 20 s. Only the tasks' ends say when they began.
func TestTheEndsOfAGangShowWhetherItFailedBeforeItsLimit(t *testing.T) {
	for name, c := range map[string]struct {
		peerBegan, failed time.Duration // after the placement
		state             JobState
		reason            string
		failures          int
	}{
		"every command was held up":          {14 * time.Second, 25 * time.Second, Queued, "code 3", 1},
		"and it failed at the limit":         {14 * time.Second, 35 * time.Second, Failed, "time limit", 0},
		"only its peer's repeat was held up": {2 * time.Second, 25 * time.Second, Failed, "time limit", 0},
	} {
		const heard = time.Minute
		ends := []End{
			{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskOverran, ExitCode: 143, Ago: heard - c.peerBegan - 23*time.Second, Lasted: 23 * time.Second}},
			{Node: 2, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskFailed, ExitCode: 3, Ago: heard - c.failed, Lasted: c.failed - 14*time.Second}},
		}
		for _, order := range []Command{{}, {Overruns: []Overrun{{Job: 1, Attempt: 1}}}} {
			for first := range ends {
				r := slowGang(format2Rig(t))
				r.now = r.Job(1).Started.Add(36 * time.Second)
				r.ok(order)
				for _, end := range []End{ends[first], ends[1-first]} {
					r.State, r.now = must(Decode(r.Encode())), r.Job(1).Started.Add(heard-time.Second)
					r.ok(Command{Ends: []End{end}})
				}
				if job := r.Job(1); job.State != c.state || !strings.Contains(job.Reason, c.reason) || job.Failures != c.failures || len(job.FailedOn) > c.failures {
					t.Errorf("%s, with %d orders and node %d heard first: the job is %+v", name, len(order.Overruns), first+1, job)
				}
			}
		}
	}
}

// slowGang has a job whose commands are held up for 12 s, so that their claims are repeated.
func slowGang(r *rig) *rig {
	r.start(r.add(Spec{Accelerators: 16, Retries: 1, TimeLimit: 20 * time.Second}), 1, 2)
	for _, after := range []time.Duration{0, 12 * time.Second} {
		r.now = r.Job(1).Started.Add(after)
		r.ok(Command{Claim: &Claim{Node: 1, Job: 1, Attempt: 1, Nonce: 7}})
		r.ok(Command{Claim: &Claim{Node: 2, Job: 1, Attempt: 1, Nonce: 8}})
	}
	return r
}

// failAfterASlowStart has a rank fail halfway through its gang's time limit, and be heard only after it.
func failAfterASlowStart(r *rig, reported bool) *rig {
	slowGang(r)
	if reported {
		r.ok(Command{Progress: &Progress{Node: 1, Job: 1, Attempt: 1, Ran: time.Millisecond}})
	}
	r.now = r.now.Add(25 * time.Second)
	r.ok(Command{Ends: []End{
		{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskOverran, ExitCode: 143, Ago: 5 * time.Second}},
		{Node: 2, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskFailed, ExitCode: 3, Ago: 15 * time.Second}},
	}})
	return r
}
