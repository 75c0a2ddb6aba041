package agent

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// measureIdle reads the accelerators that have no job, and returns by how much their draw passes the one that
// is assumed of them: Hardware.Idle, or their least draw. One that draws more than its limit covers is charged
// and named as a job's would be. One whose sensor is not believed counts as assumed.
func (a *Agent) measureIdle(now mono.Time) site.Watts {
	s := &a.sensors
	if !s.readsIdle {
		return 0
	}
	surplus := 0.0
	for slot, c := range a.burner.cards {
		if !c.idle {
			continue
		}
		limit := a.order.Limits[slot]
		if a.order.Expiry == 0 && a.standing.inherits { // The last agent's limits stand, and its jobs may be running.
			limit = a.hw.Peak
		}
		if watts, believed := s.cards.ReadIdle(now, a.ports, slot, limit); believed {
			surplus += watts - float64(a.assumedIdle(now, slot))
		}
	}
	s.disobedient, s.excess = s.cards.Disobedient, s.cards.Excess
	return site.Watts(surplus)
}
