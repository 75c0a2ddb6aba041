package controller

import (
	"fmt"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/telemetry"
)

// curtailer is the leader's part in the curtailments.
type curtailer struct {
	plan   *shed.Plan // nil while there is nothing to plan
	next   mono.Time
	silent int // nodes, as of that plan
	// orders and caps are what the plan was made from.
	orders, caps []state.Curtailment
	// held are the queued jobs that a curtailment has lately kept from starting.
	held map[site.JobID]heldBack
}

type heldBack struct {
	by state.Shedding
	at mono.Time
}

// heldFor is how long a job is said to wait for a curtailment after it was last tried.
const heldFor = 3 * time.Second

func (l *leader) shedWorld() shed.World {
	offered, leaving := l.reserver.Offers(l.Time(l.now))
	silent := l.admitter.Down()
	returning := len(silent) < l.curtailer.silent || l.now < l.admitFrom.Add(allocator.Silence)
	return shed.World{Silent: silent, Returning: returning, Offered: offered, Leaving: leaving}
}

// ShedWorld returns what [shed.New] needs beside the state. Only the leader knows any of it.
func (c *Controller) ShedWorld() shed.World {
	if c.lead == nil {
		return shed.World{}
	}
	return c.lead.shedWorld()
}

// curtail takes the next step of the curtailments if one is due, or at once after an order.
func (l *leader) curtail(now site.Time) {
	c := &l.curtailer
	if !shed.Needed(now, l.state) {
		*c = curtailer{}
		return
	}
	orders, caps := l.state.Curtailments(), l.state.CapsUnderFloors()
	if l.now < c.next && slices.Equal(orders, c.orders) && slices.Equal(caps, c.caps) {
		return
	}
	c.orders, c.caps, c.next = orders, caps, l.now.Add(shed.Interval-telemetry.Interval/2)
	world := l.shedWorld()
	c.plan, c.silent = shed.New(now, l.state, world), len(world.Silent)
	if curb := c.plan.Curb(); curb != nil {
		l.post(&state.Command{Curb: curb})
	}
	for id, held := range c.held {
		if l.now.Sub(held.at) > heldFor {
			delete(c.held, id)
		}
	}
}

// awaitsCurtailment reports whether a job must not start, because a curtailment could then not be met.
func (l *leader) awaitsCurtailment(now site.Time, job *state.Job, placement []state.Piece) bool {
	c := &l.curtailer
	if c.plan == nil {
		return false
	}
	obstacle := c.plan.Obstacle(now, job, placement)
	if obstacle == nil {
		return false
	}
	if c.held == nil {
		c.held = map[site.JobID]heldBack{}
	}
	c.held[job.ID] = heldBack{state.Shedding{For: obstacle.ID}, l.now}
	return true
}

// slope is [shed.Plan.Slope].
func (c *curtailer) slope(now site.Time, within time.Duration) site.Watts {
	if c.plan == nil {
		return 0
	}
	return c.plan.Slope(now, within)
}

// started counts a job that is about to start.
func (c *curtailer) started(now site.Time, job *state.Job, placement []state.Piece) {
	if c.plan != nil {
		c.plan.Started(now, job, placement)
	}
}

// whyCurtailed gives the reason of a job that a curtailment keeps waiting, or is going to stop.
func (l *leader) whyCurtailed(job *state.Job) string {
	held, waits := l.curtailer.held[job.ID]
	switch {
	case job.State == state.Queued && waits:
		return fmt.Sprintf("power: %s could not be met if it started", held.by.Cause())
	case job.State == state.Running && job.Shedding.At != 0:
		return fmt.Sprintf("it will be stopped in %v for %s, and queued again", max(job.Shedding.At.Sub(l.Time(l.now)), 0).Round(time.Second), job.Shedding.Cause())
	}
	return ""
}
