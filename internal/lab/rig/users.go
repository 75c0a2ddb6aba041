package rig

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
)

// Cluster is the controllers as a scenario's users reach them, in virtual time or in real time.
// Each call returns at once, is repeated until it has a final answer, and then calls back.
type Cluster interface {
	Now() time.Duration
	// Cancel calls back only if the job is cancelled.
	Cancel(id site.JobID, cancelled func())
	// SetCap makes the operator's n-th order, and calls back once it is stored or refused.
	SetCap(n int, watts site.Watts, stored func())
	// AwaitCap asks whether the latest order holds, until it does or the answer is no longer wanted.
	AwaitCap(wanted func() bool, holds func(site.Watts))
}

// Users are a scenario's users and its operator: what they do, and what they record of it.
// They are for one goroutine at a time.
type Users struct {
	cluster Cluster
	meter   *record.Meter
	jobs    *[]record.Job // by scenario.Job.Index, as are the maps

	ids    map[int]site.JobID // once acknowledged
	doomed map[int]bool       // cancelled, perhaps before they were acknowledged

	caps    []site.Watts // ordered, and not known to be stored; the first is being sent
	orders  int
	inForce site.Watts
}

// NewUsers returns users who keep their records in jobs, and tell meter of the caps.
func NewUsers(s *scenario.Scenario, cluster Cluster, jobs *[]record.Job, meter *record.Meter) *Users {
	return &Users{
		cluster: cluster, meter: meter, jobs: jobs,
		ids: map[int]site.JobID{}, doomed: map[int]bool{}, inForce: site.Watts(s.Site.CapW),
	}
}

func (u *Users) row(index int) *record.Job { return &(*u.jobs)[index] }

// Identify gives the id of a job that runs from time 0.
func (u *Users) Identify(index int, id site.JobID) { u.ids[index] = id }

// ID returns a job's id once it is acknowledged, and otherwise 0.
func (u *Users) ID(index int) site.JobID { return u.ids[index] }

// Submitted notes that a job's submission is being sent for the first time.
func (u *Users) Submitted(index int) { u.row(index).Submitted = u.cluster.Now() }

// Answered takes the final answer to a submission: the job's id, or 0 for a refusal.
func (u *Users) Answered(index int, id site.JobID) {
	row := u.row(index)
	if id == 0 {
		row.State = record.Refused
		return
	}
	row.Acked, row.State, u.ids[index] = u.cluster.Now(), record.Queued, id
	if u.doomed[index] {
		u.Cancel(index)
	}
}

// CancelGroup cancels those of a group's jobs that have been submitted.
func (u *Users) CancelGroup(group string) {
	for index := range *u.jobs {
		if u.row(index).Group.Name == group {
			u.Cancel(index)
		}
	}
}

// Cancel cancels a job if it has been submitted, as soon as it is acknowledged.
func (u *Users) Cancel(index int) {
	if u.doomed[index] = u.row(index).Submitted != record.Never; u.ids[index] == 0 {
		return
	}
	u.cluster.Cancel(u.ids[index], func() {
		if row := u.row(index); row.State != record.Cancelled {
			row.State, row.Ended = record.Cancelled, u.cluster.Now()
		}
	})
}

// Cap returns the cap in force: a raised one from its order, and a lowered one
// once a controller has told the operator that it holds.
func (u *Users) Cap() site.Watts { return u.inForce }

// SetCap orders a site cap, after any earlier order is stored.
func (u *Users) SetCap(watts site.Watts) {
	if u.orders++; watts > u.inForce {
		u.putInForce(watts)
	}
	if u.caps = append(u.caps, watts); len(u.caps) == 1 {
		u.sendCap()
	}
}

func (u *Users) putInForce(watts site.Watts) {
	u.inForce = watts
	u.meter.Cap(u.cluster.Now(), watts)
}

func (u *Users) sendCap() {
	u.cluster.SetCap(u.orders-len(u.caps), u.caps[0], func() {
		if u.caps = u.caps[1:]; len(u.caps) > 0 {
			u.sendCap()
			return
		}
		order := u.orders
		u.cluster.AwaitCap(func() bool { return u.orders == order }, u.putInForce)
	})
}

// Memory is what the controllers say of a job after the run. It is zero if they do not know it.
type Memory struct {
	Name                       string
	Cancelled, Stopping, Ended bool
	// Retired says that it ended so long ago that they have dropped it on purpose.
	Retired bool
}

// Audit records what became of each acknowledged job, unless the hardware shows otherwise: see [Witness].
func (u *Users) Audit(recall func(site.JobID) Memory) {
	for index := range *u.jobs {
		row := u.row(index)
		if row.Acked == record.Never {
			continue
		}
		switch memory := recall(u.ids[index]); {
		case memory.Retired:
		case memory.Name != row.Name:
			row.State = record.Lost
		case memory.Cancelled || memory.Stopping && u.doomed[index]:
			row.State = record.Cancelled
		case memory.Ended: // only the hardware can say that it is done
			row.State = record.Failed
		default:
			row.State = record.Queued
		}
	}
}
