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
