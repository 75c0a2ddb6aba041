package agentd

import (
	"context"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/daemon/datagram"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
)

// A node that stored an old list would have nobody left to tell it the new one.
func TestANodeTakesNoListOfControllersFromOneThatIsCutOff(t *testing.T) {
	s := apitest.Start(t)
	lone := s.Follower()
	s.Cut(sim.Process(lone))
	m := &machine{rosters: make(chan datagram.Roster, 1)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	m.checkIn(ctx, &reporter{machine: m, api: s.Client(auth.NodeClaims(1), lone), enrolment: &pb.EnrolRequest{}})
	if len(m.rosters) > 0 {
		t.Errorf("took %+v", <-m.rosters)
	}
}
