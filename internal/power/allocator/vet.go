package allocator

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// What a node says is summed over its feeder and the site. So each figure is first
// brought within what that node could mean, by bounds that no sound agent reaches.
const (
	// implausible is a draw, in peaks, that no accelerator has.
	implausible = 4
	// farthest bounds how far from now a claim may speak of.
	farthest = time.Hour
	// slowest bounds a path's delay, and a node's error on the site clock.
	slowest = 10 * time.Second
	// largest bounds the accelerators of one job.
	largest = 1 << 24
	// longestRunSeconds bounds the time that one meter has counted.
	longestRunSeconds = 366 * 24 * 3600
)

// confine brings a value within bounds. NaN becomes low.
func confine[T cmp.Ordered](value *T, low, high T) {
	if *value > high {
		*value = high
	} else if !(*value >= low) { //nolint:staticcheck // true of NaN
		*value = low
	}
}

func (n *node) mostDraw() site.Watts { return implausible * (n.floor + n.span) }

// vetDemand sets into, whose claims it reuses, to the node's demand within bounds.
func (n *node) vetDemand(into, said *level.Demand) {
	hw := &n.Hardware
	claims := append(into.Claims[:0], said.Claims[:min(len(said.Claims), hw.Accelerators)]...)
	*into = *said
	into.Claims = claims
	confine(&into.Falling, 0, n.mostDraw())
	confine(&into.Excess, 0, n.mostDraw())
	confine(&into.Lead, 0, hw.Actuation+slowest)
	into.Leased = max(into.Leased, 0)
	confine(&into.Line, 0, implausible)
	confine(&into.Ballast, 0, n.draw)
	confine(&into.Fill, 0, 1)
	confine(&into.Kept, 0, hw.Accelerators)
	confine(&into.KeptDraw, 0, site.Watts(into.Kept)*hw.Peak)
	confine(&into.IdleLimit, 0, hw.Peak)
	confine(&into.Cover.Ratio, 0, site.MaxSurgeRatio)
	confine(&into.Cover.Credit, 0, n.span)
	confine(&into.Meter.Unused, 0, hw.Base)
	confine(&into.Meter.Doubt, 0, into.Meter.Unused)
	confine(&into.Meter.Base, 0, hw.NodePeak())
	confine(&into.Linger, 0, hw.Actuation)
	confine(&into.Writing, 0, time.Second)
	for _, part := range [...]*float32{&into.Level, &into.Wide, &into.Rest} {
		confine(part, -implausible, implausible)
	}

	free := hw.Accelerators
	for i := range claims {
		c := &claims[i]
		confine(&c.Accelerators, 0, free)
		free -= c.Accelerators
		confine(&c.Size, 0, largest)
		// A job's shift is worked out from all the claims that give its worth, so only its own nodes may.
		if !slices.ContainsFunc(n.Assignment.Tasks, func(t wire.Task) bool { return t.Job == c.Job }) {
			c.Worth = level.Worth{}
		}
		c.Protected = c.Protected && slices.ContainsFunc(n.Assignment.Tasks, func(t wire.Task) bool { return t.Job == c.Job && t.Protected })
		for _, part := range [...]*float32{&c.Busy, &c.Slack, &c.Resting, &c.Fall, &c.StandInFall, &c.Worth.Speed, &c.Worth.Static, &c.Worth.Trust, &c.Worth.Sure} {
			confine(part, 0, 1)
		}
		for _, part := range [...]*float32{&c.Shift, &c.Probe, &c.Skew} {
			confine(part, -level.MostShift, level.MostShift)
		}
		confine(&c.Worth.Steeper, 0, implausible)
		confine(&c.Worth.Gain, 0, implausible)
		confine(&c.Worth.Draw, 0, implausible)
		confine(&c.Worth.Hold, 0, implausible)
		confine(&c.Short, 0, level.MostExtra+1)
		confine(&c.Undrawn, 0, hw.Peak)
		for _, watts := range [...]*site.Watts{&c.Need, &c.Rest, &c.RestDraw, &c.Ceiling, &c.Swing, &c.Hidden, &c.Bend} {
			confine(watts, 0, implausible*hw.Peak)
		}
		for _, d := range [...]*time.Duration{&c.Hold.From, &c.Hold.Until, &c.Compute.From, &c.Compute.Until, &c.Next, &c.Cycle, &c.Stairs.Up, &c.Stairs.Down} {
			confine(d, -farthest, farthest)
		}
	}
}

