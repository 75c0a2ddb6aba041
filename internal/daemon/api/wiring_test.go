package api_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

func TestADryRunOfAWiringIsRefusedWhileTheWiringWouldBe(t *testing.T) {
	s := apitest.StartUnupgraded(t)
	racks := []*pb.Rack{{Name: "r1", Nodes: "node-[0-99]", NodePeakW: 100_000}}
	for _, dryRun := range []bool{true, false} {
		ctx, info := connect.NewClientContext(t.Context())
		info.RequestHeader().Set("Authorization", "Bearer "+s.Cluster.Sign(auth.Founder))
		_, err := plain(t, s).SetWiring(ctx, &pb.SetWiringRequest{Racks: racks, DryRun: dryRun})
		if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "every controller has been upgraded") {
			t.Errorf("with dry_run %v, the answer is %v", dryRun, err)
		}
	}
}
