package api_test

import (
	"math"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

func TestAGridsLimitsAreSetAndShownWithTheirMargins(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder, s.Follower())
	set := func(limit *pb.GridLimit) error {
		return errOf(c.SetSwing(ctx, &pb.SetSwingRequest{Limits: []*pb.GridLimit{limit}}))
	}
	for text, bad := range map[string]*pb.GridLimit{
		"the window must be": {LimitW: 1},
		"limits.window_s":    {WindowS: math.Inf(1), LimitW: 1},
		"limits.limit_w":     {WindowS: 5, LimitW: -1},
		"a band must rise":   {WindowS: 5, FromHz: 2, ToHz: 1, LimitW: 1},
		"whole number":       {WindowS: 1, FromHz: 0.2, ToHz: 0.5, LimitW: 1},
	} {
		refused(t, set(bad), connect.CodeInvalidArgument, text)
	}
	refused(t, errOf(c.SetSwing(ctx, &pb.SetSwingRequest{Sealing: 9})), connect.CodeInvalidArgument, "sealing")

	must(c.SetSwing(ctx, &pb.SetSwingRequest{Sealing: pb.Sealing_SEALING_OFF, Limits: []*pb.GridLimit{
		{WindowS: 1, LimitW: 5e6}, {WindowS: 2, FromHz: 0.5, ToHz: 1, LimitW: 7e6},
	}}))
	contract := func() *pb.Contract { return must(c.GetSite(ctx, &pb.GetSiteRequest{})).GetContract() }
	eventually(t, "both limits are measured", func() bool {
		got := contract()
		return strings.Contains(got.GetReason(), "is off") && len(got.GetMargins()) == 2 && got.GetMargins()[1].MeasuredW != nil
	})
	_, metrics := fetch(t, s, s.Leader(), s.Cluster.Sign(auth.NewClaims(auth.Viewer, "prometheus")), "/metrics", "")
	for _, line := range []string{`grid_limit_watts{band_hz="0.5-1",window_s="2"} 7e+06`, `grid_measured_watts{band_hz="",window_s="1"} `, "swing_guaranteed 0"} {
		if !strings.Contains(metrics, "\nsplay_"+line) {
			t.Errorf("the metrics lack %q", line)
		}
	}

	must(c.SetSwing(ctx, &pb.SetSwingRequest{Sealing: pb.Sealing_SEALING_AUTO}))
	eventually(t, "the limits are guaranteed", func() bool {
		got := contract()
		return got.GetGuaranteed() && got.GetHighestW() > 0 && got.GetMargins()[0].GetAtMostW() <= 5e6
	})
}
