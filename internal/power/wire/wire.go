// Package wire defines the datagrams between agents and controllers, and the
// telemetry between controllers. Any of them may be lost, repeated or late.
//
// A message belongs to its sender: a receiver copies what it keeps, and a
// driver copies or encodes a message before its Send returns.
//
// Each field, here and in the types that these hold, is sent under the number in its tag. Give a new
// one a number that its struct has never used. A message that is too long for a datagram is sent in parts.
package wire

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/rhythm"
)

// Request is what an agent sends at every renewal and ahead of every edge.
type Request struct {
	Node   site.NodeID  `wire:"1"`
	Lease  lease.Ask    `wire:"2"`
	Demand level.Demand `wire:"3"`

	// Assigned is the version of the assignment that the agent has; 0 if none.
	Assigned uint64 `wire:"4"`
	// Tasks holds the statuses that the assignment does not reflect yet. They
	// are repeated until it does.
	Tasks []TaskStatus `wire:"5"`

	// Reports holds fresh news of the jobs whose rank 0 is on this node.
	Reports []Report `wire:"6"`
	// Draw is the node's measured draw, base included.
	Draw site.Watts `wire:"7"`
	// RoundTrip is the smoothed time that replies take.
	RoundTrip time.Duration `wire:"8"`
	// BadSensors are the accelerators whose readings cannot be believed.
	BadSensors site.Slots `wire:"9"`
	// BadLimits are those whose limit is not what the guard set.
	BadLimits site.Slots `wire:"10"`
	// Meters holds those that are due, and always those of the ended Tasks.
	Meters []Meter `wire:"11"`
	// Made comes with Tasks, and is a site time no earlier than the one from which their ages count. It is 0 if none is known.
	Made site.Time `wire:"12"`
	// Failed is what the bad accelerators may cost whatever the node is leased.
	Failed site.Watts `wire:"13"`
	// Corridor is nil unless the node knows that the site is sealed.
	Corridor *corridor.Report `wire:"14"`
	// LastStop is the boot number of the latest of the node's agents that gave up its allocation as it stopped, or 0.
	LastStop uint64 `wire:"15"`
	// Scheduled is the Digest of the schedule of curtailments that the agent has.
	Scheduled uint64 `wire:"16"`
	// Unread counts the accelerators that have no reading to be believed, and Assumed is what Draw has in their place.
	Unread  int        `wire:"420"`
	Assumed site.Watts `wire:"421"`
	// Unseen is what the accelerators may draw above their floors that have not been seen to obey since a cut was last ordered.
	Unseen site.Watts `wire:"560"`
	// Steady is the last site time that the node was told, less its [Reply.Shift], and counted on by the node's own clock.
	// It is sent only while the node is told no site time, so that restarted controllers can tell an outage from a wrong clock.
	Steady site.Time `wire:"1050"`
	// Draws are what a standing node's Draw has been at each renewal since its last request, the oldest first.
	Draws []site.Watts `wire:"60"`
}

// MostDraws bounds [Request.Draws].
const MostDraws = int(lease.Heartbeat / lease.Renewal)

// Reply answers one Request.
type Reply struct {
	Lease lease.Grant `wire:"1"`
	Offer level.Offer `wire:"2"`
	// Clock is the site time at which the reply was sent.
	Clock site.Time `wire:"3"`
	// Guess says that the server has no site clock yet, so that no order may go by Clock.
	Guess bool `wire:"1050"`
	// Shift is the sum of the steps that the site clock has been known to take.
	Shift time.Duration `wire:"1051"`
	// Assignment is set when the controller knows a later one than Request.Assigned.
	Assignment *Assignment `wire:"4"`
	// Corridor is nil unless the site is sealed, or the node believes so.
	Corridor *corridor.Grant `wire:"5"`
	// NoBallast says that the operator forbids ballast. What a corridor has left burning then goes out at once.
	NoBallast bool `wire:"1000"`
	// Cutting says that a lower cap or rating, or a higher floor, waits for the node's feeder to be recounted.
	Cutting bool `wire:"6"`
	// CutWaits says that a lower cap has yet to come into force, whether or not it needs that.
	CutWaits bool `wire:"560"`
	// Probes is [lease.Book.AwaitsUnseen].
	Probes bool `wire:"870"`
	// ProbesInTurn is [lease.Book.OnlyCurtailmentAwaits].
	ProbesInTurn bool `wire:"105"`
	// Schedule is set when the server has another than Request.Scheduled.
	Schedule *curtail.Schedule `wire:"7"`
}

