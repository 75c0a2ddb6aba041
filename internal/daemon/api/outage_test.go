package api_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/sim"
)

func TestAnOutageCapBoundsTheAllocations(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	allocated := func() (sum float64) {
		for _, grant := range must(c.ListGrants(ctx, &pb.ListGrantsRequest{})).GetGrants() {
			sum += grant.GetAllocationW()
		}
		return sum
	}
	site := must(c.GetSite(ctx, &pb.GetSiteRequest{}))
	floors, free := site.GetFloorsW(), site.GetOutage().GetDrawW()
	if free <= floors || free > site.GetCapW() || allocated() <= floors {
		t.Fatalf("with no outage cap, got %v", site)
	}
	refused(t, errOf(c.SetOutageCap(ctx, &pb.SetOutageCapRequest{CapW: floors - 1})), connect.CodeFailedPrecondition, "floors")
	refused(t, errOf(c.SetOutageCap(ctx, &pb.SetOutageCapRequest{CapW: -1})), connect.CodeInvalidArgument, "cap_w")
	refused(t, errOf(s.Client(auth.NewClaims(auth.User, "ada")).SetOutageCap(ctx, &pb.SetOutageCapRequest{})), connect.CodePermissionDenied, "")

	for _, watts := range []float64{float64(int(floors+free) / 2), floors} {
		eventually(t, "the outage cap is in force", func() bool { return must(c.SetOutageCap(ctx, &pb.SetOutageCapRequest{CapW: watts})).GetInForce() })
		if outage := must(c.GetSite(ctx, &pb.GetSiteRequest{})).GetOutage(); outage.GetCapW() != watts || outage.GetDrawW() > watts || allocated() > watts {
			t.Errorf("under an outage cap of %v W, got %v and allocations of %v W", watts, outage, allocated())
		}
	}
	must(c.SetOutageCap(ctx, &pb.SetOutageCapRequest{}))
	eventually(t, "the allocations are back", func() bool { return allocated() > (floors+free)/2 })
}

func TestSilentNodesAreExposedUntilTheyAreDeclaredOff(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	exposed := func() float64 { return must(c.GetSite(ctx, &pb.GetSiteRequest{})).GetOutage().GetExposedW() }
	reason := func() string {
		return must(c.ListNodes(ctx, &pb.ListNodesRequest{Node: "1"})).GetNodes()[0].GetReason()
	}
	refused(t, errOf(c.DeclareOff(ctx, &pb.DeclareOffRequest{Node: "1"})), connect.CodeInvalidArgument, "powered_off")
	refused(t, errOf(c.DeclareOff(ctx, &pb.DeclareOffRequest{Node: "1", PoweredOff: true})), connect.CodeFailedPrecondition, "not powered off")
	must(c.SetCap(ctx, &pb.SetCapRequest{CapW: 48_000})) // of 64 kW of peaks

	s.With(func(w *sim.World) {
		w.Link = func(from, _ sim.Process, _ *rand.Rand) sim.Fate {
			index, isNode := from.Node()
			return sim.Fate{Drop: isNode && index < 2}
		}
	})
	eventually(t, "the cap rests on the silent nodes", func() bool { return exposed() > 0 })
	if _, metrics := fetch(t, s, s.Leader(), s.Cluster.Sign(auth.Founder), "/metrics", ""); !strings.Contains(metrics, "\nsplay_silent_exposed_watts ") {
		t.Error("the leader has no series for that")
	}
	for _, node := range []string{"1", "2"} {
		must(c.DeclareOff(ctx, &pb.DeclareOffRequest{Node: node, PoweredOff: true}))
	}
	eventually(t, "nothing is exposed", func() bool { return exposed() == 0 && strings.Contains(reason(), "powered off") })
	s.Cut(sim.Client)
	eventually(t, "the node counts again", func() bool { return reason() == "" })
}

func TestTheSiteSaysWhatIsGivenUpForADeadNode(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	outage := func() *pb.Outage { return must(c.GetSite(ctx, &pb.GetSiteRequest{})).GetOutage() }
	const floorsW, peakW = 19_200, 11_200 // of the site, and of one node above its floor
	must(c.SetCap(ctx, &pb.SetCapRequest{CapW: floorsW + peakW + 2000}))
	s.With(func(w *sim.World) { w.Isolate(false, sim.NodeProcess(0)) })
	eventually(t, "the others give way", func() bool { return outage().GetGivenWayW() > 0 && outage().GetExposedW() == 0 })

	must(c.SetCap(ctx, &pb.SetCapRequest{CapW: floorsW + peakW - 2000}))
	eventually(t, "the peak alone passes the cap", func() bool { return outage().GetUncoverableW() > 1900 && outage().GetGivenWayW() == 0 })
}
