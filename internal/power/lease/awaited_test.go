package lease

import (
	"testing"

	"splay/internal/base/site"
)

// The steps are those of a site whose first cap is still unconfirmed, for one node's unseen accelerators, as that cap is cut.
func TestAKeeperKnowsOfACutWhileAFirstCapWaits(t *testing.T) {
	first := Unseen{Watts: 4400, Site: NoCap, Own: NoCap}
	var cut site.Watts
	for _, step := range []struct {
		name         string
		cap, inForce site.Watts
		note         Unseen
		want         site.Watts
	}{
		{"the first cap waits", 25_000, 25_000, first, 0},
		{"a cut is ordered", 24_000, 25_000, first, 1000},
		{"the grants fit it", 24_000, 24_000, first, 1000},
		{"the accelerators are seen", 24_000, 24_000, Unseen{}, 0},
		{"a later cut waits", 23_500, 23_500, Unseen{Watts: 4400, Site: 24_000, Own: NoCap}, 500},
		{"part of that is taken back", 23_750, 23_750, Unseen{Watts: 4400, Site: 24_000, Own: NoCap}, 250},
	} {
		book := Book{Cap: step.cap, InForce: step.inForce, Feeders: []Feeder{{Floors: 21_600, Unseen: step.note}}}
		if cut = book.AwaitedCut(0, cut); cut != step.want {
			t.Errorf("%s: the cut is %v, want %v", step.name, cut, step.want)
		}
	}
}
