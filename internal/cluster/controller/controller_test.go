package controller

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

func TestAJobRunsFromSubmissionToItsEnd(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	id := c.do(submit("train", 16)).Job
	if took := c.await(id, state.Running); took > 20*time.Millisecond {
		t.Errorf("the start came %v after the acknowledgement, which is more than one commit", took)
	}
	c.run(100 * time.Millisecond)
	for _, m := range c.members {
		tasks := 0
		for _, assignment := range m.nodes {
			tasks += len(assignment.Tasks)
		}
		if tasks != 2 {
			t.Errorf("controller %d's Host knows of %d tasks, want 2", m.id, tasks)
		}
	}
	c.endAll(wire.TaskDone)
	c.await(id, state.Done)
}

func TestEachCommandIsAppliedAtMostOnceAndAsAnswered(t *testing.T) {
	for seed := range uint64(8) {
		c := newCluster(t, seed, testSite(1))
		c.chaos = 0.1
		type outcome struct {
			job site.JobID
			err error
		}
		outcomes, sent := map[string]outcome{}, 0
		for round := range 600 {
			if round%100 == 0 {
				for _, m := range c.members {
					m.cut = false
				}
				c.members[c.random.IntN(3)].cut = true
			}
			name, command := fmt.Sprint(round), submit(fmt.Sprint(round), 8)
			sent++
			c.members[c.random.IntN(3)].Propose(c.now, &command, func(r state.Result, err error) {
				if _, again := outcomes[name]; again {
					t.Errorf("seed %d: %s was answered twice", seed, name)
				}
				outcomes[name] = outcome{r.Job, err}
			})
			c.run(20 * time.Millisecond)
		}
		for _, m := range c.members {
			m.cut = false
		}
		c.chaos = 0
		c.run(2 * Timeout)

		stored, acked := map[string]site.JobID{}, 0
		for job := range c.leader().State().Jobs(state.Queued, state.Running) {
			if stored[job.Name] != 0 {
				t.Errorf("seed %d: %s was applied twice", seed, job.Name)
			}
			stored[job.Name] = job.ID
		}
		for name, o := range outcomes {
			if o.err == nil {
				acked++
			}
			if !errors.Is(o.err, ErrUnknown) && stored[name] != o.job {
				t.Errorf("seed %d: %s was answered %+v, and is stored as job %d", seed, name, o, stored[name])
			}
		}
		if len(outcomes) != sent || acked < sent/2 {
			t.Errorf("seed %d: of %d commands, %d were answered and %d acknowledged", seed, sent, len(outcomes), acked)
		}
		for _, m := range c.members {
			if !bytes.Equal(m.State().Encode(), c.leader().State().Encode()) {
				t.Errorf("seed %d: controller %d's state differs from the leader's", seed, m.id)
			}
		}
	}
}

func TestACommandRidesOutAnElection(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	c.leader().Controller = nil
	began := c.now
	c.do(submit("", 1))
	if took := c.now.Sub(began); took > time.Second {
		t.Errorf("the submission took %v", took)
	}
}

func TestWithoutAMajorityNothingStartsAndReadsAreStale(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	c.do(submit("first", 8))
	waiting := c.do(submit("second", 8)).Job
	c.run(time.Second)
	alone := c.leader()
	c.endAll(wire.TaskDone)
	for _, m := range c.members {
		m.cut = true
	}
	if _, err := alone.try(submit("doubtful", 1)); !errors.Is(err, ErrUnknown) {
		t.Errorf("a command in the cut-off leader's log got %v", err)
	}
	c.run(2 * time.Second)
	if _, err := alone.try(submit("refused", 1)); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a command that went nowhere got %v", err)
	}
	view, err := alone.read()
	if !errors.Is(err, ErrUnavailable) || !view.Stale || view.Age < 3*time.Second {
		t.Errorf("a read got %v, stale %v, age %v", err, view.Stale, view.Age)
	}
	if got := view.State.Job(waiting).State; got != state.Queued {
		t.Errorf("the waiting job is %v", got)
	}
}

func TestAReadSeesWhatWasAcknowledgedElsewhere(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	behind := c.follower()
	behind.cut = true
	id := c.do(submit("", 1)).Job
	if view := behind.Stale(c.now); view.State.Job(id) != nil || !view.Stale {
		t.Fatal("the cut-off controller should be behind, and say so")
	}
	behind.cut = false
	if view, err := behind.read(); err != nil || view.Stale || view.State.Job(id) == nil {
		t.Errorf("the read missed job %d: %v", id, err)
	}
}

func TestTheQueueDrainsWhileLeadershipFlaps(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	for range 40 {
		c.do(submit("", 8))
	}
	for flaps := 0; c.members[0].State().Count(state.Done) < 40; flaps++ {
		if flaps == 40 {
			t.Fatalf("only %d jobs are done", c.members[0].State().Count(state.Done))
		}
		old := c.leader()
		old.cut = true
		c.until("a new leader", func() bool { return c.leader() != nil })
		old.cut = false
		for range 10 {
			c.run(100 * time.Millisecond)
			c.endAll(wire.TaskDone)
		}
	}
}

func TestEndedJobsStayEndedAcrossRestarts(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	for range 30 {
		id := c.do(submit("", 8)).Job
		c.await(id, state.Running)
		cancelled := c.do(submit("", 8)).Job
		c.do(state.Command{Cancel: &state.Cancel{Job: cancelled}})
		c.endAll(wire.TaskDone)
		c.await(id, state.Done)
	}
	if c.leader().Status(c.now).Snapshot < 2 {
		t.Fatal("no snapshot was taken, so none is tested")
	}
	for _, m := range c.members {
		m.start()
	}
	c.run(5 * time.Second)
	for _, m := range c.members {
		s := m.State()
		if s.Count(state.Done) != 30 || s.Count(state.Cancelled) != 30 || s.Total().Used != 0 || len(m.nodes[1].Tasks) != 0 {
			t.Errorf("controller %d has %d done, %d cancelled, %d accelerators in use", m.id, s.Count(state.Done), s.Count(state.Cancelled), s.Total().Used)
		}
	}
}

