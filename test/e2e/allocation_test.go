//go:build nvml

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/daemon/guardd"
	"splay/internal/daemon/pidlock"
)

// stays fails the test unless every card's limit is in a range for a while.
func (s *cardSite) stays(what string, low, high uint32) {
	s.Helper()
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		if !s.limits(0, low, high) {
			s.Fatalf("%s, the first card's limit is %d mW", what, s.Cards[0].LimitMW.Load())
		}
	}
}

func TestStandInCardsKeepTheirAllocationThroughAnOutageAndRestartsOfTheAgent(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	defer s.busy()()
	s.run("cap outage 6700W") // which leaves each card 500 W
	s.matches("grants -o json", `"allocation_w":\s*6[67]\d\d`)
	s.eventually("the limits are raised", func() bool { return s.limits(0, 550, 700) })

	check(s.controller.cmd.Process.Signal(syscall.SIGSTOP))
	defer func() { _ = s.controller.cmd.Process.Signal(syscall.SIGCONT) }()
	s.eventually("the node is on its allocation", func() bool { return s.limits(0, 480, 500) })
	guard := func() int { return must(guardd.PID(filepath.Join(s.dir, "n1"))) }
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		_ = s.agent.end(signal)
		s.stays("with no agent", 480, 500)
		s.run("floor --unless-allocated --config agent.yaml")
		last := guard()
		s.agent = s.start("agent --config agent.yaml")
		// An agent that is killed before it has a guard leaves no allocation, however slowly it has started.
		s.eventually("the new agent has a guard", func() bool {
			s.stays("under a new agent", 480, 500)
			return !slices.Contains([]int{0, last}, guard())
		})
		s.run("floor --unless-allocated --config agent.yaml") // as from a supervisor that looked while there was no agent
		s.stays("after a late splay floor", 480, 500)
	}

	check(s.controller.cmd.Process.Signal(syscall.SIGCONT))
	s.eventually("the node borrows again", func() bool { return s.limits(0, 550, 700) })
	if log := s.agent.output(); strings.Contains(log, "out of service") {
		t.Errorf("the last agent took sound cards for bad ones:\n%s", log)
	}
}

func TestAnAgentThatInheritsOnStandInCardsFloorsThemWhenARestoreDisownsIt(t *testing.T) {
	s := newCardSite(t)
	s.run("backup saved")
	s.startAgent()
	s.busy()
	s.matches("grants -o json", `"allocation_w":\s*8380`)
	s.eventually("the limits are raised", func() bool { return s.limits(0, 550, 700) })
	s.agent.stop()
	s.controller.stop()
	check(os.RemoveAll(filepath.Join(s.dir, "c1")))
	s.run("controller restore saved --config controller.yaml")
	s.controller = s.start("controller --config controller.yaml")
	s.agent = s.start("agent --config agent.yaml")
	s.logs("stopping every task")
	s.eventually("the cards are floored", func() bool { return s.limits(0, 229, 229) })
}

func TestAnAgentWithNoCredentialFloorsItsStandInCardsBeforeItIsAnswered(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	s.busy()
	s.matches("grants -o json", `"allocation_w":\s*8380`)
	s.eventually("the limits are raised", func() bool { return s.limits(0, 550, 700) })
	s.agent.stop()
	s.controller.stop()
	check(os.Remove(filepath.Join(s.dir, "n1", "node.json")))
	s.agent = s.start("agent --config agent.yaml")
	s.eventually("the cards are floored", func() bool { return s.limits(0, 200, 229) })
	for _, pid := range s.supervisors() { // Its warden then ends the task, which no agent will.
		check(syscall.Kill(pid, syscall.SIGKILL))
	}
}

func TestStandInCardsKeepNoLoanWhenTheGuardDiesAsItLowersThem(t *testing.T) {
	s := newCardSite(t)
	dir := filepath.Join(s.dir, "n1")
	backstop := func() int { return must(pidlock.Holder(filepath.Join(dir, "backstop.lock"))) }
	s.startAgent()
	s.eventually("the guard has a backstop", func() bool { return backstop() != 0 })
	defer s.busy()()
	s.run("cap outage 6700W") // which leaves each card 500 W
	s.matches("grants -o json", `"allocation_w":\s*6[67]\d\d`)
	s.eventually("the node borrows", func() bool { return s.limits(0, 550, 700) })
	pids := []int{backstop(), must(guardd.PID(dir))}
	for i := range s.Cards {
		s.Cards[i].WriteMS.Store(40)
	}
	check(s.agent.cmd.Process.Kill())
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end) && s.limits(0, 550, 700); {
		time.Sleep(time.Millisecond) // until the first card is lowered
	}
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGKILL) // the backstop ends by itself once the limits are down
	}
	_ = s.agent.cmd.Wait()
	s.eventually("the cards are within the allocation", func() bool { return s.limits(0, 200, 500) })
	for i := range s.Cards {
		s.Cards[i].WriteMS.Store(0)
	}
	s.startAgent()
}

func TestStandInCardsKeepTheirAllocationWhenABorrowingAgentCrashes(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	defer s.busy()()
	s.run("cap outage 6700W") // which leaves each card 500 W
	s.matches("grants -o json", `"allocation_w":\s*6[67]\d\d`)
	s.eventually("the node borrows", func() bool { return s.limits(0, 550, 700) })
	dir := filepath.Join(s.dir, "n1")
	check(s.agent.cmd.Process.Kill())
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
		if _, err := os.Stat(filepath.Join(dir, "allocation.json")); err == nil {
			break
		}
	}
	if !guardd.Allocated(dir) || !guardd.WithinAllocation(dir) {
		t.Error("a node would be floored while its guard is lowering the limits")
	}
	_ = s.agent.cmd.Wait()
	s.eventually("the node is on its allocation", func() bool { return s.limits(0, 480, 500) })
	s.startAgent()
}
