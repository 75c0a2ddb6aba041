package api_test

import (
	"math/rand/v2"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/lab/sim"
	"splay/test/openbug"
)

func TestAnEnrolTokenCannotMakeUpANode(t *testing.T) {
	s := start(t)
	before := must(s.Client(auth.Founder).GetSite(t.Context(), &pb.GetSiteRequest{Consistency: strict}))
	spare := before.GetCapW() - before.GetFloorsW()
	_, err := s.Client(auth.NewClaims(auth.Enroller, "racks")).Enrol(t.Context(), &pb.EnrolRequest{
		Name: "made-up", Address: "controller.invalid:7610", Secret: "0123456789abcdef", Hardware: &pb.Hardware{Gpus: 1, PeakW: spare, FloorW: spare},
	})
	openbug.Expect(t, "an enrol token can make up nodes", err == nil, "a node that does not exist holds %.0f W, and a host of its own choosing", spare)
}

func TestAnEnrolmentThatIsListedIsNotAnsweredAsARefusal(t *testing.T) {
	s := start(t)
	before := must(s.Client(auth.Founder).GetSite(t.Context(), &pb.GetSiteRequest{Consistency: strict}))
	floor, direct, listed := (before.GetCapW()-before.GetFloorsW())/2, plain(t, s), false
	var world *sim.World
	s.With(func(w *sim.World) { world = w })
	s.BeforeEachLook(func(_ mono.Time, c *controller.Controller) {
		if listed = c.State().NodeByName("late") != nil; listed { // so that its floor is never handed back
			world.Link = func(from, to sim.Process, _ *rand.Rand) sim.Fate {
				return sim.Fate{Drop: from != sim.Client && to != sim.Client}
			}
		}
	})
	var err error
	eventually(t, "the node is listed", func() (done bool) {
		ctx, info := connect.NewClientContext(t.Context())
		info.RequestHeader().Set("Authorization", "Bearer "+s.Cluster.Sign(auth.Founder))
		_, err = direct.Enrol(ctx, &pb.EnrolRequest{Name: "late", Secret: "0123456789abcdef", Hardware: &pb.Hardware{Gpus: 1, PeakW: floor, FloorW: floor}})
		s.With(func(*sim.World) { done = listed })
		return done
	})
	if err != nil && pb.Refusal(connect.CodeOf(err)) {
		t.Errorf("its caller is told that nothing changed: %v", err)
	}
}