// vetReports appends, within bounds, the reports on the jobs whose rank 0 the node is.
func (n *node) vetReports(into, said []wire.Report, now site.Time) []wire.Report {
	tasks := n.Assignment.Tasks
	for _, r := range said[:min(len(said), site.MaxAccelerators)] {
		i := slices.IndexFunc(tasks, func(t wire.Task) bool { return t.Job == r.Job && t.Rank == 0 })
		if i < 0 || r.At > now.Add(slowest) {
			continue
		}
		r.Size = tasks[i].Size
		for _, watts := range [...]*site.Watts{&r.Draw, &r.Limit, &r.Need, &r.Rhythm.High, &r.Rhythm.Low, &r.Rhythm.Rest} {
			confine(watts, 0, implausible*n.Hardware.Peak)
		}
		confine(&r.Speed, 0, 1)
		into = append(into, r)
	}
	return into
}

// keepFormer takes note of the tasks that the node's next assignment lacks, whose last meters are yet to come.
func (n *node) keepFormer(next []wire.Task) {
	for _, t := range n.Assignment.Tasks {
		if !slices.ContainsFunc(next, func(u wire.Task) bool { return u.Job == t.Job && u.Attempt == t.Attempt }) {
			n.former = append(n.former, wire.Meter{Job: t.Job, Attempt: t.Attempt, Rank: t.Rank})
		}
	}
	n.former = slices.Delete(n.former, 0, max(len(n.former)-n.Hardware.Accelerators-spareFormer, 0))
}

// spareFormer is how many former tasks a node has on record beyond one for each accelerator.
const spareFormer = 2

// vetMeters appends, within bounds, the meters of the node's own tasks, and of its former ones.
func (n *node) vetMeters(into, said []wire.Meter) []wire.Meter {
	for _, m := range said[:min(len(said), site.MaxAccelerators)] {
		own := func(t wire.Task) bool { return t.Job == m.Job && t.Attempt == m.Attempt && t.Rank == m.Rank }
		if (slices.ContainsFunc(n.Assignment.Tasks, own) || slices.ContainsFunc(n.former, m.SameTask)) && n.couldCount(m) {
			into = append(into, m)
		}
	}
	return into
}

func (n *node) couldCount(m wire.Meter) bool {
	return m.Joules >= 0 && m.Joules <= int64(n.mostDraw())*longestRunSeconds &&
		m.MeasuredMS >= 0 && m.MeasuredMS <= site.MaxAccelerators*1000*longestRunSeconds &&
		min(m.Lost.Leased, m.Lost.Unleased, m.Lost.Offsets) >= 0 && max(m.Lost.Leased, m.Lost.Unleased, m.Lost.Offsets) <= longestRunSeconds*time.Second
}

// finalMeter returns the meter of a task that has ended, or the zero Meter if the node sent none. A Host that is
// behind may not know the task, but the end that it passes on closes the bill. So it leaves the rank for the leader to check.
func (n *node) finalMeter(said []wire.Meter, ended wire.TaskStatus) wire.Meter {
	for _, m := range append(n.vetMeters(nil, said), said[:min(len(said), site.MaxAccelerators)]...) {
		if m.Job == ended.Job && m.Attempt == ended.Attempt && n.couldCount(m) {
			return m
		}
	}
	return wire.Meter{}
}
