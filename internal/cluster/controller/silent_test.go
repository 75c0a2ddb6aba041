package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
	"splay/internal/power/allocator"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

// gangLosesANode starts a gang on two nodes, and silences the second.
func gangLosesANode(c *cluster, spec state.Spec) (site.JobID, site.NodeID) {
	spec.User, spec.Accelerators, spec.Shape = "ada", 16, state.Even
	id := c.do(state.Command{Submit: &state.Submit{Spec: spec}}).Job
	c.await(id, state.Running)
	node := c.leader().State().Job(id).Placement[1].Node
	c.silent[node] = true
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{node}})
	return id, node
}

func (c *cluster) stuck() Stuck {
	news, _ := c.leader().SiteNews()
	return news.Stuck
}

func TestAGangIsQueuedAgainOnlyOnceItsSilentNodeIsFenced(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	id, node := gangLosesANode(c, state.Spec{})
	order, took := c.awaitFence()
	if job := c.leader().State().Job(id); took < 10*time.Second || order.Node.ID != node || job.State != state.Stopping {
		t.Fatalf("after %v, node %d is to be fenced, and the job is %v", took, order.Node.ID, job.State)
	}
	c.endAll(wire.TaskStopped)
	if c.run(2 * time.Minute); c.leader().State().Job(id).State != state.Stopping || c.stuck() != (Stuck{Silent: 1, Stopping: 1}) {
		t.Fatalf("with the command failing, the job is %v, and %+v", c.leader().State().Job(id).State, c.stuck())
	}
	if _, took := c.awaitFence(); took > 100*time.Millisecond {
		t.Error("the order is not repeated")
	}
	c.leader().Fenced(c.now, order)
	c.await(id, state.Running)
	c.follower().Fenced(c.now, order)
	if c.run(time.Second); c.leader().State().Job(id).Tasks != 2 || c.stuck() != (Stuck{}) {
		t.Errorf("late word of the fencing has left the next attempt %+v", c.leader().State().Job(id))
	}
}

func TestNoNodeIsFencedWhileManyAreSilent(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	id, _ := gangLosesANode(c, state.Spec{})
	gangLosesANode(c, state.Spec{})
	for range 3 {
		if c.run(time.Minute); len(c.leader().Fences(c.now, time.Second, 9)) > 0 || c.leader().State().Job(id).State != state.Running {
			t.Fatal("half of the site was taken for dead")
		}
	}
}

func TestAJobThatAsksIsQueuedAgainOnceItsTaskHasTimedOut(t *testing.T) {
	for _, failover := range []bool{false, true} {
		c := newCluster(t, 1, testSite(4))
		id, node := gangLosesANode(c, state.Spec{RequeueAfter: time.Minute})
		stopped := c.readUntilStopped(id, node)
		c.endAll(wire.TaskStopped)
		if c.run(time.Second); failover {
			c.leader().Controller = nil
		}
		again := time.Second + c.await(id, state.Running)
		if stopped < 30*time.Second || again < 90*time.Second || stopped+again > 126*time.Second {
			t.Errorf("it was stopped after %v, and ran again %v later", stopped, again)
		}
	}
}

// readUntilStopped has nodes read at a follower until a job is stopping, and returns how long that took.
func (c *cluster) readUntilStopped(id site.JobID, nodes ...site.NodeID) time.Duration {
	began := c.now
	for c.leader().State().Job(id).State == state.Running && c.now.Sub(began) < time.Hour {
		for _, node := range nodes {
			c.follower().ReadFor(c.now, node, func(View, error) {})
		}
		c.run(time.Millisecond)
	}
	return c.now.Sub(began)
}

// The node may only be cut off, and may freeze just before its task's deadline, which is half a span into the silence.
func TestAJobWhoseNodeHasDiedRunsAgainASpanAfterItsDeadline(t *testing.T) {
	const span, overdue = 10 * time.Second, 2300 * time.Millisecond
	c := newCluster(t, 1, testSite(4))
	c.run(overdue) // so that the death follows the election
	id, node := gangLosesANode(c, state.Spec{RequeueAfter: span})
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{node}, Overdue: []time.Duration{overdue}})
	stopped := c.readUntilStopped(id, c.leader().State().Job(id).Placement[0].Node)
	c.endAll(wire.TaskStopped)
	if took := overdue + stopped + c.await(id, state.Running); took < span/2+span || took > vouch.Clearance(span/2, span)+300*time.Millisecond {
		t.Errorf("it ran again %v after its node was due", took)
	}
}

