package agentd

import (
	"errors"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/daemon/runner"
	"splay/internal/lab/apitest"
	"splay/internal/power/lease"
)

func TestANodeIsBlamedOnlyIfItAloneCannotReachTheAPI(t *testing.T) {
	site, request := apitest.Start(t), &pb.GetTaskRequest{Job: 99, Attempt: 1}
	_, refusal := site.Client(auth.NodeClaims(1)).GetTask(t.Context(), request)
	_, unknownToken := site.Client(auth.NodeClaims(99)).GetTask(t.Context(), request)
	_, wrongRole := site.Client(auth.Founder).GetTask(t.Context(), request)
	silence := &client.Error{Message: "no controller answered"}
	for _, c := range []struct {
		lease  time.Duration
		err    error
		blamed bool
	}{
		{time.Hour, silence, true}, {-time.Second, silence, false}, {time.Hour, refusal, false},
		{time.Hour, unknownToken, true}, {time.Hour, wrongRole, true}, {-time.Second, unknownToken, false},
	} {
		m, n := new(machine), new(node)
		n.Holding(lease.Entitlement{Expiry: n.clock.Now().Add(c.lease)})
		m.current.Store(n)
		if got := m.excuse(c.err); errors.Is(got, runner.ErrHeld) == c.blamed {
			t.Errorf("with a lease of %v, %q becomes %q", c.lease, c.err, got)
		}
	}
}
