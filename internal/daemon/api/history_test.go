package api_test

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

func TestAFollowerReportsOnLimitsMetersAndCurtailments(t *testing.T) {
	s, ctx := start(t), t.Context()
	s.KeepHistory()
	operator, viewer := s.Client(auth.Founder), s.Client(auth.NewClaims(auth.Viewer, "v"), s.Follower())
	fed := &pb.Supply{From: "feed"}
	must(operator.SetWiring(ctx, &pb.SetWiringRequest{
		Limits: []*pb.NamedLimit{{Name: "feed", Supply: &pb.Supply{HardW: 70_000, OtherW: 5000, MeterS: 60}}},
		Racks:  []*pb.Rack{{Name: "r0", Nodes: "node-[0-1]", NodePeakW: 16_000, Supply: fed}, {Name: "r1", Nodes: "node-[2-3]", NodePeakW: 16_000, Feeder: 1, Supply: fed}},
	}))
	must(operator.Curtail(ctx, &pb.CurtailRequest{CapW: 60_000, Limit: "feed", Reason: "a drill"}))
	must(operator.ReportMeters(ctx, &pb.ReportMetersRequest{Readings: []*pb.MeterReading{{Limit: "feed", Watts: 71_000}}}))

	var report *pb.GridReport
	finding := func(series string) *pb.Finding {
		if i := slices.IndexFunc(report.GetFindings(), func(f *pb.Finding) bool { return f.GetSeries() == series }); i >= 0 {
			return report.GetFindings()[i]
		}
		return nil
	}
	eventually(t, "the report has the meter and the curtailment", func() bool {
		response, _ := viewer.GetGridReport(ctx, &pb.GetGridReportRequest{})
		report = response.GetReport()
		return finding("meter/feed").GetHighW() > 0 && finding("limit/feed") != nil && len(report.GetCurtailments()) == 1 && report.GetCurtailments()[0].GetFinding().GetHighW() > 0
	})
	if meter := finding("meter/feed"); meter.GetCompliance() != pb.Compliance_COMPLIANCE_EXCEEDED || meter.GetWorstW() != 71_000 {
		t.Errorf("it found %v", meter)
	}
	// The limit has a meter, so its other load is in no figure of its own.
	feed, first, second := finding("limit/feed"), finding("feeder/0"), finding("feeder/1")
	if feed.GetLowW() < 32*300*0.98 || feed.GetHighW() > 16*2300*1.02 || feed.GetLimitW() == 0 || first.GetHighW() == 0 || second.GetHighW() == 0 {
		t.Errorf("it found %v, above %v and %v", feed, first, second)
	}
	page := must(operator.GetGridReport(ctx, &pb.GetGridReportRequest{Format: pb.ReportFormat_REPORT_FORMAT_HTML})).GetDocument()
	if series := must(operator.ListHistorySeries(ctx, &pb.ListHistorySeriesRequest{})).GetSeries(); !slices.Contains(series, "limit/feed") || !strings.Contains(page, "a drill") {
		t.Errorf("the series are %v, and the page is %s", series, page)
	}
}

func TestBadQuestionsOfTheHistoryAreRefused(t *testing.T) {
	s, ctx := start(t), t.Context()
	s.KeepHistory()
	operator := s.Client(auth.Founder)
	now := must(operator.GetHistory(ctx, &pb.GetHistoryRequest{})).GetNow()
	tomorrow := timestamppb.New(now.AsTime().Add(24 * time.Hour))
	for cause, q := range map[string]*pb.GetHistoryRequest{
		"points":         {Points: 1 << 20},
		"step_s":         {StepS: math.NaN()},
		"at most one":    {Points: 5, Samples: true},
		"before the end": {From: tomorrow},
		"from: is not":   {From: &timestamppb.Timestamp{Seconds: -1}},
		"to: is not":     {To: &timestamppb.Timestamp{Seconds: 1e11}},
	} {
		refused(t, errOf(operator.GetHistory(ctx, q)), connect.CodeInvalidArgument, cause)
	}
	refused(t, errOf(operator.GetHistory(ctx, &pb.GetHistoryRequest{Series: "limit/none"})), connect.CodeNotFound, "limit/none")
	refused(t, errOf(operator.GetGridReport(ctx, &pb.GetGridReportRequest{Format: 9})), connect.CodeInvalidArgument, "format")
	century := must(operator.GetHistory(ctx, &pb.GetHistoryRequest{From: &timestamppb.Timestamp{}, To: &timestamppb.Timestamp{Seconds: 4e9}, StepS: 0.1}))
	if next := century.GetNext(); next != nil && next.AsTime().Before(now.AsTime()) {
		t.Errorf("the empty years take a page for every %v", next.AsTime().Sub(century.GetFrom().AsTime()))
	}
	if status, _ := fetch(t, s, 1, s.Cluster.Sign(auth.Founder), "/peer/archive/1", "x"); status != http.StatusForbidden {
		t.Errorf("a token got %d from the call that only controllers may make", status)
	}
}
