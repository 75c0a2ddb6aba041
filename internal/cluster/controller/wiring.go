package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/curtail"
	"splay/internal/power/level"
	"splay/internal/power/otherload"
	"splay/internal/power/wire"
	"splay/internal/power/wiring"
)

// loadsLast is how long the leader goes by what it was told of a rack or a pool. That comes once a second.
const loadsLast = 2500 * time.Millisecond

// touchRewired has the Host told of the nodes whose slices have changed.
func (c *Controller) touchRewired(racks map[int]bool) {
	if racks == nil {
		for node := range c.state.Nodes(0) {
			c.host.touch(node.ID)
		}
	}
	for _, rack := range slices.Sorted(maps.Keys(racks)) {
		for id := range c.state.IDsOfRack(rack) {
			c.host.touch(id)
		}
	}
}

// takeFit proposes what the Host has found of the nodes' ceilings, if that is news.
func (l *leader) takeFit(found *allocator.Fit) {
	if found == nil {
		return
	}
	fit := &state.Fit{Changed: found.Changed, Missing: found.Missing, OnTrial: l.state.StillOnTrial(found.Unseen), Trial: found.Trial}
	fit.Untested = l.state.StillUntested(found.Unseen)
	if l.state.Fits(fit) {
		l.post(&state.Command{Fit: fit})
	}
}

// dated is some telemetry, and when it came.
type dated[T any] struct {
	value T
	at    mono.Time
}

func (d dated[T]) fresh(now mono.Time) (value T) {
	if d.at != 0 && now.Sub(d.at) <= loadsLast {
		return d.value
	}
	return value
}

// wiringWatch is the leader's telemetry of the named limits.
type wiringWatch struct {
	tree     *wiring.Tree // that racks is by
	racks    []dated[wire.RackLoad]
	bindings map[wiring.PoolID]dated[level.Binding]
	summary  dated[Binding]
	reports  []dated[RackReport] // that have yet to be taken, in order
}

// watchedWiring returns the telemetry, which begins afresh with each tree.
func (l *leader) watchedWiring() *wiringWatch {
	if tree := l.state.Tree(); l.wiring.tree != tree {
		l.wiring = wiringWatch{tree: tree, racks: make([]dated[wire.RackLoad], len(tree.Elements)), bindings: map[wiring.PoolID]dated[level.Binding]{}, reports: l.wiring.reports}
	}
	return &l.wiring
}

func (l *leader) observeWiring(t *wire.Telemetry) {
	w := l.watchedWiring()
	w.keepReport(l.now, t)
	for _, load := range t.Racks {
		if node := l.state.Node(load.Node); load.Nodes > 0 && node != nil && l.state.Lists(node) {
			_, rack := l.state.Outlet(node)
			w.racks[rack] = dated[wire.RackLoad]{load, l.now}
		}
	}
	for _, binding := range t.Bindings {
		w.bindings[binding.Pool] = dated[level.Binding]{binding, l.now}
	}
}

// WiringNews is what only the leader knows of the named limits. Its slices are by element of the Tree.
type WiringNews struct {
	Tree  *wiring.Tree
	Heard bool // some rack has reported since the tree changed
	Racks []wire.RackLoad
	// Bindings has that of the pool which holds jobs back the most.
	Bindings []level.Binding
	Meters   map[string]otherload.Status // by name
}

// WiringNews returns the leader's, or none.
func (c *Controller) WiringNews() WiringNews {
	if c.lead == nil {
		return WiringNews{}
	}
	w := c.lead.watchedWiring()
	news := WiringNews{w.tree, false, make([]wire.RackLoad, len(w.racks)), make([]level.Binding, len(w.racks)), map[string]otherload.Status{}}
	for name, meter := range c.meters {
		news.Meters[name] = meter.Status()
	}
	for i, rack := range w.racks {
		news.Racks[i] = rack.fresh(c.now)
		news.Heard = news.Heard || rack.at != 0
	}
	for i := range w.tree.Pools {
		pool := &w.tree.Pools[i]
		if binding := w.bindings[pool.ID].fresh(c.now); binding.Part > news.Bindings[pool.Limit].Part {
			news.Bindings[pool.Limit] = binding
		}
	}
	return news
}

// Binding counts the named limits that hold jobs back, and describes the one that does so the most.
type Binding struct {
	Limits  int
	Most    string
	Feeders map[site.FeederID]bool // those with such jobs
}

// binding returns the site's. It is worked out afresh only as often as it can have changed.
func (l *leader) binding() Binding {
	w := l.watchedWiring()
	if l.now.Sub(w.summary.at) < loadsLast/5 {
		return w.summary.value
	}
	orders := l.ordersThatBind()
	if len(w.bindings)+len(orders) == 0 {
		return Binding{}
	}
	summary := Binding{Feeders: map[site.FeederID]bool{}}
	parts := map[int]float32{} // by limit, the part of the time for which it holds jobs back
	for i, pool := range w.tree.Pools {
		part := w.bindings[pool.ID].fresh(l.now).Part
		if orders[curtail.Scope{Limit: w.tree.Elements[pool.Limit].Name}].floored && l.state.Under(state.PoolCap(i)).Peaks > 0 {
			part = 1
		}
		if part > 0 {
			summary.Feeders[w.tree.Elements[pool.Members[0]].Feeder] = true
			parts[pool.Limit] = max(parts[pool.Limit], part)
		}
	}
	summary.Limits = len(parts)
	if summary.Limits > 0 {
		limits := slices.Sorted(maps.Keys(parts))
		summary.Most = l.describeLimit(slices.MaxFunc(limits, func(a, b int) int { return cmp.Compare(parts[a], parts[b]) }))
	}
	w.summary = dated[Binding]{summary, l.now}
	return summary
}
