package state

import (
	"cmp"
	"time"

	"splay/internal/base/site"
)

// Spec is a job as its user describes it.
type Spec struct {
	Name         string `cbor:"1,keyasint,omitempty"`
	User         string `cbor:"2,keyasint,omitempty"`
	Priority     int32  `cbor:"3,keyasint,omitempty"`
	Accelerators int    `cbor:"4,keyasint,omitempty"`
	// Command is empty for a simulated job.
	Command []string          `cbor:"5,keyasint,omitempty"`
	Env     map[string]string `cbor:"6,keyasint,omitempty"`
	Dir     string            `cbor:"7,keyasint,omitempty"`
	Log     string            `cbor:"180,keyasint,omitempty" since:"3"` // a pattern for [site.LogName]
	// TimeLimit bounds each attempt. Zero is no limit.
	TimeLimit time.Duration `cbor:"8,keyasint,omitempty"`
	// Retries is how often the job is run again after it fails by itself.
	Retries int `cbor:"9,keyasint,omitempty"`
	// Spares is how many nodes are kept near the job, to replace any of its own that fail.
	Spares int `cbor:"1600,keyasint,omitempty" since:"5"`
	// Labels pick jobs. A simulated job's description goes here.
	Labels map[string]string `cbor:"10,keyasint,omitempty"`

	Shape Shape `cbor:"11,keyasint,omitempty" since:"1,optional"`
	// Nodes, if not 0, is how many an Even job must have.
	Nodes int `cbor:"12,keyasint,omitempty" since:"1"`
	// Model, if set, chooses the accelerators: see [Demand.Allows].
	Model string `cbor:"13,keyasint,omitempty" since:"1"`
	// MilliCPUs and MemoryBytes limit each task. Zero is no limit.
	MilliCPUs   int64 `cbor:"14,keyasint,omitempty" since:"1"`
	MemoryBytes int64 `cbor:"15,keyasint,omitempty" since:"1"`
	// Reserves makes those two requests as well: see [Spec.Request]. Before V3 they were only limits, and may be more than any node has.
	Reserves bool `cbor:"280,keyasint,omitempty" since:"3,optional"`
	// NodeList and Exclude are nodes to use and to keep off, as [site.SplitNames] and [site.ExpandName] read them.
	NodeList string `cbor:"281,keyasint,omitempty" since:"3"`
	Exclude  string `cbor:"282,keyasint,omitempty" since:"3"`
	// Within, if set, keeps the job in one domain of that tier, or with Segment each run of so many ranks.
	Within  Tier `cbor:"283,keyasint,omitempty" since:"3"`
	Segment int  `cbor:"284,keyasint,omitempty" since:"3"`

	// These say when it may start. Delay counts from the submission, and ArrayLimit is the most of its array that run at once.
	After      []Dependency  `cbor:"182,keyasint,omitempty" since:"3"`
	Begin      site.Time     `cbor:"183,keyasint,omitempty" since:"3" clock:"own"`
	Delay      time.Duration `cbor:"184,keyasint,omitempty" since:"3"`
	ArrayLimit int           `cbor:"185,keyasint,omitempty" since:"3"`
	Hold       bool          `cbor:"186,keyasint,omitempty" since:"3"`

	// PowerPriority is the job's claim to watts, if that is not Priority.
	PowerPriority *int32 `cbor:"16,keyasint,omitempty" since:"1"`
	// Preemptible lets a job of a higher priority stop this one, which is then queued again.
	Preemptible bool `cbor:"17,keyasint,omitempty" since:"1"`
	// Grace is the time from the warning to the kill. If it is set, the warning comes that long
	// before the time limit. If not, it is DefaultGrace, and the warning comes at the limit.
	Grace time.Duration `cbor:"18,keyasint,omitempty" since:"1"`
	// RequeueAfter, if set, is how long one of the job's nodes may be silent before it is queued
	// again. A task ends itself after half of that without word that it is still wanted.
	RequeueAfter time.Duration `cbor:"19,keyasint,omitempty" since:"1"`
	// Protected has the job admitted at full power, and neither slowed nor delayed while any other can give way.
	Protected bool `cbor:"260,keyasint,omitempty" since:"3"`
	// PowerLevel, unless it is 0, is a protected job's full power: the limit of each of its accelerators, in place of their peak.
	PowerLevel site.Watts `cbor:"1620,keyasint,omitempty" since:"5"`
	// Project is what the job is charged to. A job that names none takes its user's default as it is submitted.
	Project string `cbor:"350,keyasint,omitempty" since:"3"`

	// Image, if set, is what the command runs in, as [site.ParseImage] reads it. Mounts are as [site.ParseMount] reads them.
	Image  string   `cbor:"2100,keyasint,omitempty" since:"5"`
	Mounts []string `cbor:"2101,keyasint,omitempty" since:"5"`
	// Secrets name those of the user's that the command gets as variables.
	Secrets []string `cbor:"2102,keyasint,omitempty" since:"5"`

	// StallAfter, if set, is how long none of the job's ranks may compute before its attempt fails as hung.
	StallAfter time.Duration `cbor:"1750,keyasint,omitempty" since:"5"`
	// Signal, if set, warns the job's tasks of a stop, up to NoticeSpan before their SIGTERM.
	Signal     site.Signal   `cbor:"1751,keyasint,omitempty" since:"5"`
	NoticeSpan time.Duration `cbor:"1752,keyasint,omitempty" since:"5"`
	// RequeueAtLimit queues the job again at its time limit, where it would otherwise fail.
	RequeueAtLimit bool `cbor:"1753,keyasint,omitempty" since:"5"`

	// MPI runs the command on rank 0 alone, and lets it start processes in the other ranks' tasks.
	MPI bool `cbor:"2080,keyasint,omitempty" since:"5"`
	// Idle, if set, ends such a job once rank 0 has had no typing, output or work for this long.
	Idle time.Duration `cbor:"2081,keyasint,omitempty" since:"5"`
}

