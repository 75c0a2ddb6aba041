package sim

import (
	"slices"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
	"splay/test/openbug"
)

// The rack has room for one node at its peak of 16 kW beside another at its floor of 4.8 kW.
func TestAProtectedJobGetsTheRoomInItsRack(t *testing.T) {
	t.Parallel()
	speed := func(protected bool) float64 {
		run := finish(t, begin(t, 0, `{"duration_s": 40, "settle_s": 39,
			"site": {"cap_w": 64000, "nodes": 2, "accelerators_per_node": 8, "swing_w": 64000, "wiring": [{"name": "rack", "nodes": 2, "hard_w": 22000}]},
			"jobs": [{"name": "serving", "count": 1, "accelerators": 8, "period_s": 3, "duty": 0.8, "protected": %t}]}`, protected))
		keeps(t, run.Judge(), "cap", "lease", "jobs")
		return 2 * goodputBetween(run, 20, 40) // the job has half of the accelerators
	}
	ordinary, protected := speed(false), speed(true)
	if ordinary < 0.985 {
		t.Fatalf("an ordinary job runs at %.3f", ordinary)
	}
	openbug.Expect(t, "a protected job keeps to its own slice", protected < 0.985, "it runs at %.3f, and an ordinary one at %.3f", protected, ordinary)
}

// curtailedSource orders one of two sources down to 160 kW at 30 s, and returns its
// highest draw from 60 s on, as a part of that. The jobs would put up to 192 kW on each.
func curtailedSource(t *testing.T, reports, events string) float64 {
	t.Helper()
	const hard, ordered = 300_000, 160_000
	w, err := New(wiredScenario(t, `"sources": {"count": 2, "hard_w": 300000, "overload": {"ratio": 1.4, "seconds": 10}`+reports+`}`, events), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(30 * time.Second)
	order := &state.Curtail{Scope: curtail.Scope{Limit: "source0"}, Intervals: []state.Interval{{Watts: ordered}}}
	w.Propose(state.Command{Curtail: order}, func(state.Result) {})
	return slices.Max(finish(t, w).Column("source_draw_share")[600:]) * hard / ordered
}

func TestACurtailedSourceCarriesWhatWasOrdered(t *testing.T) {
	t.Parallel()
	carried := curtailedSource(t, "", "")
	if carried > 1 {
		t.Fatalf("it carries %.3f of the order", carried)
	}
	openbug.Expect(t, "a curtailment of a source keeps a reserve", carried < 0.9, "it carries at most %.3f of the order", carried)
}

func TestACurtailedSourceIsNotOverloadedByALoss(t *testing.T) {
	t.Parallel()
	const reports = `, "report_ms": 500`
	if carried := curtailedSource(t, reports, ""); carried > 1 {
		t.Fatalf("with no loss it carries %.3f of the order", carried)
	}
	carried := curtailedSource(t, reports, `{"at_s": 70, "do": "lose_source", "source": 1}`)
	openbug.Expect(t, "a curtailment of a source has its overload", carried > 1, "it carries %.3f of the order", carried)
}
