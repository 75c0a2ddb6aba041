package controller

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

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
	c := newCluster(t, 1, testSite(1))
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
