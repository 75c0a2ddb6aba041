package controller

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

// reportDone has the leader hear that a node's task ended some time ago.
func reportDone(c *cluster, id site.JobID, node site.NodeID, ago time.Duration) {
	status := wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskDone, Ago: ago}
	c.leader().News(c.now, allocator.News{Ended: []allocator.Ended{{Node: node, Status: status}}})
	c.run(time.Second)
}

// runningTimeOfALateGang returns that of a gang whose ranks end after 3 s and 10 s, and are heard after 30 s and 10 s.
func runningTimeOfALateGang(t *testing.T, c *cluster) time.Duration {
	id := c.do(submit("", 16)).Job
	c.await(id, state.Running)
	c.run(10 * time.Second)
	reportDone(c, id, 1, time.Millisecond)
	c.run(19 * time.Second)
	reportDone(c, id, 2, 27*time.Second)
	job := c.leader().State().Job(id)
	ran := job.Ended.Sub(job.Started)
	if job.State != state.Done || ran < 9*time.Second {
		t.Fatalf("a gang that took 10 s is %v after %v", job.State, ran)
	}
	return ran
}

func TestAGangsRunningTimeEndsWithItsLastRankInAnyOrderOfReports(t *testing.T) {
	if ran := runningTimeOfALateGang(t, newCluster(t, 1, testSite(2))); ran > 11*time.Second {
		t.Errorf("a gang that took 10 s ran for %v", ran)
	}
}

func TestOnDisksOfFormat1RunningTimeEndsWithTheLastTask(t *testing.T) {
	if ran := runningTimeOfALateGang(t, format1Cluster(t)); ran > 11*time.Second {
		t.Errorf("a gang that took 10 s ran for %v", ran)
	}
}
