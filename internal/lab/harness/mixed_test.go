package harness

import (
	"context"
	"testing"

	pb "splay/api/splayv1"
	"splay/client"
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
	m := &mixed{api: &client.Client{SplayClient: server}, latest: make(chan list, 1)}
	go m.sort(t.Context())
	m.Run([]wire.Task{{Job: 1, Attempt: 1}})
	if q := <-server.asked; !q.GetRunning() {
		t.Error("it asks as an agent of the last release does before it starts a task")
	}
	if !m.Behind() {
		t.Error("it would check in before it has stopped any task")
	}
}
