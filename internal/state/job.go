package state

import (
	"time"

	"splay/internal/rhythm"
	"splay/internal/site"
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
	// TimeLimit bounds each attempt. Zero is no limit.
	TimeLimit time.Duration `cbor:"8,keyasint,omitempty"`
	// Retries is how often the job is run again after it fails by itself.
	Retries int `cbor:"9,keyasint,omitempty"`
	// Labels are stored and never read. A simulated job's description goes here.
	Labels map[string]string `cbor:"10,keyasint,omitempty"`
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
	// Next is the state that a Stopping job takes once its tasks have ended.
	Next JobState `cbor:"5,keyasint,omitempty"`
	// Reason is why the job last stopped. Why it waits is the leader's to say.
	Reason string `cbor:"6,keyasint,omitempty"`
	// ExitCode is that of the first task to fail in the latest attempt.
	ExitCode int32 `cbor:"7,keyasint,omitempty"`

	// Started is the start of the latest attempt. A time that has not come is 0.
	Submitted site.Time `cbor:"8,keyasint,omitempty"`
	Started   site.Time `cbor:"9,keyasint,omitempty"`
	Ended     site.Time `cbor:"10,keyasint,omitempty"`

	// Attempt counts the starts so far. Failures of them were the job's own
	// doing, and Losses a node's.
	Attempt  uint32 `cbor:"11,keyasint,omitempty"`
	Failures int    `cbor:"12,keyasint,omitempty"`
	Losses   int    `cbor:"13,keyasint,omitempty"`
	// Placement is that of the latest attempt, by rank. It outlasts the attempt.
	Placement []Piece `cbor:"14,keyasint,omitempty"`
	// Tasks counts the pieces not yet known to have ended.
	Tasks int `cbor:"15,keyasint,omitempty"`

	// Offset is the latest order to fall back, and Delayed the sum of all.
	Offset  rhythm.Offset `cbor:"16,keyasint,omitzero"`
	Delayed time.Duration `cbor:"17,keyasint,omitempty"`
	Joules  int64         `cbor:"18,keyasint,omitempty"`
	// Events are the latest since the submission, the oldest first.
	Events []Event `cbor:"19,keyasint,omitempty"`

	// Trimmed marks a job that finished so long ago that only its outcome is
	// left: no command, environment, labels, placement or events.
	Trimmed bool `cbor:"20,keyasint,omitempty"`
	// Digest identifies the Spec of a job with a Key, even once it is trimmed.
	Digest uint64 `cbor:"21,keyasint,omitempty"`
	// Finish is the job's place in the order of finishing, from 1.
	Finish uint64 `cbor:"22,keyasint,omitempty"`
	// Lingering marks a Stopping job whose tasks have yet to be told.
	Lingering bool `cbor:"23,keyasint,omitempty"`
	// Skipped is the time since Started that a time limit does not count: see [Command.Skip].
	Skipped time.Duration `cbor:"24,keyasint,omitempty"`
	// Gang is set only on a job that another scheduler started: see [Work].
	Gang string `cbor:"40,keyasint,omitempty"`
}

// CountedFrom returns the site time from which the latest attempt's time limit counts.
func (j *Job) CountedFrom() site.Time { return j.Started.Add(j.Skipped) }

// Piece is one node's part of a gang.
type Piece struct {
	_     struct{} `cbor:",toarray"`
	Node  site.NodeID
	Slots site.Slots
}

// Event is one step in a job's life.
type Event struct {
	_     struct{} `cbor:",toarray"`
	At    site.Time
	State JobState // the state entered
	Text  string
}
