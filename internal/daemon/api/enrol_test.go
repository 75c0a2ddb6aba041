package api_test

import (
	"math/rand/v2"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/lab/sim"
	"splay/test/openbug"
)

// wired returns a site whose wiring lists its four nodes and one more, "spare", and a way to enrol a node on it.
func wired(t *testing.T) (operator *client.Client, enrol func(name string, feeder uint32, peakW float64) error) {
	s := start(t)
	operator = s.Client(auth.Founder)
	must(operator.SetWiring(t.Context(), &pb.SetWiringRequest{Racks: []*pb.Rack{
		{Name: "r0", Nodes: "node-[0-1]", NodePeakW: 20_000},
		{Name: "r1", Nodes: "node-[2-3]", NodePeakW: 20_000, Feeder: 1},
		{Name: "new", Nodes: "spare", NodePeakW: 2000},
	}}))
	return operator, func(name string, feeder uint32, peakW float64) error {
		return errOf(s.Client(auth.NewClaims(auth.Enroller, "racks")).Enrol(t.Context(), &pb.EnrolRequest{
			Name: name, Feeder: feeder, Address: "controller.invalid:7610", Secret: "0123456789abcdef", Hardware: &pb.Hardware{Gpus: 1, PeakW: peakW, FloorW: peakW},
		}))
	}
}

func TestAnEnrolTokenCannotMakeUpANode(t *testing.T) {
	operator, enrol := wired(t)
	refused(t, errOf(operator.SetWiring(t.Context(), &pb.SetWiringRequest{DryRun: true, Racks: []*pb.Rack{{Name: "r0", Nodes: "made-up", NodePeakW: 2000}}})),
		connect.CodeFailedPrecondition, "4 in all")
	must(operator.SetWiring(t.Context(), &pb.SetWiringRequest{DryRun: true}))
	refused(t, enrol("made-up", 0, 1000), connect.CodeFailedPrecondition, "does not list")
	refused(t, enrol("spare", 0, 2001), connect.CodeFailedPrecondition, "node_peak of 2000 W")
	refused(t, enrol("spare", 1, 1000), connect.CodeFailedPrecondition, "on feeder 0")
	refused(t, enrol("node-0", 0, 1000), connect.CodeFailedPrecondition, "another machine")
	racks := must(operator.GetWiring(t.Context(), &pb.GetWiringRequest{Consistency: strict})).GetRacks()
	if len(racks) != 3 || racks[0].GetEnrolled() != 2 || racks[2].GetListed() != 1 || racks[2].GetEnrolled() != 0 {
		t.Errorf("the wiring is %v", racks)
	}
}

// The thief's call has the same bytes as the one that the true machine would make.
func TestAnEnrolTokenCannotPoseAsAListedNodeThatHasNotEnrolled(t *testing.T) {
	_, enrol := wired(t)
	openbug.Expect(t, "an enrol token can take a listed name", enrol("spare", 0, 2000) == nil, "a node that does not exist has a host of its own choosing")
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
