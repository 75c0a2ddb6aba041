package admit

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestALargeJobStartsAsSoonAsTheJobsBeforeItHaveLeftRoom(t *testing.T) {
	for _, priority := range []int32{0, 1000} {
		r := newRig(t, 1, 16, 1)
		for i := range 16 {
			r.submit("resident", 0, 1, time.Duration(i+1)*10*time.Minute)
		}
		r.tick()
		large := r.submit("big", priority, 8, 0)
		r.tick()
		if wait := r.await(large, 2*time.Hour, func() { r.topUp(20, "later", of(1), 5*time.Hour) }); wait > 80*time.Minute {
			t.Errorf("at priority %d it waited %v, and had room after 80 minutes", priority, wait)
		}
	}
}

func TestOnlyJobsThatCannotDelayTheFrontJobAreBackfilled(t *testing.T) {
	r := newRig(t, 3, 8, 1)
	r.shape, r.limits = state.Even, true
	r.submit("u", 0, 6, time.Hour)
	r.submit("u", 0, 7, 5*time.Hour)
	r.tick()
	large := r.submit("u", 0, 16, time.Hour)
	long, endless, short, spare := r.submit("u", 0, 2, 2*time.Hour), r.submit("u", 0, 2, 0), r.submit("u", 0, 8, 50*time.Minute), r.submit("u", 0, 1, 0)
	r.run(5*time.Second, nil)
	r.waits(large, "accelerators: it needs 8 accelerators on each of 2 nodes, and has room on 0; by the running jobs' time limits it has room within 1h0m")
	r.waits(long, "queue:")
	r.waits(endless, "queue:")
	if !r.started(short) || !r.started(spare) {
		t.Errorf("started: the job that ends in time %v, and the one that fits beside the room %v", r.started(short), r.started(spare))
	}
	r.await(large, time.Hour, nil)
}

// With true time limits, a job starts by the time that it was first promised.
func TestBackfillNeverBreaksAPromise(t *testing.T) {
	backfilled := 0
	for seed := range uint64(6) {
		r := newRig(t, 12, 8, 2)
		r.random, r.limits = rand.New(rand.NewPCG(seed, 0)), true
		r.shape = []state.Shape{state.Even, state.Split}[seed%2]
		if seed%3 == 0 { // watts for three quarters of the accelerators
			r.setCap(12*4800 + 72*400)
		}
		promised := map[site.JobID]site.Time{}
		r.run(30*time.Minute, func() {
			r.topUp(30, "u", func() int { return []int{1, 1, 1, 2, 4, 6, 8, 12, 32}[r.random.IntN(9)] }, time.Duration(1+r.random.IntN(5))*time.Minute)
			f := r.front
			if promised[f.id] == 0 {
				promised[f.id] = f.due
			}
			if due := promised[f.id]; due != 0 && r.now > due && f.obstacle != fragments {
				t.Fatalf("seed %d: job %d is %v late: %s", seed, f.id, r.now.Sub(due), r.why(f.id))
			}
		})
		for job := range r.state.Jobs(state.Done) {
			if before := r.state.Job(job.ID - 1); before != nil && before.Started > job.Started {
				backfilled++
			}
		}
	}
	if backfilled < 100 {
		t.Errorf("only %d jobs were backfilled", backfilled)
	}
}

func TestBackfillLeavesQuotaForTheJobsThatItPasses(t *testing.T) {
	for name, front := range map[string]string{"the front job": "ada", "a job behind the front": "cy"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3, 8, 1)
			r.setQuota("ada", 16)
			r.add(state.Spec{User: "bob", Accelerators: 16, TimeLimit: time.Minute}, time.Minute)
			r.tick()
			large := r.submit(front, 0, 16, time.Minute)
			if r.tick(); front != "ada" {
				large = r.submit("ada", 0, 16, time.Minute)
			}
			small, other := r.submit("ada", 0, 1, 0), r.submit("bob", 0, 1, 0)
			r.await(other, 2*time.Second, nil)
			r.waits(small, "queue:")
			r.await(large, 2*time.Minute, nil)
		})
	}
}

func TestNodesThatTheFrontJobCannotUseStayOpen(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	r.setCap(1e6)
	r.shape = state.Even
	r.submit("u", 0, 1, 0)
	r.tick()
	small := r.enrol("", 4, 0)
	large := r.submit("u", 0, 8, 0)
	fits, waits := r.submit("u", 0, 4, 0), r.submit("u", 0, 1, 0)
	r.run(time.Minute, nil)
	r.waits(large, "accelerators: it needs 8 accelerators on one node")
	r.waits(waits, "queue:")
	if !r.started(fits) || r.state.Job(fits).Placement[0].Node != small {
		t.Errorf("a job that fits the small node is %+v", r.state.Job(fits))
	}
}

