package consensus_test

import (
	"testing"
	"time"

	"splay/internal/cluster/consensus"
	"splay/test/openbug"
)

// stop ends a controller in good order.
func stop(t *testing.T, h *host) {
	t.Helper()
	h.later(0, h.node.Retire)
	h.await(t, time.Second, "another leads", func() bool { return h.leader != 0 && h.leader != h.id })
	h.later(0, func() { h.node.Depart() })
	h.run(ms)
	h.await(t, time.Second, "its farewell is kept", h.node.Depart)
	h.crash()
}

func TestAnOrderlyRestartNeedsNoTrustWhileAnotherIsDead(t *testing.T) {
	c, leader := running(t, 1, 3)
	c.others(leader)[0].crash()
	c.run(time.Second)
	for _, h := range append(c.others(), c.others()...) {
		for _, down := range []time.Duration{0, 5 * time.Minute} {
			stop(t, h)
			c.run(down)
			h.start()
			mustCommit(t, h, 2*time.Second)
			c.run(time.Second)
		}
	}
}

func TestACrashNeedsNoTrustWhileAnotherIsDead(t *testing.T) {
	c, leader := running(t, 1, 3)
	c.others(leader)[0].crash()
	c.run(time.Second)
	c.others(leader)[0].start()
	openbug.Expect(t, "of three controllers, one dead and one crashed wait for trust-disk", !c.commit(leader, 10*time.Second), "nothing was committed")
}

func TestAFarewellConfirmsOnlyTheNextBootOnTheSameDisk(t *testing.T) {
	for name, restart := range map[string]func(*testing.T, *host){
		"an older disk": func(t *testing.T, h *host) {
			image := h.disk.Clone()
			mustCommit(t, h, time.Second)
			stop(t, h)
			h.disk = image
		},
		"a later boot": func(t *testing.T, h *host) {
			stop(t, h)
			image := h.disk.Clone()
			h.start()
			mustCommit(t, h, 2*time.Second)
			h.disk = image
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, leader := running(t, 1, 3)
			c.others(leader)[0].crash()
			h := c.others(leader)[0]
			restart(t, h)
			h.start()
			if c.run(3 * time.Second); h.standing() != consensus.Asking {
				t.Errorf("it is %v", h.standing())
			}
		})
	}
}
