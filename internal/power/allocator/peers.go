package allocator

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// peer is what a Host knows of another beside what the Voucher does.
type peer struct {
	id      site.ControllerID
	applied uint64
	pace    time.Duration
	version string
	times   heardTimes
	clocks  peerClocks

	// The latest steering that it sent.
	boot    uint64
	steered mono.Time
}

func (h *Host) peer(id site.ControllerID) *peer {
	i := slices.IndexFunc(h.peers, func(p *peer) bool { return p.id == id })
	if i < 0 {
		i, h.peers = len(h.peers), append(h.peers, &peer{id: id})
	}
	return h.peers[i]
}

// advance reports whether steering sent then is the peer's latest.
func (p *peer) advance(boot uint64, sent mono.Time) bool {
	if boot == p.boot && sent <= p.steered {
		return false
	}
	p.boot, p.steered = boot, sent
	return true
}

// status returns what goes with the answer to a ping.
func (h *Host) status(now mono.Time) *Status {
	return &Status{
		Role: h.role, Applied: h.keptUp(), Pace: h.gate.pace, Version: h.release, Covers: h.covers(now), Sound: h.soundAge(now),
		Clock: h.clock.reading(now), Shift: h.clock.shift, Steady: h.clock.steady(now), Behind: medianWitness(now, h.clock.behind),
	}
}

// takeStatus takes what came with the answer to a ping sent at asked.
func (h *Host) takeStatus(from lease.Incarnation, asked mono.Time, status *Status) {
	p := h.peer(from.ID)
	p.applied, p.pace, p.version = status.Applied, status.Pace, status.Version
	if status.Pace > 0 {
		h.voucher.Paced(from.ID)
	}
	h.takeRole(status.Role)
	h.takeCovers(asked, status.Covers)
}

// followController takes what only a controller's status counts for. An allocator's copy of the site clock
// would otherwise outlive a restart of all the controllers, which is how a wrong one is put right.
func (h *Host) followController(now mono.Time, from site.ControllerID, asked mono.Time, status *Status) {
	if status.Clock != 0 && (!h.clock.running || from == h.role.Leader) {
		h.followClock(asked, now, status)
	}
	if h.replica != nil {
		h.fetch(now, h.replica, from, status.Applied)
	} else {
		h.watchLag(now, from, status.Applied)
	}
}

// HearsMajority reports whether most voters have answered this Host within the term of a lease.
func (h *Host) HearsMajority(now mono.Time) bool { return h.voucher.Vouch(now) > 0 }

// takeRole keeps the latest word on who leads, which a controller with a stalled disk may have only
// from the other Hosts. A term with no leader says nothing: its candidate may never reach a voter.
func (h *Host) takeRole(role Role) {
	if role.Leader != 0 && role.Term > h.role.Term {
		h.role, h.newcomer = role, h.newcomer || role.Leader != h.role.Leader
	}
	switch {
	case h.own.Leader != h.self.ID || h.own.Term < h.role.Term:
		h.leader = nil
	case h.leader == nil || h.leader.term != h.own.Term:
		h.leader = &leader{term: h.own.Term, steward: lease.NewSteward(h.voucher), relayed: map[site.FeederID]relayed{}}
	}
}
