package api

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
)

// Floors of 4 kW and a failed accelerator's 1 kW pass 4.5 kW. A node is turned away for good, so only a cap that lasts may do it.
func TestACurtailmentTurnsNoNewcomerAway(t *testing.T) {
	for _, scope := range []curtail.Scope{{}, curtail.OnFeeder(0)} {
		book, stuck := &lease.Book{Cap: lease.NoCap, InForce: lease.NoCap}, []site.Watts{1000}
		if _, err := book.Enrol(0, 4000); err != nil {
			t.Fatal(err)
		}
		book.Lower(scope, 4500, site.Surge{})
		if held := crowdsOut(book, 0, stuck); held != 0 {
			t.Errorf("a curtailment of %v turns a node away for %v", scope, held)
		}
		book.ForceCap(scope, 4500, site.Surge{})
		if held := crowdsOut(book, 0, stuck); held != 1000 {
			t.Errorf("a cap on %v turns a node away for %v, want 1 kW", scope, held)
		}
	}
}
