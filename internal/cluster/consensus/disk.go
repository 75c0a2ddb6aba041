package consensus

import "splay/internal/base/site"

// ClusterID tells one founding from another. It is never zero.
type ClusterID uint64

// Entry is one record of the log.
type Entry struct {
	Index, Term uint64
	// Change says that Data is a change of membership, not a command.
	Change bool
	Data   []byte
}

// Snapshot is the replicated state after the entry at Index.
type Snapshot struct {
	Index, Term uint64
	Members     Membership
	Data        []byte
	// Leaps are those of the history up to Index. Earlier releases record none.
	Leaps []Leap
}

// Leap is a place at which a history went on from a trusted disk: the entry at Index, of the
// term From, is followed by one of the far later term To.
type Leap struct {
	Index uint64 `cbor:"Index" json:"Index"`
	From  uint64 `cbor:"From" json:"From"`
	To    uint64 `cbor:"To" json:"To"`
}

// Ballot is the small part of a node's durable state. It holds no vote, because
// a node never votes again in a term that it may have seen before it started.
type Ballot struct {
	Cluster ClusterID `json:"Cluster"`
	Term    uint64    `json:"Term"`
	Commit  uint64    `json:"Commit"`
	// Superseded, if not 0, is the version of the membership that showed this disk to be [Superseded].
	Superseded uint64 `json:"Superseded,omitempty"`
}

// Stored is everything on a disk. The zero value is an empty disk.
type Stored struct {
	Ballot   Ballot
	Snapshot *Snapshot
	Entries  []Entry // follow on from Snapshot without a gap
}

// Batch is one atomic, durable change to a disk, made in the order of its fields.
type Batch struct {
	// Stage, if set, is the whole batch: it stores a snapshot's bulk aside, so that
	// the later batch that adopts it is quick. It changes nothing in [Stored].
	Stage *Snapshot

	// Snapshot, if set, replaces the snapshot and the entries up to its index.
	Snapshot *Snapshot
	// Reset drops all the other entries too.
	Reset bool
	// Entries replace every entry from the first one's index on.
	Entries []Entry
	Ballot  Ballot
}

// Found returns the batch that makes an empty disk a founder of a cluster whose
// state starts as genesis: that of a new site, or a backup. Indexes go on from
// index, which is 0 for a new site.
//
// It is enough to found one member, with the others' disks empty. All that are
// founded need the same arguments, and every founding needs a cluster id of its own.
func Found(cluster ClusterID, founders []Member, index uint64, genesis []byte) *Batch {
	index = max(index, 1)
	return &Batch{
		Snapshot: &Snapshot{Index: index, Term: 1, Members: foundingMembership(founders), Data: genesis},
		Reset:    true,
		Ballot:   Ballot{Cluster: cluster, Term: 1, Commit: index},
	}
}

// Founders returns members with these ids and no addresses.
func Founders(ids ...site.ControllerID) []Member {
	members := make([]Member, len(ids))
	for i, id := range ids {
		members[i].ID = id
	}
	return members
}
