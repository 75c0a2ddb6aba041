package api_test

import (
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

func TestAForgottenNodeIsHeardThroughAnyController(t *testing.T) {
	s := start(t)
	ctx, operator := t.Context(), s.Client(auth.Founder, 1)
	who, spec, listed := state.Former{Node: 9}, state.NodeSpec{Name: "later"}, make(chan struct{})
	var once sync.Once
	s.BeforeEachLook(func(now mono.Time, c *controller.Controller) {
		once.Do(func() {
			spec.Hardware = c.State().Node(1).Hardware
			c.Propose(now, &state.Command{Enrol: new(spec), Former: who}, func(state.Result, error) { close(listed) })
		})
	})
	must(operator.ListNodes(ctx, &pb.ListNodesRequest{}))
	<-listed
	go func() {
		for wait.For(ctx, 50*time.Millisecond) {
			s.Servers[1].NoteHail(who, spec)
			s.Servers[2].NoteHail(who, spec)
		}
	}()
	refused(t, errOf(operator.RemoveNode(ctx, &pb.RemoveNodeRequest{Node: "later", PoweredOff: true})), connect.CodeFailedPrecondition, "not powered off")

	for role, name := range map[auth.Role]string{auth.Operator: "later", auth.Viewer: ""} {
		heard := must(s.Client(auth.Claims{Role: role, Name: "ada", Direct: true}, 2).ListControllers(ctx, &pb.ListControllersRequest{Forgotten: true})).GetForgotten()
		if len(heard) != 1 || heard[0].GetNode() != 9 || heard[0].GetEnrolment().GetName() != name {
			t.Errorf("the role %s is told of %v", role, heard)
		}
	}
}
