package allocator

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// maxReads is how many reads may wait at once. More are answered at once, stale.
const maxReads = 256

// ancient is the Age of a Row with no Server. An earlier release takes it for a word, and must prefer any other.
const ancient = 100 * 365 * 24 * time.Hour

// read is a Read that waits for nodes to confirm.
//
// A Host's first answer to it bears an instant on that Host's clock, which is
// after the read began. An ask that can be dated later on that clock was therefore
// made during the read, however the node has moved and whatever was delayed.
type read struct {
	Read
	began    mono.Time
	deadline mono.Time
	marks    map[lease.Incarnation]mono.Time
	words    map[site.NodeID]word
	calls    map[site.NodeID]mono.Time    // no later than when each node last called
	unheard  map[site.ControllerID]uint64 // marks the parts of each Host's answer that have yet to come
}

// word is the best that has been heard of one node.
type word struct {
	grant NodeGrant
	at    mono.Time // no later than when the node spoke
}

func (h *Host) beginRead(now mono.Time, told Read) {
	r := &read{Read: told, began: now, deadline: now.Add(ReadTimeout), marks: map[lease.Incarnation]mono.Time{}, words: map[site.NodeID]word{}}
	r.unheard, r.calls = map[site.ControllerID]uint64{}, map[site.NodeID]mono.Time{}
	if told.Stale {
		r.deadline = now.Add(lease.Renewal)
	}
	if len(h.reads) >= maxReads {
		h.finishRead(now, r)
		return
	}
	h.reads = append(h.reads, r)
	h.pollRead(now, r)
}

func (h *Host) pollReads(now mono.Time) {
	for _, r := range slices.Clone(h.reads) {
		h.pollRead(now, r)
	}
}

// pollRead asks every Host about the nodes that are still missing. The others
// keep nothing, so a lost message only costs a round.
func (h *Host) pollRead(now mono.Time, r *read) {
	missing := r.missing(now)
	if len(missing) == 0 || now >= r.deadline {
		h.finishRead(now, r)
		return
	}
	ask := func(id site.ControllerID, who lease.Incarnation) {
		_, marked := r.marks[who]
		h.send(now, id, Message{Query: &Query{Boot: h.self.Boot, Read: r.ID, Sent: now, Nodes: missing, Hurry: !r.Stale && !marked}})
	}
	for _, id := range h.voucher.Peers() {
		if who, _ := h.voucher.Hears(id); id != h.self.ID {
			ask(id, who)
		}
	}
	ask(h.self.ID, h.self)
}

func (r *read) missing(now mono.Time) (nodes []site.NodeID) {
	for _, id := range r.Nodes {
		if w, ok := r.words[id]; !ok || w.grant.Stale && (!r.Stale || now.Sub(w.at) > lately) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

func (h *Host) answerQuery(now mono.Time, from site.ControllerID, query *Query) {
	var rows []Row
	for _, id := range query.Nodes {
		n := h.node(id)
		if n != nil && query.Hurry {
			n.wanted = now + 1
			h.call(now, n)
		}
		if called := h.sinceCall(now, id); n != nil && n.spoke != 0 {
			rows = append(rows, Row{Echo: n.spoke, Grant: NodeGrant{
				Node: id, Watts: n.floor + n.said, Age: now.Sub(n.spoke), Server: h.self.ID, Epoch: n.epoch,
				Meter: n.meter,
				Draw:  n.draw, RoundTrip: n.roundTrip, BadSensors: n.badSensors, BadLimits: n.badLimits, Version: n.version, Called: called,
				Allocation: n.floor + n.pledge.allocation,
			}})
		} else if called > 0 {
			rows = append(rows, Row{Grant: NodeGrant{Node: id, Age: ancient, Called: called}})
		}
	}
	parts := uint8(max(1, (len(rows)+perMessage-1)/perMessage))
	for part := range parts {
		n := min(len(rows), perMessage)
		h.send(now, from, Message{Rows: &Rows{Boot: query.Boot, Read: query.Read, Asked: query.Sent, Rows: rows[:n], Part: part, Parts: parts}})
		rows = rows[n:]
	}
}

// sinceCall returns this Host's own [NodeGrant.Called].
func (h *Host) sinceCall(now mono.Time, id site.NodeID) time.Duration {
	at := h.gate.strangers.called[id]
	if n := h.node(id); n != nil {
		at = max(at, n.called)
	}
	if at == 0 {
		return 0
	}
	return max(now.Sub(at), 1)
}

func (h *Host) takeRows(now mono.Time, from lease.Incarnation, sent mono.Time, rows *Rows) {
	i := slices.IndexFunc(h.reads, func(r *read) bool { return r.ID == rows.Read })
	if i < 0 || rows.Boot != h.self.Boot || rows.Asked < h.reads[i].began {
		return
	}
	r := h.reads[i]
	mark, marked := r.marks[from]
	if !marked || sent < mark {
		mark, r.marks[from] = sent, sent
	}
	for _, row := range rows.Rows {
		called := rows.Asked.Add(-row.Grant.Called)
		if last, known := r.calls[row.Grant.Node]; row.Grant.Called > 0 && (!known || called > last) {
			r.calls[row.Grant.Node] = called
		}
		if row.Grant.Server == 0 {
			continue
		}
		heard := word{row.Grant, rows.Asked.Add(-row.Grant.Age)}
		heard.grant.Stale = row.Echo <= mark
		if best, ok := r.words[row.Grant.Node]; !ok || best.grant.Stale && (!heard.grant.Stale || heard.at > best.at) {
			r.words[row.Grant.Node] = heard
		}
	}
	if rows.Asked == r.began && rows.Parts > 0 {
		if _, begun := r.unheard[from.ID]; !begun {
			r.unheard[from.ID] = 1<<rows.Parts - 1
		}
		r.unheard[from.ID] &^= 1 << rows.Part
	}
	if r.Stale && h.allHaveAnswered(r) || len(rows.Rows) > 0 && len(r.missing(now)) == 0 {
		h.finishRead(now, r)
	}
}

// allHaveAnswered reports whether this Host and each that it hears have said all that they know. A stale
// read then has the last word of every node, and gains nothing by waiting for one that is down.
func (h *Host) allHaveAnswered(r *read) bool {
	answered := func(id site.ControllerID) bool {
		parts, begun := r.unheard[id]
		return begun && parts == 0
	}
	return answered(h.self.ID) && !slices.ContainsFunc(h.voucher.Peers(), func(id site.ControllerID) bool {
		_, heard := h.voucher.Hears(id)
		return heard && !answered(id)
	})
}

func (h *Host) finishRead(now mono.Time, r *read) {
	h.reads = slices.DeleteFunc(h.reads, func(other *read) bool { return other == r })
	answer := Answer{ID: r.ID, Grants: make([]NodeGrant, len(r.Nodes)), Feeders: make([]FeederTotal, len(h.feeders))}
	for i, id := range r.Nodes {
		grant := NodeGrant{Node: id, Stale: true}
		if w, ok := r.words[id]; ok {
			if grant = w.grant; grant.Stale {
				grant.Age = now.Sub(w.at)
			} else {
				grant.Age = 0
			}
		} else if n := h.node(id); n != nil {
			grant.Watts, grant.Allocation = n.floor, n.floor+n.feeder.ledger.Page().MostOf(n.Weight, n.protected)
		}
		if at, known := r.calls[id]; known {
			grant.Called = now.Sub(at)
		}
		answer.Grants[i] = grant
	}
	for i, f := range h.feeders {
		answer.Feeders[i] = f.total(now)
	}
	h.news.Answers = append(h.news.Answers, answer)
}
