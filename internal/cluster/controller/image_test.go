package controller

import (
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

func TestAPullUsesNoneOfTheTimeLimitAndWaitsForNoSilentNode(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	command := submit("", 16)
	spec := &command.Submit.Spec
	spec.TimeLimit, spec.Command, spec.Image = 5*time.Second, []string{"true"}, "r.example/torch"
	id := c.do(command).Job
	c.await(id, state.Running)
	c.do(state.Command{Pulled: &state.Pulled{Node: 1, Job: id, Attempt: 1, Done: true}})
	c.run(2 * claimPatience)
	job := c.leader().State().Job(id)
	if why := c.leader().lead.why(job, &wire.Report{}); job.State != state.Running || !strings.Contains(why, "pulling its image; 1 of 2 have it") {
		t.Fatalf("the job is %v: %s", job.State, why)
	}
	c.silent[2] = true
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{2}})
	if took := c.await(id, state.Stopping); took > barrierSilence+2*time.Second {
		t.Errorf("it was called off after %v", took)
	}
}