func TestAReadAmongTooManyToNameStillPutsOffTheNextAttempt(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	id, node := gangLosesANode(c, state.Spec{RequeueAfter: 10 * time.Second})
	c.run(4900 * time.Millisecond)
	c.follower().ReadFor(c.now, node, func(View, error) {})
	for other := range site.NodeID(300) {
		c.follower().ReadFor(c.now, 100+other, func(View, error) {})
	}
	stopped := c.await(id, state.Stopping)
	c.endAll(wire.TaskStopped)
	if took := stopped + c.await(id, state.Running); took < vouch.Clearance(5*time.Second, 10*time.Second) {
		t.Errorf("it ran again %v after its node's last read", took)
	}
}

func TestANewLeaderCountsATaskAsRenewedAtItsElection(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	id, node := gangLosesANode(c, state.Spec{RequeueAfter: 10 * time.Second})
	c.readUntilStopped(id, node)
	c.run(100 * time.Millisecond)
	c.leader().Controller = nil
	began := c.now
	c.await(id, state.Stopping)
	c.endAll(wire.TaskStopped)
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{node}, Overdue: []time.Duration{time.Minute}})
	c.until("the task to be lost", func() bool { return !c.leader().State().Node(node).Holds(id, 1) })
	if took := c.now.Sub(began); took < vouch.Clearance(5*time.Second, 10*time.Second) {
		t.Errorf("the task was lost %v after its node's last read", took)
	}
}

func TestALeaderThatHearsNothingGivesUpOnNoJob(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	command := submit("", 8)
	command.Submit.Spec.RequeueAfter = 10 * time.Second
	id := c.do(command).Job
	c.await(id, state.Running)
	c.silent[1], c.deaf, c.leader().Controller = true, true, nil
	if c.run(time.Minute); c.leader().State().Job(id).State != state.Running {
		t.Errorf("the job is %+v", c.leader().State().Job(id))
	}
}

func TestAJobWaitsForAnAgentThatMayNotKeepItsTimeout(t *testing.T) {
	c := format2Cluster(t, 4)
	id, node := gangLosesANode(c, state.Spec{RequeueAfter: 10 * time.Second})
	c.do(state.Command{Claim: &state.Claim{Node: node, Job: id, Attempt: 1, NoTimeout: true}})
	if c.run(time.Minute); c.leader().State().Job(id).State != state.Running {
		t.Errorf("the job is %+v", c.leader().State().Job(id))
	}
}

func TestATimeLimitCountsFromTheFirstCommandsStart(t *testing.T) {
	c := format2Cluster(t, 2)
	command := submit("", 16)
	command.Submit.Spec.TimeLimit = time.Minute
	id := c.do(command).Job
	c.await(id, state.Running)
	for node := range site.NodeID(2) {
		c.run(20 * time.Second)
		c.do(state.Command{Claim: &state.Claim{Node: node + 1, Job: id, Attempt: 1, Nonce: 7}})
	}
	if took := c.await(id, state.Stopping); took.Round(time.Second) != 40*time.Second {
		t.Errorf("it was stopped %v after its second command began", took)
	}
}

func TestTheWarningComesAGracePeriodBeforeTheTimeLimit(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	command := submit("", 8)
	command.Submit.Spec.TimeLimit, command.Submit.Spec.Grace = time.Minute, 45*time.Second
	id := c.do(command).Job
	c.await(id, state.Running)
	if took := c.await(id, state.Stopping); took < 14900*time.Millisecond || took > 15200*time.Millisecond {
		t.Errorf("it was warned after %v", took)
	}
}

func TestAJobWhoseRhythmStopsAtALowDrawIsPossiblyHung(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	id := c.do(submit("", 8)).Job
	c.await(id, state.Running)
	report := func(span time.Duration, r wire.Report) bool {
		for range span / (10 * time.Second) {
			r.Job, r.At = id, c.leader().Time(c.now)
			c.leader().Telemetry(c.now, &wire.Telemetry{At: r.At, Reports: []wire.Report{r}})
			c.run(10 * time.Second)
		}
		hung := strings.HasPrefix(c.leader().JobNews(id).Why, "possibly hung")
		if hung != (c.stuck().Hung == 1) {
			t.Errorf("the reason and the count differ: %+v", c.stuck())
		}
		return hung
	}
	training := wire.Report{Draw: 1500, Limit: 2000, Rhythm: rhythm.Model{Known: true, Compute: time.Second, Exchange: time.Second, High: 2000, Low: 500, Rest: 500}}
	low := wire.Report{Draw: 450, Limit: 2000}
	for _, step := range []struct {
		what   string
		span   time.Duration
		report wire.Report
		hung   bool
	}{
		{"before any rhythm", 6 * time.Minute, low, false},
		{"training", time.Minute, training, false},
		{"at its floor", 6 * time.Minute, wire.Report{Draw: 600, Limit: 600}, false},
		{"in a checkpoint", 4 * time.Minute, low, false},
		{"for good", 2 * time.Minute, low, true},
		{"training again", time.Minute, training, false},
	} {
		if report(step.span, step.report) != step.hung {
			t.Errorf("%s, hung is not %v", step.what, step.hung)
		}
	}
}

