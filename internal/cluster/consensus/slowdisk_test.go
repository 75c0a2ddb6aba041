package consensus_test

import (
	"testing"
	"time"
)

// Controllers on one machine, or on one storage array, all wait when its disk is busy. A new leader would wait too.
func TestDisksThatStallTogetherCostNoElection(t *testing.T) {
	for name, spoil := range map[string]func(*cluster){
		"stalls": func(c *cluster) {
			until := c.now.Add(300*ms + c.upTo(time.Second))
			for _, h := range c.hosts {
				h.stalled = until.Add(c.upTo(100 * ms))
			}
		},
		"slow writes": func(c *cluster) {
			c.sync = 300 * ms
			for _, h := range c.hosts {
				h.slower = 100 * ms
			}
		},
		"very slow writes": func(c *cluster) { c.sync = 900 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			c, leader := running(t, 1, 3)
			term, slowest := leader.node.Status().Term, time.Duration(0)
			for range 40 {
				spoil(c)
				for end := c.now.Add(3 * time.Second); c.now < end; c.run(20 * ms) {
					began := c.now
					mustCommit(t, leader, 10*time.Second)
					slowest = max(slowest, c.now.Sub(began))
				}
			}
			if elections := leader.node.Status().Term - term; elections > 0 {
				t.Errorf("there were %d elections, and a change took %v", elections, slowest)
			}
			t.Log("the slowest change took", slowest)
		})
	}
}
