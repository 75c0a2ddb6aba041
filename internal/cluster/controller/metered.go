package controller

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/otherload"
	"splay/internal/power/telemetry"
	"splay/internal/power/wiring"
)

// This file follows the meters on named limits. The readings stay in the leader's memory, and only what they show goes in the log.

const (
	gaugeEvery = 500 * time.Millisecond
	// A meter counts as silent once patienceLags of its stated lag have passed with no good reading.
	patienceLags = 3
	// historyMargin is how much more of the nodes' draw is kept than the oldest reading can need.
	historyMargin = 5 * time.Second
	// restsWithin is for how long the end of jobs is taken to explain a fall of a meter, while more than is stated is kept.
	restsWithin = 10 * time.Minute
)

// limitMeter is what a controller knows of one. It outlasts a term in the lead, so that frequent elections do not hide a silence.
//
// The nodes' draw is known only between two bounds, and so the other load is too. Watts are freed only if
// the most that it can be shows them free, and more than is stated is kept only if the least that it can be needs that.
//
// That least also falls when jobs end, by the bases that they leave unproven. Such a fall counts only once the
// nodes have rested for restsWithin, so that the next jobs do not get the watts of a load that is still there.
type limitMeter struct {
	most, least gauge
	// unproven is how far apart the bounds are, and closest the least that it has been of late.
	unproven, closest site.Watts
	closestAt         site.Time
}

// gauge compares a meter with one bound on the nodes' draw.
type gauge struct {
	otherload.Gauge
	history []telemetry.Sample // of the nodes' draw on the limit
}

// metering is the leader's part in the meters.
type metering struct {
	tree        *wiring.Tree
	limits      []int // those of the tree that have one
	sensorError float64
	nodes       int // how many were enrolled when that was found
	next        mono.Time
}

// followMeters keeps a limitMeter for each metered limit of the present wiring.
func (l *leader) followMeters() {
	m, tree := &l.metering, l.state.Tree()
	if m.tree == tree {
		return
	}
	old, begins := l.meters, m.tree == nil
	l.meters, *m = map[string]*limitMeter{}, metering{tree: tree}
	for i, e := range tree.Elements {
		if e.Meter == 0 {
			continue
		}
		meter := old[e.Name]
		if meter == nil {
			meter = &limitMeter{}
		}
		if begins {
			meter.most.takeOver()
			meter.least.takeOver()
		}
		l.meters[e.Name], m.limits = meter, append(m.limits, i)
	}
}

// ReadMeter takes a reading of a limit's meter, which is said to be of some age. Only the leader heeds it.
func (c *Controller) ReadMeter(now mono.Time, name string, watts float64, age time.Duration) {
	c.now = now
	if c.lead == nil {
		return
	}
	c.lead.followMeters()
	if i, _ := c.state.Tree().Find(name); c.meters[name] != nil {
		patience := patienceLags * c.state.Tree().Elements[i].Meter
		c.meters[name].most.Read(c.Time(now), watts, age, patience)
		c.meters[name].least.Read(c.Time(now), watts, age, patience)
	}
}

// tendMeters proposes what the meters show of the other load, where that has changed.
func (l *leader) tendMeters(now site.Time) {
	l.followMeters()
	m := &l.metering
	if len(m.limits) == 0 || l.now < m.next {
		return
	}
	m.next = l.now.Add(gaugeEvery - telemetry.Interval/2)
	if nodes := l.state.Total().Nodes; nodes != m.nodes {
		m.nodes = nodes
		for node := range l.state.Nodes(0) {
			m.sensorError = max(m.sensorError, node.Hardware.SensorError)
		}
	}

	racks := l.watchedWiring().racks
	var findings []state.Metered
	for _, i := range m.limits {
		e, stated, kept := &m.tree.Elements[i], m.tree.Other(i), l.state.OtherLoad(i)
		settings, meter := otherload.Settings{Most: stated, Least: e.OtherLeast, Lag: e.Meter, Patience: patienceLags * e.Meter}, l.meters[e.Name]
		// A load may come back faster than a meter can show it, so none of its watts are freed without the operator's word.
		if len(m.tree.Down) > 0 || e.OtherLeast == 0 {
			settings.Least = stated
		}
		// A node that is not heard counts as other load, which is on the safe side.
		if draw := m.tree.Load(i, func(rack int) site.Watts { return racks[rack].fresh(l.now).Draw }); draw > 0 {
			unproven := m.tree.Load(i, func(rack int) site.Watts { return racks[rack].fresh(l.now).Unproven })
			meter.note(now, draw, unproven, settings.Lag+settings.Patience+historyMargin)
		}
		next := meter.keep(now, otherload.Limit{Settings: settings, Cap: e.Hard, Kept: kept, HistoryLag: time.Second, SensorError: m.sensorError})
		if next != kept {
			findings = append(findings, state.Metered{Name: e.Name, Excess: next - stated, Stated: stated})
		}
	}
	if findings != nil {
		l.post(&state.Command{Metered: findings})
	}
}

// Status says whether the meter is trusted.
func (m *limitMeter) Status() otherload.Status { return m.most.Status() }

// note takes the nodes' draw, and the part of it that they may well not be drawing.
func (m *limitMeter) note(now site.Time, draw, unproven site.Watts, keep time.Duration) {
	m.least.note(now, draw, keep)
	m.most.note(now, draw-unproven, keep)
	m.unproven = unproven
	if unproven <= m.closest || now.Sub(m.closestAt).Abs() > restsWithin {
		m.closest, m.closestAt = unproven, now
	}
}

// keep returns the watts to keep for the other load.
func (m *limitMeter) keep(now site.Time, limit otherload.Limit) site.Watts {
	most, least := m.most.keep(now, limit), m.least.keep(now, limit)
	standing := max(limit.Kept, limit.Most)
	if least > standing {
		m.closest, m.closestAt = m.unproven, now
		return least
	}
	// A sound meter that reads under the higher bound shows no other load at all.
	if m.most.Status().Standing == otherload.Trusted && m.least.Status().Standing == otherload.Implausible {
		least = 0
	}
	standing = min(standing, max(least+m.unproven-m.closest, limit.Most))
	return max(min(most, standing), limit.Least)
}

func (g *gauge) keep(now site.Time, limit otherload.Limit) site.Watts {
	limit.History = g.history
	return g.Keep(now, &limit)
}

func (g *gauge) takeOver() {
	g.history = nil
	g.TakeOver()
}

func (g *gauge) note(now site.Time, draw site.Watts, keep time.Duration) {
	g.history = slices.DeleteFunc(g.history, func(s telemetry.Sample) bool { return now.Sub(s.At) > keep || s.At >= now })
	g.history = append(g.history, telemetry.Sample{At: now, Draw: draw})
}
