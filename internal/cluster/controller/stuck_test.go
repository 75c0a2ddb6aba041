package controller

import (
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/state"
)

func TestAJobStaysStuckThroughAnElection(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	id, _ := gangLosesANode(c, state.Spec{})
	c.run(5 * time.Minute)
	c.leader().Controller = nil
	c.until("a leader", func() bool { return c.leader() != nil })
	c.run(5 * time.Second)
	if why := c.leader().JobNews(id).Why; !strings.HasPrefix(why, "stuck: ") || !strings.Contains(why, "has been for 5m") || c.stuck().Silent != 1 {
		t.Errorf("its reason is %q, and the counts are %+v", why, c.stuck())
	}
}

// The job has shown no rhythm.
func TestAHangThatIsOnRecordCountsAsStuck(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	id := c.do(submit("", 8)).Job
	c.await(id, state.Running)
	c.do(state.Command{JudgeHangs: &state.JudgeHangs{Hung: []state.Hang{{Job: id, Attempt: 1, For: time.Minute}}}})
	for _, want := range []int{0, 1} {
		c.run(3 * time.Minute)
		if got := c.stuck().Hung; got != want {
			t.Errorf("%d jobs count as hung, not %d: %s", got, want, c.leader().JobNews(id).Why)
		}
	}
}
