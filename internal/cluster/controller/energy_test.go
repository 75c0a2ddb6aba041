package controller

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

func TestAGangIsBilledWhatItsMetersShowThroughAChangeOfLeader(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.do(submit("", 16)).Job
	c.await(id, state.Running)
	job := c.leader().State().Job(id)
	watts := []int64{12_000, 5_000} // by rank
	meter := func(rank int, seconds int64) wire.Meter {
		return wire.Meter{Job: id, Attempt: job.AttemptNumber, Rank: uint32(rank), Joules: watts[rank] * seconds}
	}
	for second := range int64(101) {
		m := c.leader()
		m.Telemetry(c.now, &wire.Telemetry{From: 1, At: m.Time(c.now), Meters: []wire.Meter{meter(0, second), meter(1, second)}})
		c.run(time.Second)
	}
	m := c.leader()
	if written, pending := m.State().Job(id).Joules, m.JobNews(id).Joules; written == 0 || pending == 0 || written+pending != 100*17_000 {
		t.Errorf("%d J are written and %d J pending, want some of each and 100 s of 17 kW in all", written, pending)
	}

	// The tasks end after 102 s, and the next leader hears of it only much later.
	m.Controller = nil
	c.run(30 * time.Second)
	var news allocator.News
	for rank, piece := range job.Placement {
		status := wire.TaskStatus{Job: id, Attempt: job.AttemptNumber, State: wire.TaskDone}
		news.Ended = append(news.Ended, allocator.Ended{Node: piece.Node, Status: status, Meter: meter(rank, 102)})
	}
	c.leader().News(c.now, news)
	c.leader().News(c.now, news)
	c.await(id, state.Done)
	s := c.leader().State()
	if got := s.Job(id).Joules; got != 102*17_000 || s.User("ada").Joules != got {
		t.Errorf("the job has %d J and its user %d J, want 102 s of 17 kW", got, s.User("ada").Joules)
	}
}

func TestAnEndBillsOnlyTheNodesOwnRank(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.do(submit("", 16)).Job
	c.await(id, state.Running)
	var news allocator.News
	for rank, piece := range c.leader().State().Job(id).Placement {
		meter := wire.Meter{Job: id, Attempt: 1, Joules: 1000 << rank} // both name rank 0
		news.Ended = append(news.Ended, allocator.Ended{Node: piece.Node, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskDone}, Meter: meter})
	}
	c.leader().News(c.now, news)
	c.await(id, state.Done)
	if got := c.leader().State().Job(id).Joules; got != 1000 {
		t.Errorf("the job has %d J, want the 1000 J of rank 0", got)
	}
}

func TestANewLeaderBillsInFullAfterSomeMeterHasStopped(t *testing.T) {
	for _, stop := range []string{"a rank ends", "a rank ends and its meter comes late", "an agent restarts", "the job is retried"} {
		c := newCluster(t, 1, testSite(2))
		command := submit("", 16)
		command.Submit.Spec.Retries = 1
		id := c.do(command).Job
		c.await(id, state.Running)
		var meters [2]wire.Meter
		var used int64
		draw := func(seconds int, ranks ...int) {
			for range seconds {
				m := c.leader()
				for _, rank := range ranks {
					meters[rank].Job, meters[rank].Attempt, meters[rank].Rank = id, m.State().Job(id).AttemptNumber, uint32(rank)
					meters[rank].Joules += 1000
					used += 1000
				}
				m.Telemetry(c.now, &wire.Telemetry{From: 1, At: m.Time(c.now), Meters: meters[:]})
				c.run(time.Second)
			}
		}
		end := func(how wire.TaskState, ranks ...int) {
			for job, i := c.leader().State().Job(id), 0; i < len(ranks); i++ {
				status := wire.TaskStatus{Job: id, Attempt: job.AttemptNumber, State: how}
				c.leader().News(c.now, allocator.News{Ended: []allocator.Ended{{Node: job.Placement[ranks[i]].Node, Status: status, Meter: meters[ranks[i]]}}})
			}
		}
		draw(100, 0, 1)
		running := []int{0, 1}
		switch stop {
		case "a rank ends", "a rank ends and its meter comes late":
			end(wire.TaskDone, 0)
			if running = running[1:]; stop == "a rank ends" {
				meters[0] = wire.Meter{}
			}
		case "an agent restarts":
			meters[0] = wire.Meter{Boot: 1}
		default:
			end(wire.TaskLost, 0, 1)
			c.run(5 * time.Second)
			meters = [2]wire.Meter{}
		}
		draw(100, running...)
		if c.leader().JobNews(id).Joules == 0 {
			t.Fatalf("%s: nothing is pending", stop)
		}
		c.leader().Controller = nil
		c.run(30 * time.Second)
		draw(2, running...)
		end(wire.TaskDone, running...)
		if c.await(id, state.Done); c.leader().State().Job(id).Joules != used {
			t.Errorf("%s: the bill is %d J, want %d J", stop, c.leader().State().Job(id).Joules, used)
		}
	}
}

