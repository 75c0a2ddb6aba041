//go:build nvml

package e2e

import (
	"fmt"
	"testing"
)

func TestStandInCardsGetTheirPresetBackFromCalibrationAndFromTheAgent(t *testing.T) {
	s := newCardSite(t)
	own := [3]uint32{1, 30, 10_000}
	set := func(to [3]uint32) {
		for i := range s.Cards {
			card := &s.Cards[i]
			card.SmoothingLife.Store(100)
			card.Preset.Store(to[0])
			card.FloorPercent.Store(to[1])
			card.HysteresisMS.Store(to[2])
		}
	}
	expectOwn := func(after string) {
		t.Helper()
		card := &s.Cards[7]
		if got := [3]uint32{card.Preset.Load(), card.FloorPercent.Load(), card.HysteresisMS.Load()}; got != own {
			t.Errorf("after %s a card has %v, and had %v", after, got, own)
		}
	}
	set(own)
	s.run("calibrate --data-dir n1 --cycles 2 -- sh -c", fmt.Sprintf("trap 'rm %s' TERM; touch %[1]s; sleep 300 & wait", s.Load))
	expectOwn("calibration")

	s.startAgent()
	s.eventually("the guard is up", func() bool { return s.limits(0, 229, 229) })
	s.agent.stop()
	set([3]uint32{4, 50, 0}) // as ballast leaves them
	s.run("unlimit --config agent.yaml")
	expectOwn("splay unlimit")
}
