package agentd

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/daemon/nvml"
)

// underBMC is a node whose cards have splay's limit and one from out of band.
type underBMC struct {
	nvml.Node
	set, bmc site.Watts
}

func (n *underBMC) Limit(int) (site.Watts, error)    { return n.set, nil }
func (n *underBMC) Enforced(int) (site.Watts, error) { return min(n.set, n.bmc), nil }

func TestALimitFromTheBMCIsNotNamedForEverOnAnIdleAccelerator(t *testing.T) {
	node := &underBMC{set: 700, bmc: 350}
	w := &cardWatch{node: node, health: new(health)}
	expect := func(looks int, want site.Watts) {
		t.Helper()
		for range looks {
			w.findImposed(t.Context(), 0)
		}
		if got := w.health.imposedOn(0); got != want {
			t.Fatalf("under a limit of %v, %v is named", node.set, got)
		}
	}
	expect(2*mostUnseen, 350)
	node.set, node.bmc = 229, 700
	expect(mostUnseen, 350) // its job may only be resting
	expect(1, 0)
}
