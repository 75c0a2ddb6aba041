package cli

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"splay/client"
	"splay/internal/base/site"
	"splay/internal/daemon/history"
	"splay/internal/lab/apitest"
	"splay/internal/power/curtail"
	"splay/test/openbug"
)

// The cap falls from 64 kW to 40 kW within the row, and the draw keeps under each.
func TestARowOfTheHistoryShowsNoExcessThatNeverWas(t *testing.T) {
	sh, cluster := shellOnSite(t)
	r, begins := history.NewRecorder(cluster.Archives[0]), time.Date(2026, 12, 24, 0, 0, 0, 0, time.UTC)
	for i := range 600 {
		inForce := site.Watts(64_000 - i/300*24_000)
		at := site.Time(begins.UnixNano()).Add(time.Duration(i) * 100 * time.Millisecond)
		r.Lead(at, 0, nil)
		r.Sample(&history.Sample{At: at, Cap: history.Cap{InForce: inForce}, Feeders: []history.Load{{Scope: curtail.OnFeeder(0), Nodes: 4, Draw: inForce - 5000}}})
	}
	r.Follow()
	for _, store := range cluster.Archives {
		if err := store.Commit(); err != nil {
			t.Fatal(err)
		}
	}
	cluster.KeepHistory()

	const minute = " --since 2026-12-24T00:00Z --until 2026-12-24T00:01Z"
	sh.expect("report"+minute, 0, "0 exceeded")
	rows, err := csv.NewReader(strings.NewReader(sh.expect("history --step 1m -o csv"+minute, 0))).ReadAll()
	if err != nil || len(rows) < 2 {
		t.Fatalf("the rows are %q: %v", rows, err)
	}
	high, _ := strconv.Atoi(rows[1][3])
	limit, _ := strconv.Atoi(rows[1][4])
	openbug.Expect(t, "a row pairs its highest draw with its lowest limit", high > limit, "the row has %d W beside a limit of %d W", high, limit)
}

// The floors are over half of the draw, so one source of the pair draws less now than it would at the floors with the other lost.
func TestFlexSaysWhatARedundantSourceCanShed(t *testing.T) {
	sh := newShell(t)
	cluster := apitest.StartScenario(t, `{"duration_s": 3600, "site": {"cap_w": 80000, "nodes": 4, "accelerators_per_node": 4, "node_base_w": 8000, "feeders": 2},
		"jobs": [{"name": "steady", "count": 4, "accelerators": 4, "compute_w": 1500, "exchange_w": 1400}]}`, 1)
	t.Setenv("SPLAY_CONFIG", filepath.Join(cluster.Dir, client.ProfileFile))
	wiring := `{limits: [{name: ups-a, hard: 100kW}, {name: ups-b, hard: 100kW}], survive: [ups-a, ups-b],
		racks: [{name: r1, nodes: "node-[0-1]", node_peak: 20kW, hard: 90kW, cords: [ups-a, ups-b]},
			{name: r2, feeder: 1, nodes: "node-[2-3]", node_peak: 20kW, hard: 90kW, cords: [ups-a, ups-b]}]}`
	path := filepath.Join(t.TempDir(), "wiring.yaml")
	if err := os.WriteFile(path, []byte(wiring), 0o600); err != nil {
		t.Fatal(err)
	}
	sh.expect("wiring apply "+path, 0)
	shedsNothing := func(limit string) bool {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline) && !t.Failed(); time.Sleep(100 * time.Millisecond) {
			if strings.Contains(sh.expect("flex -o json --on "+limit, 0), "draw_w") {
				break
			}
		}
		return strings.Contains(strings.Join(strings.Fields(sh.expect("flex --on "+limit, 0)), " "), "1s 0 W")
	}
	if shedsNothing("r1") {
		t.Fatal("the rack can shed nothing")
	}
	openbug.ExpectAtTimes(t, "flex takes a figure from after a loss off the draw before it", shedsNothing("ups-a"), "the source is said to shed 0 W")
}
