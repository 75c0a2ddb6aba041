package consensus_test

import (
	"maps"
	"testing"
	"time"

	"splay/internal/daemon/store"
)

// A stale controller misses some commands. Then one of the others falls silent, the other loses its disk, and the operator trusts what is left.
func TestTheHolderOfALostHistoryStopsAndTheRestGoOn(t *testing.T) {
	missed := map[string]func(t *testing.T, holder, wiped *host){
		"one election": func(*testing.T, *host, *host) {},
		"many elections": func(t *testing.T, holder, wiped *host) {
			for range 6 {
				holder.separate(holder, wiped, true)
				holder.run(2 * time.Second)
				holder.separate(holder, wiped, false)
				mustCommit(t, holder, 3*time.Second)
			}
		},
		"earlier trust": func(t *testing.T, holder, wiped *host) {
			for range 3 {
				for _, h := range []*host{holder, wiped} {
					h.start()
					h.later(time.Second, func() { _ = h.node.TrustDisk() })
				}
				mustCommit(t, holder, 3*time.Second)
				holder.run(5 * time.Second)
			}
		},
	}
	for name, miss := range missed {
		for seed := range uint64(16) {
			staleRestarts, holderRestarts, later := seed&1 != 0, seed&2 != 0, 1+int(seed&4)*20
			c, stale := running(t, seed, 3)
			c.run(time.Second)
			holder, wiped, index := c.others(stale)[0], c.others(stale)[1], stale.applied
			c.separate(stale, holder, true)
			c.separate(stale, wiped, true)
			miss(t, holder, wiped)
			for range 10 {
				mustCommit(t, holder, 3*time.Second)
			}
			c.run(time.Second)

			c.separate(holder, wiped, true)
			c.separate(stale, wiped, false)
			maps.DeleteFunc(c.history, func(i, _ uint64) bool { return i > index }) // which is lost
			clear(c.leaders)
			c.newest, holder.stuck, wiped.disk = index, true, store.Memory{} // or its history would be checked
			if wiped.start(); staleRestarts {
				stale.start()
			}
			for _, h := range []*host{stale, wiped} {
				h.later(time.Second, func() { _ = h.node.TrustDisk() })
			}
			c.run(3 * time.Second)
			for range later {
				mustCommit(t, stale, 3*time.Second)
			}

			if clear(c.cut); holderRestarts {
				holder.start()
				holder.stuck = true
			}
			c.run(3 * time.Second)
			if !holder.node.Status().Diverged || stale.node.Status().Diverged || wiped.node.Status().Diverged {
				t.Fatalf("%s, seed %d:%s", name, seed, (&storm{cluster: c}).describe())
			}
			mustCommit(t, stale, 3*time.Second)
		}
	}
}
