package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// newAdoptingRig is a rig whose nodes all adopt jobs.
func newAdoptingRig(t testing.TB, nodes int) *rig {
	t.Helper()
	r := newRig(t, nodes)
	for id := range site.NodeID(nodes) {
		r.ok(r.inMode(id+1, site.Adopt))
	}
	return r
}

func (r *rig) inMode(id site.NodeID, mode site.Mode) Command {
	spec := r.Node(id).NodeSpec
	if spec.Mode, spec.Hardware = mode, hardware; mode == site.Shadow {
		spec.Hardware.Floor = hardware.Peak
	}
	return Command{Enrol: &spec}
}

func found(gang string, slots site.Slots, total int) Work {
	return Work{Gang: gang, Name: gang, User: "ada", Slots: slots, Members: 1, Total: total}
}

func (r *rig) declare(node site.NodeID, overdue bool, work ...Work) {
	r.Helper()
	r.ok(Command{Adopt: &Adopt{Node: node, Work: work, Overdue: overdue}})
}

func TestAGangIsAdoptedOnceAllItsNodesHaveSpoken(t *testing.T) {
	r := newAdoptingRig(t, 3)
	r.declare(3, false, found("a", 0x0f, 2))
	if r.Job(1) != nil {
		t.Fatal("half a gang was placed")
	}
	r.declare(1, false, found("a", 0x10, 2), found("b", 0x03, 1))
	want := wire.Task{Job: 1, Attempt: 1, Slots: 0x0f, Rank: 1, Nodes: 2, Size: 5, Since: r.Node(3).Assignment.Version}
	if got := r.Node(3).Assignment.Tasks; len(got) != 1 || got[0] != want || r.User("ada").Accelerators != 7 {
		t.Fatalf("tasks %+v, user %+v", got, r.User("ada"))
	}
	if !r.Settled(&Adopt{Node: 3, Work: []Work{found("a", 0x0f, 2)}}) || r.Settled(&Adopt{Node: 3}) {
		t.Error("only a repeat is settled")
	}
	r.end(1, 1, wire.TaskDone, 0)
	r.end(1, 3, wire.TaskDone, 0)
	r.want(1, Done, "its own scheduler")
}

func TestALateNodeJoinsTheSameJob(t *testing.T) {
	r := newAdoptingRig(t, 3)
	r.declare(1, true, found("a", 0xff, 3))
	r.declare(2, false, found("a", 0xff, 3))
	if job := r.Job(1); len(job.Placement) != 1 {
		t.Fatalf("%+v", job)
	}
	r.declare(3, false, found("a", 0xff, 3))
	if job := r.Job(1); job.AttemptNumber != 2 || job.Accelerators != 24 || job.Tasks != 3 || r.Job(2) != nil || r.User("ada").Accelerators != 24 {
		t.Fatalf("%+v", job)
	}
}

func TestTheNextJobWaitsForTheLastToGiveUpItsCards(t *testing.T) {
	r := newAdoptingRig(t, 2)
	r.declare(1, false, found("a", 0x0f, 1))
	r.declare(1, true, found("b", 0x0f, 2))
	r.declare(2, false, found("b", 0x0f, 2))
	if r.Job(2) != nil {
		t.Fatalf("placed too soon: %+v", r.Job(2))
	}
	r.end(1, 1, wire.TaskDone, 0)
	r.declare(1, false, found("b", 0x0f, 2))
	if job := r.Job(2); job.AttemptNumber != 1 || job.Tasks != 2 {
		t.Errorf("%+v", job)
	}
}

func TestANodeThatMustWaitForMoreCardsKeepsThoseThatItHas(t *testing.T) {
	r := newAdoptingRig(t, 2)
	r.declare(1, true, found("a", 0x0f, 0), found("ending", 0xf0, 1))
	r.declare(1, false, found("a", 0xff, 0))
	r.declare(2, true, found("a", 0x0f, 0))
	if job := r.Job(1); job.State != Running || job.Tasks != 2 || job.Accelerators != 8 || r.Job(3) != nil {
		t.Errorf("%+v", job)
	}
}

func TestNothingStopsOrQueuesAnAdoptedJob(t *testing.T) {
	r := newAdoptingRig(t, 3)
	for node := range site.NodeID(3) {
		r.declare(node+1, false, found("a", 0xff, 3))
	}
	r.refuses(Command{Cancel: &Cancel{Job: 1}}, Conflict, "cancel it where it was started")
	r.ok(Command{Abandons: []Abandon{{Job: 1, Attempt: 1, Node: 1}}})
	r.ok(Command{RevokeNode: &RevokeNode{Node: 1}})
	r.ok(Command{RemoveNode: &RemoveNode{Node: 1}})
	r.end(1, 2, wire.TaskLost, 0)
	if r.want(1, Running, ""); r.Node(3).Assignment.Tasks[0].Stop {
		t.Error("the last task is told to stop")
	}
	r.end(1, 3, wire.TaskDone, 0)
	r.want(1, Done, "")
}

