package cli

import (
	"io"
	"strings"
	"testing"
	"time"
)

// The site's four jobs have 4 accelerators each, and its nodes have floors of 4.8 kW.
const siteWiring = `hard: 70kW
limits:
  - name: feed
    hard: 66kW
    limits:
      - name: row-a
        feeder: 0
        hard: 34kW
        limits:
          - name: rack-1
            hard: 33kW
            nodes: node-[0-1],spare
          - {name: rack-2, hard: 17kW}
      - {name: row-b, feeder: 1, hard: 34kW, nodes: node-2}
`

// shows runs a line until it prints a text.
func (sh shell) shows(line, text string) {
	sh.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(strings.Join(strings.Fields(sh.expect(line, 0)), " "), text); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			sh.expect(line, 0, text)
			return
		}
	}
}

// orders runs an order, and again if a slow machine leaves it stored but not yet in force.
func (sh shell) orders(line, text string) {
	sh.Helper()
	for tries := 0; tries < 20 && Run(sh.Context(), strings.Fields(line), strings.NewReader(sh.stdin), io.Discard, io.Discard) == exitUnknown; tries++ {
	}
	sh.expect(line, 0, text)
}

func TestAnOperatorDescribesTheWiring(t *testing.T) {
	sh, _ := shellOnSite(t)
	sh.expect("wiring", 0, "no named limits")
	file := func(old, next string) string { return strings.Replace(siteWiring, old, next, 1) }
	sh.stdin = file("33kW", "33kVA")
	sh.expect("wiring apply -", exitBadInput, `standard input: line 11: hard: "33kVA" is not power`)
	sh.stdin = file("33kW", "9kW")
	sh.expect("wiring apply -", exitFailed, `line 10: limit "rack-1": the cap would be below the nodes' floors`)
	sh.stdin = siteWiring
	sh.expect("wiring apply - --dry-run", 0, "added: feed, row-a, rack-1, rack-2, row-b", "not enrolled: spare", "not listed: node-3", "nothing was changed")
	sh.expect("wiring", 0, "no named limits")
	sh.orders("wiring apply - --reason survey", "5 limits, in force")
	sh.expect("wiring", 0, "hard limit is 70 kW", "rack-1 0 2 9.6 kW", "does not list 1 of")
	if shown := sh.expect("wiring row-a --levels 1", 0, "row-a"); strings.Contains(shown, "rack") || strings.Contains(shown, "row-b") {
		t.Errorf("one level of row-a is:\n%s", shown)
	}
	sh.expect("wiring rack-9", exitFailed, `no limit named "rack-9"`)

	sh.expect("cap set 71kW", exitFailed, "over its hard limit of 70 kW")
	sh.expect("cap set 34kW --limit rack-1", exitFailed, "over its hard limit of 33 kW")
	sh.orders("cap set 12kW --limit rack-1", "rack-1 cap: 12 kW, in force")
	sh.shows("status", "binding: rack-1")
	sh.shows("wiring --binding", "12 kW 33 kW none binding")
	sh.shows("jobs", "rack-1 is at its cap of 12 kW")
	sh.orders("cap set none --limit rack-1", "its hard limit, in force")
	sh.orders("cap set 12kW --limit row-b", "in force")
	sh.shows("jobs", "row-b is at its cap of 12 kW")
	sh.shows("status", "a named limit")

	sh.stdin = strings.Replace(file("node-[0-1]", "node-0"), "17kW}", "17kW, nodes: node-1}", 1)
	sh.expect("wiring apply - --dry-run", 0, "Nodes moved: node-1")
	sh.orders("wiring apply -", "in force")
	sh.expect("cap history", 0, "(new wiring) 64 kW 64 kW survey", "rack-1 none 12 kW")
	sh.stdin = "limits: []"
	sh.expect("wiring apply -", 0, "removed: feed", "0 limits, in force")
}
