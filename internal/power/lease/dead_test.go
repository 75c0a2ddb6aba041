package lease

import (
	"testing"

	"splay/internal/base/site"
)

// The charges fit each of these cuts already, so no recount holds it back.
func TestACutThatNeedsNoRecountWaitsForRoomBesideDeadNodes(t *testing.T) {
	var b Book
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	expect := func(when string, onSite, onFeeder site.Watts) {
		t.Helper()
		if got, own := b.Bound().Kept(), b.FeederBound(0).Kept(); got != onSite || own != onFeeder {
			t.Errorf("%s, caps of %v and %v are confirmed, and not %v and %v", when, got, own, onSite, onFeeder)
		}
	}
	order := func(onSite, onFeeder site.Watts) {
		t.Helper()
		must(b.SetCap(onSite, site.Surge{}))
		must(b.SetFeederCap(0, onFeeder, site.Surge{}))
	}
	notes := func(onSite, onFeeder site.Watts) {
		t.Helper()
		must(b.Apply(Change{Step: NoteSiteRoom, Share: onSite}))
		must(b.Apply(Change{Step: NoteFeederRoom, Share: onFeeder}))
	}
	order(9000, 8000)
	notes(9000, 8000)
	order(7000, 6000)
	expect("before the nodes give way", 9000, 8000)
	notes(7000, 6000)
	expect("once they have", 7000, 6000)
	order(9500, 8500)
	order(7000, 6000)
	expect("after a raise and the same cut", 9500, 8500)
	notes(0, 0)
	expect("with no dead node", 7000, 6000)
}

func TestNodesThatMayOnlyBeLateAreNotedOnlyForACut(t *testing.T) {
	const inForce = 1000
	for name, c := range map[string]struct {
		deaths             Deaths
		cap, noted, wanted site.Watts
	}{
		"late":                 {Deaths{Few: true}, inForce, 0, 0},
		"late during a cut":    {Deaths{Few: true}, 800, 0, inForce},
		"dead":                 {Deaths{Few: true, Due: true}, inForce, 0, inForce},
		"late to a new leader": {Deaths{Few: true}, inForce, inForce, inForce},
	} {
		var watch roomWatch
		book := Book{Cap: c.cap, InForce: inForce}
		got := c.noted
		if watts, due := watch.next(1, book.Bound(), inForce, inForce, c.noted, c.deaths); due {
			got = watts
		}
		if got != c.wanted {
			t.Errorf("%s: %v is noted, and not %v", name, got, c.wanted)
		}
	}
}
