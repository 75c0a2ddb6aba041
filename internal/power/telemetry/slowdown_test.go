package telemetry

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestAGangLosesWhatItsSlowestTaskDoesOnce(t *testing.T) {
	s := New()
	s.Track(1, Attempt{Job: 7, Number: 1, Nodes: 2, Slowed: 10 * time.Second})
	for _, c := range []struct {
		what        string
		rank        uint32
		boot        uint64
		count, want int
	}{
		{"a new leader takes off what is stored", 0, 1, 12, 2},
		{"a quicker task adds nothing", 1, 1, 4, 0},
		{"nor does a repeat", 0, 1, 12, 0},
		{"nor a late copy", 0, 1, 11, 0},
		{"the quicker task is held back in its turn", 1, 1, 9, 2},
		{"its agent restarts, and counts from 0", 1, 2, 1, 1},
		{"a copy from the old agent adds nothing", 1, 1, 50, 0},
	} {
		s.CountLoss(wire.Meter{Job: 7, Attempt: 1, Rank: c.rank, Boot: c.boot, Lost: wire.Lost{Leased: time.Duration(c.count) * time.Second}}, ByCap)
		if got := s.TakeSlowdown(7); got != (site.Slowdown{Caps: time.Duration(c.want) * time.Second}) {
			t.Errorf("%s: got %+v, want %d s", c.what, got, c.want)
		}
	}
}
