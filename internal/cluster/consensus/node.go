package consensus

import (
	"cmp"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Node is one controller's Raft node. A driver calls Tick at Next, and reads Next
// again after every call. The other methods only queue work and make Next due at
// once, so whatever arrives between two ticks shares one write and one round.
type Node struct {
	config Config
	ports  Ports
	random *rand.Rand
	now    mono.Time
	clock  site.Clock
	urgent bool

	raft     *raft.RawNode // nil while Asking
	log      *memoryLog
	ballot   Ballot
	applied  position
	members  Membership          // as of applied
	leaps    []Leap              // likewise
	peers    []*peer             // in order of id
	offered  map[uint64]Snapshot // what came beside each snapshot that Raft has yet to judge
	distrust bool

	queue     []command
	requested *change
	changing  bool // this leader has proposed a change, and not applied it
	settled   uint64
	// keepsVotes is set by [Node.KeepVotes].
	keepsVotes bool
	reseated   position // see [Node.commitReseat]

	rejoin
	election
	writer    writer
	outbox    outbox
	snapshots snapshots
	reads     reads
}

// New returns a node that starts from what its disk holds.
func New(now mono.Time, config Config, stored Stored, ports Ports) *Node {
	config.SnapshotBytes = cmp.Or(config.SnapshotBytes, defaultSnapshotBytes)
	n := &Node{
		config: config, ports: ports, outbox: outbox{collected: now},
		random: rand.New(rand.NewPCG(config.Boot, uint64(config.Self))), //nolint:gosec // seeded, so that runs replay
		now:    now, urgent: true,
		ballot: stored.Ballot, offered: map[uint64]Snapshot{},
	}
	n.clock.Set(now, config.Clock)
	n.log = &memoryLog{node: n}
	n.log.reset(cmp.Or(stored.Snapshot, &Snapshot{}))
	entries := make([]*raftpb.Entry, len(stored.Entries))
	for i, e := range stored.Entries {
		entries[i] = e.toRaft()
	}
	must(n.log.Append(entries))
	n.writer = writer{open: pending{batch: new(Batch)}, snapshot: n.log.snapshot.Index}
	for _, id := range config.Peers {
		if id != config.Self {
			n.peer(id).address = config.Addresses[id]
		}
	}
	n.suspect()
	if n.witnessed = n.ballot.Superseded; n.witnessed != 0 {
		n.standing = Superseded
	}
	return n
}

// Next returns when Tick is due. It may be in the past.
func (n *Node) Next() mono.Time {
	if n.urgent {
		return n.now
	}
	next := min(cmp.Or(n.writer.retry, mono.Never), cmp.Or(n.snapshots.restage, mono.Never))
	if n.raft != nil {
		next = min(next, n.election.due, cmp.Or(n.replea, mono.Never))
	}
	if n.asks() {
		next = min(next, n.rejoin.due)
	}
	if n.readsPending() {
		next = min(next, n.reads.retry)
	}
	return next
}

// Tick does whatever is due.
func (n *Node) Tick(now mono.Time) {
	n.now = now
	if n.applied.Index < n.log.snapshot.Index {
		n.replay()
	}
	n.drain()
	if n.raft != nil {
		n.tickElection()
	}
	for n.urgent = true; n.urgent; {
		n.urgent = false
		n.drain()
		if n.distrust {
			n.distrust = false
			n.suspect()
		}
		n.commitReseat()
		n.advanceStanding()
		n.announce()
		n.serveReads()
		n.capture()
		if n.raft != nil {
			n.propose()
			n.proposeChange()
			n.askReads()
			n.urgent = n.urgent || n.raft.HasReady()
		}
	}
	n.answerQuestions()
	n.ask()
	n.write()
}

func (n *Node) drain() {
	for n.raft != nil && n.raft.HasReady() {
		n.handle(n.raft.Ready())
	}
}

// replay applies what the disk holds as committed, which even an old disk is right about.
func (n *Node) replay() {
	n.restore()
	for _, e := range n.log.between(n.applied.Index, n.ballot.Commit) {
		n.apply(e)
	}
}

// Standing returns how far the node has come in rejoining its cluster.
func (n *Node) Standing() Standing { return n.standing }

func (n *Node) votes() bool {
	heard, _ := n.newest.Find(n.config.Self)
	applied, _ := n.members.Find(n.config.Self)
	return n.standing == Current && heard.Voter && applied.Voter && applied.Seat == heard.Seat
}

// Status returns the node's view of itself and its cluster.
func (n *Node) Status() Status {
	status := Status{
		Cluster: n.ballot.Cluster, Standing: n.standing, Votes: n.votes(), Diverged: n.diverged, Leader: n.announced, Term: n.ballot.Term,
		Last: n.log.end().Index, Applied: n.outbox.index, Snapshot: n.writer.snapshot,
		Members: n.newest, Disk: cmp.Or(n.writer.trouble(n.now), n.snapshots.failure),
	}
	if n.standing == Asking || n.standing == Behind {
		status.Awaited, status.MostlyEmpty = n.awaited(), n.mostlyEmpty()
		status.Foreign = n.foreigners(status.Awaited)
		stuck := n.standing == Asking || n.lead == 0 && n.log.end().before(n.mark)
		status.NeedsTrust = stuck && len(status.Awaited) > 0 && !n.empty()
		// A leader is about to bring the membership, and an empty disk has its own explanation.
		status.Stranded = n.lead == 0 && len(status.Awaited) > 0 && !n.empty() && n.stranded()
	}
	self, _ := n.newest.Find(n.config.Self)
	if own := n.config.Addresses[self.ID]; own != "" && own != self.Address {
		status.ListedAt = self.Address
	}
	status.CarriedTo = n.carriedTo()
	if n.leading() {
		status.Matched = map[site.ControllerID]uint64{}
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			status.Matched[controllerOf(id)] = progress.Match
		})
	}
	return status
}
