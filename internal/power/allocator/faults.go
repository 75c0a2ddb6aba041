package allocator

import (
	"maps"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// The replicated record names an accelerator only when its fault has lasted, and a node may fall silent before that.
// So the Hosts keep the faults in each node's last renewal, and repeat them to each other until a later one has none.

const (
	// A Host believes a node's own word over the others' rolls for ownWord, since theirs may be of older renewals.
	ownWord = 2 * roundsPerRoll * lease.PingEvery
	// Rolls go to every Host for shareRolls after a fault was last mentioned, so that all learn of its end.
	shareRolls = 2 * time.Second
)

// noteFault keeps what a node's last word to this Host says of its accelerators.
func (h *Host) noteFault(n *node) {
	fault := Fault{Node: n.ID, Bad: n.badLimits &^ n.Counted, Most: n.session.Held() + n.stuck}
	if delete(h.faults, n.ID); fault.watts(n) > 0 {
		h.faults[n.ID] = fault
	}
}

// watts returns what the fault may cost beyond what the record has counted.
func (f Fault) watts(n *node) site.Watts {
	hw := &n.Hardware
	return min(site.Watts((f.Bad&^n.Counted).Count())*hw.Cost(hw.Peak-hw.Floor), f.Most, n.span)
}

// greet tells a Host that has only just started of the faults, before the Pong that may let it lead.
func (h *Host) greet(now mono.Time, who lease.Incarnation) {
	if p := h.peer(who.ID); p.greeted != who.Boot {
		p.greeted = who.Boot
		h.sendFaults(now)
	}
}

// sendFaults follows each roll.
func (h *Host) sendFaults(now mono.Time) {
	var faults []Fault
	for _, id := range slices.Sorted(maps.Keys(h.faults)) {
		faults, h.faultsAt = append(faults, h.faults[id]), now
	}
	for chunk := range chunks(faults) {
		h.broadcast(now, Message{Faults: chunk})
	}
}

// shareRoll sends a roll to the other Hosts, if any of them may know of a fault. The leader has it already.
func (h *Host) shareRoll(now mono.Time, heard *Heard) {
	if h.faultsAt == 0 || now.Sub(h.faultsAt) > shareRolls {
		return
	}
	for _, id := range h.voucher.Peers() {
		if id != h.self.ID && id != h.role.Leader {
			h.send(now, id, Message{Heard: heard})
		}
	}
}

// takeFaults forgets the faults of the nodes in a roll, and keeps those that a Host names.
func (h *Host) takeFaults(now mono.Time, m *Message) {
	if m.Heard != nil {
		maps.DeleteFunc(h.faults, func(id site.NodeID, _ Fault) bool {
			return m.Heard.has(id) && now.Sub(h.nodes[id].heard) > ownWord
		})
	}
	for _, fault := range m.Faults {
		h.faultsAt = now
		if n := h.node(fault.Node); n != nil {
			known := h.faults[n.ID]
			if fault.Bad, fault.Most = fault.Bad|known.Bad, max(fault.Most, known.Most); fault.watts(n) > 0 {
				h.faults[n.ID] = fault
			}
		}
	}
}
