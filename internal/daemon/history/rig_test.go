package history

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/archive"
	"splay/internal/power/curtail"
)

const (
	tenth    = second / 10
	midnight = 20_826 * day // 8 January 2027

	kept       = pb.Compliance_COMPLIANCE_KEPT
	unproven   = pb.Compliance_COMPLIANCE_UNPROVEN
	exceeded   = pb.Compliance_COMPLIANCE_EXCEEDED
	unmeasured = pb.Compliance_COMPLIANCE_NOT_MEASURED
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func millisAt(t *timestamppb.Timestamp) millis { return millis(t.AsTime().UnixMilli()) }

// rig is a leader of 100 nodes of up to 12 kW, under a cap of 1 MW.
type rig struct {
	testing.TB
	*Recorder
	now     millis
	sample  Sample
	silent  int
	noise   float64
	founded site.Time
	orders  []state.Curtailment
}

func newRig(t testing.TB) *rig { return rigOn(t, filepath.Join(t.TempDir(), "history"), Streams()) }

func rigOn(t testing.TB, path string, streams []archive.Stream) *rig {
	store := archive.New(archive.Config{Path: path, Streams: streams})
	t.Cleanup(store.Close)
	return &rig{TB: t, Recorder: patientRecorder(store), now: midnight, sample: Sample{Cap: Cap{InForce: 1e6}, NodePeak: 12_000}}
}

// draw records a steady draw for some time.
func (r *rig) draw(length millis, watts site.Watts) {
	for end := r.now + length; r.now < end; {
		r.step(tenth, watts)
	}
}

func (r *rig) step(after millis, watts site.Watts) {
	r.now += after
	r.Lead(r.now.time(), r.founded, r.orders)
	r.sample.At = r.now.time()
	r.sample.Feeders = []Load{{Scope: curtail.OnFeeder(0), Draw: watts, Noise: r.noise, Nodes: 100 - r.silent, Silent: r.silent, Unheard: site.Watts(r.silent) * r.sample.NodePeak}}
	r.Sample(&r.sample)
}

// limits records the second that has just ended, in which some named limits were steady.
func (r *rig) limits(loads []Load) { r.Limits(r.now.time(), slices.Repeat([][]Load{loads}, 10)...) }

// patientRecorder is one whose results do not depend on how busy the machine is.
func patientRecorder(store *archive.Store) *Recorder {
	return &Recorder{store: store, diskPatience: time.Hour}
}

// kill replaces the leader, which stores nothing more.
func (r *rig) kill(outage millis) {
	r.Recorder = patientRecorder(r.store)
	r.now += outage
}

// reader ends the term, and reads from the disk.
func (r *rig) reader() *Reader {
	r.Follow()
	if err := r.store.Commit(); err != nil {
		r.Fatal(err)
	}
	return NewReader(r.Context(), r.store, (r.now + 1000*day).time(), nil)
}

func (r *rig) report() *pb.GridReport {
	return must(r.reader().Report(midnight.time(), (r.now + 1).time()))
}

// expect checks a finding, whose worst figure may be out by 1%.
func (r *rig) expect(report *pb.GridReport, series string, outcome pb.Compliance, worst float64) *pb.Finding {
	r.Helper()
	i := slices.IndexFunc(report.GetFindings(), func(f *pb.Finding) bool { return f.GetSeries() == series })
	if i < 0 {
		r.Fatalf("there is no finding of %s", series)
	}
	f := report.GetFindings()[i]
	if f.GetCompliance() != outcome || f.GetWorstW() < 0.99*worst || f.GetWorstW() > 1.01*worst {
		r.Errorf("want %v at %v W, and got %v", outcome, worst, f)
	}
	return f
}
