//go:build nvml

package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"splay/internal/daemon/guardd"
	"splay/internal/daemon/nvml/nvmltest"
	"splay/internal/daemon/pidlock"
)

// These tests are of cards that could be left at full power with no agent to lower them.

func (s *cardSite) setLimits(watts uint32) {
	for i := range s.Cards {
		s.Cards[i].LimitMW.Store(1000 * watts)
	}
}

func TestAMistakeInTheFileDoesNotDecideWhetherStandInCardsAreFloored(t *testing.T) {
	s := &cardSite{Driver: nvmltest.Install(t), shell: newShell(t)}
	for text, floored := range map[string]bool{
		"mode: adopt # was shadow\nbogus: 1":     true,
		"name: shadow-01\nbogus: 1":              true,
		"# mode: shadow\nhardware:\n\tbase_w: 1": true,
		"mode: adpot":                            true,
		"mode: shadow\nmode: adopt":              true,
		"mode: shadow\nbogus: 1":                 false,
		"mode: shadow\nhardware:\n\tbase_w: 1":   false,
	} {
		s.setLimits(470)
		s.write("agent.yaml", "data_dir: n1\n"+text)
		if output := s.run("floor --config agent.yaml"); s.limits(0, 200, 200) != floored || !strings.Contains(output, "mistake") {
			t.Errorf("with %q, want floored to be %t:\n%s", text, floored, output)
		}
		if s.run("unlimit --config agent.yaml"); !s.limits(0, 470, 470) {
			t.Errorf("with %q, the limits were not put back", text)
		}
		check(os.RemoveAll(filepath.Join(s.dir, "n1")))
	}
}

func TestStandInCardsAreFlooredWhenAgentAndGuardDieTogether(t *testing.T) {
	s := newCardSite(t)
	dir := filepath.Join(s.dir, "n1")
	backstop := func() int { return must(pidlock.Holder(filepath.Join(dir, "backstop.lock"))) }
	s.startAgent()
	defer s.busy()()
	// A backstop that dies is replaced.
	s.eventually("the guard has a backstop", func() bool { return backstop() != 0 })
	first := backstop()
	check(syscall.Kill(first, syscall.SIGKILL))
	s.eventually("it has another", func() bool { pid := backstop(); return pid != 0 && pid != first })
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })

	// Neither may live to see the other die.
	guard := must(guardd.PID(dir))
	check(syscall.Kill(guard, syscall.SIGSTOP))
	_ = s.agent.end(syscall.SIGKILL)
	check(syscall.Kill(guard, syscall.SIGKILL))
	// The controllers cannot know whether anything has floored them.
	const proviso = "provided that the silent nodes keep to their allocations"
	if said, code := s.try("cap set 5kW"); code == 0 {
		t.Errorf("a cut under a silent node's allocation is said to be in force:\n%s", said)
	}
	if said := s.run("cap set 15kW") + s.run("status"); strings.Count(said, proviso) != 2 {
		t.Errorf("a cut is said to be in force on a silent node:\n%s", said)
	}
	// The job's supervisor then finds the node unattended, and sets the cards' lowest limit.
	s.logs(`its backstop has set them limits="\[(229 W ?){8}\]"`)
	s.eventually("the cards are floored", func() bool { return s.limits(0, 200, 229) })
	s.startAgent()
	s.eventually("the cap needs no proviso", func() bool { return !strings.Contains(s.run("status"), proviso) })
}

func TestCtrlZOnAnAgentDoesNotStopTheGuardOfItsStandInCards(t *testing.T) {
	s := newCardSite(t)
	cmd := s.command(context.Background(), "agent --config agent.yaml")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // as a shell starts it
	s.agent = s.launch(cmd)
	s.shows("nodes", "ready")
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })
	check(syscall.Kill(-cmd.Process.Pid, syscall.SIGTSTP))
	defer func() { _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGCONT) }()
	s.eventually("the cards are floored", func() bool { return s.limits(0, 229, 229) })
}

func TestCalibratePutsStandInCardsBackHoweverItEnds(t *testing.T) {
	s := &cardSite{Driver: nvmltest.Install(t), shell: newShell(t)}
	load := fmt.Sprintf("trap 'rm %s; kill $!' TERM; touch %[1]s; sleep 300 & wait", s.Load)
	loaded := func() bool { _, err := os.Stat(s.Load); return err == nil }
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGTSTP, syscall.SIGKILL} {
		s.setLimits(300)
		calibrate := s.launch(s.command(t.Context(), "calibrate --data-dir n1 --cycles 1 -- sh -c", load))
		s.eventually("the load runs at the peak", func() bool { return loaded() && s.limits(0, 700, 700) })
		_ = calibrate.end(signal)
		s.eventually(fmt.Sprint("all is as before after ", signal), func() bool { return !loaded() && s.limits(0, 300, 300) })
	}
}

