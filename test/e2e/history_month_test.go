package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/archive"
	"splay/internal/daemon/history"
	"splay/internal/lab/testbed"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
)

const monthDays, wholeDay = 30, 24 * time.Hour

// makeUpDay records a day of a site of 50,000 nodes under one leader. The site has each of its samples, a meter one a second, and
// there are some hundreds of excursions. The 12,000 named limits and 500 feeders have just enough readings to fill each page that is kept.
func makeUpDay(store *archive.Store, begins site.Time, day int) error {
	const capW = 500e6
	r, random := history.NewRecorder(store), rand.New(rand.NewPCG(uint64(day), 0))
	loads := make([]history.Load, 12_500)
	for i := range loads {
		loads[i] = history.Load{Scope: curtail.Scope{Limit: fmt.Sprintf("hall%d-pdu%04d", i%8, i/8)}, Cap: history.Cap{InForce: 130_000}}
		if i < 500 {
			loads[i].Scope = curtail.OnFeeder(site.FeederID(1 + i))
		}
	}
	by := begins.Add(16 * time.Hour)
	orders := []state.Curtailment{{ID: uint64(1 + day), Ordered: begins, Course: curtail.Course{Watts: 400e6, By: by, Until: by.Add(2 * time.Hour)}}}
	sample := history.Sample{
		Cap: history.Cap{InForce: capW}, Feeders: make([]history.Load, 1), NodePeak: 12_000,
		Limits: []corridor.Limit{{Window: time.Minute, Watts: 40e6}, {Window: 5 * time.Second, Watts: 30e6}, {Window: 10 * time.Second, FromHz: 0.1, ToHz: 2, Watts: 5e6}},
	}
	limitsEvery := 6000 // samples
	if day >= monthDays-1 {
		limitsEvery = 600
	}
	for i := 20; i < int(wholeDay/corridor.Interval); i++ {
		sample.At = begins.Add(time.Duration(i)*corridor.Interval + time.Duration(random.IntN(5e6)))
		if i%600 == 20 {
			r.Lead(sample.At, 0, orders)
		}
		draw := site.Watts(capW * (0.97 + 0.01*math.Sin(float64(i)/9000) + 0.002*random.NormFloat64()))
		if orders[0].Course.Holds(sample.At) {
			draw -= 100e6
		} else if random.IntN(3000) == 0 {
			draw = capW * 1.01
		}
		silent := i / 40_000 % 3
		sample.Feeders[0] = history.Load{Scope: curtail.OnFeeder(0), Draw: draw, Nodes: 50_000 - silent, Silent: silent, Unheard: site.Watts(silent) * sample.NodePeak}
		r.Sample(&sample)
		if i%10 == 0 {
			r.Meter("utility", sample.At, draw+40e6, history.Cap{InForce: 560e6}, 3*time.Second)
		}
		if i%limitsEvery == 100 || i%limitsEvery == 101 {
			for k := range loads {
				loads[k].Draw = site.Watts(100_000 + 7000*random.NormFloat64())
			}
			r.Limits(sample.At, loads)
		}
		if i%6000 == 0 {
			if err := store.Commit(); err != nil {
				return err
			}
		}
	}
	r.Follow()
	return store.Commit()
}

// during runs some work, and logs how the leases and Raft's commits fared meanwhile.
func (s *recordedSite) during(what string, work func()) {
	lapses := func() (n int) {
		for _, second := range s.Histories()[0].Seconds {
			n += second.Lapses
		}
		return n
	}
	before, lapsed, term, began, done := must(s.RoundTrips()), lapses(), s.Term(), time.Now(), make(chan struct{})
	go func() { defer close(done); work() }()
	var commits []time.Duration
	for working := true; working; {
		select {
		case <-done:
			working = false
		case <-time.After(20 * time.Millisecond):
			sent := time.Now()
			must(s.operator.SetSwing(s.Context(), &pb.SetSwingRequest{SecondLimitW: new(1e9 + float64(len(commits)))}))
			commits = append(commits, time.Since(sent))
		}
	}
	trips := must(s.RoundTrips())
	trips.Merge(before, -1)
	slices.Sort(commits)
	fmt.Printf("%s, for %.0f s: a lease's round trip took %v at the 99th percentile and %v at most; a change %v at the median, %v and %v; %d lapses, %d elections\n",
		what, time.Since(began).Seconds(), trips.Quantile(0.99), trips.Quantile(1), commits[len(commits)/2], commits[len(commits)*99/100], slices.Max(commits),
		lapses()-lapsed, s.Term()-term)
}

