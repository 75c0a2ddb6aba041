package api

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/history"
	"splay/internal/power/curtail"
	"splay/internal/power/telemetry"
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
	racks  rackSamples
	store  storeRecording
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
	// peaks is the sum of all their peaks, and leastPeak is the lowest.
	peaks, leastPeak site.Watts
	// variance is the most that their sensors add to that of a sum, for each watt of it.
	variance float64
}

func (e *expected) add(node *state.Node) {
	if !node.Off && !node.LockedOut {
		e.nodes++
	}
	peak := node.Hardware.NodePeak()
	e.peak = max(e.peak, peak)
	e.leastPeak = min(cmp.Or(e.leastPeak, peak), peak)
	e.peaks += peak
	e.variance = max(e.variance, node.Hardware.SensorNoise*node.Hardware.SensorNoise*float64(node.Hardware.Peak))
}

// load parts what was heard of the nodes into what their sensors gave, and what is not known.
func (e expected) load(heard telemetry.Heard) history.Load {
	silent := max(e.nodes-heard.Nodes, 0)
	// It is not known which nodes are silent. They may be the largest, but cannot have the peaks of those that are heard.
	unheard := min(site.Watts(silent)*e.peak, max(e.peaks-site.Watts(heard.Nodes)*e.leastPeak, 0))
	return history.Load{
		Draw: heard.Draw - heard.Unread.Assumed, Unused: heard.Unused, Nodes: heard.Nodes,
		Silent: silent + heard.Unread.Nodes, Unheard: unheard + heard.Unread.Peak,
		Noise: math.Sqrt(e.variance * float64(max(heard.Draw-heard.Unread.Assumed, 0))),
	}
}

func takeCensus(replicated *state.State) *census {
	c := &census{replicated.Total().Nodes, make([]expected, state.MaxFeeders), make([]expected, len(replicated.Tree().Elements))}
	for node := range replicated.Nodes(0) {
		c.feeders[node.Feeder].add(node)
		if rack, listed := replicated.RackIndex(node); listed {
			c.racks[rack].add(node)
		}
	}
	return c
}

func (r *recording) sample(ctx context.Context) {
	var (
		v       controller.View
		instant telemetry.Instant
		store   storeView
	)
	err := r.Backend.Do(ctx, func(now mono.Time, c *controller.Controller) {
		v.At, v.Members = c.Time(now), c.Members()
		if c.Leading() {
			v, instant, store = c.Stale(now), c.Instant(now), r.viewStore(now, c)
		}
	})
	if err != nil {
		return
	}
	if len(v.Members.Members) > 0 { // an empty disk knows of none at first
		r.Archive.Tell(v.At, addressesBut(v.Members, r.ID))
	}
	if !v.Ready { // it does not lead, or its caps may be old ones
		r.recorder.Follow()
		r.census.Store(nil)
		r.bounds.forget()
		return
	}
	r.bounds.note(v.At, v.State)
	r.recorder.Lead(v.At, site.Time(v.State.Era())*site.Time(time.Microsecond), v.State.Curtailments())
	if sample := r.store.sample(v.At, v.State.Store(), &store); sample != nil {
		r.recorder.Store(sample)
	}
	if instant.At == 0 {
		return
	}
	counted := r.census.Load()
	if counted == nil || counted.enrolled != v.State.Total().Nodes {
		counted = takeCensus(v.State)
		r.census.Store(counted)
	}
	sample := sampleOf(v.State, r.bounds.at(instant.At), counted, instant)
	sample.Feed = store.feed
	r.recorder.Sample(sample)
}

func sampleOf(replicated *state.State, then *limitsThen, counted *census, instant telemetry.Instant) *history.Sample {
	sample := &history.Sample{At: instant.At, Limits: then.grid, Alerts: then.alerts, Cap: then.site}
	for id, tally := range replicated.Feeders() {
		if tally.Nodes == 0 {
			continue
		}
		var heard telemetry.Heard
		if id < len(instant.Feeders) && instant.Feeders[id].Nodes <= tally.Nodes { // or else some are counted twice
			heard = instant.Feeders[id]
		}
		load := counted.feeders[id].load(heard)
		load.Scope, load.Cap = curtail.OnFeeder(site.FeederID(id)), capAt(then.feeders, id)
		sample.NodePeak = max(sample.NodePeak, counted.feeders[id].peak)
		sample.Feeders = append(sample.Feeders, load)
	}
	return sample
}

func (r *recording) limits(ctx context.Context) {
	var (
		v       controller.View
		reports []controller.RackReport
		heard   site.Time
	)
	err := r.Backend.Do(ctx, func(now mono.Time, c *controller.Controller) {
		if c.Leading() {
			v, reports, heard = c.Stale(now), c.TakeRackReports(), c.Instant(now).At
		}
	})
	if err != nil || !v.Ready {
		r.racks = rackSamples{}
		return
	}
	counted := takeCensus(v.State)
	r.census.Store(counted)
	var metered []string
	for _, element := range v.State.Tree().Elements {
		if element.Meter > 0 {
			metered = append(metered, element.Name)
		}
	}
	r.recorder.ExpectMeters(v.At, metered)
	r.racks.take(v.At, v.State, reports)
	r.racks.addUp(heard.Add(-racksWithin), &r.bounds, counted, r.recorder.Limits)
}

// recordMeters keeps readings that have been checked against a view.
func (s *service) recordMeters(v view, readings []*pb.MeterReading) {
	s.bounds.note(v.At, v.State)
	for _, reading := range readings {
		i, _ := v.State.Tree().Find(reading.GetLimit())
		at, patience := v.At.Add(-pb.Duration(reading.GetAgeS())), v.State.Tree().Elements[i].Meter*3/2
		s.recorder.Meter(reading.GetLimit(), at, site.Watts(reading.GetWatts()), s.bounds.at(at).limit(reading.GetLimit()), patience)
	}
}
