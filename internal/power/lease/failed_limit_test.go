package lease

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wiring"
)

// A node's stuck accelerators cost 4 kW, of which its slice has 2.5 kW.
func TestNeighboursPayOnlyOnceForFailedAccelerators(t *testing.T) {
	for kept, want := range map[site.Watts]site.Watts{0: 1000, 3000: 1500, 4000: 2500, 9000: 2500} {
		var limits Limits
		var failed, neighbour Outlet
		slices := []wiring.Slice{{Pool: 1, Firm: 6500, Sound: 6500}}
		limits.Connect(&failed, wiring.Outlet{Slices: slices, Suspect: kept}, 4000, 9000)
		limits.Connect(&neighbour, wiring.Outlet{Slices: slices}, 4000, 9000)
		limits.set(&failed, standing{stage: lasting}, 4000)
		limits.set(&neighbour, standing{stage: lasting}, 0)
		limits.NoteFailed(&failed, 4000)
		if room := limits.Room(1, &neighbour, &Ask{Bounds: Bounds{Promise: Term}}); room != want {
			t.Errorf("with %v kept for them, the neighbour may hold %v, want %v", kept, room, want)
		}
	}
}
