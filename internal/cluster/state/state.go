// Package state is what the controllers replicate: jobs, nodes, caps and
// credentials, and the one applier that changes them. Cleverer code elsewhere
// only proposes; the applier checks everything again.
//
// Records never change once stored, and the tables are copy-on-write. So
// [State.Clone] costs next to nothing, and snapshots and API reads work on a
// clone, away from the controller's loop.
package state

import (
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/cluster/guarantee"
	"splay/internal/cluster/signin"
	"splay/internal/cluster/usage"
	"splay/internal/power/lease"
	"splay/internal/power/wiring"
)

// DefaultLeast is the least level unless a site is founded with another.
const DefaultLeast = 0.5

// State is the replicated state. Apply and Clone belong to one goroutine; a
// clone that nobody changes may be read by many.
type State struct {
	head    head
	version Version

	jobs   *btree.Map[site.JobID, *Job]
	nodes  *nodeTable
	users  *btree.Map[string, User]
	tokens *btree.Map[string, Token]
	marks  *btree.Map[string, mark]
	spent  spentKeys

	reservations *btree.Map[string, *Reservation] // by gang

	projects *btree.Map[string, *Project]
	usage    usage.Table
	events   events.Log
	// addresses are the members', which Raft stores. The map is replaced, never changed.
	addresses map[site.ControllerID]string

	// The rest is derived from the above.
	listed     *btree.BTreeG[listKey]
	keys       *btree.Map[string, site.JobID] // by userKey
	finished   *btree.Map[uint64, site.JobID] // by Job.Finish
	dependents dependents
	ledger     guarantee.Ledger
	// placedOfArray counts the placed jobs of each array that has a limit.
	placedOfArray *btree.Map[site.JobID, int]
	names         *btree.Map[string, site.NodeID]
	wired         *wired
	seating       seating
	outlets       []wiring.Outlet // by rack
	divider       *divider
	pools         []poolTally
	tightPools    int  // those that could not have all their accelerators at the least level
	redivide      bool // the command has changed a floor that the slices depend on
	declared      *btree.BTreeG[member]
	gangJobs      *btree.BTreeG[gangJob]
	waiting       *btree.BTreeG[waiter]
	feeders       []Tally
	total         Tally
	rating        site.Surge                      // by which the sums count the measured tasks
	sizes         [site.MaxAccelerators + 1]int32 // how many nodes have each number of accelerators
	kinds         []nodeKind
	census        *census
	wobbles       *float64  // the [State.wobble], or nil if a node or a running job has changed since
	lots          []stocked // in the order of Cheaper
	extents       []Extent
	counts        [Cancelled + 1]int
	activeBytes   int // of unfinished jobs' specs
	recordBytes   int // of finished jobs' specs
	bulky         bulkyRecords
	memberships   int // the users of all projects

	changes Changes
}

