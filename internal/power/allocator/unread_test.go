package allocator

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// Six of eight accelerators cannot be read, and the node guesses them at the 200 W of the other two.
func TestUnreadAcceleratorsCountAtTheLimitsThatTheyAreStuckAt(t *testing.T) {
	for stuck, want := range map[site.Watts]site.Watts{0: 1600, 1800: 3400, 3000: 4600, 4000: 4600} {
		n := &node{draw: 1600, stuck: stuck}
		n.Hardware = site.Hardware{Accelerators: 8, Floor: 200, Peak: 700}
		n.takeDoubts(&wire.Request{Unread: 6, Assumed: 1200})
		if n.draw != want || n.draw-n.unread.Assumed != 400 {
			t.Errorf("with %v stuck the draw is %v, of which %v is a guess; want %v, of which 400 W is read", stuck, n.draw, n.unread.Assumed, want)
		}
	}
}
