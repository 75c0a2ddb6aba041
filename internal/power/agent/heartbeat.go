package agent

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// A standing node goes on looking at its accelerators and its tasks at every renewal, and sends nothing. It keeps the draws for
// its next heartbeat, and asks early only if it has news that somebody waits for. lease/stand.go has the protocol.

// heartbeat is what a standing node keeps between two requests.
type heartbeat struct {
	// looked is when it last looked or asked.
	looked mono.Time
	draws  []site.Watts
	ended  []wire.TaskStatus // scratch space
}

// attended reports whether a server is known to attend to the node, whose lease ends at expiry.
func (a *Agent) attended(now, expiry mono.Time) bool { return expiry > now || a.holder.Standing(now) }

// nextLook returns when a standing node is next to look. A request that is about to go does that too.
func (a *Agent) nextLook(now mono.Time) mono.Time {
	if !a.holder.Standing(now) {
		return mono.Never
	}
	return a.heartbeat.looked.Add(lease.Renewal)
}

// look does a standing node's duties between two heartbeats.
func (a *Agent) look(now mono.Time) {
	if !a.holder.Standing(now) {
		return
	}
	if a.needsLease(now) || a.running != a.assigned.Version || a.startDue() {
		a.holder.Call()
		a.heartbeat.looked = now
		return
	}
	if now < a.nextLook(now) || now >= a.holder.Next() {
		return
	}
	b := &a.heartbeat
	b.looked = now
	inJobs, idle := a.burning(now)
	draw := a.draw(inJobs-a.mistaken(now)+idle, a.measureIdle(now))
	if len(b.draws) < wire.MostDraws {
		b.draws = append(b.draws, draw)
	}
	b.ended = a.ports.Ended(b.ended[:0])
	toldSensors := a.sensors.bad == a.request.BadSensors
	seen := a.hasSeen()
	if len(b.ended) > len(a.request.Tasks) || !toldSensors || seen || a.seal.node.HasNews(now, a.request.Corridor) {
		a.holder.Call()
	}
}

// needsLease reports whether the node is not sealed, has a fault that its server must follow, or may use the surge rating.
// That ends with the lease, so the limits must have come off it before the node stands.
func (a *Agent) needsLease(now mono.Time) bool {
	return a.seal.node == nil || a.request.Corridor == nil || a.lost(now) != 0 || a.seal.relief.allowed
}

// Called takes a server's call, which has a standing node ask at once.
func (a *Agent) Called(now mono.Time, by site.ControllerID) {
	a.holder.Called(now, by)
	a.next = min(a.next, max(a.holder.Next(), now))
}

// Rests is [lease.Holder.Rests].
func (a *Agent) Rests() bool { return a.holder.Rests() }

// completeHeartbeat adds to a request what the node has kept for it, and whether it could stand.
func (a *Agent) completeHeartbeat(now mono.Time, r *wire.Request) {
	b := &a.heartbeat
	r.Draws = append(r.Draws[:0], b.draws...)
	b.looked, b.draws = now, b.draws[:0]
	r.Lease.CanStand = r.Lease.CanStand && !a.needsLease(now)
}
