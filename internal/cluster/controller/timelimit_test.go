package controller

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

// format2Cluster has yet to be upgraded, so its leader counts every time limit.
func format2Cluster(t *testing.T, nodes int) *cluster {
	g := testSite(nodes)
	g.Behind = state.Newest - state.V2
	return newCluster(t, 1, g)
}

func TestARestartFromASnapshotGivesAJobNoMoreTime(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	command := submit("", 8)
	command.Submit.Spec.TimeLimit = 2 * time.Minute
	id := c.do(command).Job
	c.await(id, state.Running)
	began := c.now
	c.run(100 * time.Second)
	c.do(state.Command{Energy: []state.Energy{{Job: id, Joules: 1}}})
	for range 300 { // enough of a log for a snapshot
		c.do(state.Command{Drain: &state.Drain{Node: 1, Reason: "to fill the log"}})
	}
	for _, m := range c.members {
		m.start()
	}
	c.until("a leader", func() bool { return c.leader() != nil })
	if c.run(began.Add(121 * time.Second).Sub(c.now)); c.leader().State().Job(id).State != state.Stopping {
		t.Errorf("after 121 s the job is %+v", c.leader().State().Job(id))
	}
}

func TestAShortStepOfTheClockTakesNoTimeFromACommand(t *testing.T) {
	c := format2Cluster(t, 1)
	command := submit("", 8)
	command.Submit.Spec.TimeLimit = time.Minute
	id := c.do(command).Job
	c.await(id, state.Running)
	c.do(state.Command{Claim: &state.Claim{Node: 1, Job: id, Attempt: 1, Nonce: 7}})
	c.clockError = time.Minute
	for _, m := range c.members {
		m.start()
	}
	c.until("a leader", func() bool { return c.leader() != nil })
	if took := c.await(id, state.Stopping); took.Round(time.Second) != time.Minute {
		t.Errorf("it was stopped after %v", took)
	}
}

func TestATimeLimitCountsFromTheLastRepeatOfAClaim(t *testing.T) {
	c := format2Cluster(t, 1)
	command := submit("", 8)
	command.Submit.Spec.TimeLimit = time.Minute
	id := c.do(command).Job
	c.await(id, state.Running)
	for _, heldUp := range []time.Duration{40 * time.Second, 0} {
		c.do(state.Command{Claim: &state.Claim{Node: 1, Job: id, Attempt: 1, Nonce: 7}})
		c.run(heldUp)
	}
	if took := c.await(id, state.Stopping); took.Round(time.Second) != time.Minute {
		t.Errorf("it was stopped after %v", took)
	}
}

func TestAGangsTimeLimitCountsFromItsFirstCommand(t *testing.T) {
	for want, late := range map[time.Duration][]site.NodeID{20 * time.Second: {2}, time.Minute: {1, 2}} {
		c := format2Cluster(t, 2)
		command := submit("", 16)
		command.Submit.Spec.TimeLimit = time.Minute
		id := c.do(command).Job
		c.await(id, state.Running)
		claim := func(nodes ...site.NodeID) {
			for _, node := range nodes {
				c.do(state.Command{Claim: &state.Claim{Node: node, Job: id, Attempt: 1, Nonce: 7}})
			}
		}
		claim(1, 2)
		c.run(40 * time.Second)
		claim(late...)
		if took := c.await(id, state.Stopping); took.Round(time.Second) != want {
			t.Errorf("with nodes %v late, it was stopped %v after they began", late, took)
		}
	}
}

func TestAReportThatWasHeldUpIsDatedByWhenItWasMade(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	command := submit("", 16)
	command.Submit.Spec.TimeLimit, command.Submit.Spec.Retries = 20*time.Second, 1
	id := c.do(command).Job
	c.await(id, state.Running)
	c.run(4 * time.Second)
	failed := allocator.Ended{Node: 1, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskFailed, ExitCode: 3, Ago: time.Millisecond}, Made: c.leader().Time(c.now)}
	c.run(25 * time.Second)
	c.leader().News(c.now, allocator.News{Ended: []allocator.Ended{
		failed, {Node: 2, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskOverran, ExitCode: 143, Ago: 9 * time.Second}},
	}})
	if c.run(5 * time.Second); c.leader().State().Job(id).AttemptNumber != 2 {
		t.Errorf("a gang that failed after 4 s of its 20 is %+v", c.leader().State().Job(id))
	}
}

func TestAShortTimeLimitLeavesANodeTimeToSayThatItCannotStartATask(t *testing.T) {
	for name, test := range map[string]struct {
		claim *state.Claim
		want  time.Duration
	}{
		"no claim":     {nil, claimPatience},
		"a claim":      {&state.Claim{Node: 1, Job: 1, Attempt: 1, Nonce: 7}, 5 * time.Second},
		"an old agent": {&state.Claim{Node: 1, Job: 1, Attempt: 1}, 5 * time.Second},
	} {
		c := format2Cluster(t, 1)
		command := submit("", 8)
		command.Submit.Spec.TimeLimit, command.Submit.Spec.Command = 5*time.Second, []string{"true"}
		id := c.do(command).Job
		c.await(id, state.Running)
		if test.claim != nil {
			c.do(state.Command{Claim: test.claim})
		}
		if took := c.await(id, state.Stopping); took.Round(time.Second) != test.want {
			t.Errorf("with %s it was stopped after %v", name, took)
		}
	}
}

// lossesWithoutAPI returns what one attempt costs a gang whose second node cannot reach the API.
func lossesWithoutAPI(t *testing.T, limit time.Duration) int {
	c := newCluster(t, 1, testSite(2))
	command := submit("", 16)
	command.Submit.Spec.TimeLimit, command.Submit.Spec.Command = limit, []string{"true"}
	id := c.do(command).Job
	c.await(id, state.Running)
	c.do(state.Command{Claim: &state.Claim{Node: 1, Job: id, Attempt: 1, Nonce: 7}})
	c.run(35 * time.Second)
	// The node says that it is unfit whether or not it was told to stop, as the runner's tests show.
	c.do(state.Command{Ends: []state.End{
		{Node: 2, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskUnfit}},
		{Node: 1, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskStopped}},
	}})
	job := c.leader().State().Job(id)
	if job.State != state.Queued && job.AttemptNumber != 2 {
		t.Fatalf("with a limit of %v the gang is %v: %s", limit, job.State, job.Reason)
	}
	return job.Losses
}

func TestAShortGangPaysNothingForANodeThatCannotReachTheAPI(t *testing.T) {
	if losses := lossesWithoutAPI(t, time.Hour); losses > 0 {
		t.Fatalf("a long gang was charged %d losses", losses)
	}
	if losses := lossesWithoutAPI(t, 15*time.Second); losses > 0 {
		t.Errorf("a short gang has used %d of its %d losses", losses, state.MaxLosses)
	}
}