// head is the stored part that is no table. Its slices and maps are replaced, never changed.
type head struct {
	Least    float64     `cbor:"1,keyasint"`
	LastJob  site.JobID  `cbor:"2,keyasint"`
	LastNode site.NodeID `cbor:"3,keyasint"`
	// Revision is the latest version given to any node's assignment.
	Revision uint64 `cbor:"4,keyasint"`
	// Finishes counts the jobs that have finished, and Trimmed the first of them
	// that are no longer whole.
	Finishes uint64 `cbor:"5,keyasint"`
	Trimmed  uint64 `cbor:"6,keyasint"`

	Spread     Spread      `cbor:"7,keyasint"`
	CapChanges []CapChange `cbor:"8,keyasint"`
	// Origins holds the last command applied from each recent run of a controller.
	Origins []Origin `cbor:"9,keyasint"`
	// Book alone is changed in place, but for what a [divider] owns.
	Book lease.Book `cbor:"10,keyasint" clock:"own"`
	// Era names the founding or the latest restore. It is 0 for a simulated site, and for
	// one that an earlier release founded.
	Era      uint64   `cbor:"11,keyasint,omitempty"`
	Swing    Swing    `cbor:"12,keyasint,omitzero"`
	Contract Contract `cbor:"115,keyasint,omitzero" since:"3"`
	// Allocators has the address of each of the Book's.
	Allocators map[site.ControllerID]string `cbor:"13,keyasint,omitempty"`

	// KeyID identifies the cluster's key. It is no secret, and is 0 if not known.
	KeyID uint64 `cbor:"20,keyasint,omitempty" since:"1"`
	// Unwitnessed is as in [State.Unwitnessed].
	Unwitnessed bool `cbor:"611,keyasint,omitempty" since:"4"`
	// Stranded is empty unless a restore holds the power.
	Stranded Stranded `cbor:"610,keyasint,omitzero" since:"4"`
	// QueueHeld keeps jobs from starting, from a restore until the operator releases them.
	QueueHeld bool `cbor:"21,keyasint,omitempty"`
	// SpentCapKeys holds a digest of the key of each change that has left CapChanges, the oldest first.
	SpentCapKeys []uint64 `cbor:"22,keyasint,omitempty"`
	// Pauses are of the cancellations that have pages to come.
	Pauses []pause `cbor:"640,keyasint,omitempty" since:"4"`
	// RipenedLast is the user who had the last turn in a [Command.Ripen], while any dependency is ripe.
	RipenedLast string `cbor:"2450,keyasint,omitempty" since:"6"`
	// Private confines each user to their own projects' jobs and usage.
	Private bool `cbor:"2110,keyasint,omitempty" since:"5"`
	// Quota is the default for every user.
	Quota Quota `cbor:"30,keyasint,omitzero"`

	// Led is the time of the latest command that [Command.BearsSiteTime], or 0 if that came before V2.
	Led site.Time `cbor:"31,keyasint,omitempty" since:"2" clock:"own"`
	// SparesDark says that [SpareDarkLimits] has been applied.
	SparesDark bool       `cbor:"1051,keyasint,omitempty" since:"5"`
	ClockSteps ClockSteps `cbor:"1050,keyasint,omitzero" since:"5"`
	ClockDoubt ClockDoubt `cbor:"2180,keyasint,omitzero" since:"5" clock:"own"`

	// Provider is the site's OpenID Connect provider, if it has one. It is replaced, never changed.
	Provider *signin.Provider `cbor:"2160,keyasint,omitempty" since:"5"`
	// ProviderRestored says that its description came from a backup, and has not been set since.
	ProviderRestored bool `cbor:"2164,keyasint,omitempty" since:"6"`

	// Curtailed has a baseline for the site's cap and each feeder's, while a curtailment holds it down.
	Curtailed []Baseline `cbor:"1620,keyasint,omitempty" since:"5"`

	// CertifiedFrom is stored by 064e19d, and unused.
	CertifiedFrom uint64 `cbor:"48,keyasint,omitempty" since:"2"`

	// LastSaved is no longer set or read. Snapshots of format 4 have it.
	LastSaved site.NodeID `cbor:"800,keyasint,omitempty" since:"4"`
	// PassedOver holds the first and the last job id that each restore passed over.
	PassedOver [][2]site.JobID `cbor:"49,keyasint,omitempty" since:"2"`

	// FounderEra is the era that the first operator's token names: see [State.FounderEra].
	FounderEra uint64 `cbor:"160,keyasint,omitempty" since:"3"`
	Wiring     Wiring `cbor:"161,keyasint,omitzero" since:"3"`

	Division        Division      `cbor:"240,keyasint,omitzero" since:"3"`
	ShareWeights    []lease.Part  `cbor:"475,keyasint,omitempty" since:"3"`
	Curtailments    []Curtailment `cbor:"260,keyasint,omitempty" since:"3" clock:"own"`
	LastCurtailment uint64        `cbor:"261,keyasint,omitempty" since:"3"`

	// Tickets counts those that have been drawn.
	Tickets uint64 `cbor:"40,keyasint,omitempty" since:"2"`
	// Marks and SpentKeys are set only in a snapshot, and count those that follow its jobs.
	Marks     int `cbor:"41,keyasint,omitempty" since:"2"`
	SpentKeys int `cbor:"42,keyasint,omitempty" since:"2"`
	// Reservations is the same for those that follow the spent keys.
	Reservations int `cbor:"125,keyasint,omitempty" since:"3"`
	// Projects, UsageRows and Shelves are the same for those that follow the reservations.
	Projects  int `cbor:"351,keyasint,omitempty" since:"3"`
	UsageRows int `cbor:"352,keyasint,omitempty" since:"3"`
	Shelves   int `cbor:"353,keyasint,omitempty" since:"3"`
	// Tallied is set only in a snapshot, and only if the last feeder that has sums has no node. It counts those
	// feeders, since the applier treats one that has lost its nodes otherwise than one that never had any.
	Tallied site.FeederID `cbor:"1460,keyasint,omitempty" since:"5"`

	Recording Recording `cbor:"350,keyasint,omitzero" since:"3" clock:"stays"`
}

