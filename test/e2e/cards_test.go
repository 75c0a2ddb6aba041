//go:build nvml

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/daemon/nvml/nvmltest"
)

// cardSite is one controller, and one node whose cards are a stand-in driver's.
type cardSite struct {
	shell
	nvmltest.Driver
	controller, agent *daemon
	config            string // the agent's, up to the fields of hardware
}

func newCardSite(t *testing.T) *cardSite {
	t.Helper()
	s := &cardSite{Driver: nvmltest.Install(t), shell: newShell(t)}
	var address string
	address, s.controller = s.startController("20kW")
	s.config = fmt.Sprintf("controllers: [%q]\nca_file: splay/ca.pem\ntoken_file: enrol.token\nname: n1\ndata_dir: n1\n"+
		"listen: 127.0.0.1:%d\nhook: '@%s'\nsame_user: true\nrun_without: [cgroup]\nhardware:\n", address, freePort(t), filepath.Base(filepath.Dir(s.dir)))
	s.write("agent.yaml", s.config+"  base_w: 2500\n")
	return s
}

func (s *cardSite) startAgent() {
	s.agent = s.start("agent --config agent.yaml")
	s.shows("nodes", "ready")
}

// limits reports whether every card from first on has a limit in a range.
func (s *cardSite) limits(first int, low, high uint32) bool {
	for i := first; i < len(s.Cards); i++ {
		if watts := s.Cards[i].LimitMW.Load() / 1000; watts < low || watts > high {
			return false
		}
	}
	return true
}

// busy runs a job that wants 650 W of every card, until end is called.
func (s *cardSite) busy() (end func()) {
	s.run("submit --gpus 8 -- sleep 300")
	for i := range s.Cards {
		s.Cards[i].WantsW.Store(650)
	}
	return func() {
		s.run("cancel 1")
		s.try("wait 1")
	}
}

func (s *cardSite) logs(text string) {
	s.Helper()
	s.eventually("the agent logs "+text, func() bool { return regexp.MustCompile(text).MatchString(s.agent.output()) })
}

func TestAHungStandInCardHoldsUpNoOther(t *testing.T) {
	s := newCardSite(t)
	for i := range s.Cards {
		s.Cards[i].WriteMS.Store(10)
	}
	s.startAgent()
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })

	s.Cards[0].Hung.Store(1)
	_ = s.controller.cmd.Process.Signal(syscall.SIGSTOP)
	cut := time.Now()
	for !s.limits(1, 229, 229) && time.Since(cut) < patience {
		time.Sleep(time.Millisecond)
	}
	t.Logf("the other seven were given their floor %v after the cut", time.Since(cut))
	floored := s.limits(1, 229, 229)
	_ = s.controller.cmd.Process.Signal(syscall.SIGCONT)
	if !floored {
		t.Fatal("the other seven were not floored")
	}
	s.logs("hangs.*accelerator=0")
	s.shows("nodes", "accelerator 0 out of service")
	s.eventually("the others are raised again", func() bool { return s.limits(1, 300, 700) })

	s.Cards[0].Hung.Store(0)
	s.logs("back in service.*accelerator=0")
	s.Cards[3].LimitMW.Store(210_000)
	s.logs("somebody else.*accelerator=3")
	if strings.Contains(s.agent.output(), "the guard has gone") {
		t.Error("the guard was ended")
	}
}

func TestBadStandInCardsGetNoJob(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	const job = "submit --wait --gpus %d -- printenv CUDA_VISIBLE_DEVICES"
	s.run(fmt.Sprintf(job, 2))
	if given := s.run("logs 1"); given != "0,1\n" {
		t.Errorf("a job on a sound node was given %q", given)
	}
	s.agent.stop()

	s.Cards[0].Lost.Store(1)
	s.Cards[1].MIG.Store(1)
	s.startAgent()
	s.Cards[2].XID.Store(48)
	s.Cards[3].XID.Store(31) // a job's own fault
	s.shows("nodes", "accelerator 0 1 2 out of service")
	s.logs("accelerator=3 xid=31")
	s.run(fmt.Sprintf(job, 5))
	if given := strings.ReplaceAll(s.run("logs 2"), "GPU-00000000-0000-0000-0000-00000000000", "#"); given != "#3,#4,#5,#6,#7\n" {
		t.Errorf("a job beside a lost card was given %q", given)
	}
	s.run("submit --gpus 6 -- true")
	s.shows("describe 3", "have 5 in service")
}

func TestCalibratingStandInCardsTurnsBallastOn(t *testing.T) {
	s := newCardSite(t)
	ballast := func(want bool) {
		s.Helper()
		s.eventually(fmt.Sprint("ballast is ", want), func() bool {
			return regexp.MustCompile(fmt.Sprintf(`"ballast":\s*%t`, want)).MatchString(s.run("nodes -o json"))
		})
	}
	calibrate := "calibrate --data-dir n1 --cycles 2 -- sh -c"
	load := fmt.Sprintf("trap 'rm %s' TERM; touch %[1]s; sleep 300 & wait", s.Load)
	s.startAgent()
	s.eventually("the guard is up", func() bool { return s.limits(0, 229, 229) })
	ballast(false)
	if output, code := s.try(calibrate, load); code != 1 || !strings.Contains(output, "stop the node's agent") {
		t.Errorf("beside an agent: exit code %d\n%s", code, output)
	}
	s.agent.stop()
	if output, code := s.try(calibrate, "exit 3"); code != 1 || !strings.Contains(output, "the load ended") || !s.limits(0, 229, 229) {
		t.Errorf("with a load that fails: exit code %d\n%s", code, output)
	}

	output := s.run(calibrate, load)
	t.Log(output)
	_, section, _ := strings.Cut(output, "hardware:\n")
	if !strings.Contains(output, "Ballast works, by filler kernel") || !s.limits(0, 229, 229) {
		t.Fatal("no ballast, or the limits were not put back")
	}
	// An enrolled node takes the section as it is printed.
	s.write("agent.yaml", s.config+"  base_w: 2500\n"+section)
	s.startAgent()
	ballast(true)
}

func TestANodeOfStandInCardsIsServedAgainOnceACopyOfItsAgentHasGone(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	s.write("copy/node.json", string(must(os.ReadFile(filepath.Join(s.dir, "n1", "node.json")))))
	s.write("copy.yaml", strings.Replace(s.config, "hook: '@", "hook: '@copy", 1)+"  base_w: 2500\n")
	copied := s.start(fmt.Sprint("agent --config copy.yaml --data-dir copy --listen 127.0.0.1:", freePort(t)))
	s.logs("another agent has been started as this node")
	copied.stop()
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })
}

func TestAnAgentOfStandInCardsThatEnrolsAgainEndsATaskThatWasBeingRenewed(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	s.run("submit --gpus 1 --requeue-after 1h -- sh -c", "trap 'sleep 1; exit' TERM; echo began; sleep 300 & wait")
	s.shows("logs 1", "began")
	s.agent.stop()
	check(os.Remove(filepath.Join(s.dir, "n1", "node.json")))
	s.agent = s.start("agent --config agent.yaml --name n2")
	s.logs("agent is up")
}
