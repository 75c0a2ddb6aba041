package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"splay/internal/base/site"
)

// MaxMembers is the most controllers in a cluster: seven, and room to replace them.
const MaxMembers = 9

// Member is one controller of the cluster.
type Member struct {
	ID site.ControllerID `cbor:"ID" json:"ID"`
	// Address is where to reach it, in whatever form the driver likes.
	Address string `cbor:"Address" json:"Address"`
	// Voter is false while it catches up after being added or readmitted.
	Voter bool `cbor:"Voter" json:"Voter"`

	// Seat is the version that last admitted it. To Raft, a controller in a new
	// seat is a stranger, who has promised nothing and so can forget nothing.
	Seat uint64 `cbor:"Seat" json:"Seat"`
	// Claim is the boot that the seat was made for, if any.
	Claim uint64 `cbor:"Claim" json:"Claim"`
	// Moved says that its address has changed under this seat: see [Node.Move].
	Moved bool `cbor:"Moved,omitempty" json:"Moved,omitzero"`
}

func (m Member) raftID() uint64 { return m.Seat<<32 | uint64(m.ID) }

func controllerOf(raftID uint64) site.ControllerID { return site.ControllerID(raftID & (1<<32 - 1)) }

// Membership lists the controllers in order of ID. It never changes once made.
type Membership struct {
	// Version rises by one with each change, which adds or removes at most one voter.
	Version uint64   `cbor:"Version" json:"Version"`
	Members []Member `cbor:"Members" json:"Members"`
	// Reissues counts the versions so far that [Node.Reissue] has made since format 5. It never falls as the version rises.
	Reissues uint64 `cbor:"Reissues,omitempty" json:"Reissues,omitzero"`
}

// Voters returns the controllers among which a majority is counted.
func (m Membership) Voters() []site.ControllerID {
	var ids []site.ControllerID
	for _, member := range m.Members {
		if member.Voter {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// Find returns the member with this id.
func (m Membership) Find(id site.ControllerID) (Member, bool) {
	for _, member := range m.Members {
		if member.ID == id {
			return member, true
		}
	}
	return Member{}, false
}

// majority reports whether most voters pass the test.
func (m Membership) majority(test func(site.ControllerID) bool) bool {
	margin := 0
	for _, member := range m.Members {
		switch {
		case !member.Voter:
		case test(member.ID):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

func (m Membership) confState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range m.Members {
		if member.Voter {
			state.Voters = append(state.Voters, member.raftID())
		} else {
			state.Learners = append(state.Learners, member.raftID())
		}
	}
	return state
}

func byID(a, b Member) int { return cmp.Compare(a.ID, b.ID) }

func foundingMembership(founders []Member) Membership {
	members := make([]Member, len(founders))
	for i, founder := range founders {
		members[i] = Member{ID: founder.ID, Address: founder.Address, Voter: true, Seat: 1}
	}
	slices.SortFunc(members, byID)
	return Membership{Version: 1, Members: members}
}

// verb is what a change does. The values are stored in the log.
type verb uint8

const (
	add     verb = 1 // admit a learner, or give a member a new address
	remove  verb = 2
	promote verb = 3 // let a learner vote
	readmit verb = 4 // move a member to a new seat, as a learner
	move    verb = 5 // give a member a new address, and a new seat if it has moved in this one before
	reseat  verb = 6 // move a member to a new seat, with its vote
	reissue verb = 7 // change no member, and count one more of the Reissues
)

// change is one step from a membership to the next. It names the version that it
// starts from, so that a late or repeated one does nothing.
type change struct {
	After   uint64            `cbor:"1,keyasint"`
	Verb    verb              `cbor:"2,keyasint"`
	ID      site.ControllerID `cbor:"3,keyasint"`
	Address string            `cbor:"4,keyasint,omitempty"`
	Claim   uint64            `cbor:"5,keyasint,omitempty"`
}

var errOvertaken = errors.New("the membership has changed since")

// after returns the membership that c makes of m, or why it makes none.
func (m Membership) after(c change) (Membership, error) {
	member, present := m.Find(c.ID)
	version := m.Version + 1
	switch {
	case c.After != m.Version:
		return m, errOvertaken
	case c.ID == 0:
		return m, errors.New("controller ids count from 1")
	case c.Verb == add && present:
		member.Address = c.Address
	case c.Verb == add && len(m.Members) >= MaxMembers:
		return m, fmt.Errorf("a cluster has at most %d controllers: remove one first", MaxMembers)
	case c.Verb == add:
		member = Member{ID: c.ID, Address: c.Address, Seat: version}
	case !present:
		return m, fmt.Errorf("controller %d is not a member", c.ID)
	case c.Verb == reissue:
		return Membership{Version: version, Members: m.Members, Reissues: m.Reissues + 1}, nil
	case c.Verb == promote:
		member.Voter = true
	case member.Voter && len(m.Voters()) == 1:
		return m, fmt.Errorf("controller %d is the only voter", c.ID)
	case c.Verb == readmit:
		member.Voter, member.Seat, member.Claim, member.Moved = false, version, c.Claim, false
	case c.Verb == reseat:
		member.Seat, member.Claim, member.Moved = version, c.Claim, false
	case c.Verb == move && !member.Moved:
		member.Address, member.Claim, member.Moved = c.Address, 0, true
	case c.Verb == move:
		member = Member{ID: c.ID, Address: c.Address, Seat: version}
	}
	members := slices.DeleteFunc(slices.Clone(m.Members), func(other Member) bool { return other.ID == c.ID })
	if c.Verb != remove {
		members = append(members, member)
		slices.SortFunc(members, byID)
	}
	return Membership{Version: version, Members: members, Reissues: m.Reissues}, nil
}
