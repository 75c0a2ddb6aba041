package e2e

import (
	"strings"
	"testing"
)

func TestAnOperatorWiresASiteAndItsBuildingReports(t *testing.T) {
	s := newSingle(t)
	s.token("enrol", "enrol")
	s.token("building", "facility")
	s.run("swing set 10MW")
	s.agent("n1")
	s.agent("n2")
	s.eventually("both nodes are ready", func() bool { return strings.Count(s.run("nodes"), "ready") == 2 })
	s.run("submit --gpus 16 --work 600s")

	const file = `limits:
  - {name: ups-a, hard: 18kW, overload: 1.5x60s, other: 1kW, meter: 10s}
  - {name: ups-b, hard: 18kW, overload: 1.5x60s}
racks:
  - {name: r1, nodes: "n[1-2]", node_peak: 16kW, cords: [ups-a, ups-b]}
survive: [ups-a, ups-b]`
	s.write("wiring.yaml", strings.Replace(file, "ups-b, hard: 18kW", "ups-b, hard: 9kW", 1))
	s.refuses("wiring apply wiring.yaml", `wiring.yaml: line 3: limit "ups-b" can carry 9 kW, and its nodes' floors and other load come to 9.6 kW with ups-a lost`)
	s.write("wiring.yaml", file)
	s.run("wiring apply wiring.yaml")
	s.shows("status", `held back by limit "ups-a"`)
	s.shows("jobs", `slowed by limit "ups-a"`)
	s.shows("wiring", "for want of a report")

	s.run("wiring report --sound ups-a,ups-b --token-file building.token")
	s.run("wiring meter ups-a=9.87kW --token-file building.token")
	s.shows("wiring", "which leases may use")
	s.shows("wiring", "9.87 kW")
	s.shows("wiring what-if", "holds, within its overload")
	t.Log("\n", s.run("wiring"), s.run("wiring what-if"), s.run("status"))

	s.run("wiring report --down ups-b --token-file building.token")
	s.shows("wiring", "not used while anything is down")
	s.refuses("wiring cap ups-a 12kW --token-file building.token", "may not call")
	s.run("wiring cap ups-a 12kW")
	s.shows("wiring --under ups-a", "12 kW (lowered from 18 kW)")
}
