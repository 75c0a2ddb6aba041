package controller

import (
	"strings"
	"testing"

	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

func TestANewLeaderBlamesNoNodeThatItHasYetToHear(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	c.await(c.do(submit("a", 8)).Job, state.Running)
	id := c.do(submit("b", 8)).Job
	c.silent[1] = true
	c.leader().Controller = nil
	c.until("a leader", func() bool { return c.leader() != nil })
	why := func() string { return c.leader().lead.why(c.leader().State().Job(id), &wire.Report{}) }
	c.run(rollCall)
	if !strings.HasPrefix(why(), "starting:") {
		t.Errorf("at first its reason is %q", why())
	}
	c.run(allocator.Silence)
	if !strings.HasPrefix(why(), "nodes:") {
		t.Errorf("later its reason is %q", why())
	}
}
