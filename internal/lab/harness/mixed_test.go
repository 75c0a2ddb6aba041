package harness

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/site"
	"splay/internal/daemon/agentd"
	"splay/internal/lab/liveplant"
	"splay/internal/power/wire"
)

type taskServer struct {
	pb.SplayClient
	asked chan *pb.GetTaskRequest
}

func (s taskServer) GetTask(ctx context.Context, q *pb.GetTaskRequest) (*pb.GetTaskResponse, error) {
	s.asked <- q
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestASimulatedNodeOnlyReadsItsTasksAndIsBehindUntilItHas(t *testing.T) {
	server := taskServer{asked: make(chan *pb.GetTaskRequest, 9)}
	m := &mixed{commands: &listed{lists: make(chan []wire.Task, 9)}, api: &client.Client{SplayClient: server}, latest: make(chan list, 1)}
	go m.sort(t.Context())
	m.Run([]wire.Task{{Job: 1, Attempt: 1}})
	if q := <-server.asked; !q.GetRunning() {
		t.Error("it asks as an agent of the last release does before it starts a task")
	}
	if !m.Behind() {
		t.Error("it would check in before it has stopped any task")
	}
}

type unreachable struct{ pb.SplayClient }

func (unreachable) GetTask(context.Context, *pb.GetTaskRequest) (*pb.GetTaskResponse, error) {
	return nil, errors.New("no route to host")
}

// listed is a runner that passes on its lists, as far as there is room.
type listed struct {
	agentd.Tasks
	lists chan []wire.Task
}

func (l *listed) Run(tasks []wire.Task) {
	select {
	case l.lists <- tasks:
	default:
	}
}

func TestASimulatedNodeLeavesATaskThatItCannotReadToItsRunner(t *testing.T) {
	runner := &listed{lists: make(chan []wire.Task, 1)}
	m := &mixed{commands: runner, api: &client.Client{SplayClient: unreachable{}}, latest: make(chan list, 1)}
	go m.sort(t.Context())
	late := time.After(time.Minute)
	for _, task := range []wire.Task{{Job: 1, Attempt: 1}, {Job: 1, Attempt: 1, Stop: true}} {
		m.Run([]wire.Task{task})
		for got := []wire.Task(nil); len(got) != 1 || got[0] != task; {
			select {
			case got = <-runner.lists:
			case <-late:
				t.Fatalf("the runner never heard of %+v", task)
			}
		}
	}
}

// exited is a runner whose commands all end as they begin.
type exited struct{ tasks []wire.Task }

func (e *exited) Run(tasks []wire.Task) { e.tasks = tasks }

func (e *exited) Ended(into []wire.TaskStatus) []wire.TaskStatus {
	for _, task := range e.tasks {
		into = append(into, wire.TaskStatus{Job: task.Job, Attempt: task.Attempt, State: wire.TaskDone})
	}
	return into
}

func TestSimulatedAcceleratorsStopAsTheirCommandEnds(t *testing.T) {
	supplied, err := Simulate(t.Context(), &agentd.Config{})
	if err != nil {
		t.Fatal(err)
	}
	m := &mixed{commands: &exited{}, plant: supplied.Work.(work)}
	m.hand(list{1, []wire.Task{{Job: 1, Attempt: 1, Slots: 0b11}}}, map[site.JobID]liveplant.Profile{1: {Driven: true}})
	for late := time.Now().Add(time.Minute); len(m.plant.Ended(nil)) == 0; time.Sleep(10 * time.Millisecond) {
		if ended := m.Ended(nil); len(ended) != 1 || ended[0].State != wire.TaskDone {
			t.Fatalf("the agent is told %+v", ended)
		}
		if time.Now().After(late) {
			t.Fatal("the accelerators go on drawing until the node is given another list of tasks")
		}
	}
}
