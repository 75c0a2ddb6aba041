package clock

import (
	"time"

	"splay/internal/base/site"
)

// Wall reads the machine's wall clock. That may be wrong, and may step, so nothing is decided by it alone:
// see clock.go in package controller, and the test of wall clocks in test/layers.
func Wall() site.Time { return site.Time(time.Now().UnixNano()) }