// Assignment is everything that the replicated state wants of one node.
type Assignment struct {
	Version uint64 `cbor:"Version" wire:"1"` // rises with every change; at least 1
	Tasks   []Task `cbor:"Tasks" wire:"2"`
	// Vacated are accelerators whose protected job has ended, and that the node's allocation still covers as if it had not.
	Vacated site.Slots `cbor:"630,keyasint,omitempty" since:"4" wire:"630"`
}

// ProtectedSlots returns the accelerators of the protected tasks.
func (a *Assignment) ProtectedSlots() (slots site.Slots) {
	for i := range a.Tasks {
		if a.Tasks[i].Protected {
			slots |= a.Tasks[i].Slots
		}
	}
	return slots
}

// ProtectedWatts returns what those need above their floors to be at their highest limits.
func (a *Assignment) ProtectedWatts(hw *site.Hardware) site.Watts {
	var above site.Watts
	for i := range a.Tasks {
		if task := &a.Tasks[i]; task.Protected {
			above += site.Watts(task.Slots.Count()) * (task.Highest(hw) - hw.Floor)
		}
	}
	return hw.Cost(above)
}

// BoostedWatts is what the allocation goes by. It counts those accelerators and the vacated ones at their peaks, whatever levels their jobs state.
func (a *Assignment) BoostedWatts(hw *site.Hardware) site.Watts {
	return toPeaks(a.ProtectedSlots()|a.Vacated, hw)
}

func toPeaks(slots site.Slots, hw *site.Hardware) site.Watts {
	return hw.Cost(site.Watts(slots.Count()) * (hw.Peak - hw.Floor))
}

// Task is one node's part of one attempt at a job.
type Task struct {
	Job      site.JobID `cbor:"Job" wire:"1"`
	Attempt  uint32     `cbor:"Attempt" wire:"2"`
	Slots    site.Slots `cbor:"Slots" wire:"3"`
	Rank     uint32     `cbor:"Rank" wire:"4"`  // this node's place in the gang, from 0
	Nodes    uint32     `cbor:"Nodes" wire:"5"` // nodes in the gang
	Size     uint32     `cbor:"Size" wire:"6"`  // accelerators in the gang
	Priority int32      `cbor:"Priority" wire:"7"`
	// Since is the version of the first assignment that listed the task.
	Since uint64 `cbor:"Since" wire:"8"`
	// Stop asks for the task to end. It stays assigned, and keeps its slots,
	// until the node has reported that it did.
	Stop   bool          `cbor:"Stop" wire:"9"`
	Offset rhythm.Offset `cbor:"Offset" wire:"10"`
	// Kill leaves the task no grace period once Stop is set.
	Kill bool `cbor:"Kill,omitempty" since:"2" wire:"11"`
	// Unadmitted are those of an adopted task's Slots for which the caps keep no watts.
	Unadmitted site.Slots `cbor:"Unadmitted,omitempty" since:"3" wire:"12"`
	// Ceiling is set while any of those is in use. It is the highest limit that the task may have.
	Ceiling site.Watts `cbor:"Ceiling,omitempty" since:"3" wire:"13"`
	// Protected is the job's: it is slowed only once no other can give way.
	Protected bool `cbor:"Protected,omitempty" since:"3" wire:"14"`
	// ShedAt and KillAt, unless they are 0, are when the node is to set Stop and Kill by itself, for a curtailment.
	ShedAt site.Time `cbor:"ShedAt,omitempty" since:"3" wire:"15"`
	KillAt site.Time `cbor:"KillAt,omitempty" since:"3" wire:"16"`
	// ShedSteady, unless it is 0, is ShedAt less the [Reply.Shift] of the clock that it was set by: see [Task.FollowShift].
	ShedSteady site.Time `cbor:"ShedSteady,omitempty" since:"6" wire:"2600"`
	// Pull, while it is set, keeps the task from starting.
	Pull Pull `cbor:"Pull,omitempty" since:"5" wire:"2100"`
	// GivenUp says that the leader has abandoned the task because its own node was silent.
	GivenUp bool `cbor:"GivenUp,omitempty" since:"4" wire:"20"`
	// Cause is why Stop is set, if the leader set it.
	Cause   StopCause `cbor:"Cause,omitempty" since:"5" wire:"1750"`
	Signals Signals   `cbor:"Signals,omitzero" since:"5" wire:"1751"`
	// OlderSignals came before those.
	OlderSignals OlderSignals `cbor:"OlderSignals,omitzero" since:"6" wire:"2650"`
	// OwnRequeue says that the job has asked for its own requeue. That is its answer to any notice that it has had, and no new stop.
	OwnRequeue bool `cbor:"OwnRequeue,omitempty" since:"6" wire:"2601"`
	// PowerLevel, unless it is 0, is the most that a protected task's owner asks for each accelerator.
	PowerLevel site.Watts `cbor:"PowerLevel,omitempty" since:"5" wire:"1620"`
	// StallAfter, unless it is 0, is how long the task's job may hang before it is ended.
	StallAfter time.Duration `cbor:"StallAfter,omitempty" since:"5" wire:"100"`
}