func TestStandInCardsAreFlooredWhateverBecomesOfTheLog(t *testing.T) {
	for name, spoil := range map[string]func(read, write *os.File){
		"closed": func(read, _ *os.File) { check(read.Close()) },
		"stalled": func(_, write *os.File) {
			go func() { _, _ = write.Write(make([]byte, 1<<22)) }()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCardSite(t)
			read, write, err := os.Pipe()
			check(err)
			defer func() { _, _ = read.Close(), write.Close() }()
			agent := s.command(t.Context(), "agent --config agent.yaml")
			agent.Stderr = write
			check(agent.Start())
			defer func() { _ = agent.Process.Signal(syscall.SIGTERM); _ = agent.Wait() }()
			s.shows("nodes", "ready")
			defer s.busy()()
			s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })

			spoil(read, write)
			s.Cards[0].Lost.Store(1) // which both the agent and the guard log
			s.shows("nodes", "accelerator 0 out of service")
			check(s.controller.cmd.Process.Signal(syscall.SIGSTOP))
			defer func() { check(s.controller.cmd.Process.Signal(syscall.SIGCONT)) }()
			s.eventually("the other cards are floored", func() bool { return s.limits(1, 229, 229) })
		})
	}
}

func TestACrashBesideStandInCardsIsNotTakenForABadConfiguration(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	s.eventually("the guard has a backstop", func() bool { return must(pidlock.Holder(filepath.Join(s.dir, "n1", "backstop.lock"))) != 0 })
	for _, d := range []*daemon{s.agent, s.controller} {
		if _ = d.end(syscall.SIGABRT); d.cmd.ProcessState.ExitCode() == 2 {
			t.Errorf("%v exited with 2", d.cmd.Args[1:])
		}
	}
	check(guardd.End(filepath.Join(s.dir, "n1")))
}

func TestStandInCardsAreFlooredWhenAgentAndGuardFreezeTogether(t *testing.T) {
	s := newCardSite(t)
	dir := filepath.Join(s.dir, "n1")
	s.startAgent()
	s.eventually("the guard has a backstop", func() bool { return must(pidlock.Holder(filepath.Join(dir, "backstop.lock"))) != 0 })
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })
	for _, pid := range []int{s.agent.cmd.Process.Pid, must(guardd.PID(dir))} {
		check(syscall.Kill(pid, syscall.SIGSTOP))
		defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
	}
	s.eventually("the cards are floored", func() bool { return s.limits(0, 229, 229) })
}

func TestCalibratePutsStandInCardsBackBesideOneThatHangs(t *testing.T) {
	s := &cardSite{Driver: nvmltest.Install(t), shell: newShell(t)}
	s.setLimits(300)
	load := fmt.Sprintf("trap 'rm %s; kill $!' TERM; touch %[1]s; sleep 300 & wait", s.Load)
	calibrate := s.launch(s.command(t.Context(), "calibrate --data-dir n1 -- sh -c", load))
	s.eventually("the load runs at the peak", func() bool { _, err := os.Stat(s.Load); return err == nil && s.limits(0, 700, 700) })
	s.Cards[0].Hung.Store(1)
	defer s.Cards[0].Hung.Store(0)
	check(calibrate.cmd.Process.Signal(syscall.SIGTERM))
	s.eventually("the others are as before", func() bool { return s.limits(1, 300, 300) })
}

func TestAGuardOfStandInCardsDoesNotOutliveBothItsAgentAndItsDirectory(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	s.eventually("the guard is up", func() bool { return must(pidlock.Holder(filepath.Join(s.dir, "n1", "backstop.lock"))) != 0 })
	_ = s.agent.end(syscall.SIGKILL)
	check(os.RemoveAll(filepath.Join(s.dir, "n1")))
	s.eventually("no guard is left", func() bool { return !strings.Contains(strings.Join(s.processes(), ""), "splay guard") })
}

func TestStandInCardsAreFlooredWhenAllOfANodesProcessesDieTogether(t *testing.T) {
	s := newCardSite(t)
	dir := filepath.Join(s.dir, "n1")
	backstop := func() int { return must(pidlock.Holder(filepath.Join(dir, "backstop.lock"))) }
	s.startAgent()
	s.eventually("the guard has a backstop", func() bool { return backstop() != 0 })
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })
	pids := []int{backstop(), must(guardd.PID(dir)), s.agent.cmd.Process.Pid}
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, pid := range pids {
			check(syscall.Kill(pid, signal))
		}
	}
	_ = s.agent.cmd.Wait()
	s.eventually("the cards are floored", func() bool { return s.limits(0, 200, 229) })
	s.startAgent()
	s.eventually("the limits are raised again", func() bool { return s.limits(0, 500, 700) })
}
