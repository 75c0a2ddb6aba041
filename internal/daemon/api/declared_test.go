package api_test

import (
	"math/rand/v2"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/sim"
)

func TestANodeThatIsDeclaredOffIsTakenToHaveNoAllocation(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	s.With(func(w *sim.World) {
		w.Link = func(from, _ sim.Process, _ *rand.Rand) sim.Fate { return sim.Fate{Drop: from == sim.NodeProcess(0)} }
	})
	var site *pb.GetSiteResponse
	oneIsSilent := func() bool {
		site = must(c.GetSite(ctx, &pb.GetSiteRequest{}))
		return site.GetTelemetry().GetNodes() == site.GetNodes()-1
	}
	eventually(t, "the node is silent", oneIsSilent)
	eventually(t, "its last call is old enough for it to be declared off", func() bool {
		return errOf(c.DeclareOff(ctx, &pb.DeclareOffRequest{Node: "1", PoweredOff: true})) == nil
	})
	eventually(t, "the others are heard", oneIsSilent)
	silent, floor := site.GetTelemetry().GetSilentFloorsW(), site.GetFloorsW()/float64(site.GetNodes())
	if silent != floor {
		t.Errorf("silent nodes are said to draw up to %v W, and the only one is off, with a floor of %v W", silent, floor)
	}
}
