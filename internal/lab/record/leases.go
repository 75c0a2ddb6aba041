package record

import (
	"io"
	"strconv"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/lab/agenda"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

// Step is a change in the sums over some nodes' leases. A renewal that changes nothing makes none.
type Step struct {
	At     time.Duration
	Feeder site.FeederID
	Node   int
	Watts  site.Watts // added to the circuit's grants
	// Lapsed is added to the nodes that have lost their lease, and Counted to the
	// lapses of the row that is under way, which counts each node once.
	Lapsed, Counted int
	// Standing is added to the nodes that hold no lease by choice. Those do not count as lapsed.
	Standing int
	// Joined is added to the nodes that have ever had a lease.
	Joined int
	// Longest, unless it is 0, is how long a grant was good for, which is longer than any before.
	Longest time.Duration
}

// Leases follows the grants of a run of nodes, lets them expire, and tells how their sums change.
// The steps of several Leases, merged by time, are those of one that had all their nodes.
type Leases struct {
	step   func(Step)
	grants io.Writer
	line   []byte

	first    int
	nodes    []holding
	expiries agenda.Queue
	now, end time.Duration
	longest  time.Duration
}

// holding is one node's latest entitlement, and the stretch that is under way.
type holding struct {
	entitlement  lease.Entitlement
	orphan       lease.Entitlement // see [Leases.Orphan]
	floor, watts site.Watts
	gap          site.Watts // a stretch that is this far under the floor has no row
	from         time.Duration
	due          time.Duration // in expiries; never after the next change
	feeder       site.FeederID
	leased       bool
	lapsed       bool
	standing     bool
	counted      int // rows before this one have counted its lapses
}

// changes returns when the node's watts or its lease next change with no news, after an instant.
func (h *holding) changes(after time.Duration) time.Duration {
	e, next := &h.entitlement, agenda.Never
	for _, at := range [...]mono.Time{e.Until, e.Expiry, e.From, e.Stands, h.orphan.Until, h.orphan.Expiry} {
		if time.Duration(at) > after {
			next = min(next, time.Duration(at))
		}
	}
	return next
}

// at returns whether the node has a lease at an instant, and its watts.
func (h *holding) at(at time.Duration) (leased bool, watts site.Watts) {
	now := mono.Time(at)
	watts = h.entitlement.At(now)
	if now < h.orphan.Until {
		watts = max(watts, h.orphan.Watts)
	}
	return now < max(h.entitlement.Expiry, h.orphan.Expiry), watts
}

// stands reports whether a node with no lease has none by choice at an instant.
func (h *holding) stands(at time.Duration) bool { return mono.Time(at) < h.entitlement.Stands }

// Orphan takes it that a node's agent has died. Its lease stays in force until it expires, whatever less the next agent
// holds meanwhile: the guard goes on under it, and so it counts toward the cap.
func (l *Leases) Orphan(node int) {
	h := &l.nodes[node-l.first]
	if h.entitlement.Until > h.orphan.Until {
		h.orphan = h.entitlement
	}
}

// Expiry returns when the last of a node's leases ends.
func (l *Leases) Expiry(node int) time.Duration {
	h := &l.nodes[node-l.first]
	return time.Duration(max(h.entitlement.Expiry, h.orphan.Expiry))
}

// Lease returns the entitlement of a node that holds watts above its floor until expiry, and has no allocation.
func Lease(watts site.Watts, expiry time.Duration) lease.Entitlement {
	return lease.Entitlement{Watts: watts, Until: mono.Time(expiry), Expiry: mono.Time(expiry)}
}

// Unpowered returns the entitlement of a node that has lost its power. It runs no job until its next agent has a lease.
func Unpowered(hardware site.Hardware) lease.Entitlement {
	return lease.Entitlement{Fallback: lease.Fallback{Kept: -hardware.Gap(), From: mono.Never}}
}

// NewLeases follows count nodes from first, which hold nothing at time 0. It calls step in time
// order. If grants is not nil it takes their rows of grants.csv, and must remember its own errors.
func NewLeases(s *scenario.Scenario, first, count int, grants io.Writer, step func(Step)) *Leases {
	l := &Leases{step: step, grants: grants, first: first, nodes: make([]holding, count), end: s.Duration()}
	for i := range l.nodes {
		hardware := s.HardwareOf(first + i)
		l.nodes[i] = holding{floor: hardware.NodeFloor(), gap: hardware.Gap(), feeder: s.Feeder(first + i), due: agenda.Never}
	}
	return l
}

// Hold records what a node (from 0 in the site) may draw above its floor, from at until its next Hold.
// The entitlement's instants count from the run's start, as at does.
func (l *Leases) Hold(at time.Duration, node int, e lease.Entitlement) {
	if at >= l.end {
		return
	}
	l.Follow(at)
	i := node - l.first
	h := &l.nodes[i]
	h.entitlement = e
	var step Step
	if good := time.Duration(e.Expiry) - l.now; good > l.longest {
		l.longest, step.Longest = good, good
	}
	l.set(i, step)
	if next := h.changes(l.now); next < h.due {
		h.due = next
		l.expiries.Set(i, next)
	}
}

// Follow lets the leases that run out before an instant do so. No later step is before that instant.
// At the end of the run it ends every node's stretch.
func (l *Leases) Follow(to time.Duration) {
	if to = min(to, l.end); to <= l.now {
		return
	}
	for i, at := l.expiries.First(); at < to; i, at = l.expiries.First() {
		h := &l.nodes[i]
		if leased, watts := h.at(at); watts != h.watts || h.leased && !leased || h.standing && !h.stands(at) {
			l.now = max(l.now, at)
			l.set(i, Step{})
		}
		h.due = h.changes(at)
		l.expiries.Set(i, h.due)
	}
	if l.now = to; to == l.end {
		for i := range l.nodes {
			l.list(i)
		}
	}
}

// rowsBefore returns how many rows begin before an instant.
func rowsBefore(at time.Duration) int { return int((at + Interval - 1) / Interval) }

// set ends a node's stretch, and begins the next as its entitlement has it. The step has whatever else changes with it.
func (l *Leases) set(i int, step Step) {
	l.list(i)
	h := &l.nodes[i]
	leased, watts := h.at(l.now)
	standing := !leased && h.stands(l.now)
	served, wasServed := leased || standing, h.leased || h.standing
	if standing && !h.standing {
		step.Standing = 1
	} else if h.standing && !standing {
		step.Standing = -1
	}
	h.standing = standing
	switch {
	case served && h.lapsed:
		h.lapsed, h.counted, step.Lapsed = false, max(h.counted, rowsBefore(l.now)), -1
	case served && !wasServed:
		step.Joined = 1
	case !served && wasServed:
		h.lapsed, step.Lapsed = true, 1
		if l.now%Interval != 0 && h.counted < rowsBefore(l.now) {
			step.Counted = 1
		}
	}
	step.Watts = watts - h.watts
	if step != (Step{}) {
		step.At, step.Feeder, step.Node = l.now, h.feeder, l.first+i
		l.step(step)
	}
	h.leased, h.watts, h.from = leased, watts, l.now
}

// list writes a node's stretch up to now as a row of grants.csv.
func (l *Leases) list(i int) {
	if h := &l.nodes[i]; l.grants != nil && h.watts > -h.gap && l.now > h.from {
		line := strconv.AppendInt(l.line[:0], int64(l.first+i), 10)
		line = appendSeconds(append(line, ','), h.from)
		line = appendSeconds(append(line, ','), l.now)
		line = strconv.AppendInt(append(line, ','), int64(h.floor+h.watts), 10)
		if h.leased {
			l.line = append(line, ",0\n"...)
		} else {
			l.line = append(line, ",1\n"...)
		}
		_, _ = l.grants.Write(l.line)
	}
}

// appendSeconds writes an instant to the nanosecond, so that stretches which do
// not overlap do not seem to.
func appendSeconds(to []byte, t time.Duration) []byte {
	to = strconv.AppendInt(to, int64(t/time.Second), 10)
	point := len(to)
	to = strconv.AppendInt(to, int64(time.Second+t%time.Second), 10)
	to[point] = '.'
	return to
}
