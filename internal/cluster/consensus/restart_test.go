package consensus_test

import (
	"testing"
	"time"

	"splay/test/openbug"
)

// stop ends a controller in good order.
func stop(t *testing.T, h *host) {
	t.Helper()
	h.later(0, h.node.Retire)
	h.await(t, time.Second, "another leads", func() bool { return h.leader != 0 && h.leader != h.id })
	h.run(100 * ms)
	h.crash()
}

func TestARestartNeedsNoTrustWhileAnotherIsDead(t *testing.T) {
	for name, end := range map[string]func(*testing.T, *host){
		"after a crash":         func(_ *testing.T, h *host) { h.crash() },
		"after an orderly stop": stop,
	} {
		t.Run(name, func(t *testing.T) {
			c, leader := running(t, 1, 3)
			c.others(leader)[0].crash()
			c.run(time.Second)
			h := c.others(leader)[0]
			end(t, h)
			h.start()
			openbug.Expect(t, "of three controllers, one dead and one restarted wait for trust-disk", !c.commit(leader, 10*time.Second), "nothing was committed")
		})
	}
}

func TestAnImageOfAnOrderlyStopIsNotTakenAsCurrent(t *testing.T) {
	c, leader := running(t, 1, 3)
	imaged, third := c.others(leader)[0], c.others(leader)[1]
	stop(t, imaged)
	image := imaged.disk.Clone()
	c.separate(leader, imaged, true)
	c.separate(leader, third, true)
	imaged.start()
	imaged.later(time.Second, func() { _ = imaged.node.TrustDisk() })
	mustCommit(t, imaged, 5*time.Second)

	third.crash()
	imaged.disk = image
	imaged.start()
	clear(c.cut)
	if c.commit(leader, 5*time.Second) {
		t.Fatal("two that lack an acknowledged command go on")
	}
	third.start()
	mustCommit(t, leader, 5*time.Second)
}
