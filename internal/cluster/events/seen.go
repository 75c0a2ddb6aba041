package events

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
)

// Some events change nothing else in the state: a controller sees them, and says so in a command.
// Each such command may be sent again, by the same controller or its successor, and is recorded once.

const (
	// LongElection is the longest time without a leader that is no outage.
	LongElection = 2 * time.Second
	// Together is how far apart the leader may learn of nodes that lost their leases in one outage.
	Together = 2 * time.Second
	// Nodes that lose their leases together are an outage if they are a tenth of the site and more than one, or outageNodes.
	outageNodes = 100
	keepNotes   = 256
	keepReforms = 16
)

// Election is a new leader's word that it leads. With no Term, it is a leader's word that it leads again, after
// it or its majority was held up and nobody was elected meanwhile. Nothing tells a repeat of that, so it is sent once.
type Election struct {
	Leader site.ControllerID `cbor:"1,keyasint"`
	Term   uint64            `cbor:"2,keyasint"`
	// Since is when a leader is last known to have led. If it is 0, that is taken from the last command.
	Since site.Time `cbor:"3,keyasint,omitempty"`
}

// Contact is the leader's word on some nodes. Each list is in order.
type Contact struct {
	Silent []site.NodeID `cbor:"1,keyasint,omitempty"`
	Heard  []site.NodeID `cbor:"2,keyasint,omitempty"`
	// Lapsed lost their leases for too short a time to count as silent. Nothing tells a repeat of these, so they are sent once.
	Lapsed []site.NodeID `cbor:"3,keyasint,omitempty"`
}

// Note records an operator's call whose effect is outside the state.
type Note struct {
	// ID is the same in every copy.
	ID      uint64 `cbor:"1,keyasint"`
	Kind    Kind   `cbor:"2,keyasint"`
	Subject string `cbor:"3,keyasint,omitempty"`
	// At is when the call was made, which may have been while there was no majority. By and Token are as in the event.
	At    site.Time `cbor:"4,keyasint,omitempty"`
	By    string    `cbor:"5,keyasint,omitempty"`
	Token string    `cbor:"6,keyasint,omitempty"`

	Changes []Change `cbor:"7,keyasint,omitempty"`
}

// Reform is an order that a controller is to have an address, or with none to be no member. It goes with the change of the membership.
type Reform struct {
	ID      site.ControllerID `cbor:"1,keyasint"`
	Address string            `cbor:"2,keyasint,omitempty"`

	// The applier sets these.
	Old   string    `cbor:"3,keyasint,omitempty"`
	At    site.Time `cbor:"4,keyasint,omitempty"`
	By    string    `cbor:"5,keyasint,omitempty"`
	Token string    `cbor:"6,keyasint,omitempty"`
}

// Elect records an election, and the time without a leader before it if that was long.
func (r Recorder) Elect(at site.Time, c *Election) {
	if c.Term == r.Term {
		return
	}
	since := cmp.Or(c.Since, r.Latest)
	if r.Term != 0 && at.Sub(since) > LongElection {
		r.Log.Add(&Event{At: at, Kind: Leaderless, Since: since})
	}
	if c.Term == 0 {
		return
	}
	r.Term = c.Term
	r.Log.Add(&Event{At: at, Kind: Elected, Subject: fmt.Sprint(c.Leader), Count: c.Term})
}

// IsSilent reports whether the last event about a node's contact says that it fell silent.
func (r *Recording) IsSilent(id site.NodeID) bool {
	_, silent := slices.BinarySearch(r.Silent, id)
	return silent
}

// Hear records the leader's word on some nodes, of a site that has so many. One that is no longer enrolled cannot fall silent.
func (r Recorder) Hear(at site.Time, c *Contact, nodes int, enrolled func(site.NodeID) bool) {
	fallen := slices.DeleteFunc(slices.Clone(c.Silent), func(id site.NodeID) bool { return r.IsSilent(id) || !enrolled(id) })
	back := slices.DeleteFunc(slices.Clone(c.Heard), func(id site.NodeID) bool { return !r.IsSilent(id) })
	if len(fallen)+len(back) > 0 {
		r.Silent = merged(r.Silent, fallen, back)
	}
	if len(fallen)+len(c.Lapsed) > 0 {
		r.outage(at, slices.Concat(fallen, c.Lapsed), nodes)
	}
	for _, e := range []Event{{Kind: LeaseLapsed, Nodes: c.Lapsed}, {Kind: NodeSilent, Nodes: fallen}, {Kind: NodeHeard, Nodes: back}} {
		if len(e.Nodes) > 0 {
			e.At = at
			r.Log.Add(&e)
		}
	}
}

// outage adds an outage if some nodes, with those that lost their leases just before and are in no outage yet, are
// enough for one. The leader speaks twice a second, so its word on one outage often comes in several commands.
func (r Recorder) outage(at site.Time, out []site.NodeID, nodes int) {
	lately := Query{From: at.Add(-Together), Kinds: []Kind{NodesOut}}
	for outage := range r.Log.Find(lately) {
		lately.From = max(lately.From, outage.At+1)
	}
	lately.Kinds = []Kind{LeaseLapsed, NodeSilent}
	for e := range r.Log.Find(lately) {
		out = append(out, e.Nodes...)
	}
	slices.Sort(out)
	if count := len(slices.Compact(out)); count >= min(outageNodes, max(2, nodes/10)) {
		r.Log.Add(&Event{At: at, Kind: NodesOut, Count: uint64(count)})
	}
}

// merged returns a new set of those in set or added that are not in removed, which must be a part of set. All are in order.
func merged[T cmp.Ordered](set, added, removed []T) []T {
	result := make([]T, 0, len(set)+len(added))
	for _, item := range set {
		for len(added) > 0 && added[0] < item {
			result, added = append(result, added[0]), added[1:]
		}
		if len(removed) > 0 && removed[0] == item {
			removed = removed[1:]
		} else {
			result = append(result, item)
		}
	}
	return append(result, added...)
}

// Note records an operator's call, unless it is on record or is of a kind that this release does not know.
func (r Recorder) Note(n *Note) {
	if n.Kind.Known() && !slices.Contains(r.Notes, n.ID) {
		r.Notes = appendLatest(r.Notes, n.ID, keepNotes)
		r.Log.Add(&Event{At: n.At, Kind: n.Kind, By: n.By, Token: n.Token, Subject: n.Subject, Changes: n.Changes})
	}
}

// Await keeps an order on the membership until Raft has carried it out, unless it would change nothing.
func (r *Recording) Await(reform Reform) {
	if reform.Old != reform.Address {
		r.Reforms = appendLatest(r.Reforms, reform, keepReforms)
	}
}

// Reformed takes the members' addresses after a change of the membership.
// An order that now shows becomes an event, so one that Raft refuses or loses never does. Of two alike, the later counts.
func (r Recorder) Reformed(addresses map[site.ControllerID]string) {
	for _, reform := range slices.Backward(r.Reforms) {
		if addresses[reform.ID] != reform.Address {
			continue
		}
		var before, after Settings
		before.Add("", "address", reform.Old)
		after.Add("", "address", reform.Address)
		e := Event{At: reform.At, Kind: ControllerSet, By: reform.By, Token: reform.Token, Subject: fmt.Sprint(reform.ID)}
		e.Compare(before, after)
		r.Log.Add(&e)
		r.Reforms = slices.DeleteFunc(slices.Clone(r.Reforms), func(other Reform) bool { return other.ID == reform.ID && other.Address == reform.Address })
		return // one change of the membership is of one controller
	}
}