// DefaultGrace is the time from the warning to the kill for a job that sets none.
const DefaultGrace = 10 * time.Second

// PriorityForWatts returns the priority that the job's nodes are told.
func (s *Spec) PriorityForWatts() int32 { return *cmp.Or(s.PowerPriority, &s.Priority) }

// GracePeriod returns the longest that the job's tasks may run on once they are told to stop.
func (s *Spec) GracePeriod() time.Duration { return cmp.Or(s.Grace, DefaultGrace) }

// WarnAfter returns how long an attempt with a time limit runs before it is told to stop.
func (s *Spec) WarnAfter() time.Duration {
	const century = 100 * 365 * 24 * time.Hour // keeps sums from overflowing
	return min(s.TimeLimit, century) - s.Grace
}

// JobState is where a job is in its life.
type JobState uint8

// The states of a job. The last three are final.
const (
	Queued   JobState = iota + 1
	Running           // placed; its nodes have been told
	Stopping          // told to stop; some node has yet to report that it did
	Done
	Failed
	Cancelled
)

// Finished reports whether s is final.
func (s JobState) Finished() bool { return s >= Done }

// Placed reports whether a job in s holds accelerators.
func (s JobState) Placed() bool { return s == Running || s == Stopping }

func (s JobState) String() string {
	return [...]string{"unknown", "queued", "running", "stopping", "done", "failed", "cancelled"}[s]
}

