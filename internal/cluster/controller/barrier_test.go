package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

// placeCommand places a job with a command and a time limit on so many whole nodes.
func (c *cluster) placeCommand(nodes int, limit time.Duration) site.JobID {
	command := submit("", 8*nodes)
	command.Submit.Spec.TimeLimit, command.Submit.Spec.Command = limit, []string{"train"}
	id := c.do(command).Job
	c.await(id, state.Running)
	return id
}

func claimOf(id site.JobID, node site.NodeID) state.Command {
	return state.Command{Claim: &state.Claim{Node: node, Job: id, Attempt: 1, Nonce: 7}}
}

// The node's disk holds its command up, and the node cannot say so.
func TestTheLeaderLeavesAClaimedJobsLimitToItsSupervisor(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	id := c.placeCommand(1, 6*time.Second)
	c.do(claimOf(id, 1))
	c.run(2 * claimPatience)
	if job := c.leader().State().Job(id); job.State != state.Running {
		t.Errorf("the job is %v: %s", job.State, job.Reason)
	}
}

func TestAGangThatIsNeverReleasedIsStoppedOnceItsNodesHaveHadTheirTime(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.placeCommand(2, 5*time.Second)
	c.do(claimOf(id, 1))
	if why := c.leader().lead.why(c.leader().State().Job(id), &wire.Report{}); !strings.Contains(why, "waiting for node "+c.leader().State().Node(2).Name) {
		t.Errorf("its reason is %q", why)
	}
	if took := c.await(id, state.Stopping); took.Round(time.Second) != claimPatience {
		t.Errorf("it was stopped after %v", took)
	}
}

func TestOnlyAGangAtItsBarrierIsCalledOffForASilentNode(t *testing.T) {
	for claims, want := range map[site.NodeID]state.JobState{1: state.Stopping, 2: state.Running} {
		c := newCluster(t, 1, testSite(2))
		id := c.placeCommand(2, 0)
		for node := range claims {
			c.do(claimOf(id, node+1))
		}
		c.silent[2] = true
		c.leader().News(c.now, allocator.News{Silent: []site.NodeID{2}})
		c.run(barrierSilence - time.Second)
		early := c.leader().State().Job(id).State
		c.run(3 * time.Second)
		if late := c.leader().State().Job(id).State; early != state.Running || late != want {
			t.Errorf("with %d claims it is %v and then %v", claims, early, late)
		}
	}
}

func TestAGangThatIsCalledOffDoesNotWaitForItsSilentNode(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.placeCommand(2, 0)
	c.do(claimOf(id, 1))
	c.silent[2] = true
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{2}})
	c.await(id, state.Stopping)
	c.do(state.Command{Ends: []state.End{{Node: 1, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskUnstarted}}}})
	c.run(2 * time.Second)
	if job := c.leader().State().Job(id); job.State != state.Queued || !strings.Contains(job.Reason, "fell silent") {
		t.Errorf("the job is %v: %s", job.State, job.Reason)
	}
}

func TestAJobThatRunsDuringAnUpgradeKeepsItsLimit(t *testing.T) {
	c := format2Cluster(t, 2)
	id := c.placeCommand(2, time.Minute)
	c.do(claimOf(id, 1))
	began := c.now
	for _, m := range c.members {
		m.behind = 0 // all at once, since only the last release can run beside this one
		m.start()
	}
	c.run(11 * time.Second)
	c.requireVersion("with all upgraded", state.Newest)
	c.do(claimOf(id, 2))
	c.await(id, state.Stopping)
	if ran := c.now.Sub(began); ran.Round(time.Second) != time.Minute {
		t.Errorf("it was stopped after %v", ran)
	}
}

// BenchmarkAWideGang times each step in the life of a gang, for one controller of the three that it runs.
// A rank's repeat of its claim is only read, but one that an agent did propose would cost as much as is shown.
func BenchmarkAWideGang(b *testing.B) {
	for _, nodes := range []int{1024, 4096, 16384} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			took := map[string]time.Duration{}
			for b.Loop() {
				c := newCluster(b, 1, testSite(nodes))
				c.run(3 * time.Second)
				began := time.Now()
				id := c.placeCommand(nodes, time.Hour)
				took["place"] += time.Since(began)
				claim := func(node site.NodeID) state.Command { return claimOf(id, node) }
				took["claims"] += c.proposeForEach(nodes, claim)
				if job := c.leader().State().Job(id); job.Phase != state.Released {
					b.Fatalf("%d claims have not released the gang", job.Claims)
				}
				took["repeats"] += c.proposeForEach(nodes, claim)
				took["held"] += c.proposeForEach(nodes, func(node site.NodeID) state.Command {
					return state.Command{Progress: &state.Progress{Node: node, Job: id, Attempt: 1, Held: 3 * time.Second}}
				})
				took["ends"] += c.proposeForEach(nodes, func(node site.NodeID) state.Command {
					return state.Command{Ends: []state.End{{Node: node, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskFailed, ExitCode: 1}}}}
				})
			}
			for step, sum := range took {
				b.ReportMetric(sum.Seconds()/3/float64(b.N), "s/"+step)
			}
		})
	}
}

// proposeForEach has a command of each node's applied, and returns how long that really took.
func (c *cluster) proposeForEach(nodes int, command func(site.NodeID) state.Command) time.Duration {
	began, next, pending := time.Now(), 0, 0
	for ; next < nodes || pending > 0; c.run(time.Millisecond) {
		for ; next < nodes && pending < 256; next, pending = next+1, pending+1 {
			c.leader().Propose(c.now, new(command(site.NodeID(next+1))), func(result state.Result, err error) {
				pending--
				if err != nil || result.Refusal != nil {
					c.Fatal(err, result.Refusal)
				}
			})
		}
	}
	return time.Since(began)
}

func TestAGangWhoseNodesAllDieBeforeAnyIsReadyIsQueuedAgain(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.placeCommand(2, 0)
	c.silence(1, 2)
	c.run(barrierSilence + 3*time.Second)
	if job := c.leader().State().Job(id); job.State != state.Queued {
		t.Errorf("the job is %v: %s", job.State, c.leader().JobNews(id).Why)
	}
}