// makeUpMonth writes a file that has a month of the largest site.
func makeUpMonth(b *testing.B) (path string, ends time.Time) {
	path, ends = filepath.Join(b.TempDir(), "month"), time.Now().Add(-time.Minute)
	store := archive.New(archive.Config{Path: path, Streams: history.Streams()})
	store.Tell(site.Time(ends.UnixNano()), nil)
	var days errgroup.Group
	days.SetLimit(6)
	for day := range monthDays {
		days.Go(func() error {
			return makeUpDay(store, site.Time(ends.Add(time.Duration(day-monthDays)*wholeDay).UnixNano()), day)
		})
	}
	if err := days.Wait(); err != nil {
		b.Fatal(err)
	}
	store.Close()
	return path, ends
}

// giveHistory gives a follower a file, and waits until the others have stopped fetching from it.
func (s *recordedSite) giveHistory(path string) {
	given := s.Leader()%3 + 1
	s.check(s.Signal(syscall.SIGTERM, testbed.ControllerName(given)))
	s.check(os.Rename(path, s.historyFile(given)))
	s.check(s.Start(testbed.ControllerName(given)))
	time.Sleep(3 * time.Second)

	s.during("while two controllers catch up", func() {
		for id := range s.Addresses() {
			for must(os.Stat(s.historyFile(id))).Size() < must(os.Stat(s.historyFile(given))).Size()*9/10 {
				time.Sleep(time.Second)
			}
			for size := int64(0); size < must(os.Stat(s.historyFile(id))).Size()-1e6; time.Sleep(2 * time.Second) {
				size = must(os.Stat(s.historyFile(id))).Size()
			}
		}
	})
}

// BenchmarkAMonthOfHistory gives one of three real controllers a made-up month of the largest site. The others catch up on
// it, and then the leader is read through the API, all beside 64 live nodes. Use -benchtime 1x. It needs 3 GB of disk.
func BenchmarkAMonthOfHistory(b *testing.B) {
	path, ends := makeUpMonth(b)
	b.ReportMetric(float64(must(os.Stat(path)).Size())/1e6, "MB")

	s := startRecordedSite(b, `{"duration_s": 3600, "site": {"cap_w": 640000, "nodes": 64, "accelerators_per_node": 8, "feeders": 3},
		"jobs": [{"name": "load", "count": 64, "accelerators": 8}]}`, testbed.Config{Meter: &plantMeter{}, AgentsPerProcess: 32})
	time.Sleep(3 * time.Second)
	s.during("at rest", func() { time.Sleep(30 * time.Second) })
	s.giveHistory(path)

	ago := func(span time.Duration) *timestamppb.Timestamp { return timestamppb.New(ends.Add(-span)) }
	leader, slowest := s.clientOf(s.Leader()), time.Duration(0)
	timed := func(what string, call func() proto.Message) {
		var took []time.Duration
		var answer proto.Message
		before := must(s.Usage())
		for range 3 {
			began := time.Now()
			answer = call()
			took = append(took, time.Since(began).Round(time.Millisecond))
		}
		slowest = max(slowest, slices.Max(took))
		used := testbed.Since(before, must(s.Usage()))
		ofLeader := used[slices.IndexFunc(used, func(u testbed.Usage) bool { return u.Name == testbed.ControllerName(s.Leader()) })]
		fmt.Printf("%s: %v, each with %v of the leader's processor time, %d kB\n", what, took, (ofLeader.CPU / 3).Round(time.Millisecond), proto.Size(answer)/1000)
	}
	s.during("while the leader is read", func() {
		for format := range pb.ReportFormat(len(pb.ReportFormat_name)) {
			timed(format.String(), func() proto.Message {
				return must(leader.GetGridReport(b.Context(), &pb.GetGridReportRequest{From: ago(monthDays*wholeDay - 100*time.Second), To: ago(100 * time.Second), Format: format}))
			})
		}
		for _, span := range []time.Duration{10 * time.Minute, 5 * time.Hour, wholeDay, 6 * wholeDay, 12 * wholeDay, monthDays * wholeDay} {
			for _, q := range []*pb.GetHistoryRequest{{Series: history.Site}, {Series: "limit/hall3-pdu1000"}, {Series: history.Site, Points: history.MostPoints}} {
				q.From, q.To = ago(span), ago(0)
				timed(fmt.Sprint(q.GetSeries(), " for ", span, " in ", q.GetPoints()), func() proto.Message { return must(leader.GetHistory(b.Context(), q)) })
			}
		}
		timed("the series", func() proto.Message {
			return must(leader.ListHistorySeries(b.Context(), &pb.ListHistorySeriesRequest{From: ago(monthDays * wholeDay)}))
		})
	})
	b.ReportMetric(slowest.Seconds(), "slowest-s")
}
