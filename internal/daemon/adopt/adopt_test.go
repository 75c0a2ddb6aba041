package adopt

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// rig is some nodes' adopters on the real state, in a time of its own.
type rig struct {
	*testing.T
	state *state.State
	nodes []*Adopter
	now   time.Time
	down  bool // the controllers answer no call
	calls int
}

func newRig(t *testing.T, nodes int) *rig {
	t.Helper()
	r := &rig{T: t, state: state.New(state.DefaultLeast), now: time.Now()}
	for i := range nodes {
		spec := state.NodeSpec{Name: string(rune('a' + i)), Mode: site.Adopt, Hardware: site.Hardware{Accelerators: 8, Peak: 700, Floor: 200}}
		r.state.Apply(&state.Command{Enrol: &spec})
		r.nodes = append(r.nodes, new(Adopter))
	}
	return r
}

// pass does for a time what the agents and the controllers would.
func (r *rig) pass(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); r.now = r.now.Add(lookEvery) {
		for i, a := range r.nodes {
			id := site.NodeID(i + 1)
			_ = a.declare(r.Context(), r.now, func(_ context.Context, q *pb.AdoptRequest) (*pb.AdoptResponse, error) { return r.adopt(id, q) })
			for _, status := range a.Ended(nil) {
				r.state.Apply(&state.Command{Ends: []state.End{{Node: id, Status: status}}})
			}
			if tasks := r.state.Node(id).Assignment.Tasks; !sameTasks(a, tasks) {
				a.Run(tasks)
			}
		}
	}
}

func sameTasks(a *Adopter, tasks []wire.Task) bool {
	for i := range min(len(tasks), len(a.tasks)) {
		if tasks[i] != a.tasks[i].Task {
			return false
		}
	}
	return len(tasks) == len(a.tasks)
}

func (r *rig) adopt(id site.NodeID, q *pb.AdoptRequest) (*pb.AdoptResponse, error) {
	if r.calls++; r.down {
		return nil, errors.New("down")
	}
	command := &state.Adopt{Node: id, Overdue: q.GetOverdue()}
	for _, w := range q.GetWork() {
		command.Work = append(command.Work, state.Work{
			Gang: w.GetGang(), User: w.GetUser(), Slots: site.Slots(w.GetGpuMask()), Members: int(w.GetMembers()), Total: int(w.GetTotal()),
		})
	}
	if result, _ := r.state.Apply(&state.Command{Adopt: command}); result.Refusal != nil {
		r.Fatal(result.Refusal)
	}
	response := &pb.AdoptResponse{}
	for _, task := range r.state.Node(id).Assignment.Tasks {
		response.Tasks = append(response.Tasks, &pb.AdoptedTask{Job: uint64(task.Job), Gang: r.state.Job(task.Job).Gang})
	}
	return response, nil
}

// want checks a job, which must have been placed only once.
func (r *rig) want(id site.JobID, is state.JobState, accelerators int) {
	r.Helper()
	if job := r.state.Job(id); job == nil || job.State != is || job.Accelerators != accelerators || job.AttemptNumber != 1 {
		r.Fatalf("job %d is %+v", id, job)
	}
}

func part(gang string, slots site.Slots, total int) Work {
	return Work{Gang: gang, User: "ada", Slots: slots, Members: 1, Total: total}
}

func TestAGangIsFollowedFromItsStartToItsEndAndCostsNoCallsBetween(t *testing.T) {
	r := newRig(t, 2)
	r.nodes[0].found([]Work{part("a", 0x0f, 2)})
	r.nodes[1].found([]Work{part("a", 0x01, 2)})
	r.pass(3 * lookEvery)
	r.want(1, state.Running, 5)
	calls := r.calls
	if r.pass(time.Minute); r.calls != calls {
		t.Errorf("%d calls in a steady minute", r.calls-calls)
	}
	if job, ok := r.nodes[0].JobOn(0x02); job != 1 || !ok {
		t.Errorf("the hook finds job %d", job)
	}
	// The next job has the same accelerators before the node has seen them free.
	r.nodes[0].found([]Work{part("b", 0x0f, 1)})
	r.nodes[1].found(nil)
	r.pass(3 * lookEvery)
	r.want(1, state.Done, 5)
	r.want(2, state.Running, 4)
}

func TestAGangWithANodeThatSplayDoesNotHaveIsAdoptedAllTheSame(t *testing.T) {
	r := newRig(t, 1)
	r.nodes[0].found([]Work{part("a", 0xff, 2)})
	if r.pass(gatherFor - lookEvery); r.state.Job(1) != nil {
		t.Error("the gang was not waited for")
	}
	r.pass(askEvery + 2*lookEvery)
	r.want(1, state.Running, 8)
}

