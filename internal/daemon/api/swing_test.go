package api_test

import (
	"math"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

func TestAlertLevelsAreReplicatedAndMeasuredAgainst(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder, s.Follower())
	band := &pb.Band{LowHz: 0.1, HighHz: 2, LimitW: 900}
	must(c.SetSwing(ctx, &pb.SetSwingRequest{Band: band}))
	must(c.SetSwing(ctx, &pb.SetSwingRequest{SecondLimitW: new(5000.0), BudgetW: new(70_000.0), Ready: new(true)}))
	for text, bad := range map[string]*pb.Band{
		"is above high_hz": {LowHz: 2, HighHz: 1, LimitW: 1},
		"set all of":       {LowHz: 1, HighHz: 2},
		"band.high_hz":     {LowHz: 1, HighHz: 50, LimitW: 1},
		"band.low_hz":      {LowHz: math.NaN(), HighHz: 2, LimitW: 1},
	} {
		refused(t, errOf(c.SetSwing(ctx, &pb.SetSwingRequest{Band: bad})), connect.CodeInvalidArgument, text)
	}
	must(c.StepDown(ctx, &pb.StepDownRequest{}))
	eventually(t, "the next leader measures the band", func() bool {
		got, _ := c.GetSite(ctx, &pb.GetSiteRequest{})
		return got.GetTelemetry().GetBandAmplitudeW() > 0 && got.GetTelemetry().GetSteepestSecondW() > 0
	})
	metrics := func() string {
		_, text := fetch(t, s, s.Leader(), s.Cluster.Sign(auth.NewClaims(auth.Viewer, "prometheus")), "/metrics", "")
		return text
	}
	text := metrics()
	for _, line := range []string{
		"band_limit_watts 900\n", "band_low_hertz 0.1\n", "band_amplitude_watts ", "steepest_second_limit_watts 5000\n", "steepest_second_watts ",
		"swing_budget_watts 70000\n", "swing_ready 1\n", "gpus_without_ballast 0\n", "ballast_energy_joules_total 0\n",
	} {
		if !strings.Contains(text, "\nsplay_"+line) {
			t.Errorf("the metrics lack %q", line)
		}
	}

	must(c.SetSwing(ctx, &pb.SetSwingRequest{Band: &pb.Band{}}))
	if got := must(c.GetSite(ctx, &pb.GetSiteRequest{})); got.GetBand() != nil || got.GetSecondLimitW() != 5000 {
		t.Errorf("with the band removed: %v", got)
	}
	eventually(t, "the band's series end", func() bool { return !strings.Contains(metrics(), "splay_band") })
}

func TestARealSiteCannotBeStalled(t *testing.T) {
	refused(t, errOf(start(t).Client(auth.Founder).Stall(t.Context(), &pb.StallRequest{})), connect.CodeFailedPrecondition, "simulated")
}

func TestCardsWithNoBallastAndBadCardsAreCountedAndFound(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	hardware := must(c.ListNodes(ctx, &pb.ListNodesRequest{})).GetNodes()[0].GetHardware()
	hardware.Ballast = false
	must(c.Enrol(ctx, &pb.EnrolRequest{Name: "old", Address: "old:7601", Secret: strings.Repeat("s", 32), Hardware: hardware, OutOfService: []uint32{2, 5}}))
	if got := must(c.GetSite(ctx, &pb.GetSiteRequest{})); got.GetGpusWithoutBallast() != 8 || got.GetGpusOutOfService() != 2 {
		t.Errorf("the site is %v", got)
	}
	if got := must(c.ListNodes(ctx, &pb.ListNodesRequest{OutOfService: true})).GetNodes(); len(got) != 1 || got[0].GetName() != "old" {
		t.Errorf("the nodes with bad cards are %v", got)
	}
}

func TestTheSiteSaysWhatHoldsItsPowerDown(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	shows := func(what string, holds func(*pb.Telemetry) bool) {
		t.Helper()
		eventually(t, what, func() bool { return holds(must(c.GetSite(ctx, &pb.GetSiteRequest{})).GetTelemetry()) })
	}
	shows("the start is power that returns", func(m *pb.Telemetry) bool { return m != nil && m.ReturnedS != nil })
	must(c.SetCap(ctx, &pb.SetCapRequest{CapW: 30_000}))
	shows("the cap binds", func(m *pb.Telemetry) bool {
		return m.GetBound() == pb.Bound_BOUND_CAP && strings.HasSuffix(m.GetBoundReason(), "under its cap") && m.GetBurning() == pb.Burning_BURNING_NONE
	})
	_, text := fetch(t, s, s.Leader(), s.Cluster.Sign(auth.NewClaims(auth.Viewer, "prometheus")), "/metrics", "")
	for _, line := range []string{`power_held{by="cap"} 1`, `power_held{by="swing_budget"} 0`, `ballast_burning{why="none"} 1`, "stall_swing_watts "} {
		if !strings.Contains(text, "\nsplay_"+line) {
			t.Errorf("the metrics lack %q", line)
		}
	}
	must(c.SetCap(ctx, &pb.SetCapRequest{CapW: 500_000}))
	shows("the bound applies under a raised cap", func(m *pb.Telemetry) bool { return m != nil && m.GetBound() != pb.Bound_BOUND_CAP && !m.GetReturning() })
}
