//go:build nvml

package e2e

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"splay/internal/daemon/nvml/nvmltest"
)

// drawsAbout waits until the node is said to draw within 2% of some watts.
func (s *cardSite) drawsAbout(watts float64) {
	s.Helper()
	s.eventually(fmt.Sprintf("the node draws about %.0f W", watts), func() bool {
		var listed struct {
			Grants []struct {
				DrawW float64 `json:"draw_w"`
			}
		}
		check(json.Unmarshal([]byte(s.run("grants -o json")), &listed))
		return math.Abs(listed.Grants[0].DrawW/watts-1) < 0.02
	})
}

func (s *cardSite) eachCard(set func(*nvmltest.Card)) {
	for i := range s.Cards {
		set(&s.Cards[i])
	}
}

func TestStandInCardsThatIdleOverTheirLowestLimitAreCountedAsTheyDraw(t *testing.T) {
	s := newCardSite(t)
	s.eachCard(func(c *nvmltest.Card) { c.LeastW.Store(305) })
	s.write("low.yaml", s.config+"  base_w: 2500\n  floor_w: 229\n")
	if output, code := s.try("agent --config low.yaml"); code != 2 || !strings.Contains(output, "hardware.floor_w: 229 W does not cover") {
		t.Errorf("with a floor under the idle draw: exit code %d\n%s", code, output)
	}
	s.startAgent()
	s.eventually("the floor covers the idle draw", func() bool { return s.limits(0, 310, 310) })
	s.drawsAbout(2500 + 8*305)

	// Cards that are cooler at the next start keep the floor that is reserved.
	s.agent.stop()
	s.eachCard(func(c *nvmltest.Card) { c.LeastW.Store(250) })
	s.startAgent()
	s.logs("agent is up")
	s.drawsAbout(2500 + 8*250)
	if !s.limits(0, 310, 310) {
		t.Error("the floor has moved")
	}

	s.Cards[5].LeastW.Store(450)
	s.drawsAbout(2500 + 7*250 + 450)
	s.shows("nodes", "accelerator 5 out of service")

	before, begun := s.Cards[0].Calls.Load(), time.Now()
	time.Sleep(2 * time.Second)
	if rate := float64(s.Cards[0].Calls.Load()-before) / time.Since(begun).Seconds(); rate > 30 {
		t.Errorf("an idle card gets %.0f calls a second", rate)
	}
}

func TestAMeasuredFloorOutlastsTheLossOfItsRecord(t *testing.T) {
	s := newCardSite(t)
	s.eachCard(func(c *nvmltest.Card) { c.LeastW.Store(305) })
	s.startAgent()
	s.agent.stop()
	s.write("n1/idle.json", "")
	s.startAgent()
	s.logs("agent is up")
	s.eventually("the floor stands", func() bool { return s.limits(0, 310, 310) })

	// With nothing left of the directory, the floor on the cards must not pass for a limit of the site's.
	s.agent.stop()
	s.run("nodes remove n1 --powered-off")
	check(os.RemoveAll(filepath.Join(s.dir, "n1")))
	s.startAgent()
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })
}

func TestAFailedStandInCardStaysOutOfServiceUntilItIsReset(t *testing.T) {
	s := newCardSite(t)
	for _, old := range []int{1, 2} {
		s.Cards[old].Recovery.Store(nvmltest.NoRecovery)
	}
	s.startAgent()
	s.Cards[0].Recovery.Store(1)
	s.Cards[0].XID.Store(149) // a failed NVLink, on Blackwell
	s.Cards[1].XID.Store(149) // the same, from a driver that cannot tell how bad it is
	s.Cards[2].XID.Store(48)
	s.Cards[3].XID.Store(145) // one that the link has got over
	s.Cards[4].Recovery.Store(2)
	s.shows("nodes", "accelerator 0 1 2 4 out of service")
	s.logs("accelerator=4 needs=.a reboot")
	s.agent.stop()

	s.Cards[7].MIG.Store(1) // which shows that the list is the new agent's
	s.startAgent()
	s.shows("nodes", "accelerator 0 1 2 4 7 out of service")
	s.Cards[4].Recovery.Store(0)
	s.shows("nodes", "accelerator 0 1 2 7 out of service")
	s.agent.stop()

	s.Cards[0].Reset()
	s.Cards[2].Reset()
	s.startAgent()
	s.shows("nodes", "accelerator 1 7 out of service")
}

func TestALimitFromTheBMCOfAStandInCardIsNamed(t *testing.T) {
	s := newCardSite(t)
	s.Cards[6].BMCW.Store(350)
	s.startAgent()
	defer s.busy()()
	s.logs("out of band.*accelerator=6 enforced=.350 W")
	s.shows("nodes", "holds accelerator 6 to 350 W")
	s.shows("describe 1", "holds its accelerator 6 on node n1 to 350 W")
	s.Cards[6].BMCW.Store(0)
	s.logs("raised or lifted.*accelerator=6")
	s.eventually("its end is shown", func() bool { return !strings.Contains(s.run("nodes")+s.run("describe 1"), "out of band") })
	if named := strings.Count(s.agent.output(), "holds an accelerator under"); named != 1 {
		t.Errorf("%d limits were named", named)
	}
}

func TestStandInCardsWithSlowWritesAreWrittenSideBySide(t *testing.T) {
	s := newCardSite(t)
	s.eachCard(func(c *nvmltest.Card) { c.WriteMS.Store(45) })
	output := s.run("calibrate --data-dir n1 --cycles 2 -- sh -c", fmt.Sprintf("trap 'rm %s' TERM; touch %[1]s; sleep 300 & wait", s.Load))
	_, section, _ := strings.Cut(output, "hardware:\n")
	if !strings.Contains(section, "parallel_writes: true") {
		t.Fatalf("it printed\n%s", output)
	}
	s.write("agent.yaml", s.config+"  base_w: 2500\n"+section)
	s.startAgent()
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })
	if strings.Contains(s.agent.output(), "writing every limit takes longer") {
		t.Error("the writes went in turn")
	}
}
