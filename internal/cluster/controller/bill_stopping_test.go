package controller

import (
	"testing"

	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

func TestAJobIsBilledDuringItsGracePeriod(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	id := c.do(submit("", 8)).Job
	c.await(id, state.Running)
	c.do(state.Command{Claim: &state.Claim{Node: 1, Job: id, Attempt: 1, Nonce: 7}})
	c.do(state.Command{Cancel: &state.Cancel{Job: id}})
	m := c.leader()
	m.Telemetry(c.now, &wire.Telemetry{From: 1, At: m.Time(c.now), Meters: []wire.Meter{{Job: id, Attempt: 1, Joules: 1000}}})
	c.run(2 * energyEvery)
	if job := c.leader().State().Job(id); job.State != state.Stopping || job.Joules != 1000 {
		t.Errorf("it is %v, and its bill is %d J", job.State, job.Joules)
	}
}