func TestAJobIsToldOfItsOwnBadCard(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.do(submit("", 4)).Job
	c.await(id, state.Running)
	piece := c.leader().State().Job(id).Placement[0]
	spec, last := c.leader().State().Node(piece.Node).NodeSpec, slices.Max(slices.Collect(piece.Slots.All))
	for _, step := range []struct {
		bad  site.Slots
		want string
	}{{0xff &^ piece.Slots, ""}, {1 << last, fmt.Sprintf("its accelerator %d on node %s is out of service", last, spec.Name)}, {0, ""}} {
		spec.OutOfService = step.bad
		c.do(state.Command{Enrol: new(spec)})
		if why := c.leader().JobNews(id).Why; !strings.HasPrefix(why, step.want) || step.want == "" && why != "" {
			t.Errorf("with cards %08b bad, the reason is %q", step.bad, why)
		}
	}
}

// The status counts as free the accelerators of every node that Down leaves out.
func TestANodeThatIsDownStaysSoAtAChangeOfLeader(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	old := c.leader()
	c.silent[2] = true
	old.News(c.now, allocator.News{Silent: []site.NodeID{2}})
	if !slices.Contains(old.Down(), 2) {
		t.Fatal("the silent node is not down")
	}
	old.Controller = nil
	c.until("a leader", func() bool { return c.leader() != nil })
	took := c.until("the node to be down", func() bool { return slices.Contains(c.leader().Down(), 2) })
	if took > 0 {
		t.Errorf("the new leader took it for up for %v", took)
	}
	if c.run(c.leader().RollCall(c.now)); !slices.Equal(c.leader().Down(), []site.NodeID{2}) {
		t.Errorf("after the roll call, %v are down", c.leader().Down())
	}
}

// The node is down for a minute, either before its command begins or from the moment at which the task is lost.
func TestRunningTimeLeavesOutTheTimeThatANodeWasDown(t *testing.T) {
	const work, outage = 5 * time.Second, time.Minute
	for name, lost := range map[string]bool{"a wait for the node": false, "a lost task": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, testSite(1))
			id := c.do(submit("", 8)).Job
			c.await(id, state.Running)
			down := func() {
				c.silent[1] = true
				c.leader().News(c.now, allocator.News{Silent: []site.NodeID{1}})
				c.run(outage)
				c.silent[1] = false
				c.leader().News(c.now, allocator.News{Alive: []site.NodeID{1}})
			}
			if !lost {
				down()
			}
			c.do(state.Command{Claim: &state.Claim{Node: 1, Job: id, Attempt: 1, Nonce: 7}})
			c.run(work)
			status := wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskDone}
			if lost {
				down()
				status.State, status.Ran = wire.TaskLost, work
			}
			c.leader().News(c.now, allocator.News{Ended: []allocator.Ended{{Node: 1, Status: status}}})
			c.until("the attempt's end", func() bool { return c.leader().State().Job(id).State != state.Running })
			job := c.leader().State().Job(id)
			if ran := job.HeldUntil(job.Since()).Sub(job.RunningFrom()); ran.Round(time.Second) != work {
				t.Errorf("a command of %v ran for %v", work, ran)
			}
		})
	}
}

// No report says when the task ended. The same goes for an adopted job that ends while its agent is down.
func TestTheEndOfATaskOnANodeThatNeverReturnsIsMarkedAsUnseen(t *testing.T) {
	const outage = time.Minute
	c := newCluster(t, 1, testSite(2))
	id := c.do(submit("", 16)).Job
	c.await(id, state.Running)
	c.silent[1], c.silent[2] = true, true
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{1, 2}})
	c.run(outage)
	c.do(state.Command{RemoveNode: &state.RemoveNode{Node: 1}})
	c.do(state.Command{RemoveNode: &state.RemoveNode{Node: 2}})
	c.await(id, state.Queued)
	job := c.leader().State().Job(id)
	ran := job.HeldUntil(job.Since()).Sub(job.RunningFrom())
	if m := job.Metering; !m.EndUnseen || time.Duration(m.GapMS()/16)*time.Millisecond < outage || m.GapMS() > 16*ran.Milliseconds() {
		t.Errorf("a job that was unheard for all of its %v has %+v", ran, m)
	}
	if got := c.leader().State().User(job.User).UnmeasuredMS; got != job.Metering.GapMS() {
		t.Errorf("its user has %d ms that were not measured, and it has %d", got, job.Metering.GapMS())
	}
}
