//go:build linux

package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSimulatorCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{
		"ok.json": `{"duration_s": 5, "site": {"cap_w": 12000, "nodes": 2, "accelerators_per_node": 4},
			"jobs": [{"name": "a", "count": 4, "accelerators": 2, "start": "locked"}]}`,
		"bad.json": `{"duration": 5}`,
	} {
		if err := os.WriteFile(name, []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	const plain = "jobs.csv power.csv summary.json"
	for _, c := range []struct {
		line  string
		code  int
		says  string
		files string // in the directory afterwards
	}{
		{"sim bad.json --out out", 2, "bad.json: duration: unknown field", ""},
		{"sim none.json --out out", 2, "none.json: no such file", ""},
		{"sim ok.json", 2, "--out: required", ""},
		{"sim --out out", 2, "one scenario file", ""},
		{"sim ok.json --out ok.json", 2, "not a directory", ""},
		{"sim ok.json --out out --policy fast", 2, `--policy: "fast" is not one of splay, uncapped`, ""},
		{"compare ok.json --out out --seeds 0", 2, "--seeds: must be from 1", ""},
		{"sweep ok.json --out out --values=-1", 2, "--values", ""},
		{"sweep ok.json --out out --values NaN", 2, "--values", ""},
		{"sim ok.json --out out --record-grants --seed 7", 0, "seed 7", "attempts.csv grants.csv " + plain},
		{"sim ok.json --out out --policy uncapped", 1, "cap    BROKEN", "attempts.csv " + plain},
		{"compare ok.json --out out --policies static", 0, "bounds on goodput", "attempts.csv coherence.svg draw.svg jobs.csv power.csv results.csv static summary.json tradeoff.svg"},
	} {
		var said strings.Builder
		code := Run(t.Context(), strings.Fields(c.line), nil, &said, &said)
		files, _ := filepath.Glob("out/*")
		listed := strings.ReplaceAll(strings.Join(files, " "), "out/", "")
		if code != c.code || !strings.Contains(said.String(), c.says) || listed != c.files {
			t.Errorf("splay %s: exit %d, files %q, and said\n%s", c.line, code, listed, &said)
		}
	}
}

func TestTwoRunsDoNotShareADirectory(t *testing.T) {
	const path = "../../scenarios/small.json"
	first := scenarioFlags{out: t.TempDir()}
	if _, err := first.load(simCommand(), path); err != nil {
		t.Fatal(err)
	}
	sh, second := newShell(t), "sim --policy static "+path+" --out "+first.out
	sh.expect(second, exitBadInput, "another run is writing")
	first.release()
	sh.expect(second, 0)
}
