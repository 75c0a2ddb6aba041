package agent

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// steadyClock counts the site's time on through an outage of the controllers: see [wire.Request.Steady].
type steadyClock struct {
	clock site.Clock
	told  mono.Time // when a server that a majority vouched for last gave the site time; 0 if none has
}

func (s *steadyClock) take(now mono.Time, reply *wire.Reply) {
	if reply.Lease.For > 0 && !reply.Guess {
		s.clock.Set(now, reply.Clock.Add(-reply.Shift))
		s.told = now
	}
}

// report returns the steady time if a renewal has brought no site time, and otherwise 0.
func (s *steadyClock) report(now mono.Time) site.Time {
	if s.told == 0 || now.Sub(s.told) < 2*lease.SparingRenewal {
		return 0
	}
	return s.clock.Site(now)
}

// LatestSiteTime returns the latest that the site clock can show, which is the time by which the node sheds its tasks.
func (a *Agent) LatestSiteTime(now mono.Time) site.Time {
	_, latest := a.curtailing.clock.Bounds(now)
	return latest
}
