package e2e

import (
	"slices"
	"sync"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
	"splay/internal/power/lease"
)

// leastFreeze is half a lease. A machine that stands still for less must cost none.
const leastFreeze = lease.Term / 2

// freezes are the times for which the test's own process, and so the whole machine, stood still.
// A virtual machine's host can do that. No lease outlasts it, and none may.
type freezes struct {
	mu    sync.Mutex
	ran   mono.Time // when the process was last seen to run
	spans []freeze
}

type freeze struct{ from, until mono.Time }

func watchForFreezes(t *testing.T) *freezes {
	f := &freezes{ran: clock.Now()}
	go func() {
		for tick := time.Tick(5 * time.Millisecond); t.Context().Err() == nil; <-tick {
			f.sofar()
		}
	}()
	return f
}

// sofar returns the freezes up to now, including one that has only just ended.
func (f *freezes) sofar() []freeze {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := clock.Now()
	if now.Sub(f.ran) >= leastFreeze {
		f.spans = append(f.spans, freeze{f.ran, now})
	}
	f.ran = now
	return f.spans
}

// explain reports whether a freeze took [leastFreeze] or more out of the lease that ended at a time.
func (f *freezes) explain(end mono.Time) bool {
	return slices.ContainsFunc(f.sofar(), func(s freeze) bool {
		return min(s.until, end).Sub(max(s.from, end.Add(-lease.Term))) >= leastFreeze
	})
}
