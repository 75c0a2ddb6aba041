package allocator

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

func TestARecountSaysWhyItIsOpened(t *testing.T) {
	w := calm(t, plain())
	expect := func(want lease.Reason) {
		t.Helper()
		if w.run(3 * time.Second); len(w.reasons) == 0 || w.reasons[0] != want {
			t.Errorf("the reasons are %q, and the first should be %q", w.reasons, want)
		}
		w.settle()
		w.reasons = nil
	}
	setCap := func(watts site.Watts) {
		w.must(w.book.SetCap(watts, site.Surge{}))
		w.replicate()
	}
	expect(lease.NewFeeder)
	full := w.book.Cap
	setCap((full + w.book.Floors()) / 2)
	expect(lease.ShareFalls)
	setCap(full)
	expect(lease.ShareRises)
	w.hosts[w.book.Feeders[0].Primary.ID].start()
	expect(lease.PrimaryDown)
}
