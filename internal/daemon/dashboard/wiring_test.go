package dashboard_test

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

func TestTheTreeShowsWhatBinds(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	cluster := apitest.Start(t).Client(auth.Founder)
	_, err := cluster.SetWiring(t.Context(), &pb.SetWiringRequest{
		Limits: []*pb.NamedLimit{{Name: "<b>row</b>", Supply: &pb.Supply{HardW: 28_000}}},
		Racks: []*pb.Rack{
			{Name: "r0", Nodes: "node-[0-1]", NodePeakW: 16_000, Supply: &pb.Supply{From: "<b>row</b>"}},
			{Name: "r1", Nodes: "node-[2-3]", NodePeakW: 16_000, Feeder: 1, Supply: &pb.Supply{From: "<b>row</b>"}},
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	p.open(openGateway(t, cluster).Link)
	p.see("#wiring tbody tr:first-child", "<b>row</b>")
	p.see("#wiring tbody tr:first-child", "binds")
	p.see("#tiles", "held down byA named limit")
	p.count("#wiring .branch i", 2)
}
