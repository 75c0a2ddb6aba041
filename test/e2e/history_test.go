package e2e

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"gonum.org/v1/gonum/stat"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/site"
	"splay/internal/daemon/controllerd"
	"splay/internal/daemon/history"
	"splay/internal/lab/liveplant"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
	"splay/internal/power/corridor"
)

const tenth = 100 * time.Millisecond

// plantMeter keeps the plant's own account of its draw.
type plantMeter struct {
	mu    sync.Mutex
	flows []plant.Flow
}

func (m *plantMeter) Flow(f *plant.Flow) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.flows = append(m.flows, plant.Flow{At: f.At, DrawW: f.DrawW})
}

func (*plantMeter) Step(record.Step)      {}
func (*plantMeter) List([]byte)           {}
func (*plantMeter) Floor(liveplant.Floor) {}

// tenths returns the mean draw in each tenth of a second.
func (m *plantMeter) tenths(from, to time.Duration) []float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	means, flows := make([]float64, (to-from)/tenth), m.flows
	for passed := time.Duration(0); int(passed/tenth) < len(means); passed += tenth / 100 {
		for len(flows) > 1 && flows[1].At <= from+passed {
			flows = flows[1:]
		}
		means[passed/tenth] += flows[0].DrawW / 100
	}
	return means
}

// recordedSite is a site of real processes whose history is read.
type recordedSite struct {
	*testbed.Site
	testing.TB
	dir      string
	operator *client.Client
}

func startRecordedSite(t testing.TB, description string, config testbed.Config) *recordedSite {
	s := &recordedSite{TB: t, dir: t.TempDir()}
	config.Scenario, config.Dir, config.Credentials = must(scenario.Parse([]byte(description))), s.dir, filepath.Join(s.dir, "splay")
	s.Site = must(testbed.Start(t.Context(), config))
	t.Cleanup(func() { s.check(s.Close()) })
	s.operator = must(s.Client(patience))
	t.Cleanup(s.operator.Close)
	return s
}

func (s *recordedSite) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// clientOf returns a client that calls only one controller.
func (s *recordedSite) clientOf(id site.ControllerID) *client.Client {
	config := s.Operator(5 * patience)
	config.Controllers = []string{s.Addresses()[id]}
	c := must(client.New(config))
	s.Cleanup(c.Close)
	return c
}

func (s *recordedSite) historyFile(id site.ControllerID) string {
	return filepath.Join(s.dir, testbed.ControllerName(id).String(), controllerd.HistoryFile)
}

func TestTheReportAgreesWithThePlantsMeterThroughAnExcursionAndALostLeader(t *testing.T) {
	var meter plantMeter
	s := startRecordedSite(t, `{"duration_s": 600, "site": {"cap_w": 56000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2, "node_base_w": 2000},
		"jobs": [{"name": "load", "count": 8, "accelerators": 8, "period_s": 3000, "duty": 0.99}]}`, testbed.Config{Meter: &meter, AgentsPerProcess: 4})
	zero := time.Now().Add(-s.Now())
	stamp := func(at time.Duration) *timestamppb.Timestamp { return timestamppb.New(zero.Add(at)) }
	overlaps := func(from, to time.Duration) func(*pb.Stretch) bool {
		return func(x *pb.Stretch) bool {
			return x.GetSeries() == history.Site && x.GetFrom().AsTime().Before(zero.Add(to)) && x.GetTo().AsTime().After(zero.Add(from))
		}
	}
	must(s.operator.SetSwing(t.Context(), &pb.SetSwingRequest{SecondLimitW: new(20_000.0)}))
	for len(must(s.operator.GetHistory(t.Context(), &pb.GetHistoryRequest{Samples: true})).GetPoints()) < 10 {
		time.Sleep(100 * time.Millisecond)
	}

	// For two seconds something keeps putting every card back to its full limit.
	from := s.Now()
	time.Sleep(time.Second)
	planted := s.Now()
	for ; s.Now() < planted+2*time.Second; time.Sleep(5 * time.Millisecond) {
		s.check(s.Act(testbed.Act{Do: scenario.ResetLimits, Nodes: []int{0, 1, 2, 3, 4, 5, 6, 7}}))
	}
	time.Sleep(2 * time.Second)
	// The leader that saw it is lost with its disk, and for a second there is no majority.
	leader, killed := s.Leader(), s.Now()
	other := leader%3 + 1
	s.check(s.Signal(syscall.SIGKILL, testbed.ControllerName(leader)))
	s.check(s.Signal(syscall.SIGSTOP, testbed.ControllerName(other)))
	s.check(s.Wipe(testbed.ControllerName(leader)))
	time.Sleep(time.Second)
	s.check(s.Signal(syscall.SIGCONT, testbed.ControllerName(other)))
	time.Sleep(5 * time.Second)
	to := s.Now()
	s.check(s.Start(testbed.ControllerName(leader)))
	time.Sleep(history.Settling)

	reportOf := func(id site.ControllerID) *pb.GridReport {
		report := must(s.clientOf(id).GetGridReport(t.Context(), &pb.GetGridReportRequest{Consistency: pb.Consistency_CONSISTENCY_STRICT, From: stamp(from), To: stamp(to)})).GetReport()
		// The feeders' minute has not ended.
		report.Findings = slices.DeleteFunc(report.GetFindings(), func(f *pb.Finding) bool { return strings.HasPrefix(f.GetSeries(), "feeder/") })
		return report
	}
	report := reportOf(leader)
	excursion := slices.IndexFunc(report.GetExcursions(), overlaps(planted+time.Second, planted+time.Second))
	if excursion < 0 || !slices.ContainsFunc(report.GetGaps(), overlaps(killed, killed+time.Second)) {
		t.Fatalf("it lacks the excursion of %v, or the gap of %v: %v", stamp(planted), stamp(killed), report)
	}
	var truth []float64
	for i, draw := range meter.tenths(from, to) {
		at := from + time.Duration(i)*tenth
		if !slices.ContainsFunc(slices.Concat(report.GetGaps(), report.GetPartlyHeard()), overlaps(at+tenth/2, at+tenth/2)) {
			truth = append(truth, draw)
		}
	}
	agrees := func(what string, reported, metered float64) {
		t.Logf("%s: %.0f W, where the plant's meter has %.0f W (%+.2f%%)", what, reported, metered, 100*(reported/metered-1))
		if !(math.Abs(reported/metered-1) <= 0.02) {
			t.Fail()
		}
	}
	agrees("the highest draw", report.GetFindings()[0].GetWorstW(), slices.Max(truth))
	agrees("the excursion", report.GetExcursions()[excursion].GetWorstW(), slices.Max(truth))
	agrees("the mean draw", report.GetFindings()[0].GetMeanW(), stat.Mean(truth, nil))
	agrees(report.GetFindings()[1].GetTitle(), report.GetFindings()[1].GetWorstW(), slices.Max(corridor.Limit{Window: time.Second}.Measures(meter.tenths(from, to))))

	// Another controller's file is ruined.
	s.check(s.Signal(syscall.SIGKILL, testbed.ControllerName(other)))
	s.check(os.Remove(s.historyFile(other) + "-wal"))
	s.check(os.WriteFile(s.historyFile(other), slices.Repeat([]byte("damage"), 9000), 0o600))
	s.check(s.Start(testbed.ControllerName(other)))
	for id := range s.Addresses() {
		if again := reportOf(id); !proto.Equal(again, report) {
			t.Errorf("controller %d reports\n%v\nand not\n%v", id, again, report)
		}
	}
}
