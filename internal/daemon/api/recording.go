package api

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/history"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
	"splay/internal/power/telemetry"
	"splay/internal/power/wiring"
)

// This file feeds the history. The controller's goroutine only copies the latest telemetry, and all else is done beside it.

// KeepHistory records the history while this controller leads, and keeps its copy up to date, until ctx ends. It needs a Config.Archive, and closes that.
func (s *Server) KeepHistory(ctx context.Context) {
	// The store outlasts the recorder, whose last pages it must take.
	storing, stop := context.WithCancel(context.WithoutCancel(ctx))
	var loops sync.WaitGroup
	loops.Go(func() { s.service.Archive.Run(storing, s.service.callArchive) })
	r := &recording{service: s.service}
	loops.Go(func() { every(ctx, time.Second, r.limits) })
	// Telemetry comes at moments of its own, so looking only as often as it comes would miss some.
	every(ctx, telemetry.Interval/2, r.sample)
	r.recorder.Follow()
	stop()
	loops.Wait()
}

func every(ctx context.Context, period time.Duration, do func(context.Context)) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			do(ctx)
		}
	}
}

type recording struct {
	*service
	census atomic.Pointer[census]
	// tree is the one that this leader had a second ago. Each rack has spoken since.
	tree *wiring.Tree
}

// census counts the nodes that should be heard. It is taken once a second, and whenever there are more or fewer.
type census struct {
	enrolled int
	feeders  []expected
	racks    []expected // by element of the tree
}

// expected is how many nodes are not known to be off, and the most that any one of them can draw.
type expected struct {
	nodes int
	peak  site.Watts
}

func (e *expected) add(node *state.Node) {
	if !node.Off && !node.LockedOut {
		e.nodes++
	}
	e.peak = max(e.peak, node.Hardware.NodePeak())
}

func (e expected) silent(heard int) int { return max(e.nodes-heard, 0) }

func (e expected) unheard(heard int) site.Watts { return site.Watts(e.silent(heard)) * e.peak }

func takeCensus(replicated *state.State) *census {
	c := &census{replicated.Total().Nodes, make([]expected, state.MaxFeeders), make([]expected, len(replicated.Tree().Elements))}
	for node := range replicated.Nodes(0) {
		c.feeders[node.Feeder].add(node)
		if replicated.RackOf(node.Name) != nil {
			_, rack := replicated.Outlet(node)
			c.racks[rack].add(node)
		}
	}
	return c
}

func (r *recording) sample(ctx context.Context) {
	var (
		v       controller.View
		instant telemetry.Instant
	)
	err := r.Backend.Do(ctx, func(now mono.Time, c *controller.Controller) {
		v.At, v.Members = c.Time(now), c.Members()
		if c.Leading() {
			v, instant = c.Stale(now), c.Instant(now)
		}
	})
	if err != nil {
		return
	}
	if len(v.Members.Members) > 0 { // an empty disk knows of none at first
		var others []string
		for _, member := range v.Members.Members {
			if member.ID != r.ID {
				others = append(others, member.Address)
			}
		}
		r.Archive.Tell(v.At, others)
	}
	if !v.Ready { // it does not lead, or its caps may be old ones
		r.recorder.Follow()
		r.census.Store(nil)
		return
	}
	r.recorder.Lead(v.At, v.State.Curtailments())
	if instant.At == 0 {
		return
	}
	counted := r.census.Load()
	if counted == nil || counted.enrolled != v.State.Total().Nodes {
		counted = takeCensus(v.State)
		r.census.Store(counted)
	}
	r.recorder.Sample(sampleOf(v.State, counted, instant))
}

