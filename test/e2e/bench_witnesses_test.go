package e2e

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
)

// The giant has all nodes but one. Two lose the controllers for longer than a job with no witnesses would be left alone. Then two are
// paused for longer than a term, but not for long enough to be given up.
const witnessed = `{
  "duration_s": 36,
  "site": {"cap_w": 96000, "nodes": 12, "accelerators_per_node": 4},
  "jobs": [{"name": "giant", "count": 1, "accelerators": 44, "retries": 2, "spares": 1, "submit_s": 5}],
  "events": [
    {"at_s": 10, "do": "isolate", "target": "nodes:2", "for_s": 10},
    {"at_s": 24, "do": "pause", "target": "nodes:2", "for_s": 6}
  ]
}`

func TestPlayedTasksOfPackedAgentsHaveWitnessesAndDeadlines(t *testing.T) {
	sh := newShell(t)
	sh.write("s.json", witnessed)
	t.Log(sh.run("bench s.json --out run --agents-per-process 3 --credentials keys --machines " + startPlants(sh)))
	file, err := os.Open(filepath.Join(sh.dir, "run", "attempts.csv"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil || len(rows) < 3 {
		t.Fatalf("the paused agent's task was to end at its deadline, and the job to start again: %v in %v", err, rows)
	}
	ended, err := strconv.ParseFloat(rows[1][slices.Index(rows[0], "ended_s")], 64)
	if err != nil || ended < 24 {
		t.Errorf("the first attempt was to last until the pause: %v in %v", err, rows)
	}
}