// FollowShift dates ShedAt and KillAt by the site clock that has this [Reply.Shift], and reports whether they have moved.
//
// An allocator learns of a step of the clock, and of the dates that the step has moved, in two messages. So its node may have
// the new clock beside the old dates, or the reverse. Either could make a stop that is half an hour away seem long overdue.
func (t *Task) FollowShift(shift time.Duration) bool {
	by := t.ShedSteady.Add(shift).Sub(t.ShedAt)
	if t.ShedSteady == 0 || by == 0 {
		return false
	}
	t.ShedAt = t.ShedAt.Add(by)
	if t.KillAt != 0 {
		t.KillAt = t.KillAt.Add(by)
	}
	return true
}

// Highest returns the highest limit that the task is to have.
func (t *Task) Highest(hw *site.Hardware) site.Watts { return hw.Stated(t.PowerLevel) }

// MasterPort returns the port on which an attempt meets, unless another on its first node has that one. It lies
// below those that Linux picks for itself. A retry moves far from its neighbours' ports, in case one was taken.
func MasterPort(job site.JobID, attempt uint32) uint16 {
	const first, ports = 20000, 12000
	return uint16(first + (uint64(job)+5003*uint64(attempt))%ports)
}

// TaskState is how a task ended.
type TaskState uint8

// The ways in which a task ends.
const (
	TaskDone      TaskState = iota + 1 // exited with code 0
	TaskFailed                         // exited otherwise, or could not start
	TaskStopped                        // ended because of Task.Stop; from an agent that knows no TaskUnstarted, it may never have started
	TaskLost                           // had started, and is gone with the node's power
	TaskUnfit                          // never started, because of a fault of the node's that any task would meet
	TaskOverran                        // ended by its node at its time limit, before any Task.Stop came
	TaskUnstarted                      // never started, because Task.Stop came first
)

