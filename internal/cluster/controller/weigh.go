package controller

import (
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
)

// changeBytes is what a change of one job or node counts for towards the next snapshot. To apply one
// takes about as long as to decode 60 bytes of a snapshot. So at twice that, replaying the changes since
// the last snapshot takes half as long as loading it, or under a second. See journal/restart-follows-the-state.md.
const changeBytes = 128

// weigh tells Raft what an entry of so many bytes would cost a restart, where that is more than its size. One
// short entry can submit an array of thousands of jobs. The format is the state's from before the entry.
//
// An entry that raises the format brings a snapshot at once. No later release then has
// to replay this disk's entries by an older format's rules.
func (c *Controller) weigh(index uint64, size int, changes state.Changes, format state.Version) {
	more := changeBytes*(len(changes.Jobs)+len(changes.Nodes)) - size
	if c.state.Version() > format {
		more = consensus.Heaviest
	}
	if more > 0 {
		c.ports.Raft(func(n *consensus.Node) { n.Weigh(index, more) })
	}
}
