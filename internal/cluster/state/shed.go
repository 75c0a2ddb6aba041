package state

import (
	"fmt"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// Curb is the leader's word on what the curtailments come to for the present: see package shed.
type Curb struct {
	// Lowered are the caps whose lowering changes.
	Lowered []Lowered `cbor:"1,keyasint,omitempty"`
	// Cuts replace the Book's.
	Cuts  []curtail.Cut `cbor:"2,keyasint,omitempty"`
	Sheds []Shed        `cbor:"3,keyasint,omitempty"`
	// TakesBaselines has the applier keep a [Baseline] for each cap that is held down.
	TakesBaselines bool `cbor:"1620,keyasint,omitempty" since:"5,optional"`
}

// Lowered holds a cap down to some watts and a rating, or with 0 lets it go.
type Lowered struct {
	Scope curtail.Scope `cbor:"1,keyasint,omitzero"`
	Watts site.Watts    `cbor:"2,keyasint,omitempty"`
	Surge site.Surge    `cbor:"3,keyasint,omitzero"`
}

// Shed gives a running attempt its Shedding, and stops it if the time has come. The zero Shedding spares it.
type Shed struct {
	Job      site.JobID `cbor:"1,keyasint"`
	Attempt  uint32     `cbor:"2,keyasint"`
	Shedding Shedding   `cbor:"3,keyasint,omitzero"`
}

// Shedding says when an attempt is to be stopped to bring the draw down. Its nodes know, and need no further word.
type Shedding struct {
	At site.Time `cbor:"1,keyasint,omitempty"`
	// KillAt ends its grace period early, unless it is 0.
	KillAt site.Time `cbor:"2,keyasint,omitempty"`
	// For is the curtailment, or 0 for a cap that is under the floors.
	For uint64 `cbor:"3,keyasint,omitempty"`
}

// Cause names what the attempt is shed for.
func (s Shedding) Cause() string {
	if s.For == 0 {
		return "a cap that is under the floors"
	}
	return fmt.Sprint("curtailment ", s.For)
}

func (s Shedding) reason() string { return "shed for " + s.Cause() }

// Lowerings returns the caps that curtailments hold down now.
func (s *State) Lowerings() (lowered []Lowered) {
	add := func(scope curtail.Scope, l lease.Lowering) {
		if l.To != 0 {
			lowered = append(lowered, Lowered{scope, l.To, l.Surge})
		}
	}
	book := &s.head.Book
	add(curtail.Scope{}, book.Lowering)
	for id := range book.Feeders {
		add(curtail.OnFeeder(site.FeederID(id)), book.Feeders[id].Lowering)
	}
	for _, order := range s.head.Division.Lowered {
		if order.Cause == ByCurtailment {
			lowered = append(lowered, Lowered{Scope: curtail.Scope{Limit: order.Name}, Watts: order.Watts})
		}
	}
	return lowered
}

func (s *State) curb(at site.Time, c *Curb) {
	s.redateCurtailments(at)
	s.head.Book.SetCuts(c.Cuts) // first, since they say what a lower cap must have room for
	var limits []LimitCap
	var before []Lowered
	if c.TakesBaselines {
		before = s.Lowerings()
	}
	for _, lowered := range c.Lowered {
		if lowered.Scope.Limit == "" {
			s.head.Book.Lower(lowered.Scope, lowered.Watts, lowered.Surge)
		} else if s.CheckScope(lowered.Scope) == nil {
			limits = append(limits, LimitCap{lowered.Scope.Limit, ByCurtailment, lowered.Watts})
		}
	}
	if c.TakesBaselines {
		s.followCurtailed(before)
	}
	if len(limits) > 0 {
		tryArrived := s.watchCurtailedLimits(limits)
		s.pinAhead(limits)
		s.lowerLimits(limits)
		tryArrived()
	}
	for _, node := range s.VacatedDue(at) {
		s.assign(node, node.Assignment.Tasks)
	}
	for _, shed := range c.Sheds {
		job := s.Job(shed.Job)
		if job == nil || !job.State.Placed() || job.AttemptNumber != shed.Attempt || !job.Preemptible && !job.Adopted() {
			continue
		}
		next := *job
		next.Shedding = shed.Shedding
		s.markTasks(job, shed.Shedding)
		s.putJob(job, &next)
		if shed.Shedding.At <= at {
			s.shed(at, job.ID)
		}
	}
}

// markTasks tells the nodes of a placed job when to stop it.
func (s *State) markTasks(job *Job, shedding Shedding) {
	if job.Adopted() { // only its own scheduler can stop it
		return
	}
	s.editTasks(job, func(task *wire.Task) {
		task.ShedAt, task.KillAt = shedding.At, shedding.KillAt
		if s.version >= V6 {
			task.ShedSteady = movedDate(shedding.At, -s.head.ClockSteps.Shift)
		}
	})
}

// markTasksAgain gives the tasks that format 5 has marked their [wire.Task.ShedSteady].
func (s *State) markTasksAgain() {
	for _, job := range slices.Collect(s.Jobs(Running, Stopping)) {
		if job.Shedding.At != 0 {
			s.markTasks(job, job.Shedding)
		}
	}
}

// pinAhead sets a sealed site's [State.Pins] before the first step of a ramp, which may come in the same entry as its Cut.
func (s *State) pinAhead(steps []LimitCap) {
	isFirst := func(step LimitCap) bool {
		_, lowered := slices.BinarySearchFunc(s.head.Division.Lowered, step, LimitCap.compare)
		return !lowered
	}
	if !s.paces() || !slices.ContainsFunc(steps, isFirst) {
		return
	}
	if pins := s.Pins(everyNode); pins != nil {
		s.setRaises(pins)
	}
}

// shed stops a job of splay's own, if it is running and is marked for that. It is queued again as any preempted job is.
func (s *State) shed(at site.Time, id site.JobID) {
	job := s.Job(id)
	if job.State != Running || job.Shedding.At == 0 || job.Adopted() {
		return
	}
	s.requeue(at, job, job.Shedding.reason())
}

// CapsUnderFloors returns each such cap as a curtailment with no id, which holds from the beginning of time until the cap is raised.
func (s *State) CapsUnderFloors() (caps []Curtailment) {
	for _, row := range s.loweredBounds() {
		if !row.Fits(bounds.AtFloors) {
			caps = append(caps, Curtailment{Scope: row.Scope, Course: curtail.Course{Watts: row.Ordered, Until: curtail.Forever}})
		}
	}
	return caps
}

// withStandingCaps returns a view of the State, not to be changed, in which no curtailment lowers a cap. Nor does it have
// a cap that is under the floors, which is an emergency and no reason to refuse a job for good.
func (s *State) withStandingCaps() *State {
	view := *s
	view.head.Book = *s.head.Book.Clone()
	view.head.Book.Unlower()
	return &view
}
