package lease

import (
	"testing"

	"splay/internal/base/mono"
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

// The cut is in force. Then a node of the second feeder falls silent with an allocation of 1.5 kW, and cards of the first fail.
func TestACapIsNotKeptBesideFailedCardsAndAnotherFeedersSilentNode(t *testing.T) {
	page := Feeder{Floors: 1000, Reserved: 1000, Share: 1500, Charge: 1500, Part: Whole / 2, Highest: Whole / 2, Basis: 3000}
	book := &Book{Cap: 5000, InForce: 5000, CoversExactly: true, Allotting: true, Feeders: []Feeder{page, page}}
	var steward Steward
	now := mono.Time(1)
	for _, c := range []struct{ silent, stopped, kept site.Watts }{{3000, 0, 6500}, {0, 0, 5000}, {3000, 3000, 5000}} {
		for range 3 {
			now = now.Add(repropose)
			for _, change := range steward.noteAll(now, book, []Load{{Failed: 3000}, {Silent: c.silent, Stopped: c.stopped}}) {
				if err := book.Apply(change); err != nil {
					t.Fatal(err)
				}
			}
		}
		if book.Kept() != c.kept {
			t.Errorf("with %+v, the site keeps %v", c, book.Kept())
		}
	}
}
