package allocator

import (
	"slices"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// This file sends a round's pings, and the loads. A datagram costs a server about the same whoever it is for, and each
// server speaks to every other. Among 29 servers that talk came to half as many datagrams as their standing nodes' heartbeats.
// So on a standing site the loads travel with the pings, and a resting feeder's two servers ping each other no more often than any others.

// beginPings begins a round of pings. It sends them, unless the loads are to go with them later in this round.
func (h *Host) beginPings(now mono.Time) {
	withLoads := h.siteStands() && h.voucher.Ready() && h.round%roundsPerReport == 0
	if withLoads { // Those that are pinged once in a report are thereby kept in step with the reports.
		for _, id := range h.voucher.Peers() {
			h.voucher.Mind(id)
		}
	}
	ping := h.voucher.Ping(now)
	if withLoads {
		h.heldPing = &ping
	} else {
		h.sendPings(now, &ping, nil)
	}
	for _, id := range h.controllers {
		if !slices.Contains(h.voucher.Book().Voters, id) {
			h.send(now, id, Message{Ping: &ping})
		}
	}
}

func (h *Host) sendPings(now mono.Time, ping *lease.Ping, loads []Load) {
	for _, id := range h.voucher.Due() {
		h.send(now, id, Message{Ping: ping, Wall: h.wallReading(now), Loads: loads})
	}
}

// shareLoads sends this Host's accounts of its feeders to every Host, with the round's ping if that has been held for them.
func (h *Host) shareLoads(now mono.Time, loads []Load) {
	if ping := h.heldPing; ping != nil {
		first := loads[:min(len(loads), perMessage)]
		h.heldPing, loads = nil, loads[len(first):]
		h.sendPings(now, ping, first)
		h.send(now, h.self.ID, Message{Loads: first})
	}
	for chunk := range chunks(loads) {
		h.broadcast(now, Message{Loads: chunk})
		h.send(now, h.self.ID, Message{Loads: chunk})
	}
}

// mindPartner has a feeder's primary and its standby ping each other in every round, so that the standby can take over within a lease.
// A standing node has no lease, and tries the standby only after 200 ms. By then the pings that go with the loads have shown as much.
func (h *Host) mindPartner(f *feeder, partner site.ControllerID) {
	if !f.rests() {
		h.voucher.Mind(partner)
	}
}
