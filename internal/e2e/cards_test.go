//go:build nvml

package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/nvml/nvmltest"
)

// cardSite is one controller, and one node whose cards are a stand-in driver's.
type cardSite struct {
	shell
	nvmltest.Driver
	controller, agent *daemon
}

func newCardSite(t *testing.T) *cardSite {
	t.Helper()
	s := &cardSite{Driver: nvmltest.Install(t), shell: newShell(t)}
	address := fmt.Sprint("127.0.0.1:", freePort(t))
	s.run("init splay --controllers " + address)
	s.write("controller.yaml", fmt.Sprintf(`{credentials: splay, id: 1, data_dir: c1, listen: %q, peers: {1: %[1]q}}`, address))
	s.run("controller found --cap 20kW --config controller.yaml")
	s.controller = s.start("controller --config controller.yaml")
	s.shows("status", "20 kW")
	s.write("enrol.token", regexp.MustCompile(`splay1\.\S+`).FindString(s.run("token create nodes --role enrol")))
	s.write("base.yaml", fmt.Sprintf(`{controllers: ["%s"], ca_file: splay/ca.pem, token_file: enrol.token, name: n1, data_dir: n1,
listen: "127.0.0.1:%d", hook: "@%s", same_user: true, hardware: {base_w: 2500}}`, address, freePort(t), filepath.Base(filepath.Dir(s.dir))))
	return s
}

func (s *cardSite) startAgent() {
	s.agent = s.start("agent --config base.yaml")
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
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })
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