func TestARunningJobsEnergyDoesNotFallAtAChangeOfLeader(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.do(submit("", 8)).Job
	c.await(id, state.Running)
	shown := func() int64 { // as the API reads it
		m, stored := c.leader(), false
		m.StoreEnergy(c.now, []*state.Job{m.State().Job(id)}, func() { stored = true })
		c.until("the energy to be stored", func() bool { return stored })
		return m.State().Job(id).Joules
	}
	m := c.leader()
	m.Telemetry(c.now, &wire.Telemetry{From: 1, At: m.Time(c.now), Meters: []wire.Meter{{Job: id, Attempt: 1, Joules: 1000}}})
	before := shown()
	m.Controller = nil
	c.run(30 * time.Second)
	if after := shown(); before != 1000 || after != before {
		t.Errorf("it showed %d J and then %d J, want 1000 J", before, after)
	}
	m = c.leader()
	m.Telemetry(c.now, &wire.Telemetry{From: 1, At: m.Time(c.now), Meters: []wire.Meter{{Job: id, Attempt: 1, Joules: 1500}}})
	if got := shown(); got != 1500 {
		t.Errorf("the meter shows 1500 J, and the job %d J", got)
	}
}

func TestAnAdoptedJobIsBilledInFullAsItsMembersChange(t *testing.T) {
	g := testSite(1)
	g.Nodes[0].Mode = site.Adopt
	c := newCluster(t, 1, g)
	declare := func(slots site.Slots) {
		c.do(state.Command{Adopt: &state.Adopt{Node: 1, Overdue: true, Work: []state.Work{{Gang: "g", User: "ada", Slots: slots, Members: 1}}}})
	}
	read := func(attempt uint32, joules int64) {
		m := c.leader()
		m.Telemetry(c.now, &wire.Telemetry{From: 1, At: m.Time(c.now), Meters: []wire.Meter{{Job: 1, Attempt: attempt, Joules: joules}}})
		c.run(time.Second)
	}
	declare(0b01)
	read(1, 1000)
	declare(0b11)
	c.run(time.Second)
	read(1, 1500)
	read(1, 1500)
	c.leader().Controller = nil
	c.run(30 * time.Second)
	read(1, 1500)
	read(2, 200)
	if c.run(2 * energyEvery); c.leader().State().Job(1).Joules != 1700 {
		t.Errorf("the bill is %d J, want 1700 J", c.leader().State().Job(1).Joules)
	}
}

func TestOnDisksOfFormat1ANewLeaderBillsAGangInFull(t *testing.T) {
	c := format1Cluster(t)
	id := c.do(submit("", 16)).Job
	c.await(id, state.Running)
	end := func(rank uint32) {
		job := c.leader().State().Job(id)
		c.leader().News(c.now, allocator.News{Ended: []allocator.Ended{{
			Node:   job.Placement[rank].Node,
			Status: wire.TaskStatus{Job: id, Attempt: job.AttemptNumber, State: wire.TaskDone},
			Meter:  wire.Meter{Job: id, Attempt: job.AttemptNumber, Rank: rank, Joules: 6000},
		}}})
		c.run(time.Second)
	}
	end(0)
	c.leader().Controller = nil
	c.run(30 * time.Second)
	end(1)
	c.await(id, state.Done)
	if bill := c.leader().State().Job(id).Joules; bill != 12000 {
		t.Errorf("two ranks of 6000 J were billed %d J", bill)
	}
}
