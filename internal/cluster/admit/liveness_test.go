package admit

import (
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

// The invariant: while some queued job fits what is free, something starts within a bounded time, even if no running job ever ends.
// With nothing else queued, that is at once, or as soon as the job has stopped waiting for compact room.
func TestAJobThatFitsAnOtherwiseIdleSiteStarts(t *testing.T) {
	fitted := 0
	eachTrial(t, 80, equalPeaks, func(c *trial) {
		for range 2 + c.pick(12) {
			spec := c.spec()
			spec.Priority, spec.Preemptible = int32(c.pick(2)), c.pick(4) == 0
			c.offer(spec, time.Duration(c.pick(3))*c.about(20*time.Second))
			c.run(time.Duration(c.pick(4))*time.Second, nil)
		}
		var idle, alone time.Duration
		for elapsed := time.Duration(0); elapsed < 12*time.Hour && c.state.Count(state.Queued) > 0; {
			starts, passed := c.state.Spread(), step
			if len(c.endings) == 0 {
				passed = time.Minute
			}
			c.now = c.now.Add(passed - step)
			c.tick()
			elapsed, idle, alone = elapsed+passed, idle+passed, alone+passed
			job := c.firstThatFits()
			if job == nil || c.state.Spread() != starts {
				idle, alone = 0, 0
				continue
			}
			fitted++
			if c.state.Count(state.Queued) > 1 {
				alone = 0
			}
			if idle > 4*time.Hour || alone > patienceOf(job) {
				c.Fatalf("job %d has fitted for %v, and nothing has started: %s", job.ID, idle, c.why(job.ID))
			}
		}
	})
	if fitted < 500 {
		t.Errorf("a job that fitted was seen waiting only %d times", fitted)
	}
}

// patienceOf returns how long a job may wait for compact room, with two of the test's steps.
func patienceOf(job *state.Job) time.Duration {
	if job.Nodes == 1 {
		return 0
	}
	return packLull + 2*time.Minute
}

func (c *trial) firstThatFits() *state.Job {
	free := oracleOf(c.state, false)
	for job := range c.state.Jobs(state.Queued) {
		if free.fewestBlocks(&job.Spec) > 0 {
			return job
		}
	}
	return nil
}

// curtailTo orders a curtailment for the next day that leaves room for so many accelerators at their floors.
func (r *rig) curtailTo(scope curtail.Scope, accelerators int) {
	r.apply(state.Command{Curtail: &state.Curtail{Scope: scope, Intervals: []state.Interval{{Watts: site.Watts(600*accelerators + 1), In: 24 * time.Hour}}}})
	r.replan()
}

func (r *rig) replan() { r.SetCurtailments(r.now, shed.New(r.now, r.state, shed.World{})) }

// Coming curtailments hold some jobs that could never be shed. Nothing is preempted for those, and every other job runs.
func TestSearchForAJobThatACurtailmentKeepsWaiting(t *testing.T) {
	held := 0
	eachTrial(t, 100, equalPeaks, func(c *trial) {
		c.curtailTo(curtail.Scope{}, 3)
		c.curtailTo(curtail.OnFeeder(c.state.Node(1).Feeder), 0)
		c.planned = func(plan Plan) {
			for _, p := range plan.Preemptions {
				if urgent := c.state.Job(p.For); !urgent.Preemptible && urgent.TimeLimit == 0 && urgent.Accelerators > 3 {
					c.Fatalf("job %d is preempted for job %d, which cannot start", p.Job, p.For)
				}
			}
		}
		check := func() {
			c.replan()
			for _, o := range c.gate.Outlooks {
				if o.Short > 0 {
					c.Fatalf("the starts leave curtailment %d short by %v", o.ID, o.Short)
				}
			}
		}
		open := oracleOf(c.state, true)
		open.cards[c.state.Node(1).Feeder] = 0
		var free, barred []site.JobID
		for range 14 {
			spec := c.spec()
			spec.Priority, spec.Preemptible, spec.TimeLimit = int32(c.pick(3)), c.pick(3) == 0, time.Duration(c.pick(4)/3)*time.Minute
			job := c.offer(spec, c.about(8*time.Second))
			if job == nil {
				continue
			}
			c.packing[job.ID] = c.now.Add(-packPatience)
			if spec.Preemptible || spec.TimeLimit > 0 || spec.Accelerators <= 3 && open.fewestBlocks(spec) > 0 {
				free = append(free, job.ID)
			} else {
				barred = append(barred, job.ID)
			}
			c.run(time.Duration(c.pick(3))*time.Second, check)
			c.checkPool()
		}
		for _, id := range free {
			c.await(id, 8*time.Minute, check) // which is before any room is lent for lack of progress
		}
		for _, id := range barred {
			if strings.HasPrefix(c.why(id), "power: curtailment") {
				held++
			}
		}
		c.planned = func(Plan) {}
		for id := range uint64(2) {
			c.apply(state.Command{EndCurtailment: &state.EndCurtailment{ID: id + 1}})
		}
		for _, id := range barred {
			c.await(id, 8*time.Minute, check)
		}
	})
	if held < 100 {
		t.Errorf("only %d jobs were said to be held", held)
	}
}

func TestAHeldGangHasNoRoomKeptForIt(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	stream := func() {
		r.replan()
		r.topUp(4, "small", of(1), 30*time.Second)
	}
	r.limits = true
	r.run(time.Minute, stream)
	r.curtailTo(curtail.Scope{}, 8)
	gang := r.add(state.Spec{Accelerators: 32, Priority: 5}, 0)
	if used := r.run(2*time.Minute, stream); used < 0.95 || r.why(gang) != "power: curtailment 1 could not be met if it started" {
		t.Errorf("%.2f of the site is in use, and the gang's reason is %q", used, r.why(gang))
	}
}

func TestAGangGathersRoomOutsideACurtailedFeeder(t *testing.T) {
	r := newRig(t, 4, 8, 2)
	stream := func() {
		r.replan()
		r.topUp(4, "small", of(1), 30*time.Second)
	}
	r.curtailTo(curtail.OnFeeder(0), 0)
	if used := r.run(time.Minute, stream); used < 0.45 || used > 0.5 {
		t.Errorf("%.2f of the site is in use, and half of it is open", used)
	}
	r.await(r.submit("large", 0, 16, 0), 3*time.Minute, stream)
}

// The front job waits for one node, so room is kept for the gang behind it too.
func TestNoRoomIsKeptBehindTheFrontWhereACurtailmentWouldHoldTheJob(t *testing.T) {
	for name, size := range map[string]int{"it can wait for the other feeder": 16, "it fits nowhere else": 32} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 4, 8, 2)
			r.shape = state.Even
			r.curtailTo(curtail.OnFeeder(0), 0)
			first := r.submit("u", 0, 8, 0)
			r.await(r.submit("u", 0, 8, 0), time.Second, r.replan)
			r.add(state.Spec{User: "u", Accelerators: 8, NodeList: r.state.Node(r.nodeOf(first)).Name}, 0)
			gang := r.submit("u", 0, size, 0)
			r.await(r.add(state.Spec{User: "u", Accelerators: 8, Preemptible: true}, 0), 10*time.Second, r.replan)
			if why := r.why(gang); !strings.Contains(why, "curtailment 1") {
				t.Errorf("the gang's reason is %q", why)
			}
		})
	}
}
