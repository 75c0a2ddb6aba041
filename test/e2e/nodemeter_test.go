package e2e

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// The nodes draw 3.6 kW less than their stated bases, so with no meters the site could not draw over 18.4 kW for long.
const metered = `{
  "duration_s": 20,
  "site": {"cap_w": 22000, "nodes": 4, "accelerators_per_node": 8, "node_base_w": 3000, "controllers": 1, "swing_w": 1e6,
    "surge": {"ratio": 1.3, "seconds": 5}, "node_meter": {"every_ms": 400, "lag_ms": 100, "error": 0.03}},
  "accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70},
  "actual": {"base_w": [1200, 1900], "loss": 0.06},
  "jobs": [{"name": "train", "count": 16, "accelerators": 2, "period_s": [0.7, 1.3], "exchange_w": 300}],
  "events": [{"at_s": 16, "do": "freeze_meter", "target": "nodes:2"}]
}`

func TestBenchSpendsTheBaseThatRedfishShowsUnusedAndKeepsItsRating(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.write("s.json", metered)
	t.Log(sh.run("bench s.json --out run")) // It fails if the rating is passed.
	rows := must(csv.NewReader(strings.NewReader(string(must(os.ReadFile(filepath.Join(sh.dir, "run", "power.csv")))))).ReadAll())
	meanW := 0.0
	for _, row := range rows[121:171] {
		meanW += must(strconv.ParseFloat(row[slices.Index(rows[0], "draw_w")], 64)) / 50
	}
	t.Logf("from 12 s to 17 s the site drew %.0f W", meanW)
	if meanW < 18_900 {
		t.Error("that leaves the unused base unspent")
	}
}