func TestARestartedAgentEndsOnlyWhatEndedWhileItWasAway(t *testing.T) {
	r := newRig(t, 1)
	r.nodes[0].found([]Work{part("a", 0x01, 1), part("b", 0x02, 1)})
	r.pass(time.Second)
	r.nodes[0] = new(Adopter)
	r.pass(time.Second) // it has not looked yet
	r.want(2, state.Running, 1)
	r.down = true
	r.nodes[0].found([]Work{part("a", 0x01, 1)})
	r.pass(time.Second)
	r.down = false
	r.pass(time.Second)
	r.want(1, state.Running, 1)
	r.want(2, state.Done, 1)
}

func TestTwoJobsThatTradeAcceleratorsDoNotWaitForEachOther(t *testing.T) {
	r := newRig(t, 1)
	r.nodes[0].found([]Work{part("a", 0b0011, 1), part("b", 0b1100, 1)})
	r.pass(time.Second)
	r.nodes[0].found([]Work{part("a", 0b0101, 1), part("b", 0b1010, 1)})
	r.pass(time.Second)
	tasks := slices.SortedFunc(slices.Values(r.state.Node(1).Assignment.Tasks), func(a, b wire.Task) int { return cmp.Compare(a.Job, b.Job) })
	if len(tasks) != 2 || tasks[0].Slots != 0b0101 || tasks[1].Slots != 0b1010 || tasks[1].Job != 2 {
		t.Errorf("%+v", tasks)
	}
}

func TestAJobKeepsItsTaskWhenAnotherTakesSomeOfItsAccelerators(t *testing.T) {
	r := newRig(t, 2)
	r.nodes[0].found([]Work{part("a", 0xff, 2)})
	r.nodes[1].found([]Work{part("a", 0x0f, 2)})
	r.pass(time.Second)
	r.nodes[0].found([]Work{part("a", 0xf0, 2)})
	r.pass(time.Second)
	r.want(1, state.Running, 12) // nothing needs the accelerators yet

	r.nodes[0].found([]Work{part("a", 0xf0, 2), part("b", 0x0f, 1)})
	for look := range 20 {
		r.down = look < 10
		r.pass(lookEvery)
		if job, _ := r.nodes[0].JobOn(0xf0); job != 1 {
			t.Fatalf("the rest of job 1 is in job %d", job)
		}
	}
	r.want(2, state.Running, 4)
	if job := r.state.Job(1); job.State != state.Running || job.Accelerators != 8 || job.Tasks != 2 || job.AttemptNumber != 2 {
		t.Errorf("%+v", job)
	}
}

func TestAcceleratorsChangeHandsUnderControllersThatCannotShrinkAJob(t *testing.T) {
	r := newRig(t, 1)
	r.state.SetVersion(state.V1)
	r.nodes[0].found([]Work{part("a", 0xff, 1)})
	r.pass(time.Second)
	r.nodes[0].found([]Work{part("a", 0xf0, 1), part("b", 0x0f, 1)})
	r.pass(time.Second)
	r.want(1, state.Done, 8)
	r.want(2, state.Running, 4)
	r.want(3, state.Running, 4)
}

func TestAJobGivesUpTheAcceleratorsOfAPodThatIsNotReplaced(t *testing.T) {
	r := newRig(t, 2)
	r.nodes[0].found([]Work{part("a", 0xff, 2)})
	r.nodes[1].found([]Work{part("a", 0xff, 2)})
	r.pass(time.Second)
	r.nodes[0].found([]Work{part("a", 0xf0, 2)})
	r.pass(shrinksAfter - time.Second)
	r.nodes[0].found([]Work{part("a", 0xff, 2)})
	r.pass(time.Minute)
	r.want(1, state.Running, 16)

	r.nodes[0].found([]Work{part("a", 0xf0, 2)})
	r.nodes[1].found([]Work{part("a", 0x03, 2)})
	r.pass(shrinksAfter + time.Second)
	job := r.state.Job(1)
	if job.State != state.Running || job.Accelerators != 6 || job.AttemptNumber != 2 || r.state.User("ada").Accelerators != 6 {
		t.Errorf("%+v", job)
	}
}

func TestControllersThatCannotShrinkAJobYetAreSeldomAsked(t *testing.T) {
	r := newRig(t, 1)
	r.state.SetVersion(state.V5)
	r.nodes[0].found([]Work{part("a", 0xff, 1)})
	r.pass(time.Second)
	r.nodes[0].found([]Work{part("a", 0xf0, 1)})
	r.calls = 0
	r.pass(10 * shrinkEvery)
	r.want(1, state.Running, 8)
	if r.calls > 12 {
		t.Errorf("%d calls in ten minutes", r.calls)
	}
}
