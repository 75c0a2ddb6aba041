package bench

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

func TestTrials(t *testing.T) {
	const ms = time.Millisecond
	seen := floors{
		0: {100 * ms, 1400 * ms},                       // in time
		1: {100 * ms, 1100 * ms, 1200 * ms, 1700 * ms}, // rose again, and was late
		2: {100 * ms, 2500 * ms},                       // only after the fault
		3: {100 * ms, 900 * ms},                        // was there already
		4: {100 * ms, 900 * ms, 1500 * ms},             // was there already, and rose
	}
	event := &scenario.Event{AtS: 1, ForS: 1, Do: scenario.Pause, Target: scenario.Target{Kind: scenario.Nodes}}
	var agents []testbed.Name
	for node := range 5 {
		agents = append(agents, testbed.Name{Role: testbed.Agent, N: node})
	}
	got := crossings{seen, seen}.trials([]hit{{event, agents, time.Second}, {event, guards(agents), time.Second}}, time.Minute)
	want := map[string][]time.Duration{"agent frozen": {400 * ms, 700 * ms, never, never}, "guard frozen": {400 * ms, 100 * ms, never}}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}