func sampleOf(replicated *state.State, counted *census, instant telemetry.Instant) *history.Sample {
	book := replicated.Book()
	sample := &history.Sample{
		At: instant.At, Limits: replicated.Limits(), Alerts: alertLevels(replicated),
		Cap: history.Cap{InForce: book.InForce % state.NoCap, Ordered: book.Ordered() % state.NoCap, Surge: book.SurgeInForce()},
	}
	for id, tally := range replicated.Feeders() {
		if tally.Nodes == 0 {
			continue
		}
		var heard telemetry.Heard
		if id < len(instant.Feeders) && instant.Feeders[id].Nodes <= tally.Nodes { // or else some are counted twice
			heard = instant.Feeders[id]
		}
		page, nodes := &book.Feeders[id], counted.feeders[id]
		sample.NodePeak = max(sample.NodePeak, nodes.peak)
		sample.Feeders = append(sample.Feeders, history.Load{
			Scope: curtail.OnFeeder(site.FeederID(id)), Cap: history.Cap{InForce: page.InForce, Ordered: page.Ordered(), Surge: page.SurgeInForce()},
			Draw: heard.Draw, Unused: heard.Unused, Nodes: heard.Nodes, Silent: nodes.silent(heard.Nodes), Unheard: nodes.unheard(heard.Nodes),
		})
	}
	return sample
}

// alertLevels returns the levels of `splay swing alert` as limits.
func alertLevels(replicated *state.State) (levels []corridor.Limit) {
	swing := replicated.Swing()
	for _, level := range []corridor.Limit{
		{Window: time.Second, Watts: swing.Second},
		{Window: telemetry.SwingWindow, FromHz: swing.Band.LowHz, ToHz: swing.Band.HighHz, Watts: swing.Band.Limit},
	} {
		if level.Watts > 0 && level.Check() == nil {
			levels = append(levels, level)
		}
	}
	return levels
}

func (r *recording) limits(ctx context.Context) {
	var (
		v    controller.View
		news controller.WiringNews
	)
	err := r.Backend.Do(ctx, func(now mono.Time, c *controller.Controller) {
		if c.Leading() {
			v, news = c.Stale(now), c.WiringNews()
		}
	})
	settled := news.Tree == r.tree
	r.tree = news.Tree
	if err != nil || !v.Ready {
		return
	}
	counted := takeCensus(v.State)
	r.census.Store(counted)
	if settled && len(v.State.Division().Shares) > 0 {
		r.recorder.Limits(v.At, loadsOf(v.State, counted, news))
	}
}

// loadsOf returns what each named limit carries. That is as `splay wiring` shows it, except that silent nodes are kept apart.
func loadsOf(replicated *state.State, counted *census, news controller.WiringNews) (loads []history.Load) {
	t := &loadedTree{Tree: news.Tree, division: replicated.Division(), news: news}
	drawn, _ := t.carried(t.Down, func(i int) site.Watts { return t.Elements[i].Other + t.drawn(i) })
	unheard, _ := t.Carried(t.Down, func(i int) site.Watts { return counted.racks[i].unheard(news.Racks[i].Nodes) })
	silent := make([]int, len(t.Elements))
	for i, rack := range counted.racks {
		for _, above := range t.Above(i) {
			silent[above] += rack.silent(news.Racks[i].Nodes)
		}
	}
	caps := limitCaps(replicated)
	for i := range t.Elements {
		if e := &t.Elements[i]; e.Hard > 0 {
			loads = append(loads, history.Load{Scope: curtail.Scope{Limit: e.Name}, Cap: caps(i), Draw: drawn[i], Unheard: unheard[i], Silent: silent[i]})
		}
	}
	return loads
}

// limitCaps returns what gives the cap of each element of the tree.
func limitCaps(replicated *state.State) func(int) history.Cap {
	underFloors := map[string]site.Watts{}
	for _, order := range replicated.CapsUnderFloors() {
		underFloors[order.Scope.Limit] = order.Course.Watts
	}
	tree, division := replicated.Tree(), replicated.Division()
	return func(i int) history.Cap {
		if i >= len(division.Shares) {
			return history.Cap{}
		}
		e := &tree.Elements[i]
		return history.Cap{InForce: division.InForce[i], Ordered: cmp.Or(underFloors[e.Name], division.Shares[i].Cap), Surge: e.Surge}
	}
}

// recordMeters keeps readings that have been checked against a view.
func (s *service) recordMeters(v view, readings []*pb.MeterReading) {
	caps := limitCaps(v.State)
	for _, reading := range readings {
		i, _ := v.State.Tree().Find(reading.GetLimit())
		at, patience := v.At.Add(-pb.Duration(reading.GetAgeS())), v.State.Tree().Elements[i].Meter*3/2
		s.recorder.Meter(reading.GetLimit(), at, site.Watts(reading.GetWatts()), caps(i), patience)
	}
}
