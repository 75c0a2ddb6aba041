//go:build nvml

package e2e

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"splay/internal/daemon/guardd"
)

func TestACutWaitsUntilComputingStandInCardsAreSeenToObeyIt(t *testing.T) {
	s := newCardSite(t)
	// With these sensors, the cards are not found out until the recount could have ended.
	s.write("agent.yaml", s.config+"  base_w: 2500\n  sensor_average_ms: 1000\n")
	s.startAgent()
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 600, 700) })
	for i := range s.Cards {
		s.Cards[i].Deaf.Store(1)
	}
	if said, code := s.try("cap set 6kW --timeout 2s"); code == 0 {
		t.Errorf("the node draws 7.7 kW:\n%s", said)
	}
	for i := range s.Cards {
		s.Cards[i].Deaf.Store(0)
	}
}

// The cap has room for a job on the four sound cards, but not beside the peaks of the other four.
func TestStandInCardsThatFailedAtTheirFloorsCountSoAfterARestart(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	s.run("cap set 6600W")
	for i := range 4 {
		s.Cards[i].Lost.Store(1)
	}
	s.shows("nodes", "accelerator 0 1 2 3 out of service")
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGKILL} {
		_ = s.agent.end(signal)
		s.try("floor --unless-allocated --config agent.yaml") // as the unit does; it names the lost cards
		s.startAgent()
		s.run("submit --wait --gpus 4 -- true")
	}
	guard := must(guardd.PID(filepath.Join(s.dir, "n1")))
	check(syscall.Kill(guard, syscall.SIGKILL))
	s.eventually("another guard is up", func() bool { return !slices.Contains([]int{0, guard}, must(guardd.PID(filepath.Join(s.dir, "n1")))) })
	time.Sleep(1500 * time.Millisecond) // in which the controller would learn that the cards are no longer known to be floored
	s.run("submit --gpus 4 -- true")
	s.shows("describe 3", "done")

	// A stop leaves the cards free to be reset, so they may have failed again at their full limits.
	s.agent.stop()
	s.startAgent()
	s.logs("accelerator fails")
	s.run("submit --gpus 4 -- true")
	s.shows("describe 4", "kept for accelerators that are out of service")
}
