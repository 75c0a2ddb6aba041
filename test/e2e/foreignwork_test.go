//go:build nvml

package e2e

import (
	"os"
	"strings"
	"testing"
)

func TestAnAgentWithNoModeLeavesBusyStandInCardsAlone(t *testing.T) {
	s := newCardSite(t)
	// refused also runs what systemd runs before the agent and after it.
	refused := func(mode, why string) {
		t.Helper()
		s.write("agent.yaml", mode+s.config+"  base_w: 2500\n")
		for _, line := range []string{"floor", "agent", "floor --unless-allocated"} {
			if output, code := s.try(line + " --config agent.yaml"); code != 2 || !strings.Contains(output, why) || !s.limits(0, 700, 700) {
				t.Errorf("with %q, splay %s exits with %d, and leaves a limit of %d mW:\n%s", mode, line, code, s.Cards[3].LimitMW.Load(), output)
			}
		}
	}
	s.Cards[3].WantsW.Store(650)
	refused("", "accelerators [3] are busy")
	refused("mode:\n", "mode: has no value")
	s.Cards[3].WantsW.Store(70)
	s.Cards[5].PID.Store(uint32(os.Getpid()))
	refused("", "accelerators [5] are busy")

	s.write("agent.yaml", "mode: schedule\n"+s.config+"  base_w: 2500\n")
	s.startAgent()
	s.eventually("the work is held at the floor", func() bool { return s.limits(0, 200, 230) })
	s.agent.stop()
	s.write("agent.yaml", s.config+"  base_w: 2500\n")
	s.startAgent()
	s.run("submit --wait --gpus 1 -- true")
}
