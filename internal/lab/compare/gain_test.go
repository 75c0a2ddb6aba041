package compare

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"splay/internal/lab/scenario"
)

func TestTheGainIsTheLastSizeAsFastAsAStaticCap(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"duration_s": 60, "settle_s": 35, "site": {"cap_w": 84000, "nodes": 7, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 28, "accelerators": 2, "duty": 0.3}]}`))
	if err != nil {
		t.Fatal(err)
	}
	b := Batch{Seeds: 1, Parallel: 2, Dir: t.TempDir(), Progress: func(float64) {}}
	gain, err := b.Gain(t.Context(), s)
	if err != nil {
		t.Fatal(err)
	}
	best, static := gain.Best(), gain.Static
	// At three quarters of its draw, a job that computes for 0.3 of the time runs at 1 / (0.7 + 0.3 / 0.93).
	if best == nil || best.Nodes <= 7 || best.Busy != 8*best.Nodes || best.Goodput < static.Goodput || best.SlowestJob < static.SlowestJob ||
		static.SlowestJob < 0.965 || static.SlowestJob > 0.978 {
		t.Fatalf("%+v", gain)
	}
	next := false
	for _, size := range gain.Tried {
		next = next || size.Nodes == best.Nodes+1 && gain.shortfall(&size) != ""
	}
	var printed strings.Builder
	if err := gain.Print(&printed); err != nil || !next || !strings.Contains(printed.String(), fmt.Sprint("\n", best.Busy-56, " more accelerators")) {
		t.Errorf("%v:\n%s", err, &printed)
	}

	s.Groups[0].WorkS = &scenario.Range{Low: 1, High: 1}
	if _, err := b.Gain(t.Context(), s); !errors.Is(err, ErrNotSteady) {
		t.Errorf("with jobs that end: %v", err)
	}
}
