package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
)

// Some events change nothing else in the state: a controller sees them, and says so in a command.
// Each such command may be sent again, by the same controller or its successor, and is recorded once.

const (
	// LongElection is the longest time without a leader that is no outage.
	LongElection = 2 * time.Second
	// together is how far apart the leader may learn of nodes that lost their leases in one outage.
	together = 2 * time.Second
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
	ID      uint64      `cbor:"1,keyasint"`
	Kind    events.Kind `cbor:"2,keyasint"`
	Subject string      `cbor:"3,keyasint,omitempty"`
	// At is when the call was made, which may have been while there was no majority. By and Token are as in the event.
	At    site.Time `cbor:"4,keyasint,omitempty"`
	By    string    `cbor:"5,keyasint,omitempty"`
	Token string    `cbor:"6,keyasint,omitempty"`

	Changes []events.Change `cbor:"7,keyasint,omitempty"`
}

// Reform is an order that a controller is to have an address, or with none to be no member. It goes with [Command.Member].
type Reform struct {
	ID      site.ControllerID `cbor:"1,keyasint"`
	Address string            `cbor:"2,keyasint,omitempty"`

	// The applier sets these.
	Old   string    `cbor:"3,keyasint,omitempty"`
	At    site.Time `cbor:"4,keyasint,omitempty"`
	By    string    `cbor:"5,keyasint,omitempty"`
	Token string    `cbor:"6,keyasint,omitempty"`
}

// takeSeen carries out the parts of a command that are only for the record.
func (s *State) takeSeen(c *Command) {
	r := &s.head.Recording
	if c.Election != nil && c.Election.Term != r.Term {
		s.recordElection(c.At, c.Election)
	}
	if c.Contact != nil {
		s.recordContact(c.At, c.Contact)
	}
	if n := c.Note; n != nil && n.Kind.Known() && !slices.Contains(r.Notes, n.ID) {
		r.Notes = appendLatest(r.Notes, n.ID, keepNotes)
		s.events.Add(&events.Event{At: n.At, Kind: n.Kind, By: n.By, Token: n.Token, Subject: n.Subject, Changes: n.Changes})
	}
	if c.Reform != nil {
		reform := Reform{ID: c.Reform.ID, Address: c.Reform.Address, Old: s.addresses[c.Reform.ID], At: c.At, By: c.By, Token: c.Bearer}
		if reform.Old != reform.Address {
			r.Reforms = appendLatest(r.Reforms, reform, keepReforms)
		}
	}
}

func (s *State) recordElection(at site.Time, c *Election) {
	r := &s.head.Recording
	since := cmp.Or(c.Since, r.Latest)
	if r.Term != 0 && at.Sub(since) > LongElection {
		s.events.Add(&events.Event{At: at, Kind: events.Leaderless, Since: since})
	}
	if c.Term == 0 {
		return
	}
	r.Term = c.Term
	s.events.Add(&events.Event{At: at, Kind: events.Elected, Subject: fmt.Sprint(c.Leader), Count: c.Term})
}

// OnRecordAsSilent reports whether the last event about a node's contact says that it fell silent.
func (s *State) OnRecordAsSilent(id site.NodeID) bool {
	_, silent := slices.BinarySearch(s.head.Recording.Silent, id)
	return silent
}

func (s *State) recordContact(at site.Time, c *Contact) {
	fallen := slices.DeleteFunc(slices.Clone(c.Silent), func(id site.NodeID) bool { return s.OnRecordAsSilent(id) || s.Node(id) == nil })
	back := slices.DeleteFunc(slices.Clone(c.Heard), func(id site.NodeID) bool { return !s.OnRecordAsSilent(id) })
	if len(fallen)+len(back) > 0 {
		s.head.Recording.Silent = merged(s.head.Recording.Silent, fallen, back)
	}
	if len(fallen)+len(c.Lapsed) > 0 {
		s.recordOutage(at, slices.Concat(fallen, c.Lapsed))
	}
	for _, e := range []events.Event{{Kind: events.LeaseLapsed, Nodes: c.Lapsed}, {Kind: events.NodeSilent, Nodes: fallen}, {Kind: events.NodeHeard, Nodes: back}} {
		if len(e.Nodes) > 0 {
			e.At = at
			s.events.Add(&e)
		}
	}
}

// recordOutage adds an outage if some nodes, with those that lost their leases just before and are in no outage yet, are
// enough for one. The leader speaks twice a second, so its word on one outage often comes in several commands.
func (s *State) recordOutage(at site.Time, out []site.NodeID) {
	lately := events.Query{From: at.Add(-together), Kinds: []events.Kind{events.NodesOut}}
	for outage := range s.events.Find(lately) {
		lately.From = max(lately.From, outage.At+1)
	}
	lately.Kinds = []events.Kind{events.LeaseLapsed, events.NodeSilent}
	for e := range s.events.Find(lately) {
		out = append(out, e.Nodes...)
	}
	slices.Sort(out)
	if count := len(slices.Compact(out)); count >= min(outageNodes, max(2, s.total.Nodes/10)) {
		s.events.Add(&events.Event{At: at, Kind: events.NodesOut, Count: uint64(count)})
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

// SetAddresses takes the members' addresses at each change of the membership, which Raft makes and not a command.
// An order that now shows becomes an event, so one that Raft refuses or loses never does. Of two alike, the later counts.
func (s *State) SetAddresses(addresses map[site.ControllerID]string) {
	s.addresses = addresses
	r := &s.head.Recording
	for _, reform := range slices.Backward(r.Reforms) {
		if addresses[reform.ID] != reform.Address {
			continue
		}
		e := events.Event{At: reform.At, Kind: events.ControllerSet, By: reform.By, Token: reform.Token, Subject: fmt.Sprint(reform.ID)}
		e.Compare(setting("address", reform.Old), setting("address", reform.Address))
		s.events.Add(&e)
		r.Reforms = slices.DeleteFunc(slices.Clone(r.Reforms), func(other Reform) bool { return other.ID == reform.ID && other.Address == reform.Address })
		return // one change of the membership is of one controller
	}
}
