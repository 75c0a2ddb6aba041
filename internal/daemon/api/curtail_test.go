package api_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

// exports waits until the leader's metrics are well formed and have all the lines.
func exports(t *testing.T, s *apitest.Site, lines ...string) {
	t.Helper()
	for _, line := range lines {
		eventually(t, line, func() bool {
			_, text := fetch(t, s, s.Leader(), s.Cluster.Sign(auth.Founder), "/metrics", "")
			return strings.Contains(text, "\nsplay_"+line) && len(must(promlint.New(strings.NewReader(text)).Lint())) == 0
		})
	}
}

func TestACurtailerLowersTheCapAndEndsOnlyItsOwn(t *testing.T) {
	s, ctx := start(t), t.Context()
	grid, building := s.Client(auth.NewClaims(auth.Curtailer, "grid"), s.Follower()), s.Client(auth.NewClaims(auth.Curtailer, "building"))
	order := &pb.CurtailRequest{CapW: 10_000, IdempotencyKey: "event"}
	id := must(grid.Curtail(ctx, order)).GetCurtailment().GetId()
	eventually(t, "a repeat finds it in force", func() bool {
		again := must(grid.Curtail(ctx, order))
		return again.GetInForce() && again.GetDuplicate() && again.GetCurtailment().GetUnshedW() == 9200
	})
	must(building.Curtail(ctx, &pb.CurtailRequest{CapW: 1e6, StartInS: 3000}))
	exports(t, s, "unshed_watts 9200\n", "curtailment_watts 10000\n", "curtailment_behind_watts 0\n", "cap_target_watts 19200\n", "cap_watts 64000\n", "curtailment_next_seconds ")
	eventually(t, "a slow job names it", func() bool {
		job := must(s.Client(auth.Founder).GetJob(ctx, &pb.GetJobRequest{Id: 1}))
		return strings.Contains(job.GetJob().GetReason(), "curtailed to 10 kW until curtailment 1 is ended")
	})

	refused(t, errOf(building.EndCurtailment(ctx, &pb.EndCurtailmentRequest{Id: id})), connect.CodePermissionDenied, "not yours")
	must(grid.EndCurtailment(ctx, &pb.EndCurtailmentRequest{Id: id}))
	exports(t, s, "cap_in_force_watts 64000\n")
	for all, want := range map[bool]int{false: 1, true: 2} {
		if list := must(grid.ListCurtailments(ctx, &pb.ListCurtailmentsRequest{All: all})).GetCurtailments(); len(list) != want {
			t.Errorf("all %v: %v", all, list)
		}
	}
	for field, q := range map[string]*pb.CurtailRequest{
		"cap": {}, "cap_w": {CapW: math.NaN()}, "ramp_s": {CapW: 1, RampS: -1}, "duration_s": {CapW: 1, DurationS: math.Inf(1)},
		"start": {CapW: 1, Start: timestamppb.New(time.Now().AddDate(400, 0, 0))}, "end": {CapW: 1, End: &timestamppb.Timestamp{}}, "reason": {CapW: 1, Reason: "\x1b[2J"},
	} {
		refused(t, errOf(grid.Curtail(ctx, q)), connect.CodeInvalidArgument, field+":")
	}
}

func TestAnyControllerTakesTheMetersReadings(t *testing.T) {
	s, ctx := start(t), t.Context()
	operator, meter := s.Client(auth.Founder), s.Client(auth.NewClaims(auth.Meter, "main"), s.Follower())
	refused(t, errOf(meter.ReportMeter(ctx, &pb.ReportMeterRequest{Watts: 1})), connect.CodeFailedPrecondition, "splay meter set")
	refused(t, errOf(operator.SetMeter(ctx, &pb.SetMeterRequest{Settings: &pb.MeterSettings{}})), connect.CodeInvalidArgument, "most:")
	must(operator.SetMeter(ctx, &pb.SetMeterRequest{Settings: &pb.MeterSettings{MostW: 4000, LagS: new(0.0), PatienceS: 600}}))
	refused(t, errOf(meter.ReportMeter(ctx, &pb.ReportMeterRequest{Watts: math.NaN()})), connect.CodeInvalidArgument, "watts:")
	exports(t, s, "cap_in_force_watts 60000\n", `meter_state{state="learning"} 1`)

	watts := 100_000.0 // The nodes draw at most 37 kW.
	eventually(t, "more than the most is kept", func() bool {
		watts++
		return must(meter.ReportMeter(ctx, &pb.ReportMeterRequest{Watts: watts})).GetMeter().GetKeptW() > 60_000
	})
	exports(t, s, "cap_target_watts 19200\n", "meter_difference_watts ", "meter_most_watts 4000\n")
	must(operator.SetMeter(ctx, &pb.SetMeterRequest{}))
	exports(t, s, "cap_in_force_watts 64000\n")
}