func TestASilentNodeKeepsItsJobAndGetsNoOther(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	running := c.do(submit("", 4)).Job
	c.await(running, state.Running)
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{1}})
	waiting := c.do(submit("", 4)).Job
	c.run(time.Minute)
	m := c.leader()
	if job := m.State().Job(running); job.State != state.Running || !strings.Contains(m.JobNews(running).Why, "n1 is silent") {
		t.Errorf("the silent node's job is %v: %q", job.State, m.JobNews(running).Why)
	}
	if job := m.State().Job(waiting); job.State != state.Queued || !strings.HasPrefix(m.JobNews(waiting).Why, "nodes:") {
		t.Errorf("the next job is %v: %q", job.State, m.JobNews(waiting).Why)
	}
	m.News(c.now, allocator.News{Alive: []site.NodeID{1}})
	c.await(waiting, state.Running)
}

func TestATimeLimitOutlivesItsLeader(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	command := submit("", 8)
	command.Submit.Spec.TimeLimit = 10 * time.Second
	id := c.do(command).Job
	c.await(id, state.Running)
	c.leader().Controller = nil
	if took := c.await(id, state.Stopping); took < 9900*time.Millisecond || took > 10200*time.Millisecond {
		t.Errorf("it was stopped after %v", took)
	}
	c.endAll(wire.TaskStopped)
	c.await(id, state.Failed)
}

func TestATimeLimitDoesNotCountAStepOfTheClock(t *testing.T) {
	for _, step := range []time.Duration{2 * time.Hour, -2 * time.Hour, 5 * 365 * 24 * time.Hour} {
		c := newCluster(t, 1, testSite(1))
		command := submit("", 8)
		command.Submit.Spec.TimeLimit = 20 * time.Second
		id := c.do(command).Job
		c.await(id, state.Running)
		began := c.now
		c.run(time.Second)
		c.clockError = step
		for _, m := range c.members {
			m.start()
		}
		c.until("a leader", func() bool { return c.leader() != nil })
		unled := c.now.Sub(began)
		c.run(5 * time.Second)
		c.leader().Controller = nil // its successor must skip the step too, and only once
		c.await(id, state.Stopping)
		if took := c.now.Sub(began); took < 20*time.Second || took > 20200*time.Millisecond+unled {
			t.Errorf("with a step of %v, it was stopped after %v", step, took)
		}
	}
}

func TestATimeLimitCountsAnOutageThatAControllerSatThrough(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	command := submit("", 8)
	command.Submit.Spec.TimeLimit = time.Minute
	id := c.do(command).Job
	c.await(id, state.Running)
	for _, m := range c.members {
		m.cut = true
	}
	c.run(2 * longestStep)
	for _, m := range c.members {
		m.cut = false
	}
	c.until("a leader", func() bool { return c.leader() != nil })
	if took := c.await(id, state.Stopping); took > time.Second {
		t.Errorf("it ran for %v more", took)
	}
}

func TestAJobSubmittedByAFastClockHasItsTimeLimit(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	restart := func(clockError time.Duration) {
		c.clockError = clockError
		for _, m := range c.members {
			m.start()
		}
		c.until("a leader", func() bool { return c.leader() != nil })
	}
	first := c.do(submit("", 8)).Job
	c.await(first, state.Running)
	restart(2 * time.Hour)
	command := submit("", 8)
	command.Submit.Spec.TimeLimit = 10 * time.Second
	id := c.do(command).Job
	restart(0)
	c.run(time.Second)
	c.endAll(wire.TaskDone)
	c.await(id, state.Running)
	if took := c.await(id, state.Stopping); took < 9900*time.Millisecond || took > 10200*time.Millisecond {
		t.Errorf("it was stopped after %v", took)
	}
}

func TestAControllerIsReplaced(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	id := c.do(submit("", 8)).Job
	fresh := c.add()
	fresh.start()
	reform := func(begin func(done func(error))) {
		answered := false
		begin(func(err error) {
			if answered = true; err != nil {
				t.Fatal(err)
			}
		})
		c.until("the change", func() bool { return answered })
	}
	via := c.follower()
	reform(func(done func(error)) { via.AddController(c.now, fresh.id, "new", done) })
	c.until("its vote", func() bool { return len(fresh.State().Book().Voters) == 4 })
	gone := c.leader()
	reform(func(done func(error)) { via.RemoveController(c.now, gone.id, done) })
	gone.Controller = nil
	c.run(2 * time.Second)
	view, err := fresh.read()
	if err != nil || view.State.Job(id) == nil || len(view.State.Book().Voters) != 3 || len(fresh.nodes[1].Tasks) != 1 {
		t.Errorf("the new controller has voters %v and tasks %v: %v", view.State.Book().Voters, fresh.nodes[1].Tasks, err)
	}
}

func TestAnUnreadableSnapshotHalts(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	m := c.add()
	if err := m.disk.Write(consensus.Found(2, consensus.Founders(m.id), 0, []byte{99, 1, 2, 3, 4})); err != nil {
		t.Fatal(err)
	}
	m.start()
	c.run(time.Second)
	if m.halted == nil || !strings.Contains(m.halted.Error(), "format is 99") || m.Leading() {
		t.Errorf("halted with %v", m.halted)
	}
}
