package api

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/history"
	"splay/internal/power/curtail"
	"splay/internal/power/telemetry"
	"splay/internal/power/wiring"
)

// This file adds the racks' samples up the wiring. Each feeder sends its last ten in a turn of
// its own, so they wait here until every feeder has had a turn, and are then added instant by instant.

const (
	// racksWithin is how long after a sample the rest of that instant's have been sent.
	racksWithin = 1200 * time.Millisecond
	// sampleLasts is how long a rack's sample stands. After that its nodes count as silent.
	sampleLasts = 250 * time.Millisecond
	// clockStep is a difference of times that shows the site's clock to have been set.
	clockStep = 10 * time.Second
)

type rackSample struct {
	at site.Time
	telemetry.Heard
}

// rackSamples has those that are yet to be added up.
type rackSamples struct {
	tree    *wiring.Tree
	paths   *wiring.Paths  // of the tree that was last added up
	waiting [][]rackSample // by element
	added   site.Time      // the latest instant that has been
}

func sameElements(a, b *wiring.Tree) bool {
	return a == b || a != nil && b != nil && slices.EqualFunc(a.Elements, b.Elements, func(x, y wiring.Element) bool { return x.Name == y.Name && x.Nodes == y.Nodes })
}

// take keeps the samples of some reports. Other racks than before begin afresh, after a gap.
func (r *rackSamples) take(now site.Time, replicated *state.State, reports []controller.RackReport) {
	tree := replicated.Tree()
	if !sameElements(r.tree, tree) || now.Sub(r.added).Abs() > clockStep {
		r.waiting, r.added = make([][]rackSample, len(tree.Elements)), now
	}
	r.tree = tree
	for i := range r.waiting {
		r.waiting[i] = slices.DeleteFunc(r.waiting[i], func(s rackSample) bool { return r.added.Sub(s.at) > sampleLasts || s.at.Sub(now) > clockStep })
	}
	for _, report := range reports {
		for _, load := range report.Racks {
			node := replicated.Node(load.Node)
			if node == nil || !replicated.Lists(node) || len(load.Samples) != len(report.Surveyed) {
				continue
			}
			rack := replicated.RackNumber(node)
			for k, sample := range load.Samples {
				r.waiting[rack] = append(r.waiting[rack], rackSample{report.Surveyed[k], telemetry.Heard(sample)})
			}
		}
	}
}

// addUp records each instant up to some time.
func (r *rackSamples) addUp(until site.Time, past *timeline, counted *census, record func(site.Time, ...[]history.Load)) {
	for r.added.Add(telemetry.Interval) <= until {
		// One call has the instants that share their bounds.
		var instants [][]history.Load
		then := past.at(r.added.Add(telemetry.Interval))
		for more := true; more; {
			r.added = r.added.Add(telemetry.Interval)
			if len(then.limits) > 0 && sameElements(then.tree, r.tree) {
				instants = append(instants, r.loadsAt(r.added, then, counted))
			}
			next := r.added.Add(telemetry.Interval)
			more = next <= until && past.at(next) == then
		}
		record(r.added, instants...)
	}
}

func (r *rackSamples) heardAt(rack int, at site.Time) telemetry.Heard {
	latest := rackSample{at: at.Add(-sampleLasts)}
	for _, s := range r.waiting[rack] {
		if latest.at <= s.at && s.at <= at {
			latest = s
		}
	}
	return latest.Heard
}

// loadsAt returns what each named limit carried.
func (r *rackSamples) loadsAt(at site.Time, then *limitsThen, counted *census) []history.Load {
	tree := then.tree
	if r.paths == nil || r.paths.Tree != tree {
		r.paths = tree.Paths(tree.Down)
	}
	own, silent := make([]history.Load, len(tree.Elements)), make([]int, len(tree.Elements))
	variance := make([]float64, len(own))
	for i := range own {
		own[i] = counted.racks[i].load(r.heardAt(i, at))
		for _, above := range tree.Above(i) {
			silent[above] += own[i].Silent
			variance[above] = max(variance[above], counted.racks[i].variance)
		}
	}
	carried := func(part func(int) site.Watts) []site.Watts {
		for i := range own {
			if part(i) != 0 { // most parts are nothing on most sites, and a large tree is slow to add up
				return r.paths.Carried(part)
			}
		}
		return make([]site.Watts, len(own))
	}
	drawn := carried(func(i int) site.Watts { return own[i].Draw })
	unused := carried(func(i int) site.Watts { return own[i].Unused })
	unheard := carried(func(i int) site.Watts { return own[i].Unheard })
	other := carried(func(i int) site.Watts { return tree.Elements[i].Other })
	for _, m := range then.metered {
		if i, known := tree.Find(m.Name); known && drawn[i]+other[i] > 0 {
			other[i] = max(other[i]+m.Excess, 0)
		}
	}
	loads := own[:0]
	for i := range tree.Elements {
		e := &tree.Elements[i]
		if e.Hard == 0 {
			continue
		}
		load := history.Load{Scope: curtail.Scope{Limit: e.Name}, Cap: then.limits[i], Draw: drawn[i], Unused: unused[i], Unheard: unheard[i], Silent: silent[i]}
		load.Noise = math.Sqrt(variance[i] * float64(max(drawn[i], 0)))
		if e.Meter > 0 {
			load.Other = other[i]
		} else {
			load.Draw += other[i]
		}
		loads = append(loads, load)
	}
	return loads
}