// TaskStatus reports a task that has ended and left no process behind.
type TaskStatus struct {
	Job      site.JobID `cbor:"Job" wire:"1"`
	Attempt  uint32     `cbor:"Attempt" wire:"2"`
	State    TaskState  `cbor:"State" wire:"3"`
	ExitCode int32      `cbor:"ExitCode" wire:"4"`
	// Ago is how long before the report the task ended, at least. It grows as the report is repeated.
	Ago time.Duration `cbor:"Ago,omitempty" since:"2,optional" wire:"5"`
	// Ran is how long the task is known to have run. It is set only if the node cannot tell when it ended.
	Ran time.Duration `cbor:"Ran,omitempty" since:"2,optional" wire:"6"`
	// Lasted is how long the task ran, if Ago is known and it had a command.
	Lasted time.Duration `cbor:"Lasted,omitempty" since:"2,optional" wire:"7"`
	// MeasuredMS is that of the task's last [Meter]. The leader enters it.
	MeasuredMS int64 `cbor:"MeasuredMS,omitempty" since:"3,optional" wire:"8"`
	// Unseen says that the task had ended by the time that an agent looked, so that Ago may be far too short.
	Unseen bool `cbor:"Unseen,omitempty" since:"3,optional" wire:"9"`
	// Aftermath is the last part of Lasted or Ran, which came after the command had exited or had been told to stop.
	Aftermath time.Duration `cbor:"Aftermath,omitempty" since:"4,optional" wire:"10"`
	// OutOfMemory says that the task failed after some or all of it was killed for want of memory.
	OutOfMemory bool `cbor:"OutOfMemory,omitempty" since:"5,optional" wire:"11"`
	// Yielded is the cause of a stop that the task had been told of, and that would have queued its job again.
	// A supervisor of 0.6.0 sets it only on a task that is done.
	Yielded StopCause `cbor:"Yielded,omitempty" since:"5,optional" wire:"1750"`
}

// Report is a job's rhythm as one of its nodes sees it.
type Report struct {
	Job    site.JobID   `wire:"1"`
	Size   uint32       `wire:"2"` // accelerators in the gang
	At     site.Time    `wire:"3"` // when the report was made
	Rhythm rhythm.Model `wire:"4"`
	// Applied is the Seq of the latest offset that Rhythm wholly reflects.
	Applied uint32 `wire:"5"`
	// Draw and Limit are one accelerator's mean draw, and its mean limit while
	// computing, since the last report.
	Draw  site.Watts   `wire:"6"`
	Limit site.Watts   `wire:"7"`
	Trail rhythm.Trail `wire:"8"` // ends at At
	// Predicted reports that the node sets the job's limit ahead of its edges.
	Predicted bool `wire:"9"`
	// Speed is the job's estimated speed under Limit, as a part of its speed with no limit; 0 if unknown.
	Speed float32 `wire:"10"`
	// Deferred reports that the job has had to wait for its turn to serve a delay since the last report.
	Deferred bool `wire:"11"`
	// Need is the highest limit that the job can use, which is the peak until that has shown. It is 0 if the readings cannot be believed.
	Need site.Watts `wire:"12"`
	// Ballast is the part of one accelerator's mean draw that was taken for ballast, and so is not in Draw.
	// A reading can be either, so only their sum is measured.
	Ballast site.Watts `wire:"13"`
}

// Meter is the energy that one task's accelerators have used.
type Meter struct {
	Job     site.JobID `wire:"1"`
	Attempt uint32     `wire:"2"`
	Rank    uint32     `wire:"3"`
	// Boot is that of the agent that began the count. One that restarts without it counts from 0 again.
	Boot   uint64 `wire:"4"`
	Joules int64  `wire:"5"`
	// MeasuredMS is the time that Joules covers, in milliseconds, summed over the task's accelerators.
	MeasuredMS int64 `wire:"6"`
	Lost       Lost  `wire:"7"`
	// BallastJoules is what Joules leaves out as ballast. While it rises, Joules rests on an estimate of that.
	BallastJoules int64 `json:",omitzero" wire:"2180"`
	// Lull is no part of the count. It comes with the meter because every rank sends that.
	Lull Lull `wire:"1750"`
	// SetUp is how long the agent watched a task with a StallAfter before it had surely worked, or 0 until then.
	SetUp time.Duration `wire:"100"`
}

// SameTask reports whether both meters are of one task.
func (m Meter) SameTask(other Meter) bool {
	return m.Job == other.Job && m.Attempt == other.Attempt && m.Rank == other.Rank
}