// Spread counts, over every start so far, the nodes that the jobs took and the
// fewest that they could have.
type Spread struct {
	_             struct{} `cbor:",toarray"`
	Nodes, Fewest int
}

// New returns the state of a site with no nodes, whose cap is yet to be set. A job is
// admitted only if all could still compute at least times their peak.
func New(least float64) *State {
	return &State{
		version:  Newest,
		wired:    noWiring,
		head:     head{Least: least, Book: lease.Book{Cap: NoCap, InForce: NoCap, CoversExactly: true}},
		jobs:     new(btree.Map[site.JobID, *Job]),
		nodes:    new(nodeTable),
		users:    new(btree.Map[string, User]),
		tokens:   new(btree.Map[string, Token]),
		marks:    new(btree.Map[string, mark]),
		spent:    newSpentKeys(),
		bulky:    newBulkyRecords(),
		listed:   btree.NewBTreeGOptions(listKey.less, btree.Options{NoLocks: true}),
		keys:     new(btree.Map[string, site.JobID]),
		finished: new(btree.Map[uint64, site.JobID]),

		dependents: newDependents(), placedOfArray: new(btree.Map[site.JobID, int]),

		names:    new(btree.Map[string, site.NodeID]),
		gangJobs: btree.NewBTreeGOptions(gangJob.less, btree.Options{NoLocks: true}),
		declared: btree.NewBTreeGOptions(member.less, btree.Options{NoLocks: true}),
		waiting:  btree.NewBTreeGOptions(waiter.less, btree.Options{NoLocks: true}),

		reservations: new(btree.Map[string, *Reservation]),
		projects:     new(btree.Map[string, *Project]),
		usage:        usage.NewTable(),
		ledger:       guarantee.NewLedger(),
	}
}

// Clone returns a copy that later changes to either do not reach. Its cost
// does not depend on the number of jobs, and is a word for every 256 nodes.
func (s *State) Clone() *State {
	s.seating.share()
	c := *s
	c.jobs, c.nodes, c.users, c.tokens = s.jobs.Copy(), s.nodes.Copy(), s.users.Copy(), s.tokens.Copy()
	c.listed, c.keys, c.finished, c.names = s.listed.Copy(), s.keys.Copy(), s.finished.Copy(), s.names.Copy()
	c.gangJobs = s.gangJobs.Copy()
	c.declared, c.feeders, c.kinds = s.declared.Copy(), slices.Clone(s.feeders), slices.Clone(s.kinds)
	c.marks, c.spent, c.bulky = s.marks.Copy(), s.spent.clone(), s.bulky.clone()
	c.reservations, c.waiting = s.reservations.Copy(), s.waiting.Copy()
	c.lots, c.pools = slices.Clone(s.lots), slices.Clone(s.pools)
	c.extents = slices.Clone(s.extents)
	c.dependents, c.placedOfArray = s.dependents.clone(), s.placedOfArray.Copy()
	c.projects, c.usage, c.events = s.projects.Copy(), s.usage.Copy(), s.events.Clone()
	c.ledger = s.ledger.Clone()
	c.head.Book = *s.head.Book.Clone()
	c.changes, c.divider = Changes{}, nil
	s.divider.disown()
	return &c
}

