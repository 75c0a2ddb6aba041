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

// restartTakes is for how long a node may count as silent while its agent restarts.
const restartTakes = 8 * time.Second

// curtailer is the leader's part in the curtailments.
type curtailer struct {
	plan   *shed.Plan // nil while there is nothing to plan
	next   mono.Time
	silent int // nodes, as of that plan
	// orders, caps and floors are what the plan was made from.
	orders, caps []state.Curtailment
	floors       site.Watts
	// limitsStepped is [shed.World.LimitsStepped].
	limitsStepped site.Time
}

func (l *leader) shedWorld() shed.World {
	offered, leaving := l.reserver.Offers(l.Time(l.now), l.state)
	silent := l.admitter.Down()
	returning := len(silent) < l.curtailer.silent || l.now < l.admitFrom.Add(allocator.Silence)
	restarting := slices.DeleteFunc(slices.Clone(silent), func(id site.NodeID) bool {
		return int(id) < len(l.silence.since) && l.silence.length(id, l.now) > restartTakes
	})
	var fell site.Time
	for _, id := range silent {
		if int(id) < len(l.silence.since) {
			fell = max(fell, l.Time(l.now).Add(-l.silence.length(id, l.now)))
		}
	}
	return shed.World{Silent: silent, FellSilent: fell, Returning: returning, Restarting: restarting, Offered: offered, Leaving: leaving, LimitsStepped: l.curtailer.limitsStepped}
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
		l.admitter.SetCurtailments(now, nil)
		return
	}
	orders, caps := l.state.Curtailments(), l.state.CapsUnderFloors()
	if l.now < c.next && slices.Equal(orders, c.orders) && slices.Equal(caps, c.caps) && l.state.Total().Floors <= c.floors {
		return
	}
	c.floors = l.state.Total().Floors
	c.orders, c.caps, c.next = orders, caps, l.now.Add(shed.Interval-telemetry.Interval/2)
	world := l.shedWorld()
	c.plan, c.silent = shed.New(now, l.state, world), len(world.Silent)
	l.admitter.SetCurtailments(now, c.plan)
	if curb := c.plan.Curb(); curb != nil {
		curb.TakesBaselines = true
		l.post(&state.Command{Curb: curb})
		if slices.ContainsFunc(curb.Lowered, func(step state.Lowered) bool { return step.Scope.Limit != "" }) {
			c.limitsStepped = now
		}
	}
}

// slope is [shed.Plan.Slope].
func (c *curtailer) slope(now site.Time, within time.Duration) site.Watts {
	if c.plan == nil {
		return 0
	}
	return c.plan.Slope(now, within)
}

// fallen is [shed.Plan.Fallen].
func (c *curtailer) fallen(now site.Time, within time.Duration) site.Watts {
	if c.plan == nil {
		return 0
	}
	return c.plan.Fallen(now, within)
}

// whyCurtailed gives the reason of a job that a curtailment is going to stop.
func (l *leader) whyCurtailed(job *state.Job) string {
	if job.State != state.Running || job.Shedding.At == 0 {
		return ""
	}
	return fmt.Sprintf("it will be stopped in %v for %s, and queued again", max(job.Shedding.At.Sub(l.Time(l.now)), 0).Round(time.Second), job.Shedding.Cause())
}