// Job is a job's record. It is never changed once the State shows it.
type Job struct {
	ID   site.JobID `cbor:"1,keyasint"`
	Spec `cbor:"2,keyasint"`
	Key  string `cbor:"3,keyasint,omitempty"` // the idempotency key

	State JobState `cbor:"4,keyasint"`
	// Reason is why the job last stopped. Why it waits is the leader's to say.
	Reason string `cbor:"6,keyasint,omitempty"`
	// A time that has not come is 0.
	Submitted site.Time `cbor:"8,keyasint,omitempty" clock:"moves"`
	Ended     site.Time `cbor:"10,keyasint,omitempty" clock:"moves"`
	// ClockMoved is how far steps of the site clock have moved the time at which it may begin: see [ClockStep].
	ClockMoved time.Duration `cbor:"1050,keyasint,omitempty" since:"5"`

	// Attempt is the latest start, and outlasts it. Its fields are stored among the job's, so the two share their keys.
	Attempt
	// Earlier has the nodes of the attempts just before that one, the oldest first: see [Job.NodesOf].
	Earlier [][]site.NodeID `cbor:"50,keyasint,omitempty" since:"2"`
	// Gap is the attempts that the latest restore passed over.
	Gap Gap `cbor:"60,keyasint,omitzero" since:"2"`
	// Failures of the attempts were the job's own doing, and Losses a node's. Preemptions made room for other jobs.
	Failures    int `cbor:"12,keyasint,omitempty"`
	Losses      int `cbor:"13,keyasint,omitempty"`
	Preemptions int `cbor:"28,keyasint,omitempty"`
	// PrologFailures counts the latest attempts in a row that ended because a prolog failed.
	PrologFailures int `cbor:"622,keyasint,omitempty" since:"4"`
	// EpilogLosses are those of Losses in which an epilog failed.
	EpilogLosses int `cbor:"642,keyasint,omitempty" since:"4"`
	// FailedOn are the nodes on which its latest attempts went wrong, the oldest first.
	FailedOn []site.NodeID `cbor:"27,keyasint,omitempty"`

	// Delayed is the sum of all the orders to fall back.
	Delayed time.Duration `cbor:"17,keyasint,omitempty"`
	Joules  int64         `cbor:"18,keyasint,omitempty"`
	// EstimatedJoules is the part of Joules that was used beside ballast, and so rests on an estimate of that.
	EstimatedJoules int64 `cbor:"2180,keyasint,omitempty" since:"5"`
	// ClosedJoules is the part of Joules that no running task's meter shows. A new leader bills what those show beyond the rest.
	ClosedJoules int64    `cbor:"70,keyasint,omitempty" since:"2"`
	Metering     Metering `cbor:"175,keyasint,omitzero" since:"3"`
	Slowed       Slowed   `cbor:"181,keyasint,omitzero" since:"3"`
	Billing      Billing  `cbor:"350,keyasint,omitzero" since:"3"`
	// LostOn are the different nodes that Losses has counted.
	LostOn []site.NodeID `cbor:"178,keyasint,omitempty" since:"3"`
	// Nominated is set on a queued job that has preempted others.
	Nominated *Nomination `cbor:"176,keyasint,omitempty" since:"3"`
	// Awaits are a queued job's dependencies that are yet to be met, in order. Each is of one job or of a whole array.
	Awaits []Dependency `cbor:"182,keyasint,omitempty" since:"3"`
	Held   Holder       `cbor:"183,keyasint,omitempty" since:"3"`
	// Misfit is since when a queued job has been one that would be refused, or 0.
	Misfit site.Time `cbor:"71,keyasint,omitempty" since:"2" clock:"moves"`
	// Unstartable is since when the leader has found that a queued job could not start even if every other ended, or 0.
	Unstartable site.Time `cbor:"1150,keyasint,omitempty" since:"5" clock:"moves"`
	// HeldByHand says that a person has held the job, and not only its failing prologs or epilogs.
	HeldByHand bool `cbor:"1500,keyasint,omitempty" since:"5"`
	// Explained says that the job keeps its Past, and that its tasks are told why they stop. One from before format 5 does neither.
	Explained bool `cbor:"1750,keyasint,omitempty" since:"5"`
	Past      Past `cbor:"1751,keyasint,omitzero" since:"5"`
	// LongestPause is the longest that the job has gone without computing, and then gone on by itself, as after a checkpoint.
	LongestPause time.Duration `cbor:"1752,keyasint,omitempty" since:"5"`
	// LongestSetUp is about the longest that an attempt of a job with a StallAfter has taken to begin its work, or 0 if none has.
	LongestSetUp time.Duration `cbor:"2121,keyasint,omitempty" since:"5"`
	// ImageDigest is what all its ranks and attempts run, from when a node has first resolved its Image: see [Pulled].
	ImageDigest string `cbor:"2100,keyasint,omitempty" since:"5"`
	// Events are the latest since the submission, the oldest first.
	Events []Event `cbor:"19,keyasint,omitempty"`

	// Trimmed marks a job that finished so long ago that only its outcome is
	// left: no command, environment, labels, placement or events.
	Trimmed bool `cbor:"20,keyasint,omitempty"`
	// Digest identifies the Spec of a job with a Key, even once it is trimmed.
	Digest uint64 `cbor:"21,keyasint,omitempty"`
	// Finish is the job's place in the order of finishing, from 1.
	Finish uint64 `cbor:"22,keyasint,omitempty"`
	// Gang is set only on a job that another scheduler started: see [Work].
	Gang string `cbor:"40,keyasint,omitempty"`
	// Missed is its work that ended before it had a task. NeverAdopted says that all of its work did.
	Missed       []MissedRun `cbor:"680,keyasint,omitempty" since:"4"`
	NeverAdopted bool        `cbor:"681,keyasint,omitempty" since:"4"`

	// Array is the id of the first job of the array that this one is part of, or 0. Index is its own number there.
	Array site.JobID `cbor:"25,keyasint,omitempty"`
	Index uint32     `cbor:"26,keyasint,omitempty"`
	// ArrayEnd is the id of that array's last job, unless it was submitted before format 4.
	ArrayEnd site.JobID `cbor:"623,keyasint,omitempty" since:"4"`
}

// IsCancelled reports whether cancelling the job, with or without [Cancel.Kill], would change nothing because it has been.
func (j *Job) IsCancelled(kill bool) bool {
	return j.State == Cancelled || j.Next == Cancelled && (j.Killed || !kill)
}

// Since returns when the job entered its present state.
func (j *Job) Since() site.Time {
	if len(j.Events) == 0 {
		return cmp.Or(j.Ended, j.Submitted)
	}
	return j.Events[len(j.Events)-1].At
}

// Event is one step in a job's life.
type Event struct {
	_     struct{}  `cbor:",toarray"`
	At    site.Time `clock:"moves"`
	State JobState  // the state entered
	Text  string
}