// Job returns a job, or nil if there is none or it is forgotten.
func (s *State) Job(id site.JobID) *Job {
	job, _ := s.jobs.Get(id)
	return job
}

// LastJob returns the highest id that has been given to a job.
func (s *State) LastJob() site.JobID { return s.head.LastJob }

// Forgotten reports whether id was a job that finished too long ago to be kept,
// or is among those that restoring a backup passed over.
func (s *State) Forgotten(id site.JobID) bool {
	return id >= 1 && id <= s.head.LastJob && s.Job(id) == nil
}

// JobByKey returns the job that a user submitted under an idempotency key, or nil.
func (s *State) JobByKey(user, key string) *Job {
	id, _ := s.keys.Get(userKey(user, key))
	return s.Job(id)
}

// Count returns how many of the kept jobs are in a state.
func (s *State) Count(state JobState) int { return s.counts[state] }

// Spread returns how widely jobs have been spread over nodes.
func (s *State) Spread() Spread { return s.head.Spread }

// Node returns a node, or nil.
func (s *State) Node(id site.NodeID) *Node { return s.nodes.Get(id) }

// NodeByName returns a node, or nil.
func (s *State) NodeByName(name string) *Node {
	id, _ := s.names.Get(name)
	return s.Node(id)
}

// Nodes yields the nodes whose ids follow after, in order.
func (s *State) Nodes(after site.NodeID) iter.Seq[*Node] { return s.nodes.After(after) }

// Total sums up the site.
func (s *State) Total() Tally { return s.total }

// Feeders sums up each feeder, by id. The caller must not change the result.
func (s *State) Feeders() []Tally { return s.feeders }

// Least returns the least level, as a part of peak.
func (s *State) Least() float64 { return s.head.Least }

// LeastWatts returns what one accelerator needs above its floor to compute at the least level.
func (s *State) LeastWatts(h *site.Hardware) site.Watts {
	return h.Cost(max(0, site.Watts(math.Ceil(s.head.Least*float64(h.Peak)))-h.Floor))
}

// User returns one user's totals.
func (s *State) User(name string) User {
	user, _ := s.users.Get(name)
	user.Name = name
	return user
}

// Users yields the users whose names follow after, in order.
func (s *State) Users(after string) iter.Seq[User] { return valuesAfter(s.users, after) }

// Tokens yields the tokens whose ids follow after, in order.
func (s *State) Tokens(after string) iter.Seq[Token] { return valuesAfter(s.tokens, after) }

// Token returns a token's record, which is empty if there is none.
func (s *State) Token(id string) Token {
	token, _ := s.tokens.Get(id)
	return token
}

// HasToken reports whether a token is on record, revoked or not.
func (s *State) HasToken(id string) bool {
	_, known := s.tokens.Get(id)
	return known
}

// Revoked reports whether a token was withdrawn.
func (s *State) Revoked(id string) bool { return s.Token(id).Revoked }

// CapChanges returns the latest changes of any cap, the oldest first.
func (s *State) CapChanges() []CapChange { return s.head.CapChanges }

// Applied returns the Seq of the last command applied from a controller's run.
func (s *State) Applied(run uint64) uint64 {
	for _, origin := range slices.Backward(s.head.Origins) {
		if origin.Run == run {
			return origin.Seq
		}
	}
	return 0
}

func valuesAfter[V any](table *btree.Map[string, V], after string) iter.Seq[V] {
	return func(yield func(V) bool) {
		table.Ascend(after, func(key string, value V) bool { return key == after || yield(value) })
	}
}

// userKey is unambiguous because no name holds a control character.
func userKey(user, key string) string { return user + "\x00" + key }
