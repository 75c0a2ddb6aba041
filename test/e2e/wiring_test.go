package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"splay/internal/lab/record"
)

// A busy machine may make an order late or a lease lapse, which the judge calls a breach. It may never put a limit over its cap.
func TestRealProcessesKeepEveryLevelOfAWiring(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", `{"duration_s": 9,
		"site": {"cap_w": 64000, "nodes": 8, "accelerators_per_node": 4, "feeders": 2, "wiring": [
			{"name": "feed", "nodes": 8, "hard_w": 42000}, {"name": "row", "nodes": 4, "hard_w": 22000},
			{"name": "rack", "nodes": 2, "hard_w": 11500}, {"name": "shelf", "nodes": 1, "hard_w": 6200}]},
		"jobs": [{"name": "j", "count": 14, "accelerators": 2, "period_s": [1, 2]}],
		"events": [{"at_s": 3, "do": "move_node", "node": 0, "limit": "rack-1"}, {"at_s": 4, "do": "kill", "target": "leader", "for_s": 1},
			{"at_s": 6, "do": "set_limit", "limit": "rack-3", "cap_w": 9000}]}`)
	output, _ := sh.try("bench s.json --out run --allocators 3")
	t.Log(output)
	var summary record.Summary
	data, err := os.ReadFile(filepath.Join(sh.dir, "run", "summary.json"))
	if err == nil {
		err = json.Unmarshal(data, &summary)
	}
	if err != nil {
		t.Fatal(err)
	}
	verdict := summary.Promises[0]
	if !strings.Contains(verdict.Evidence, "of a shelf's") || slices.ContainsFunc(verdict.Breaches, func(breach string) bool { return strings.Contains(breach, "grants over") }) {
		t.Errorf("%+v", verdict)
	}
}
