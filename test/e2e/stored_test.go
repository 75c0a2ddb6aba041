//go:build nvml

package e2e

import (
	"testing"
	"time"
)

func TestAStoredRecordOfFlooredStandInCardsKeepsTheCap(t *testing.T) {
	s := newCardSite(t)
	s.write("agent.yaml", s.config+"  base_w: 2500\n")
	s.startAgent()
	s.run("cap set 6600W")
	for i := range 4 {
		s.Cards[i].Lost.Store(1)
	}
	s.shows("nodes", "accelerator 0 1 2 3 out of service")
	time.Sleep(time.Second)
	s.agent.stop()
	s.startAgent()
	s.run("submit --wait --gpus 4 -- true")
	t.Log("after a plain stop and start, the job has run")

	// Each card is reset with no reload of the driver, and fails again.
	s.agent.stop()
	for i := range 4 {
		s.Cards[i].LimitMW.Store(700_000)
	}
	s.startAgent()
	s.run("submit --gpus 4 -- sleep 20")
	for i := range 4 {
		s.Cards[4+i].WantsW.Store(700)
	}
	time.Sleep(8 * time.Second)
	watts := uint32(2500)
	for i := range s.Cards {
		watts += s.Cards[i].LimitMW.Load() / 1000
	}
	s.run("cancel 2")
	if watts > 6600 {
		t.Errorf("the base and the limits come to %d W under a cap of 6600 W", watts)
	}
}
