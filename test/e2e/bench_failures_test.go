package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"splay/internal/lab/record"
)

// The first job spans both machines, and never reaches a checkpoint. The second is submitted through the API.
const failing = `{
  "duration_s": 24,
  "site": {"cap_w": 48000, "nodes": 6, "accelerators_per_node": 4},
  "jobs": [
    {"name": "giant", "count": 1, "accelerators": 16, "retries": 2, "setup_s": 0.5, "checkpoint_s": 100},
    {"name": "late", "count": 1, "accelerators": 4, "retries": 1, "submit_s": 0}
  ],
  "events": [
    {"at_s": 2, "do": "crash", "group": "giant"},
    {"at_s": 9, "do": "lose_node", "group": "giant", "for_s": 1},
    {"at_s": 17, "do": "crash", "group": "late"},
    {"at_s": 22, "do": "hang", "group": "giant"}
  ]
}`

func TestBenchMeasuresJobsThatFailAcrossMachines(t *testing.T) { benchFailures(t, "") }

// The lost node's agent ends, and starts again, in a process whose other agents run on.
func TestBenchMeasuresJobsThatFailAmongPackedAgents(t *testing.T) {
	benchFailures(t, " --agents-per-process 3 --start-over 100ms")
}

func benchFailures(t *testing.T, flags string) {
	sh := newShell(t)
	sh.write("s.json", failing)
	t.Log(sh.run("bench s.json --out run --credentials keys --machines " + startPlants(sh) + flags))
	data, err := os.ReadFile(filepath.Join(sh.dir, "run", "summary.json"))
	if err != nil {
		t.Fatal(err)
	}
	var summary record.Summary
	if err := json.Unmarshal(data, &summary); err != nil || len(summary.Failures) != 4 {
		t.Fatalf("%v in %s", err, data)
	}
	for i, failure := range summary.Failures {
		if failure.Missed || (failure.RestartS > 0) != (i < 3) {
			t.Errorf("%v", failure)
		}
	}
	// Only the late job's work is kept, and it has a sixth of the site.
	if summary.KeptGoodput <= 0 || summary.KeptGoodput > 1.0/6 || summary.Goodput < summary.KeptGoodput+0.1 {
		t.Errorf("goodput is %v, of which %v is kept", summary.Goodput, summary.KeptGoodput)
	}
}

// startPlants makes the credentials "keys", starts two plants with them, and returns the value of --machines.
func startPlants(sh shell) string {
	sh.run("init keys")
	var machines []string
	for range 2 {
		address := fmt.Sprint("127.0.0.1:", freePort(sh.T))
		plant := sh.start("plant --credentials keys --listen " + address)
		sh.eventually("the plant listens", func() bool { return strings.Contains(plant.output(), "waiting") })
		machines = append(machines, address)
	}
	return strings.Join(machines, ",")
}
