package agentd

import (
	"context"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
)

// A restored cluster takes a node's report through the API to mean that the node has given up its old allocation. A sealed
// node can do that only in steps, which takes minutes. An agent that runs through the restore has no report to make until
// then, but a new agent checks in as it starts. So one that inherits a corridor first waits to hear what its lease server says.

// descentPatience is how long such an agent waits for a lease, unless it is told to descend.
const descentPatience = 3 * time.Second

// descends reports whether a sealed node is still on its way to the floor from which it joins a restored cluster.
func (n *node) descends(now mono.Time) bool {
	paced, arrived := n.agent.Descend(now)
	n.descending.Store(paced && !arrived)
	n.descended.Store(paced && arrived)
	if !arrived {
		n.answers.refusal = "the cluster was restored, and this node joins it once it has come down to its floor within the limits on the swing"
	}
	return !arrived
}

// awaitDescent returns once the node may check in, or ctx has ended.
func (m *machine) awaitDescent(ctx context.Context) {
	const lookEvery = 20 * time.Millisecond
	for deadline := time.Now().Add(descentPatience); time.Now().Before(deadline); {
		switch n := m.current.Load(); {
		case n == nil:
		case n.config.Inherited.Fade.Window == 0, mono.Time(n.expiry.Load()) > n.clock.Now():
			return
		case n.descending.Load():
			deadline = time.Now().Add(descentPatience)
		}
		if !wait.For(ctx, lookEvery) {
			return
		}
	}
}
