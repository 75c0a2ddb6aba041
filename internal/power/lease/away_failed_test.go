package lease

import (
	"testing"

	"splay/internal/base/site"
)

// One of three nodes is silent with an allocation of 3 kW, and another has a card that is stuck 1.5 kW over its floor.
func TestACutNeedsRoomForFailedCardsAndSilentAllocationsTogether(t *testing.T) {
	for cut, holds := range map[site.Watts]bool{6000: false, 7499: false, 7500: true} {
		page := Feeder{
			Cap: cut, InForce: 12000, Floors: 3000, Reserved: 3000, Share: 3000, Charge: 3000,
			Failed: 1500, Highest: Whole, Basis: 9000, Away: 3000,
		}
		book := Book{Cap: cut, InForce: 12000, CoversExactly: true, Allotting: true, Feeders: []Feeder{page}}
		book.settle()
		if feeder := &book.Feeders[0]; (book.Kept() == cut) != holds || (book.KeptBy(feeder) == cut) != holds {
			t.Errorf("after a cut to %v, the site keeps %v and the feeder %v", cut, book.Kept(), book.KeptBy(feeder))
		}
	}
}
