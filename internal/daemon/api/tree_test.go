package api_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/cluster/state"
	"splay/internal/lab/sim"
)

// redundant returns the operator of a site with two sources of 30 kW, either of which must carry it.
func redundant(t *testing.T) *client.Client {
	operator := start(t).Client(auth.Founder)
	source := &pb.Supply{HardW: 30_000, Overload: &pb.Surge{Ratio: 1.5, Seconds: 120}}
	both := &pb.Supply{Cords: []*pb.Cord{{To: "a"}, {To: "b"}}}
	response := must(operator.SetWiring(t.Context(), &pb.SetWiringRequest{
		Limits:  []*pb.NamedLimit{{Name: "a", Supply: source}, {Name: "b", Supply: source}},
		Racks:   []*pb.Rack{{Name: "r0", Nodes: "node-[0-1]", NodePeakW: 16_000, Supply: both}, {Name: "r1", Nodes: "node-[2-3]", NodePeakW: 16_000, Feeder: 1, Supply: both}},
		Survive: []*pb.Loss{{Limits: []string{"a"}}, {Limits: []string{"b"}}},
	}))
	if response.GetPending() != "" {
		t.Fatal(response.GetPending())
	}
	return operator
}

func TestOnlyAFreshAndWholeReportOpensTheReserve(t *testing.T) {
	operator, ctx := redundant(t), t.Context()
	// A change of a limit takes longer than the counters do to show a report.
	reserveFor := func() float64 {
		must(operator.SetLimit(ctx, &pb.SetLimitRequest{Name: "a", CapW: 29_000}))
		must(operator.SetLimit(ctx, &pb.SetLimitRequest{Name: "a"}))
		return must(operator.GetWiring(ctx, &pb.GetWiringRequest{})).GetReserveForS()
	}
	both := []string{"a", "b"}
	unstamped := must(operator.ReportSources(ctx, &pb.ReportSourcesRequest{Sound: both}))
	must(operator.Report(ctx, time.Now(), both[:1], nil))
	must(operator.Report(ctx, time.Now().Add(-time.Minute), both, nil))
	if left := reserveFor(); unstamped.GetTaken() || left != 0 {
		t.Errorf("reports with no stamp, of one source and of a minute ago have opened the reserve for %v s", left)
	}
	must(operator.Report(ctx, time.Now(), both, nil))
	if reserveFor() == 0 {
		t.Error("a fresh report has not opened the reserve")
	}

	early := must(operator.ReportSources(ctx, &pb.ReportSourcesRequest{Sound: both})).GetStamp()
	must(operator.Report(ctx, time.Now(), nil, both[:1]))
	late := must(operator.ReportSources(ctx, &pb.ReportSourcesRequest{Sound: both, Stamp: early}))
	if left := reserveFor(); late.GetTaken() || len(late.GetDown()) != 1 || left != 0 {
		t.Errorf("a report from before a loss was answered %v, and left the reserve open for %v s", late, left)
	}
	if down := must(operator.ReportSources(ctx, &pb.ReportSourcesRequest{Sound: both, Stamp: late.GetStamp()})).GetDown(); len(down) > 0 {
		t.Errorf("%v is still down", down)
	}
	refused(t, errOf(operator.Report(ctx, time.Now(), nil, []string{"c"})), connect.CodeNotFound, "no limit")
}

func TestALossIsTriedAndACutUnderTheFloorsSaysWhatIsLeft(t *testing.T) {
	operator, ctx := redundant(t), t.Context()
	outcomes := must(operator.TryLosses(ctx, &pb.TryLossesRequest{})).GetOutcomes()
	if load := outcomes[0].GetLimits()[0]; len(outcomes) != 2 || load.GetName() != "b" || load.GetSettledW() != 30_000 || load.GetAtOnceW() != 45_000 {
		t.Errorf("the outcomes are %v", outcomes)
	}
	outcome := must(operator.TryLosses(ctx, &pb.TryLossesRequest{Loss: &pb.Loss{Limits: []string{"a", "b"}}})).GetOutcomes()[0]
	if outcome.GetStated() || outcome.GetDarkNodes() != 4 {
		t.Errorf("the loss of both comes to %v", outcome)
	}
	if pending := must(operator.SetLimit(ctx, &pb.SetLimitRequest{Name: "a", CapW: 1000})).GetPending(); !strings.Contains(pending, "19.2 kW") {
		t.Errorf("a cut under the floors was answered %q", pending)
	}
}

func TestALossIsTriedOnTopOfWhatIsDown(t *testing.T) {
	operator, ctx := redundant(t), t.Context()
	must(operator.Report(ctx, time.Now(), nil, []string{"b"}))
	outcome := must(operator.TryLosses(ctx, &pb.TryLossesRequest{})).GetOutcomes()[0]
	if outcome.GetStated() || outcome.GetDarkNodes() != 4 {
		t.Errorf("with b down, the loss of a comes to %v", outcome)
	}
}

func TestACutThatALaterOrderReplacesIsNotCalledInForce(t *testing.T) {
	s := start(t)
	operator := s.Client(auth.Founder)
	must(operator.SetWiring(t.Context(), twoSources(80_000)))
	s.With(func(w *sim.World) { // the later order follows at once, as the controllers see it
		var watch func()
		watch = func() {
			if len(w.Controller(w.Leader()).State().Division().Lowered) == 0 {
				w.At(w.Now()+time.Millisecond, watch)
				return
			}
			w.Propose(state.Command{LowerLimits: []state.LimitCap{{Name: "a", Cause: state.ByOperator, Watts: 70_000}}}, func(state.Result) {})
		}
		watch()
	})
	if must(operator.SetLimit(t.Context(), &pb.SetLimitRequest{Name: "a", CapW: 3000})).GetPending() == "" {
		t.Error("a cap that is under the floors is said to be in force")
	}
}

func TestADryRunPassesOverACurtailmentThatHasEnded(t *testing.T) {
	operator, ctx := start(t).Client(auth.Founder), t.Context()
	must(operator.SetWiring(ctx, twoSources(80_000)))
	must(operator.Curtail(ctx, &pb.CurtailRequest{Limit: "a", CapW: 70_000, InS: 3600}))
	must(operator.EndCurtailment(ctx, &pb.EndCurtailmentRequest{Id: 1}))
	eventually(t, "a wiring without the limit would be taken", func() bool { return errOf(operator.SetWiring(ctx, &pb.SetWiringRequest{DryRun: true})) == nil })
}
