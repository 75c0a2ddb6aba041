//go:build nvml

package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"splay/internal/daemon/guardd"
	"splay/internal/daemon/pidlock"
	"splay/internal/power/lease"
)

// sealedCardSite has one node whose cards each draw 650 W, and may swing by 800 W in 5 s.
// With -release, its first agent is of that release, which must have been built with NVML.
func sealedCardSite(t *testing.T) *cardSite {
	s := newCardSite(t)
	for i := range s.Cards {
		s.Cards[i].SmoothingLife.Store(100)
	}
	s.run("calibrate --data-dir n1 --cycles 2 -- sh -c", fmt.Sprintf("trap 'rm %s' TERM; touch %[1]s; sleep 300 & wait", s.Load))
	s.write("agent.yaml", s.config+"  base_w: 2500\n  ballast: true\n")
	s.run("swing set 1MW")
	first := s.command(context.Background(), "agent --config agent.yaml")
	if *release != "" {
		first.Path = *release
	}
	s.agent = s.launch(first)
	s.shows("nodes", "ready")
	ready := time.Now()
	s.busy()
	t.Cleanup(func() {
		for _, pid := range s.supervisors() { // Its warden then ends the task.
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		_ = s.agent.end(syscall.SIGTERM)
		_ = guardd.End(filepath.Join(s.dir, "n1"))
	})
	s.eventually("the limits are raised", func() bool { return s.limits(0, 650, 700) })
	s.run("swing limit 5s 800W")
	s.eventually("the node keeps to a corridor", func() bool {
		var low, high float64
		_, shown, _ := strings.Cut(s.run("swing"), "Corridor")
		_, err := fmt.Sscanf(strings.TrimLeft(shown, ": "), "%f kW to %f kW", &low, &high)
		return err == nil && high-low <= 0.8 && s.limits(0, 600, 700)
	})
	// An agent that has started from the floor keeps no watts as its lease ends, until any pledge of an earlier agent must be over.
	time.Sleep(time.Until(ready.Add(lease.LongestPledge + 2*lease.Term)))
	return s
}

// watchLowest follows the first card until the function that it returns is called. That returns the card's lowest limit, and whether it lost its least draw.
func (s *cardSite) watchLowest() func() (limitW uint32, unballasted bool) {
	card := &s.Cards[0]
	lowest, lost := card.LimitMW.Load(), false
	ctx, stop := context.WithCancel(s.Context())
	var watching sync.WaitGroup
	watching.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			lowest = min(lowest, card.LimitMW.Load())
			lost = lost || card.Smoothing.Load() == 0 || card.FloorPercent.Load() == 0
		}
	})
	return func() (uint32, bool) {
		stop()
		watching.Wait()
		return lowest / 1000, lost
	}
}

func TestSealedStandInCardsKeepTheirSettingsAsEveryDaemonRestarts(t *testing.T) {
	s := sealedCardSite(t)
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGTERM, syscall.SIGKILL} {
		seen := s.watchLowest()
		s.controller.stop()
		_ = s.agent.end(signal)
		s.agent = s.start("agent --config agent.yaml")
		s.controller = s.start("controller --config controller.yaml")
		s.shows("swing", "Corridor")
		s.shows("nodes", "ready")
		time.Sleep(3 * time.Second) // for the new agent to go wrong in
		if limit, unballasted := seen(); limit < 550 || unballasted {
			t.Fatalf("after %v the limit fell to %d W; the least draw went out: %v", signal, limit, unballasted)
		}
	}
}

// curtailSealed orders each card down to about 400 W by a ramp, stops the controller, and returns when the ramp ends.
func (s *cardSite) curtailSealed(notice string) (by time.Time) {
	by = time.Now().Add(must(time.ParseDuration(notice)))
	s.run("curtail to 6kW --ramp 30s --in " + notice)
	s.eventually("the node keeps the schedule", func() bool {
		kept, _ := os.ReadFile(filepath.Join(s.dir, "n1", "meters.json"))
		return strings.Contains(string(kept), `"Others"`)
	})
	s.controller.stop()
	return by
}

func TestSealedStandInCardsFollowARampWithNoControllerAsTheirAgentStopsAndStarts(t *testing.T) {
	s := sealedCardSite(t)
	by := s.curtailSealed("40s")
	// The line falls by under 10 W a second for each card, so no limit may be much under this.
	line := func() uint32 { return 380 + uint32(220*min(max(time.Until(by).Seconds()-3, 0)/30, 1)) }
	follows := func(what string, until uint32) {
		s.eventually(fmt.Sprintf("%s, the limits come to %d W", what, until), func() bool {
			if least := line() - 30; !s.limits(0, least, 700) || s.Cards[0].Smoothing.Load() == 0 {
				t.Fatalf("%s, the limit is %d mW where the line is over %d W, or the least draw is out", what, s.Cards[0].LimitMW.Load(), least)
			}
			return s.limits(0, 0, until)
		})
	}
	s.agent.stop()
	follows("with no agent", 570)
	s.agent = s.start("agent --config agent.yaml")
	follows("under a new agent", 500)
	s.agent.stop()
	follows("with no agent again", 437)
	s.eventually("the guard has stopped by itself", func() bool { return must(guardd.PID(filepath.Join(s.dir, "n1"))) == 0 })
	s.stays("at the ramp's end", 380, 437)
}

func TestSealedStandInCardsAreFlooredIfTheirGuardDiesBeforeARampHasEnded(t *testing.T) {
	s := sealedCardSite(t)
	s.curtailSealed("5m")
	dir := filepath.Join(s.dir, "n1")
	s.eventually("the guard has a backstop", func() bool { return must(pidlock.Holder(filepath.Join(dir, "backstop.lock"))) != 0 })
	s.agent.stop()
	s.stays("with no agent", 550, 700)
	check(syscall.Kill(must(guardd.PID(dir)), syscall.SIGKILL))
	s.eventually("the cards are floored", func() bool { return s.limits(0, 200, 229) })
	if guardd.WithinAllocation(dir) {
		t.Error("splay floor would spare a node that no guard takes down the ramp")
	}
}
