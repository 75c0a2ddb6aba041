package history

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"splay/internal/daemon/archive"
)

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.Fatal("gave up waiting until", what)
		}
	}
}

// Each leader sees 8 s at a rating of 10 s. The second has an empty disk, and gets the first's records after 4 s.
func TestALeaderWithAnEmptyDiskInheritsDebtsOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	last, next := newRig(t), newRig(t)
	last.rated(8, 60_000)
	next.now = last.now + 2*second
	next.rated(4, 60_000)

	for record, err := range last.store.Scan(archive.Range{Stream: debtStream, To: archive.End}, nil) {
		next.store.Put(must(record, err))
	}
	next.store.Tell(next.now.time(), nil)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		next.store.Run(t.Context(), func(context.Context, string, *archive.Request) (*archive.Response, error) {
			return nil, errors.New("it has no peers")
		})
	})
	next.await("the store has caught up", next.store.CaughtUp)
	next.rated(1, 60_000)
	next.await("the debts are read", func() bool { return len(next.inherited) > 0 || next.ledger.debtOf(Site).least > 100_000 })
	next.rated(3, 60_000)
	next.expectOfRatings(exceeded)
}
