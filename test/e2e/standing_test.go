package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// awaitStanding waits until a controller's metrics count so many standing nodes.
func (sh shell) awaitStanding(address string, nodes int) {
	sh.Helper()
	sh.eventually(fmt.Sprint(nodes, " nodes stand"), func() bool {
		return strings.Contains(string(sh.scrape(address)), fmt.Sprintf("\nsplay_nodes_standing %d\n", nodes))
	})
}

// withStanding has a controller let the nodes of any sealed site stand, from its next start.
func (sh shell) withStanding(config string) {
	sh.write(config, strings.Replace(string(must(os.ReadFile(filepath.Join(sh.dir, config)))), "{", "{stand_from_nodes: 1, ", 1))
}

func TestAStandingNodeAnswersCalls(t *testing.T) {
	s := newSingle(t)
	s.shows("status", "0 running") // so that it can be stopped
	s.withStanding("c.yaml")
	s.found("found --swing 1MW --cap 50kW")
	s.token("enrol", "enrol")
	s.agent("n")
	s.shows("nodes", "ready")
	s.run("swing seal on")
	s.run("submit --gpus 4 --work 1h")
	s.awaitStanding(s.address, 1)

	// A read waits 400 ms for a node, so heartbeats alone would leave most of them stale.
	fresh := 0
	s.eventually("ten reads in a row are fresh", func() bool {
		fresh++
		if strings.Contains(s.run("grants"), "stale") {
			fresh = 0
		}
		return fresh == 10
	})
	if !regexp.MustCompile(`\nsplay_lease_calls_total [1-9]`).Match(s.scrape(s.address)) {
		t.Error("no call was made")
	}
	s.run("submit --gpus 1 --wait -- true")
	s.run("cap set 12kW")
	s.awaitStanding(s.address, 1)
}

// The agents of both releases stand, under controllers that are upgraded meanwhile.
func TestUpgradeToStandingNodes(t *testing.T) {
	s := newMixedSite(t, 3, 0)
	s.step("upgrade half of the agents", func() { s.startAgents(s.next, 1, 2, 3) })
	for id := 1; id <= 3; id++ {
		s.withStanding(fmt.Sprint("c", id, ".yaml"))
		s.step(fmt.Sprint("upgrade ", id), func() { s.startController(s.next, id) })
	}
	s.requireFormat(6)
	s.stopLoad()
	s.run("swing set 1MW")
	s.run("swing seal on")
	s.awaitStanding(s.address(1), mixedNodes)
	s.run("submit --gpus 1 --wait -- true")
	s.startAgents(s.next, 4, 5, 6)
	s.awaitStanding(s.address(1), mixedNodes)
	s.shows("status", "7 running, 0 queued")
}
