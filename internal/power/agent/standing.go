package agent

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
)

const (
	// climb is how fast a node that follows no offer goes up toward its allocation from a lower level, in parts of the peak a second.
	climb = 0.04
	// A node on its allocation follows the offers once it has had a lease for steadyAfter. One whose lease comes and goes does not.
	steadyAfter = time.Second
	// changeOver is the longest from a node's going onto its allocation to the end of its pledge, unless it pledges again.
	changeOver = lease.Term + lease.Notice
)

// standing is a node's life on its allocation. Every accelerator that has a job then gets the same limit,
// whether it computes or not, so nothing depends on a prediction or on the network.
type standing struct {
	// uncovered says that the node may hold no more than its allocation, and on that it also has one.
	uncovered, on bool
	inherits      bool // the agent began with the last one's allocation
	// level is the highest that the node has come to: that of the latest offer that it followed, and on from there by climb.
	level float64
	at    mono.Time
	// last is the latest offer under which the node could borrow.
	last    level.Offer
	landing landing
}

func newStanding(now mono.Time, config *Config) standing {
	s := standing{level: float64(config.Hardware.Floor) / float64(config.Hardware.Peak), at: now}
	if config.Inherited.Fallback.Allocation > 0 {
		s.level, s.inherits = 1, true
	}
	return s
}

// stand returns what may be ordered now, and follows whether that is the allocation.
func (a *Agent) stand(now mono.Time) lease.Usable {
	s, usable := &a.standing, a.holder.Usable(now)
	elapsed, was := now.Sub(s.at), s.on
	s.uncovered, s.on, s.at = usable.Standing, usable.Standing && a.holder.Allocation() > 0, now
	if !s.on {
		if a.offer.Level > 0 {
			s.level, s.last = float64(max(a.offer.Level, a.offer.Mean)), a.offer
		}
		s.landing.leave(now, &a.offer)
		return usable
	}
	// Jobs are known only with a lease. Until then the limits of the last agent's are better than any that this one could order.
	if a.running == 0 && a.leased == 0 && !a.seal.resumed {
		s.on = false
		return lease.Usable{Expiry: now, Changes: mono.Never}
	}
	if a.leased == 0 && a.status.Bad|a.sensors.disobedient != 0 { // Nobody will hear what those draw.
		usable.Watts = 0
	}
	if !was {
		s.landing = a.land(now, &s.last)
	}
	if a.leased != 0 && now.Sub(a.leased) >= steadyAfter && a.offer.Level > 0 {
		s.level = float64(a.offer.Level)
	} else { // The next allocator starts from these too, and not from the floor.
		s.level = min(s.level+climb*elapsed.Seconds(), 1)
		even := float32(min(s.level, float64(a.evenLimit())/float64(a.hw.Peak)))
		a.offer = level.Offer{Level: even, Wide: even, Rest: even, Line: even}
		for i := range a.tasks {
			a.tasks[i].standing = false
		}
	}
	s.landing.hold(now, &a.offer, usable.Watts < a.holder.Allocation(), a.entitlement.From)
	return usable
}

// Renounce gives up the allocation of a node that has no lease. It is for when the cluster is found not to count on that, as after a restore.
func (a *Agent) Renounce(now mono.Time) {
	if _, expiry := a.holder.Held(now); expiry <= now {
		a.holder.Renounce()
		a.seal.unsure = false // The last agent's order must not stand.
		a.step(now)
	}
}

// evenLimit returns the limit that the allocation affords every accelerator that has an ordinary job.
func (a *Agent) evenLimit() site.Watts { return a.allottedLimit(false) }

// wantAllocation replaces what the tasks could get by the even limit, or by the offer's if that is lower.
func (a *Agent) wantAllocation() {
	even := a.evenLimit()
	for i := range a.tasks {
		t, claim := &a.tasks[i], &a.demand.Claims[i]
		limit := a.hw.Floor + site.Watts(float64(even-a.hw.Floor)/float64(1+max(claim.Skew, 0)))
		if offered := site.Watts(float64(a.offer.Level) * float64(a.hw.Peak)); offered < limit-a.hw.Peak/100 {
			limit = max(offered, a.hw.Floor)
		}
		if t.Protected {
			limit = min(a.allottedLimit(true), t.Highest(&a.hw))
		}
		if claim.Ceiling != 0 {
			limit = min(limit, max(claim.Ceiling, a.hw.Floor))
		}
		if !claim.Raised {
			t.could[essential] = min(t.could[essential], limit)
		} else {
			t.could[essential] = limit
		}
		t.could[wanted] = limit
	}
}

// orderStanding tells the guard which limits to take if the agent dies.
func (a *Agent) orderStanding(now mono.Time) {
	a.order.Lines = nil // The last order's may be on their way to the guard.
	a.order.Standing = a.order.Standing[:0]
	if a.order.Fallback.Allocation == 0 {
		return
	}
	if a.Overdrawing()|a.sensors.cards.Deaf() != 0 { // The guard cannot see what those draw, and so could not make up for it.
		for range a.burner.cards {
			a.order.Standing = append(a.order.Standing, a.hw.Floor)
		}
		return
	}
	if a.order.Sealed {
		a.orderSealedStanding(now)
		return
	}
	even := a.evenLimit()
	for slot := range a.burner.cards {
		limit := even
		if a.burner.cards[slot].idle {
			limit = a.hw.Floor
		}
		a.order.Standing = append(a.order.Standing, limit)
	}
	a.protectStanding()
	a.curtailStanding()
}
