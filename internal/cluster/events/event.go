// Package events is the record of what happened to a cluster: what an event holds, the bounded log
// that keeps them, and the sentences that are made from them.
//
// The log is part of the replicated state, and package state adds each event in the same step as the
// change that it tells of. So an event exists exactly if its change does, once, on every controller and
// in every backup. See journal/events.md.
package events

import "splay/internal/base/site"

// Event is one thing that happened. It holds facts only, and no secret. Its Kind says which fields it uses.
type Event struct {
	// ID rises with each event, and is the order in which they happened. At may not, since clocks differ.
	ID   uint64    `cbor:"1,keyasint"`
	At   site.Time `cbor:"2,keyasint"`
	Kind Kind      `cbor:"3,keyasint"`
	// By names who asked for it, and Token is the id of the token that they used.
	By    string `cbor:"4,keyasint,omitempty"`
	Token string `cbor:"5,keyasint,omitempty"`

	// User is whose job, quota or token it is.
	User    string     `cbor:"6,keyasint,omitempty"`
	Job     site.JobID `cbor:"7,keyasint,omitempty"`
	Attempt uint32     `cbor:"8,keyasint,omitempty"`
	// LastJob, unless it is 0, says that the event is about every job from Job up to this one.
	LastJob site.JobID    `cbor:"9,keyasint,omitempty"`
	Nodes   []site.NodeID `cbor:"10,keyasint,omitempty"`
	// Subject is the name or number of the node, job, feeder, limit, token, project or server.
	Subject string `cbor:"11,keyasint,omitempty"`

	// Count is of a job's accelerators or an outage's nodes, or is an election's term or the rank that hung first.
	Count    uint64 `cbor:"12,keyasint,omitempty"`
	Cause    Cause  `cbor:"13,keyasint,omitempty"`
	ExitCode int32  `cbor:"14,keyasint,omitempty"`
	// Cards are the accelerators that failed or recovered.
	Cards site.Slots `cbor:"15,keyasint,omitempty"`
	// Since is when something began that could be recorded only at its end.
	Since site.Time `cbor:"16,keyasint,omitempty"`
	// Reason is the one that came with the order.
	Reason string `cbor:"17,keyasint,omitempty"`

	// Changes are the first MaxChanges settings that changed, and Omitted counts the rest.
	Changes []Change `cbor:"18,keyasint,omitempty"`
	Omitted int      `cbor:"19,keyasint,omitempty"`
}

// Cause is why an attempt or a job ended early.
type Cause uint8

// The causes. Their numbers are stored.
const (
	Exited     Cause = iota + 1 // a task failed, with ExitCode
	NodeLost                    // a node died, was silent or lost the task
	NodeGaveUp                  // a node could not start the task, or stopped it
	Preempted
	Shed // for a curtailment, or a cap under the floors
	TimeLimit
	Misfit     // it could no longer ever start
	Dependency // a job that it waited for did not end as it had to
	Hung
	Requeued // by hand
)

// ordered reports whether the event is a change by an operator or by automation. A user's
// cancelling of their own job is not, so users cannot fill the room that is kept for those.
func (e *Event) ordered() bool {
	if e.Job != 0 {
		return e.By != "" && e.By != e.User && e.Kind != JobSubmitted
	}
	return e.Kind.has(order)
}
