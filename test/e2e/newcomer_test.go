//go:build nvml

package e2e

import (
	"fmt"
	"strings"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/daemon/nvml/nvmltest"
)

func TestANodeThatDoesNotFitBesideAFailedAcceleratorIsRefused(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 600, 700) })
	s.Cards[0].Lost.Store(1)
	defer s.Cards[0].Lost.Store(0)
	s.shows("nodes", "accelerator 0 out of service")
	s.try("cap set 8900W") // two floors of 4,424 W, and 52 W more

	seeds, _, _ := strings.Cut(s.config, "\n")
	s.write("n2.yaml", fmt.Sprintf("%s\nca_file: splay/ca.pem\ntoken_file: enrol.token\nname: n2\ndata_dir: n2\nmode: adopt\nhook: '@%s-n2'\nsimulate: true\n"+
		"hardware: {base_w: 2500, floor_w: 229, overshoot: 0.05}", seeds, s.hookPrefix()))
	second := s.start("agent --config n2.yaml")
	s.eventually("it is refused", func() bool { return strings.Contains(second.output(), "failed accelerators hold") })
	if _ = second.end(0); strings.Contains(s.run("nodes"), "n2") {
		t.Error("the node is still listed")
	}
	if code := second.cmd.ProcessState.ExitCode(); code != 2 {
		t.Errorf("it exited with %d, after which its unit starts it again: %s", code, second.output())
	}
}

func TestANodeOfStandInCardsIsKnownAndAwaitedWhileItCalibrates(t *testing.T) {
	s := newCardSite(t)
	s.write("agent.yaml", s.config+"  base_w: 2500\n  model: Q100\n")
	s.startAgent()
	s.Cards[7].XID.Store(48)
	s.shows("nodes", "accelerator 7 out of service")
	s.agent.stop()
	unchanged := func() {
		t.Helper()
		if nodes := s.run("nodes -o json"); !strings.Contains(nodes, "SHADOW") || !strings.Contains(nodes, "Q100") || !strings.Contains(nodes, "accelerator 7 out") {
			t.Errorf("want it in the shadow, with its model and its bad card:\n%s", nodes)
		}
	}
	s.try("calibrate --data-dir n1 -- false")
	unchanged()
	s.run("submit --gpus 4 --model Q100 -- true")
	s.startAgent()
	s.run("wait 1")
	s.Cards[7].XID.Store(48)
	s.shows("nodes", "accelerator 7 out of service")
	s.agent.stop()
	s.run("unlimit --config agent.yaml")
	unchanged()
	s.refuses("submit --gpus 4 -- true", "only 0 take jobs")
}

func TestANodeThatEntersTheShadowBesideFailedAcceleratorsIsAnswered(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	seeds, _, _ := strings.Cut(s.config, "\n")
	start := func(mode string) *daemon {
		s.write("n2.yaml", fmt.Sprintf("%s\nca_file: splay/ca.pem\ntoken_file: enrol.token\nname: n2\ndata_dir: n2\nmode: %s\nhook: '@%s-n2'\nsimulate: true\n"+
			"hardware: {gpus: 1, base_w: 100, idle_w: 50, floor_w: 200, peak_w: 1000, overshoot: 0.05}", seeds, mode, s.hookPrefix()))
		return s.start("agent --config n2.yaml")
	}
	second := start("adopt")
	s.eventually("it is heard", func() bool { return strings.Count(s.run("nodes -o json"), "NODE_STATE_READY") == 2 })
	second.stop()
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 600, 700) })
	s.Cards[0].Lost.Store(1)
	defer s.Cards[0].Lost.Store(0)
	s.shows("nodes", "accelerator 0 out of service")
	s.try("cap set 5625W") // a floor of 4,424 W, a peak of 1,150 W, and 51 W more

	second = start("shadow")
	s.eventually("it is refused", func() bool { return strings.Contains(second.output(), "start this agent again") })
	if _ = second.end(0); strings.Contains(s.run("nodes -o json"), "SHADOW") {
		t.Error("the node is still listed in the shadow")
	}
	if code := second.cmd.ProcessState.ExitCode(); code != 2 || !strings.Contains(second.output(), "failed accelerators hold") {
		t.Errorf("it exited with %d: %s", code, second.output())
	}
}

func TestACalibrationThatIsRefusedBesideFailedStandInCardsReservesNothing(t *testing.T) {
	nvmltest.Install(t)
	f := newFleet(t, 2, "adopt", 2*baseW+1924+5880+100) // one node's floor, the other's peak, and 100 W more
	f.agents["n1"].stop()
	f.agents["n2"].stop()
	f.cards["n2"][0].Lost.Store(1) // a new agent charges it at its peak
	f.startAgent("n2", "adopt")
	f.shows("nodes", "accelerator 0 out of service")
	f.matches("grants n2", "confirmed")
	floors := must(f.GetSite(t.Context(), &pb.GetSiteRequest{})).GetFloorsW()

	calibration := f.on("n1", "calibrate --config n1.yaml -- false")
	if _ = calibration.end(0); !strings.Contains(calibration.output(), "did not reserve its peak") {
		t.Fatalf("it said: %s", calibration.output())
	}
	if after := must(f.GetSite(t.Context(), &pb.GetSiteRequest{})).GetFloorsW(); after != floors {
		t.Errorf("the floors were %v W, and are %v W", floors, after)
	}
}
