// Package vouch lets the controllers know that a task on a silent node is over, with no word from that node.
//
// The invariant: once the leader records such a task as lost, it has no process and can never have one again.
//
// A task of a job that consents runs only until its deadline, which its supervisor keeps. The deadline is one term
// after the task last asked whether it may go on, and got a yes from either of these:
//
//   - most of its witnesses, which are a panel of three or five nodes;
//   - a controller, by a linearizable read which shows that the task has not been given up.
//
// It asks the witnesses first, and in every round. So the controllers carry no steady traffic, and their outage stops no task. It asks a
// controller only when the witnesses fail it, so the loss of witnesses stops no task either.
//
// The leader ends a silent node's task in three steps:
//
//  1. Raft commits that the task is given up, after which no read renews it.
//  2. The leader dismisses the task's panel for that node. It goes on vouching for the others, which may be saving their work.
//  3. Once most of the panel have refused throughout one same term after its last read, the task's deadline has passed.
//     A [Clearance] after the start of that term, which outlasts a freeze of the job's span, Raft commits that the task is lost.
//
// A witness that the node does not call gives it no yes, so that time counts as part of the refusal that follows it.
// Every read passes the leader, which therefore knows of the node's last. A dead node's term thus runs from its death.
//
// Any majority that vouches shares a witness with the majority that refused. That witness said yes either before the
// term, which gives a deadline within the term, or after it, when the deadline had passed. A passed deadline is final.
//
// So a refusal need not last, and a witness keeps nothing on its disk. One that restarts vouches again at once, as it
// must during an outage. Its next answer to the leader names a new refusal, whose time counts from nothing. A new
// leader likewise begins again at step 2, and has the time of the last read from the log. No two clocks are compared, and their rates may differ by a hundredth.
//
// Only a witness's own answers count as its refusal. One that has been removed may be switched on again, and vouches then.
//
// Step 1 stops the job, so the leader first asks the panel whether the node still calls it. If it does, the fault lies
// between the node and the controllers, and is given time to pass.
//
// The leader replaces witnesses that have gone. A task asks one panel at a time, and takes a new one from a read. Until
// Raft has its word that it has stored the new panel, step 3 needs most of the former panel too, in the same term.
// That word counts only before step 1, and a panel does not change again until all of its tasks have given it.
// A backup may lack the latest panel, so a restored cluster ends no task that has yet to give that word to it.
//
// An attempt with no panel has only the reads, and an outage of one term ends it.
//
// A [Holder] runs beside each task, a [Witness] on each node, and a [Hearing] at the leader for each panel with a silent node.
// test/model/witnesses.pml and handover.pml are the protocol for a model checker.
package vouch

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// PanelID names the witnesses of one run of an attempt's ranks.
type PanelID struct {
	Job     site.JobID `json:"job" wire:"1"`
	Attempt uint32     `json:"attempt" wire:"2"`
	Index   uint32     `json:"index" wire:"3"`
}

// Ask is a task's question to a witness. The witness vouches by sending it back, and refuses by saying nothing.
type Ask struct {
	Panel PanelID `wire:"1"`
	// Sent is on the asker's clock.
	Sent mono.Time `wire:"2"`
}

// Quorum returns how many of a panel are most of it.
func Quorum(witnesses int) int { return witnesses/2 + 1 }
