package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"math"
	"os"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/lab/freeze"
)

// An instant is the time since the run began. Clients, agents and tasks share a
// machine, so their instants can be compared exactly.
type instant = time.Duration

const never = instant(math.MaxInt64)

// The simulated hardware, and what the documents say of it.
const (
	gpusPerNode = 8
	floorW      = gpusPerNode * 600.0 // of a node
	leastW      = 1000.0 - 600        // above its floor, for an accelerator to compute at half of peak
	leaseTime   = 500 * time.Millisecond
	feeders     = 2 // node i is on feeder i % feeders
)

// span is a stretch of time: for a call, from before it was sent until after its answer.
type span struct{ From, Until instant }

func (s span) overlaps(o span) bool { return s.From <= o.Until && o.From <= s.Until }

func (s span) within(o span) bool { return o.From <= s.From && s.Until <= o.Until }

// outcome is what a caller learned of a change.
type outcome string

const (
	acked   outcome = "acked"
	refused outcome = "refused"
	unknown outcome = "unknown"
)

// try is one call that asks for a change.
type try struct {
	span
	Outcome outcome
	Error   string      `json:",omitempty"`
	Job     uint64      `json:",omitempty"` // of a submission
	State   pb.JobState `json:",omitempty"` // of a cancellation
	InForce bool        `json:",omitempty"` // of a cap
}

// change is the tries at one change, in order. Repeating it is meant to be harmless.
type change []try

// effect returns when the change can have taken effect, and whether it can have at all.
func (c change) effect() (span, bool) {
	s := span{never, never}
	for _, t := range c {
		if t.Outcome != refused {
			s.From = min(s.From, t.From)
		}
		if t.Outcome == acked {
			s.Until = t.Until
			break
		}
	}
	return s, s.From != never
}

// ack returns the first try that was acknowledged, or a zero one.
func (c change) ack() try {
	for _, t := range c {
		if t.Outcome == acked {
			return t
		}
	}
	return try{}
}

// submission is one job as its user knows it. Key is its idempotency key and its name.
type submission struct {
	Key, User string
	GPUs      int
	Priority  int32 `json:",omitempty"`
	MayBorrow bool  `json:",omitempty"` // it is preemptible, and so may start on the watts that measured jobs leave
	Command   bool  // it leaves a trace of each task
	Submit    change
	Cancel    change
	Requeue   change `json:",omitempty"`
	Terms     terms  `json:",omitzero"`
}

// terms are what a job with the steady command has asked for, and so what may stop it.
type terms struct {
	Project           string
	Preemptible       bool
	Guaranteed        bool // all of its project's jobs together fit the guarantee
	Witnessed, Spares bool
	Limit             time.Duration // or 0
}

// capOrder is one change of a cap. Each is acknowledged before the next is sent.
type capOrder struct {
	Feeder int // or wholeSite
	Watts  float64
	Tries  change
	Surge  surge
}

// surge is a cap's short-time rating. The zero surge is none.
type surge struct{ Ratio, Seconds float64 }

const wholeSite = -1

// read is a call that was answered, and what the answer said of its freshness.
type read struct {
	span
	Asked pb.Consistency
	Stale bool     `json:",omitempty"`
	AgeS  *float64 `json:",omitempty"`
}

// truth returns the span in which the answer claims to have been true at some instant.
func (r read) truth() span {
	switch {
	case !r.Stale:
		return r.span
	case r.AgeS == nil:
		return span{0, r.Until}
	}
	return span{r.From - time.Duration(*r.AgeS*float64(time.Second)), r.Until}
}

// jobView is a job in an answer. A job that was not found has no state.
type jobView struct {
	ID          uint64
	State       pb.JobState
	Attempt     uint32
	GPUs, Nodes int
}

// jobRead is the answer to GetJob or, if Running is set, a list of all the running jobs.
type jobRead struct {
	read
	Running bool `json:",omitempty"`
	Jobs    []jobView
}

type offsetView struct {
	Job    uint64
	Seq    uint32
	TotalS float64
}

type offsetRead struct {
	read
	Offsets []offsetView
}

type capRead struct {
	read
	Watts float64
}

// grantRead is one row of a page of grants, with that row's own freshness.
type grantRead struct {
	read
	PageStale bool `json:",omitempty"`
	Node      int
	Watts     float64
}

// hold is a line of an agent's own log, and stands until its next line, even if the agent dies.
// The span is the node's lease. All watts are above its floor.
type hold struct {
	span
	// Watts last until Uncovered before the lease's end.
	Watts     float64
	Uncovered time.Duration
	// Whatever becomes of those, the node may draw Kept before Pledged, and its Allocation from then on.
	Kept, Allocation float64
	Pledged          instant
}

