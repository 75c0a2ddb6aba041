package auth

import (
	"crypto/tls"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// In a bubble the clock begins in the year 2000, and sleeping moves it at once.
func TestAWrongClockShutsNobodyOut(t *testing.T) {
	const year = 365 * 24 * time.Hour
	var c *Cluster
	synctest.Test(t, func(*testing.T) {
		time.Sleep(100 * year)
		c = must(New())
	})
	for name, wait := range map[string]time.Duration{"slow": 0, "right": 100 * year, "fast": 200 * year} {
		t.Run(name, func(t *testing.T) {
			var controller *Identity
			var node, agent *tls.Config
			synctest.Test(t, func(*testing.T) {
				time.Sleep(wait)
				controller, node = must(c.Controller(1)), must(must(c.Node(5, 0)).Server())
				agent = must(Client(slices.Concat([]byte("a comment\n"), c.CA())))
			})
			// These happen by the real clock, decades before the cluster was made.
			if _, err := handshake(t, controller.APIServer(), agent); err != nil {
				t.Error("an agent calls a controller:", err)
			}
			if _, err := handshake(t, node, controller.NodeClient(5, 0)); err != nil {
				t.Error("a controller reads a log:", err)
			}
		})
	}
}
