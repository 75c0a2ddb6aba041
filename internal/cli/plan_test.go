//go:build linux

package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"splay/internal/lab/plan"
)

func TestPlanningFromFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	var panel strings.Builder
	panel.WriteString(`"Time","n1 - GPU 0","n1 - GPU 1"`)
	for i := range 40 {
		fmt.Fprintf(&panel, "\r\n%d,%d W,%[2]d W", 1741996800+30*i, 170+500*min(i%4, 1)+i%7)
	}
	for name, text := range map[string]string{
		"site.json": `{"duration_s": 5, "site": {"cap_w": 24000, "nodes": 4, "accelerators_per_node": 4}, "jobs": [{"name": "a", "count": 8, "accelerators": 2}]}`,
		"bad.json":  `{"duration": 5}`,
		"none.json": `{"status":"success","data":{"resultType":"matrix","result":[]}}`,
		"panel.csv": panel.String(),
	} {
		if err := os.WriteFile(name, []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	sh := newShell(t)
	for line, text := range map[string]string{
		"":                                     "name a scenario",
		"bad.json":                             "duration: unknown field",
		"none.json --cap 1MW":                  "found no series",
		"site.json --cap 1kW":                  "under the nameplate of one node",
		"site.json --slowdown 5":               "with the sign",
		"site.json --limit 100W":               "take from 600 W to 2 kW",
		"site.json --base 1kW":                 "only for logs",
		"panel.csv":                            "--cap: required",
		"panel.csv --cap 9kW --peak 9kW":       "no load to plan for",
		"panel.csv --cap 9kW --usual-base 2kW": "more than the base",
		"- - --cap 9kW":                        "given twice",
		"panel.csv --cap 9kW --peak 9kW --peak 700W": "its peak of 9 kW",
		"panel.csv --cap 9kW --floor 900":            "floor_w",
		"panel.csv --cap 9kW --measured 650W=50%":    "and not 50.0%",
		"panel.csv --cap 9kW --trial 500W=nothing":   "no file matches",
		"panel.csv --cap 9kW --trial 500W=p*.csv":    "quick enough",
	} {
		sh.expect("plan "+line, exitBadInput, text)
	}

	sh.expect("plan site.json --limit 1.5kW --plot plan.svg --save built.json", 0, "nameplate 12 +0%", "your limit (1.5 kW)", "yes, within the rating")
	sh.expect("plan site.json --slowdown 50% --surge none", 0, "least-level")
	sh.expect("sim built.json --out run", 0, "goodput 0.9")
	if svg, _ := os.ReadFile("plan.svg"); !strings.Contains(string(svg), "splay, rated") {
		t.Errorf("the plot is %q", svg)
	}

	var p plan.Plan
	text := sh.expect("plan panel.csv --cap 9kW --surge none -o json", 0, "give --base", "only a guess", "no rhythm and no swing", "rated 700 W")
	if err := json.Unmarshal([]byte(text), &p); err != nil {
		t.Fatal(err)
	}
	if o := p.Option(plan.Splay); len(o.Outcomes) != 2 || o.Fewest < 8 || o.Outcomes[0].SwingW != nil || p.Option(plan.SplayRated) != nil {
		t.Error(text)
	}
}

func TestPlanningARunningCluster(t *testing.T) {
	sh, site := shellOnSite(t)
	site.KeepHistory()
	sh.expect("plan shadow", exitBadInput, "--cap: required")
	sh.expect("plan shadow --cap 17kW --surge none --measured 1.5kW=95%", 0,
		"nameplate 8 +0%", "that were seen (32)", "keeps 50.0% of them busy", "4 of the 4 nodes are not in the shadow")
}
