package controller

import (
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/admit"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
)

func TestTheLeaderRefusesAJobThatADeadNodeHasKeptOutForTooLong(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	c.silent[4] = true
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{4}})
	id := c.do(submit("whole", 32)).Job
	c.run(12 * time.Minute)
	if job := c.follower().State().Job(id); job.State != state.Queued || job.Unstartable == 0 {
		t.Fatalf("the job is %v, and has been unstartable since %v", job.State, job.Unstartable)
	}
	c.now = c.now.Add(admit.Patience)
	c.run(12 * time.Minute)
	if job := c.follower().State().Job(id); job.State != state.Failed || !strings.Contains(job.Reason, "`splay nodes`") {
		t.Errorf("the job is %v, with %q", job.State, job.Reason)
	}
}
