package wiringfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestNodesMayBeWrittenInSeveralWays(t *testing.T) {
	want := []string{"r1n08", "r1n09", "r1n10", "r2n08", "r2n09", "r2n10", "spare"}
	for _, nodes := range []string{
		"r[1-2]n[08-10],spare", "r[1-2]n[08-10],\u00a0spare", "r[1,2]n[08, 09-10] spare", `["r[1-2]n[08-10]", spare]`, "\n      - r1n[08-10]\n      - r2n[08-10], spare",
	} {
		wiring, err := parse([]byte("racks:\n  - name: 01\n    nodes: " + nodes + "\n    feeder: 010\n    node_peak: 10.2 kW\n"))
		if err != nil {
			t.Fatal(err)
		}
		if rack := wiring.Racks[0]; !slices.Equal(rack.Listed(), want) || rack.Name != "01" || rack.Feeder != 10 || rack.NodePeak != 10_200 {
			t.Errorf("%q: got %+v", nodes, rack)
		}
	}
}

func TestAWrongFileIsRefusedWithItsLine(t *testing.T) {
	const first = "racks:\n  - {name: a, nodes: 'n[1-4]', node_peak: 9kW}\n  - "
	for text, want := range map[string]string{
		"# none\nracks:\n": "racks: []",
		first + "{name: b, nodes: n4, node_peak: 9kW}":                                              `line 3: rack "b": nodes: "n4" is already in rack "a"`,
		first + "{name: a, nodes: m, node_peak: 9kW}":                                               "line 3: rack \"a\": an earlier rack",
		first + "{name: b, nodes: m}":                                                               "line 3: node_peak: is missing",
		first + "{name: b, nodes: m, node_peak: 9GW}":                                               "not between 1 W and 1 MW",
		first + "{name: b, node_peak: 9kW}":                                                         "nodes: is empty",
		first + "{nodes: m, node_peak: 9kW}":                                                        "name: is empty",
		first + "{name: b, nodes: m, node_peak: 9kW, feeder: ups}":                                  "line 3: feeder",
		first + "{name: b, nodes: m, node_peak: 9kW, limit: 132kW}":                                 "limit",
		first + "{name: b, nodes: 'm[9-1]', node_peak: 9kW}":                                        "must rise",
		first + "{name: b, nodes: 'm{1..4}', node_peak: 9kW}":                                       "neither a name nor a range",
		first + "{name: b, nodes: 'm[1-4', node_peak: 9kW}":                                         "neither a name nor a range",
		first + "{name: b, nodes: '[1-4]', node_peak: 9kW}":                                         "more than digits",
		first + "{name: b, nodes: 'r[0-999]n[0-99999]', node_peak: 9kW}":                            "limit of 250000 nodes",
		first + "{name: b, nodes: 'n[0-99999]" + strings.Repeat("[1]", 9999) + "', node_peak: 9kW}": "limit of 128 bytes",
		first + "{name: b, nodes: '" + strings.Repeat("node,", 1_400_000) + "', node_peak: 9kW}":    "limit of 6144 KiB",
	} {
		if _, err := parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.120q: got %v, want %q", text, err, want)
		}
	}
}

func TestWrongLimitsAreRefusedWithTheirLines(t *testing.T) {
	const first = "racks:\n  - {name: r, nodes: n, node_peak: 9kW, from: a}\nlimits:\n  - {name: a, hard: 9kW}\n  - "
	chain := ""
	for i := range 40 {
		chain += fmt.Sprintf("{name: l%d, from: l%d}\n  - ", i, i+1)
	}
	for text, want := range map[string]string{
		"{name: r}":                                       `line 5: limit "r": an earlier rack or limit`,
		"{name: b, from: c}":                              `line 5: limit "b": from: the wiring has no limit "c"`,
		"{name: b, cords: [a, r]}":                        `line 5: limit "b": cords: "r" is a rack`,
		"{name: b, cords: [a, a]}":                        "named twice",
		"{name: b, cords: {a: 0.5}}":                      "not a whole number",
		"{name: b, cords: [a, b]}":                        "leads back to itself",
		"{name: b, hard: 2500kVA}":                        "line 5: hard:",
		"{name: b, hard: 0}":                              "line 5: hard: must be above 0",
		"{name: b, hard: }":                               "line 5: hard: has no value",
		"{name: b, hard: 1kW, overload: 1.4x1s}":          "too short",
		"{name: b, overload: 1.4x10s}":                    "hard: is missing",
		"{name: b, from: a, other: 10kW}":                 `line 4: limit "a" can carry 9 kW`,
		"{name: b, hard: 1kW, meter: true}":               "line 5: meter: give the most",
		"{name: b, hard: 1kW, meter: 9s, other_least: 1}": "other_least: 1 W is over",
		"{name: b}\nsurvive:\n  - a\n  - [b, c]":          `line 8: survive: the wiring has no limit "c"`,
		chain + "{name: l40}":                             "beneath more than 32 limits",
	} {
		if _, err := parse([]byte(first + text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.120q: got %v, want %q", text, err, want)
		}
	}
}

func BenchmarkTheLargestWiring(b *testing.B) {
	for b.Loop() {
		if _, err := parse([]byte("racks: [{name: all, nodes: 'r[001-400]n[001-500]', node_peak: 9kW}]")); err != nil {
			b.Fatal(err)
		}
	}
}
