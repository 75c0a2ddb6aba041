package state

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

// Attempt is one start of a job: where it runs, how far it has got, and how it ends. A new one keeps nothing of the last.
type Attempt struct {
	// AttemptNumber counts from 1. It is 0 for a job that has never started.
	AttemptNumber uint32 `cbor:"11,keyasint,omitempty"`
	// Placement is by rank.
	Placement []Piece `cbor:"14,keyasint,omitempty"`
	// Panels are its witnesses, if its job consents to them and the site has enough nodes.
	Panels []Panel `cbor:"1640,keyasint,omitempty" since:"5"`
	// Handovers has the latest change of each panel, or is empty if none has changed.
	Handovers []Handover `cbor:"2120,keyasint,omitempty" since:"5"`
	// SpareNodes are kept for it, in order of id. They take no job but those that [Spec.MayUseSpares].
	SpareNodes []site.NodeID `cbor:"1600,keyasint,omitempty" since:"5"`
	// Phase is how far its start has got, and Claims counts the tasks that their nodes have claimed.
	Phase  Phase `cbor:"140,keyasint,omitempty" since:"3"`
	Claims int   `cbor:"141,keyasint,omitempty" since:"3"`
	// Assumed says that it is Released only because a restore could not tell: see [Job.assumeReleased].
	Assumed bool `cbor:"610,keyasint,omitempty" since:"4"`
	// Prologs says that its only node had a prolog to run as it claimed the task, and so is to say when the command begins.
	Prologs bool `cbor:"2601,keyasint,omitempty" since:"6"`
	// Pulling counts the tasks that are marked [wire.Pulling].
	Pulling int `cbor:"2102,keyasint,omitempty" since:"5"`
	// ImageFault is why some node could not get the job's image. That sets no node aside.
	ImageFault string `cbor:"2101,keyasint,omitempty" since:"5"`
	// PullsElsewhere says that the ImageFault may be the node's own, so the job is queued again and uses no retry.
	PullsElsewhere bool `cbor:"2103,keyasint,omitempty" since:"6"`
	// PullFailed goes with the ImageFault from format 6 on. The job's other nodes have waited for that pull, so none is late.
	PullFailed bool `cbor:"2104,keyasint,omitempty" since:"6"`
	// LauncherDone says that the command of an MPI job has succeeded. Only format 5 sets it.
	LauncherDone bool `cbor:"2080,keyasint,omitempty" since:"5"`
	// PinnedSecrets are the sealed values that a running gang keeps of those of its secrets that have changed since it was placed.
	PinnedSecrets map[string][]byte `cbor:"2600,keyasint,omitempty" since:"6"`
	// Port is set if the usual port was taken: see [Job.MasterPort].
	Port uint16 `cbor:"34,keyasint,omitempty" since:"2"`
	// Offset is the latest order to fall back.
	Offset rhythm.Offset `cbor:"16,keyasint,omitzero"`

	// Borrows says that it fitted only because other jobs had been measured, and GivesWay that those need the watts back: see [GiveWay].
	Borrows  bool `cbor:"210,keyasint,omitempty" since:"3"`
	GivesWay bool `cbor:"211,keyasint,omitempty" since:"3"`
	// OverGuarantee says that it runs, at least in part, on accelerators that its project has borrowed. It is slowed and shed first.
	OverGuarantee bool `cbor:"2110,keyasint,omitempty" since:"5"`
	// Grown is by how much its need has risen during a shortage, with no loan recalled for that yet: see [State.RecallDue].
	Grown site.Watts `cbor:"214,keyasint,omitempty" since:"4"`

	// Started is when it was placed.
	Started site.Time `cbor:"9,keyasint,omitempty" clock:"moves"`
	// Begun is when its first command began, if that had to wait for a node: see [Attempt.RunningFrom].
	Begun site.Time `cbor:"81,keyasint,omitempty" since:"2" clock:"moves"`
	// FirstBegan is when the first command began of the tasks that have ended while others run, or 0 if one did not say.
	FirstBegan site.Time `cbor:"89,keyasint,omitempty" since:"2" clock:"moves"`
	// Skipped is the time since Started that a time limit does not count: the wait for its claims, and any [Command.Skip].
	Skipped time.Duration `cbor:"24,keyasint,omitempty"`

	// Tasks counts the pieces not yet known to have ended.
	Tasks int `cbor:"15,keyasint,omitempty"`
	// TasksEnded is when the last of the others ended, which may be long before the cluster heard of it.
	TasksEnded site.Time `cbor:"80,keyasint,omitempty" since:"2" clock:"moves"`

	// Next is the state that a Stopping job is expected to take once its tasks have ended. Only Cancelled is certain.
	Next JobState `cbor:"5,keyasint,omitempty"`
	// Facts say how it is ending. Ending did so before format 4.
	Facts  Facts  `cbor:"620,keyasint,omitzero" since:"4"`
	Ending Ending `cbor:"33,keyasint,omitzero" since:"2" clock:"stays"`
	// PrologFailed says that the prolog of one of its nodes has failed.
	PrologFailed bool `cbor:"621,keyasint,omitempty" since:"4"`
	// EpilogFailed says the same of an epilog. Once the attempt is over, it is set only if that counts as lost.
	EpilogFailed bool `cbor:"641,keyasint,omitempty" since:"4"`
	// LostBy is the first node that lost one of its tasks.
	LostBy site.NodeID `cbor:"177,keyasint,omitempty" since:"3"`
	// ExitCode is that of the first task to fail, or else to be stopped for good.
	ExitCode int32 `cbor:"7,keyasint,omitempty"`
	// FailedRank is that of the task whose failure ended the attempt, if one did.
	FailedRank uint32 `cbor:"142,keyasint,omitempty" since:"3"`

	// These four are facts about the orders to stop, and more than one may hold.

	// Lingering says that the tasks of a Stopping job have yet to be told.
	Lingering bool `cbor:"23,keyasint,omitempty"`
	// Killed says that the tasks of a cancelled job get no grace period.
	Killed bool `cbor:"32,keyasint,omitempty" since:"2"`
	// Preempted and Abandoned say that a [Preemption] or an [Abandon] has named the attempt.
	Preempted bool `cbor:"29,keyasint,omitempty"`
	Abandoned bool `cbor:"30,keyasint,omitempty"`

	// Shedding is set once it has been chosen to make room for a curtailment.
	Shedding Shedding `cbor:"260,keyasint,omitzero" since:"3" clock:"own"`

	// Hung is set while none of its ranks has computed for too long, and stays set if it ends so.
	Hung Hung `cbor:"1753,keyasint,omitzero" since:"5"`
	// Yielded is the cause of the notice on which it has ended. Format 5 set it as soon as one task had: see [Job.requeueYielded].
	Yielded wire.StopCause `cbor:"1754,keyasint,omitempty" since:"5"`
	// EndedBy is the cause of its outcome, once it is over and if the job is [Job.Explained].
	EndedBy Cause `cbor:"1755,keyasint,omitempty" since:"5"`

	// Interrupted says that the attempt cannot count as done even if the rest of its tasks are.
	Interrupted bool `cbor:"31,keyasint,omitempty"`

	Format2 `clock:"own"`
}

// RunningFrom returns the site time from which the attempt's running time counts.
func (a *Attempt) RunningFrom() site.Time { return max(a.Started, a.Begun) }

// CountedFrom returns the site time from which the attempt's time limit counts.
func (a *Attempt) CountedFrom() site.Time { return a.Started.Add(a.Skipped) }

// Piece is one node's part of a gang.
type Piece struct {
	_     struct{} `cbor:",toarray"`
	Node  site.NodeID
	Slots site.Slots
}
