package controller

import "testing"

func TestASalvageHoldsAnAcknowledgedJobThatIsOnlyInTheLog(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	leader, follower := c.leader(), c.follower()
	result, err := leader.try(submit("kept", 1))
	for _, m := range c.members {
		m.cut = true
	}
	follower.start()
	c.run(Timeout)
	if err != nil || follower.State().Job(result.Job) != nil {
		t.Fatalf("the job was to be acknowledged, and not yet applied here: %v", err)
	}
	if follower.Salvage().Replay().Job(result.Job) == nil || follower.State().Job(result.Job) != nil {
		t.Error("the job must be in the salvage, and not in the controller's own state")
	}
}
