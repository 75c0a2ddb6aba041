//go:build nvml

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestANodeOfStandInCardsChangesItsBaseAndKeepsItsJob(t *testing.T) {
	s := newCardSite(t)
	s.run("cap set 6kW")
	s.run("swing set 1MW")
	s.startAgent()
	defer s.busy()()
	withBase := func(watts int) { s.write("agent.yaml", fmt.Sprintf("%s  base_w: %d\n", s.config, watts)) }
	// Each card may have what the cap leaves beside the base, less the overshoot.
	for _, c := range []struct{ base, limit uint32 }{{1500, 535}, {3500, 297}} {
		s.agent.stop()
		withBase(int(c.base))
		s.startAgent()
		s.eventually(fmt.Sprint("the limits follow a base of ", c.base), func() bool { return s.limits(0, c.limit-50, c.limit+1) })
	}

	s.agent.stop()
	withBase(5000)
	if said, code := s.try("agent --config agent.yaml"); code != 2 || !strings.Contains(said, "cannot have a base of 5 kW") {
		t.Errorf("with a base that the cap has no room for: exit code %d\n%s", code, said)
	}
	withBase(3500)
	s.startAgent()
	s.shows("nodes", "5.424 kW")
	s.shows("jobs", "running")
}

func TestTheMeterAndTheBMCsLimitOfANodeOfStandInCardsAreShown(t *testing.T) {
	s := newCardSite(t)
	meter := filepath.Join(t.TempDir(), "power1_average")
	s.write("agent.yaml", fmt.Sprintf("%s  base_w: 2500\nnode_meter: {hwmon: %s, every_ms: 500, lag_ms: 100, error: 0.03}\n", s.config, meter))
	var watts atomic.Int64
	watts.Store(2000)
	stopped := make(chan struct{})
	t.Cleanup(func() { <-stopped })
	go func() {
		defer close(stopped)
		for i := int64(0); t.Context().Err() == nil; i++ {
			check(os.WriteFile(meter+".new", fmt.Appendln(nil, 1e6*(watts.Load()+i%2)), 0o600))
			check(os.Rename(meter+".new", meter))
			time.Sleep(500 * time.Millisecond)
		}
	}()
	s.Cards[3].BMCW.Store(210)
	s.startAgent()
	s.shows("nodes", "base 2.")
	const unmetered = "no working meter draw beside their accelerators (1 of them)"
	s.eventually("the swing counts the node's base", func() bool { return !strings.Contains(s.run("swing"), unmetered) })
	watts.Store(9000)
	s.shows("nodes", "its meter has read more than base_w and the accelerators explain")
	s.shows("swing", unmetered)
	s.shows("status", "holds accelerators of n1 to 210 W")
}