// at returns what the line lets the node draw at an instant.
func (h hold) at(now instant) float64 {
	watts := h.Allocation
	if now < h.Pledged {
		watts = h.Kept
	}
	if now < h.Until-h.Uncovered {
		return max(watts, h.Watts)
	}
	return watts
}

// draw is a stretch in which a node's simulated hardware drew Watts, of which BallastW was ballast.
type draw struct {
	span
	Watts, BallastW float64
}

// task is one run of a job's command on one node, by the command's own word.
type task struct {
	span
	Key                 string
	Attempt, Rank, GPUs int
	Finished            bool // it was not stopped
}

// stint is a task of the steady command, which says more of itself.
type stint struct {
	task
	Node, Ranks int // Ranks is the attempt's number of tasks
	Cards       []string
	Secret      string
	// Warned and Told are when it got its notice and its SIGTERM, or 0. Cause is what the file of the notice said at SIGTERM.
	Warned, Told instant
	Cause        string
	Crashed      bool
}

// silence is a span in which a node may have reached neither a majority of the controllers nor its witnesses.
type silence struct {
	span
	Node       int
	PoweredOff bool // which killed its tasks
}

// curtailment is one order for the site's draw. Holds and ShortW are as it was answered.
type curtailment struct {
	Watts, ShortW float64
	Tries         change
	Holds         span
}

// secretOrder is one change of a user's secret. Each is acknowledged before the next is sent.
type secretOrder struct {
	User, Value string
	Tries       change
}

// glimpse is the names of users and jobs, and the values of secrets, that one call showed to a user.
type glimpse struct {
	span
	User, Call string
	Marks      []string `json:",omitempty"`
}

// trespass is a try at something that only the job's own user may do.
type trespass struct {
	By, Deed string
	Job      uint64
	Allowed  bool
}

// revocation is the life of a token: changes that were asked for with it, and a session, which is empty if none began.
type revocation struct {
	Revoke, Uses change
	Session      span
}

// finalJob is a job in the strict listing that ends the run.
type finalJob struct {
	jobView
	Key, User, Reason string
}

// fault is something that was done to a node's agent or to controllers.
type fault struct {
	span
	What   string
	Node   int  // or noNode
	Outage bool // no majority of the controllers could reach each other, from first to last
}

const noNode = -1

// record is everything that a run's verdicts are drawn from.
type record struct {
	Format int
	Began  time.Time
	Scene  string
	Load   span
	Ended  instant // when the last job had ended and the last fault was undone, or on a sealed site a calm later

	Submissions []*submission
	Caps        []*capOrder
	Wirings     []*wiringOrder
	JobReads    []jobRead
	OffsetReads []offsetRead
	CapReads    []capRead
	GrantReads  []grantRead
	FailedReads int
	Preemptions int // of all the jobs in Final

	InForceReads []capRead // of the cap that was said to be in force
	SavedReads   []capRead // of how much less than the whole least level the measured jobs need
	GridW        float64   // the grid's limit, on a sealed site
	Curtailments []*curtailment
	Secrets      []*secretOrder
	Glimpses     []glimpse
	Trespasses   []trespass
	Revocations  []*revocation
	// Spills are those of the FilesSearched that had a secret in the clear.
	Spills        []string
	FilesSearched int

	Stints   []stint // each is in Tasks too
	Silences []silence
	// KillsInSilence has when a leader was killed during one of those.
	KillsInSilence []instant
	Holds          [][]hold // by node
	Draws          [][]draw // by node; a killed agent takes its hardware with it, which leaves a gap
	Tasks          []task
	Final          []finalJob
	Unlisted       bool // Final is empty for want of an answer
	Faults         []fault
	// OutagesKnown says that Faults has every outage, and Freezes are the times for which this machine stood still.
	OutagesKnown bool
	Freezes      freeze.Spans
	Saturated    []span // in which the processors had next to no idle time
	// Troubles are the processes that ended by themselves, or did not recover from a fault.
	Troubles []string
}

const recordFormat = 2

func (r *record) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

// clone returns a copy that shares nothing with the record.
func (r *record) clone() (*record, error) {
	text, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	copied := new(record)
	return copied, json.Unmarshal(text, copied)
}

func loadRecord(path string) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := new(record)
	if err := json.NewDecoder(packed).Decode(r); err != nil {
		return nil, err
	}
	if r.Format != recordFormat {
		return nil, errors.New("the record is of another format")
	}
	if sceneNamed(r.Scene) == nil {
		return nil, errors.New("the record is of an unknown scene")
	}
	return r, nil
}
