package allocator

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

func TestAControllerWhoseLogHasStalledServesNoRevokedNode(t *testing.T) {
	for seed := range uint64(8) {
		s := plain()
		s.seed = seed
		w := calm(t, s)
		lagger := w.hosts[(int(w.leader)+int(seed%2))%s.controllers+1]
		lagger.stalled = true
		revoked := []site.NodeID{1, 2}
		for _, p := range w.hosts[1:] {
			if p != lagger {
				p.update(Update{Removed: revoked})
			}
		}
		w.run(time.Second)
		w.check = func() {
			for _, id := range revoked {
				if w.fleet[id].expiry > w.now {
					w.fail("node %d has a lease", id)
				}
			}
		}
		w.run(5 * time.Second)
		if !lagger.host.Enrolled(3) {
			w.fail("it takes another node for revoked too")
		}
	}
}