func TestANodeServesOneSchedulerAtATime(t *testing.T) {
	r := newRig(t, 2)
	r.refuses(Command{Adopt: &Adopt{Node: 1, Work: []Work{found("a", 1, 1)}}}, Conflict, "not enrolled to adopt")
	r.ok(r.inMode(1, site.Adopt))
	r.refuses(submission(9), NeverFits, "another scheduler")
	id := r.ok(submission(8)).Job
	r.start(id, 1)
	r.want(id, Queued, "")
	r.start(id, 2)
	r.refuses(r.inMode(2, site.Adopt), Conflict, "still has jobs")
}

func TestANodeInTheShadowIsChargedItsPeakAndItsJobsAreNotMoved(t *testing.T) {
	r := newAdoptingRig(t, 2)
	r.declare(1, false, found("a", 0xff, 1))
	r.ok(r.inMode(1, site.Shadow))
	if floors := r.Book().Floors(); floors != 8*(2000+600) || r.Total().Floors != floors {
		t.Fatalf("the floors are %v", floors)
	}
	r.refuses(r.inMode(2, site.Shadow), NeverFits, "may always draw 16 kW")
	move := Command{Offsets: []SetOffset{{Job: 1, Seq: 1, Delay: 1e9}}}
	if r.ok(move); r.Job(1).Offset.Seq != 0 {
		t.Error("a job in the shadow was given an offset")
	}
	r.ok(r.inMode(1, site.Adopt))
	if r.ok(move); r.Job(1).Offset.Seq != 1 || r.Book().Floors() != 16*600 || r.Book().Check() != nil {
		t.Errorf("out of the shadow: %+v under %+v", r.Job(1), r.Book())
	}
}

func TestANodeInTheShadowMayHaveAnotherPeakThanWhenItIsGoverned(t *testing.T) {
	r := newAdoptingRig(t, 2)
	shadow := func(peak site.Watts) Command {
		c := r.inMode(1, site.Shadow)
		c.Enrol.Hardware.Peak, c.Enrol.Hardware.Floor = peak, peak
		return c
	}
	for _, peak := range []site.Watts{1500, 1800} {
		if r.ok(shadow(peak)); r.Book().Floors() != 8*(peak+600) {
			t.Errorf("with a peak of %v the floors are %v", peak, r.Book().Floors())
		}
	}
	r.ok(r.inMode(1, site.Adopt))
	r.SetVersion(V1)
	r.refuses(shadow(1500), Conflict, "other hardware")
}

func TestAdoptionWaitsForEveryControllerToBeUpgraded(t *testing.T) {
	for _, c := range []Command{newRig(t, 1).inMode(1, site.Adopt), {Adopt: &Adopt{Node: 1}}} {
		if c.For(V0).Needs() == V0 {
			t.Errorf("an earlier release would be sent %+v", c)
		}
	}
}

func TestBadWorkIsRefused(t *testing.T) {
	r := newAdoptingRig(t, 1)
	bad := map[string][]Work{
		"no other has":       {found("a", 3, 1), found("b", 2, 1)},
		"listed twice":       {found("a", 1, 1), found("a", 2, 1)},
		"only 8":             {found("a", 1<<8, 1)},
		"control characters": {found("a\n", 1, 1)},
		"gang: is empty":     {found("", 1, 1)},
	}
	for _, words := range slices.Sorted(maps.Keys(bad)) { // each command has its own time, so the digests need one order
		r.refuses(Command{Adopt: &Adopt{Node: 1, Work: bad[words]}}, Invalid, words)
	}
}

func TestAnyOrderOfDeclarationsKeepsTheBooks(t *testing.T) {
	for seed := range uint64(50) {
		r, random := newAdoptingRig(t, 4), rand.New(rand.NewPCG(seed, 0))
		for range 200 {
			node := r.Node(site.NodeID(1 + random.IntN(4)))
			if tasks := node.Assignment.Tasks; len(tasks) > 0 && random.IntN(3) == 0 {
				r.end(tasks[random.IntN(len(tasks))].Job, node.ID, wire.TaskDone, 0)
				continue
			}
			var work []Work
			free := site.Slots(0xff)
			for _, gang := range random.Perm(4)[:random.IntN(3)] {
				if slots := free & site.Slots(random.Uint32()); slots != 0 {
					work, free = append(work, found(fmt.Sprint(gang), slots, random.IntN(4))), free&^slots
				}
			}
			r.declare(node.ID, random.IntN(4) == 0, work...)
			r.checkAdopted(seed)
		}
		restored := must(Decode(r.Encode()))
		if restored.declared.Len() != r.declared.Len() || !reflect.DeepEqual(restored.User("ada"), r.User("ada")) || restored.Total() != r.Total() {
			t.Fatalf("seed %d: a snapshot restores other books", seed)
		}
	}
}

