// Package consensus is one controller's Raft node as a state machine: it orders
// opaque commands, confirms reads, changes its own membership, and stays safe
// when its disk comes back empty or old. It has no clock, socket, disk or
// goroutine, and the same inputs and seed give the same outputs.
//
// Being leader is no authority to act: a deposed leader may not know it yet.
// Only an applied entry or a finished read says anything about the cluster.
package consensus

import "splay/internal/base/site"

// Config is what a node knows when it starts.
type Config struct {
	Self site.ControllerID
	// Peers are the controllers to ask when the disk is empty and so names none.
	// It may include Self.
	Peers []site.ControllerID
	// Addresses say where to look for Peers until a membership does, and where Self is.
	Addresses map[site.ControllerID]string
	// Boot differs at every start of this controller, and is not zero. It need
	// not rise: a random number will do. It also seeds the election timer.
	Boot uint64
	// SnapshotBytes is the least growth of the log that is worth a snapshot. The
	// log must also have grown by the size of the last one. Zero means 16 MiB.
	SnapshotBytes int
	// Version says which commands the Machine can read: see [Node.CommonVersion].
	Version uint8
	// Clock is about the date at the start. It only orders histories that have parted: see [Node.leap].
	Clock site.Time
}

// Ports is the driver's side of a node. No method blocks or calls back into the
// node. What they are given never changes, so it may be kept and shared.
type Ports interface {
	// Send sends a message to m.To. It may be lost, repeated or late.
	Send(m *Message)
	// Write starts writing a batch to the disk. The driver reports the outcome
	// later, through [Node.Written]. At most two batches are under way at once,
	// and they may run side by side and finish in either order.
	Write(b *Batch)
}

// Machine is the replicated state and its owner. It takes a node's decisions
// through [Node.Collect], so the node may be some way ahead of it.
type Machine interface {
	// Restore replaces the state with a snapshot. It is the first call of all.
	Restore(index uint64, snapshot []byte)
	// Apply applies a committed command. Indexes rise, with gaps.
	Apply(index uint64, command []byte)
	// Capture asks for a snapshot of the state as it is during this call. The
	// machine may encode it at leisure, and then calls [Node.Captured].
	Capture(index uint64)
	// Readable says that the state now reflects everything committed before
	// [Node.Read] returned ticket, and so serves all reads up to that ticket.
	Readable(ticket uint64)
	// Sought names the nodes that a read is for, as in [Node.ReadFor]. The leader that confirms
	// the read is told before it applies any command that the read may miss.
	Sought(readers []site.NodeID)
	// Reconfigured gives the membership after each Restore and each change. The
	// machine calls [Node.Settle] once all who count majorities have taken it.
	Reconfigured(members Membership)
	// Led reports a change of leader; 0 means that none is known. A node names
	// itself only once it has applied everything from earlier terms.
	Led(leader site.ControllerID, term uint64)
}

// Standing is how far a node has come in rejoining its cluster.
type Standing uint8

// A node starts as Asking, because it cannot tell whether its disk is current.
const (
	Asking     Standing = iota // waits to hear from all others, or to be readmitted by a leader
	Behind                     // follows and votes with care, until its log holds all that it may have lost
	Current                    // takes its full part
	Outside                    // is not a member: not added yet, or removed
	Superseded                 // has a disk that the cluster has left behind, and never takes part with it again
)

// String returns the standing as an operator reads it.
func (s Standing) String() string {
	return [...]string{"asking", "behind", "current", "outside", "superseded"}[s]
}

// Status is a node's view of itself and its cluster.
type Status struct {
	Cluster  ClusterID
	Standing Standing
	// Votes says that it is Current, and has applied the change that made it a voter.
	Votes bool
	// Diverged says that it is Superseded because it holds committed entries that the cluster has lost.
	Diverged bool
	// Awaited are the controllers whose silence keeps this one Asking.
	Awaited []site.ControllerID
	// Foreign are those of Awaited under whose ids a controller of another cluster is calling.
	Foreign []site.ControllerID
	// ListedAt is its address in Members, if that is not the one in its [Config].
	ListedAt string
	// CarriedTo has the addresses of carried disks that are in use, and not yet in Members.
	CarriedTo map[site.ControllerID]string
	// NeedsTrust says that its disk holds a log, and that it cannot go on until they answer, a
	// leader readmits it, or [Node.TrustDisk] is called.
	NeedsTrust bool
	// Stranded says that it waits for them because only they can hold a membership that is known to be committed. Trust does not help then.
	Stranded bool
	// MostlyEmpty says that all have answered, but that it waits because most of their disks are empty.
	MostlyEmpty bool

	Leader site.ControllerID // 0 if none is known
	Term   uint64
	// Last, Applied and Snapshot are the indexes of the last entry held, the last
	// collected by the machine, and the last that the stored snapshot covers.
	Last, Applied, Snapshot uint64
	Members                 Membership
	// Matched is, on the leader, the last index that each member has stored.
	Matched map[site.ControllerID]uint64
	// Disk is why writes are not finishing; nil while they are.
	Disk error
}
