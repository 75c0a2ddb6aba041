// Package freeze notices when the whole machine stands still, which a virtual machine's host can make it do.
// No lease outlasts that, and none may, so a check that allows no lapse must tell it from a fault of splay's.
package freeze

import (
	"context"
	"slices"
	"sync"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
	"splay/internal/power/lease"
)

// Least is half a lease. A machine that stands still for less must cost none.
const Least = lease.Term / 2

// Span is a time for which the watching process did not run.
type Span struct{ From, Until mono.Time }

// Spans are the freezes of a run, in order.
type Spans []Span

// Explain reports whether a freeze took [Least] or more out of the lease that ended at a time.
func (spans Spans) Explain(end mono.Time) bool {
	return slices.ContainsFunc(spans, func(s Span) bool {
		return min(s.Until, end).Sub(max(s.From, end.Add(-lease.Term))) >= Least
	})
}

// Watcher records freezes. Any goroutine may use it.
type Watcher struct {
	mu    sync.Mutex
	ran   mono.Time // when the process was last seen to run
	spans Spans
}

// Watch returns a Watcher that works until ctx ends.
func Watch(ctx context.Context) *Watcher {
	w := &Watcher{ran: clock.Now()}
	go func() {
		for tick := time.Tick(5 * time.Millisecond); ctx.Err() == nil; <-tick {
			w.SoFar()
		}
	}()
	return w
}

// SoFar returns the freezes up to now, including one that has only just ended.
func (w *Watcher) SoFar() Spans {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := clock.Now()
	if now.Sub(w.ran) >= Least {
		w.spans = append(w.spans, Span{w.ran, now})
	}
	w.ran = now
	return w.spans
}
