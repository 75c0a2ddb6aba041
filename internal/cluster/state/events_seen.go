package state

import (
	"splay/internal/base/site"
	"splay/internal/cluster/events"
)

// These are the parts of a command that change nothing but the record. Package events says what each means.
type (
	Election = events.Election
	Contact  = events.Contact
	Note     = events.Note
	Reform   = events.Reform
)

// takeSeen carries out the parts of a command that are only for the record.
func (s *State) takeSeen(c *Command) {
	r := s.recorder()
	if c.Election != nil {
		r.Elect(c.At, c.Election)
	}
	if c.Contact != nil {
		r.Hear(c.At, c.Contact, s.total.Nodes, func(id site.NodeID) bool { return s.Node(id) != nil })
	}
	if c.Note != nil {
		r.Note(c.Note)
	}
	if c.Reform != nil {
		r.Await(Reform{ID: c.Reform.ID, Address: c.Reform.Address, Old: s.addresses[c.Reform.ID], At: c.At, By: c.By, Token: c.Bearer})
	}
}

// OnRecordAsSilent reports whether the last event about a node's contact says that it fell silent.
func (s *State) OnRecordAsSilent(id site.NodeID) bool { return s.head.Recording.IsSilent(id) }

// SetAddresses takes the members' addresses at each change of the membership, which Raft makes and not a command.
func (s *State) SetAddresses(addresses map[site.ControllerID]string) {
	s.addresses = addresses
	s.recorder().Reformed(addresses)
}