func TestAShortOutageDoesNotCostTheFrontJobItsRoom(t *testing.T) {
	r := newRig(t, 3, 8, 1)
	r.submit("u", 0, 8, 0)
	r.tick()
	r.submit("u", 0, 24, 0)
	small := r.submit("u", 0, 1, 0)
	r.tick()
	r.SetAlive(r.state.Job(1).Placement[0].Node, false)
	if wait := r.await(small, 2*outagePatience, nil); wait < outagePatience {
		t.Errorf("the room was given away after %v", wait)
	}
}

func TestGangsAreEvenAndOfOneModel(t *testing.T) {
	for _, c := range []struct {
		size, nodes int
		model, want string
	}{
		{8, 0, "", "[8]"}, {12, 0, "", "[6 6]"}, {20, 0, "", "[5 5 5 5]"}, {13, 0, "", "[7 6]"}, {22, 0, "", "[8 7 7]"},
		{8, 4, "", "[2 2 2 2]"}, {8, 0, "a100", "[4 4]"}, {36, 0, "", "[4 4 4 4 4 4 4 4 4]"},
	} {
		r := newRig(t, 1, 1, 1)
		r.setCap(1e7)
		for i := range 14 {
			if i < 4 {
				r.enrol("NVIDIA H100 PCIe", 8, site.FeederID(i%2))
			} else {
				r.enrol("Tesla A100-SXM4", 4, site.FeederID(i%2))
			}
		}
		id := r.add(state.Spec{Accelerators: c.size, Nodes: c.nodes, Model: c.model, Shape: state.Even}, 0)
		if r.tick(); fmt.Sprint(r.parts(id)) != c.want {
			t.Errorf("%+v lies as %v", c, r.parts(id))
		}
	}
}

func TestAJobThatFitsOneNodeWaitsForOne(t *testing.T) {
	r := newRig(t, 4, 8, 2)
	r.shape = state.Even
	for i := range 4 {
		r.submit("u", 0, 5, time.Duration(i+2)*time.Minute)
	}
	whole := r.submit("u", 0, 8, 0)
	if wait := r.await(whole, 3*time.Minute, nil); wait < 2*time.Minute || len(r.parts(whole)) != 1 {
		t.Errorf("it started after %v, as %v", wait, r.parts(whole))
	}
}

func TestAJobWhoseModelIsDownHoldsNobodyBack(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.setCap(1e6)
	rare := r.enrol("B200", 8, 0)
	r.SetAlive(rare, false)
	picky, other := r.add(state.Spec{Accelerators: 8, Model: "b200"}, 0), r.submit("u", 0, 8, 0)
	r.await(other, step, nil)
	r.waits(picky, "nodes: too few")
	r.SetAlive(rare, true)
	r.await(picky, step, nil)

	again := r.add(state.Spec{Accelerators: 8, Model: "b200"}, 0)
	r.apply(state.Command{RemoveNode: &state.RemoveNode{Node: rare}})
	for range 26 {
		r.now = r.now.Add(time.Hour)
		r.apply(state.Command{Misfits: r.Misfits(r.now, 10)})
	}
	if job := r.state.Job(again); job.State != state.Failed || !strings.Contains(job.Reason, `the model "b200"`) {
		t.Errorf("a day after its model has gone, a job is %v: %s", job.State, job.Reason)
	}
}

func TestALaterClaimDoesNotStartInTheRoomOfAnEarlierOne(t *testing.T) {
	type job struct {
		priority int32 // under 0 if it is preemptible
		size     int
	}
	for name, c := range map[string]struct {
		running [][]job // on each node
		later   []job
	}{
		"with no victim of its own": {[][]job{{{-9, 8}}, {{0, 2}, {-7, 6}}, {{-8, 4}}}, []job{{5, 6}, {7, 4}}},
		"with a slow victim":        {[][]job{{{-9, 8}}, {{-8, 4}, {-8, 4}}, {{0, 4}, {-7, 4}}}, []job{{5, 4}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 8, 1)
			r.setCap(100_000)
			add := func(j job) site.JobID {
				defer r.run(2*time.Second, nil)
				return r.add(state.Spec{Shape: state.Even, Nodes: 1, Accelerators: j.size, Priority: j.priority, Preemptible: j.priority < 0, Grace: time.Minute}, 0)
			}
			var quick []site.JobID // the victims of the job of priority 10
			for node, jobs := range c.running {
				if node > 0 {
					r.enrol("", 8, 0)
				}
				for _, j := range jobs {
					if id := add(j); j.priority == -8 {
						quick = append(quick, id)
					}
				}
			}
			front := add(job{20, 8})
			high := add(job{10, 8})
			var last site.JobID
			for _, j := range c.later {
				last = add(j)
			}
			for _, id := range quick {
				r.end(state.Start{Job: id, Attempt: 1})
				r.run(2*time.Second, nil)
			}
			if !r.started(front) || r.started(last) {
				t.Error("the node that came free first has not gone to the first job")
			}
			r.await(high, time.Minute, nil)
			r.await(last, time.Minute, nil)
		})
	}
}
