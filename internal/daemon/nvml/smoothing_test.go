//go:build nvml

package nvml

import (
	"math/rand/v2"
	"testing"

	"splay/internal/base/site"
	"splay/internal/daemon/nvml/nvmltest"
)

// searchSmoothing has a run of processes, any of which may be killed between two writes, use the power floor of a card
// whose driver and whose own smoothing are drawn at random. The site's smoothing is never touched while it is on,
// a floor that is on always has its hold time and stays on as it changes, and in the end the card is as it was.
func searchSmoothing(t *testing.T, cards *[8]nvmltest.Card, reopen func(Ballast) Node) {
	const slot = 4
	card := &cards[slot]
	state := func() [6]uint32 {
		return [...]uint32{card.Smoothing.Load(), card.Preset.Load(), card.FloorPercent.Load(), card.RampUp.Load(), card.RampDown.Load(), card.HysteresisMS.Load()}
	}
	defer func() {
		card.Smoothing.Store(0)
		card.Renumbered.Store(0)
		card.RampsInWatts.Store(0)
	}()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		card.SmoothingLife.Store(100)
		card.Renumbered.Store(random.Uint32N(2))
		card.RampsInWatts.Store(random.Uint32N(2))
		card.Smoothing.Store(random.Uint32N(2))
		card.Preset.Store(random.Uint32N(5))
		card.FloorPercent.Store(random.Uint32N(90))
		card.RampUp.Store(1000 * (1 + random.Uint32N(1000)))
		card.RampDown.Store(1000 * (1 + random.Uint32N(1000)))
		card.HysteresisMS.Store(random.Uint32N(10_000))
		own := state()
		sitesOn := own[0] == 1

		preset, err := reopen("").Preset(slot)
		if err != nil || (preset == nil) != sitesOn || state() != own {
			t.Fatalf("seed %d: a look at %v gave %v, %v, and left %v", seed, own, preset, err, state())
		}
		n := reopen(PowerFloor).(*node)
		for range 40 {
			if random.IntN(10) == 0 {
				n = reopen(PowerFloor).(*node)
			}
			watts := [...]site.Watts{0, 350, 350, 350, 350, 350, 350, 350, 420, 420}[random.IntN(10)]
			stood := state()[0] == 1
			unfinished, err := n.StepLeast(slot, watts)
			now := state()
			switch on := now[0] == 1; {
			case sitesOn && (now != own || (err == nil) != (watts == 0)):
				t.Fatalf("seed %d: the site's %v became %v: %v", seed, own, now, err)
			case stood && watts > 0 && !on:
				t.Fatalf("seed %d: a floor was switched off on its way to %v", seed, watts)
			case !sitesOn && (err != nil || !unfinished && on != (watts > 0) || on && now[5] != holdMS):
				t.Fatalf("seed %d: a least draw of %v left %v: %v", seed, watts, now, err)
			}
		}
		if preset != nil {
			must(t, reopen("").SetPreset(slot, *preset))
		}
		if state() != own {
			t.Fatalf("seed %d: it had %v, and has %v", seed, own, state())
		}
	}
}
