package harness

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/daemon/agentd"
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