func (r *rig) checkAdopted(seed uint64) {
	tasks, cards := map[site.JobID]int{}, 0
	for node := range r.Nodes(0) {
		for _, task := range node.Assignment.Tasks {
			if tasks[task.Job]++; task.Attempt != r.Job(task.Job).AttemptNumber {
				r.Fatalf("seed %d: %+v is of an old attempt", seed, task)
			}
			cards += task.Slots.Count()
		}
	}
	for job := range r.Jobs(Queued, Running, Stopping) {
		if job.State != Running || job.Tasks != tasks[job.ID] {
			r.Fatalf("seed %d: %+v has %d tasks", seed, job, tasks[job.ID])
		}
	}
	if cards != r.Total().Used {
		r.Fatalf("seed %d: tasks share accelerators", seed)
	}
}

func TestANodeFromBeforeSensorErrorAndBallastChecksIn(t *testing.T) {
	r := newRig(t, 1)
	spec := r.Node(1).NodeSpec
	spec.Hardware.SensorError, spec.Hardware.Ballast = 0.05, true
	if result := r.ok(Command{Enrol: &spec}); result.Node != 1 || r.Node(1).Hardware != spec.Hardware {
		t.Errorf("%+v: %+v", result, r.Node(1))
	}
}

func BenchmarkAdoptingAGangOf2000Nodes(b *testing.B) {
	const nodes = 2000
	empty := newAdoptingRig(b, nodes)
	for b.Loop() {
		s := empty.Clone()
		for node := range site.NodeID(nodes) {
			s.Apply(&Command{Adopt: &Adopt{Node: node + 1, Work: []Work{found("a", 0xff, nodes)}}})
		}
		if s.Job(1).Tasks != nodes {
			b.Fatal(s.Job(1).Tasks)
		}
	}
}

func TestALowerFloorWaitsForNoRecount(t *testing.T) {
	r := newRig(t, 2)
	r.ok(Command{SetCap: &SetCap{Watts: 100_000}})
	r.ok(r.inMode(1, site.Shadow))
	r.ok(Command{Recounts: []lease.Change{{Step: lease.Open, Feeder: 1, Epoch: 1, Share: 5000}}})
	r.ok(Command{SetCap: &SetCap{Feeder: new(site.FeederID(1)), Watts: r.Book().Feeders[1].Floors + 1}}) // which stays pending
	r.ok(r.inMode(1, site.Adopt))
	if page := r.Book().Feeders[0]; !r.Covered(r.Node(1)) || page.Reserved != hardware.NodeFloor() || page.Floors != page.Reserved {
		t.Errorf("the node has ticket %d of %d covered, and its feeder's page is %+v", r.Node(1).Ticket, r.Book().Covered, page)
	}
}

func TestOnlyAnOverdueDeclarationOfAShrunkJobIsUnsettled(t *testing.T) {
	r := newAdoptingRig(t, 1)
	r.declare(1, false, found("a", 0xff, 1))
	smaller := []Work{found("a", 0x0f, 1)}
	r.declare(1, false, smaller...)
	if !r.Settled(&Adopt{Node: 1, Work: smaller}) || r.Settled(&Adopt{Node: 1, Work: smaller, Overdue: true}) {
		t.Error("the job would be made smaller too soon, or never")
	}
}

func TestWorkOnANodeThatWasDeclaredOffIsBilledOnce(t *testing.T) {
	// The rig adds a second for each command.
	for age, want := range map[time.Duration]time.Duration{92 * time.Second: 92 * time.Second, 10 * time.Second: 71 * time.Second} {
		r := newAdoptingRig(t, 1)
		declare := func(age time.Duration) {
			r.ok(Command{BeginMetering: true, Adopt: &Adopt{Node: 1, Work: []Work{found("g", 0xf, 1)}, Ages: []time.Duration{age}}})
		}
		declare(0)
		r.now = r.now.Add(time.Minute)
		r.ok(Command{Down: &Down{Node: 1}})
		r.now = r.now.Add(30 * time.Second)
		declare(age)
		var got int64
		for _, row := range r.allUsage() {
			got += row.HeldMS
		}
		if got != 4*want.Milliseconds() {
			t.Errorf("with an age of %v at its return, 4 accelerators are billed %d ms, want %v each", age, got, want)
		}
	}
}

func TestANodeThatIsDeclaredOffEndsItsAdoptedTasks(t *testing.T) {
	for _, lockedOut := range []bool{false, true} {
		r := newAdoptingRig(t, 3)
		r.declare(1, false, found("alone", 0xf0, 1), found("gang", 0x0f, 2))
		r.declare(2, false, found("gang", 0x0f, 2))
		r.ok(Command{Down: &Down{Node: 1, LockedOut: lockedOut}})
		r.want(1, Done, "")
		r.declare(3, false, found("gang", 0x0f, 2)) // a pod replaces the one that was lost
		if job := r.Job(2); job.Accelerators != 8 || r.User("ada").Accelerators != 8 || len(r.Node(1).Assignment.Tasks) > 0 {
			t.Errorf("%+v", job)
		}
	}
}
