package controller

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/battery"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/telemetry"
)

// This file is the leader's part in a store at the feed: see allowance.go and follow.go in package corridor.

// HearStore takes the outcome of an exchange of [Config.Store].
func (c *Controller) HearStore(now mono.Time, outcome battery.Outcome) {
	c.now = now
	if c.lead != nil {
		c.lead.dispatcher.Hear(now, outcome)
	}
}

// StoreStatus returns the leader's account of the store, or false unless this controller leads a site that has one.
func (c *Controller) StoreStatus(now mono.Time) (battery.Status, bool) {
	if c.lead == nil || c.state.Store() == nil {
		return battery.Status{}, false
	}
	return c.lead.dispatcher.Status(now), true
}

// tendStore begins the next exchange with the store, if one is due.
func (l *leader) tendStore(now site.Time) {
	l.noteStore(now)
	if l.state.Store() == nil || l.config.Store == nil || !l.dispatcher.Due(l.now) {
		return
	}
	feed, feeders := l.feed(now), l.feedersWithNodes()
	feed.Nodes = l.nodesDraw(now, feeders)
	l.config.Store(l.dispatcher.Exchange(l.now, feed, &l.sealer.watch, now, feeders))
}

// hardwareSum sums up the nodes' hardware. It is made again when their number or the sum of their floors changes, and once a minute.
// That takes a look at every node, so a change of anything else only raises the highest figures until then.
type hardwareSum struct {
	made          mono.Time
	nodes         int
	floors, bases site.Watts
	// peak and sensorError are the highest of any node.
	peak        site.Watts
	sensorError float64
}

// cover raises the highest figures to those of a node.
func (sum *hardwareSum) cover(hw *site.Hardware) {
	sum.peak = max(sum.peak, hw.NodePeak())
	sum.sensorError = max(sum.sensorError, hw.SensorError)
}

func (l *leader) sumHardware() *hardwareSum {
	sum := &l.sealer.hardware
	nodes, floors := l.state.Total().Nodes, l.state.Book().Floors()
	if sum.nodes == nodes && sum.floors == floors && l.now.Sub(sum.made) < time.Minute {
		return sum
	}
	*sum = hardwareSum{made: l.now, nodes: nodes, floors: floors}
	for node := range l.state.Nodes(0) {
		sum.bases += node.Hardware.Base
		sum.cover(&node.Hardware)
	}
	return sum
}

// nodesDraw returns what the nodes' own readings say, for the store's meter to be checked against.
func (l *leader) nodesDraw(now site.Time, feeders []site.FeederID) corridor.Nodes {
	hardware, tallies := l.sumHardware(), l.state.Feeders()
	nodes := corridor.Nodes{Bases: hardware.bases, Error: hardware.sensorError}
	for _, id := range feeders {
		heard, all := l.site.Feeder(id), tallies[id].Nodes
		if now.Sub(heard.At) > corridor.OldestDraw || heard.Nodes > all { // A node that changes allocators may be counted twice.
			heard = telemetry.Feeder{}
		}
		read := heard.Draw - heard.Unread.Assumed
		nodes.Draw.Least += read
		nodes.Draw.Most += read + heard.Unread.Peak + site.Watts(all-heard.Nodes)*hardware.peak
	}
	return nodes
}

// feed returns what the dispatcher needs to know of the site.
func (l *leader) feed(now site.Time) corridor.Feed {
	book := l.state.Book()
	ratio, inForce := max(book.Surge.Ratio, 1), book.FeedInForce()
	feed := corridor.Feed{
		Store: l.state.Store(), Bounds: l.bounds(), Narrowest: l.sealer.narrowest, Sealed: l.sealed(),
		Cap: book.Cap, Ratio: ratio, SurgeFor: book.Surge.Duration, Ordered: book.Cap, InForce: inForce, Rated: site.Watts(ratio * float64(inForce)),
		Noted: l.storeNoted(), Cleared: l.storeCleared(),
		Largest: l.sealer.largest, Floors: book.Floors(), Ending: func(within time.Duration) site.Watts { return l.ending(now.Add(within)) },
	}
	if len(feed.Bounds) == 0 && !feed.Sealed {
		if budget := l.ramp.DefaultBound(); budget > 0 {
			feed.Bounds = []corridor.Bound{{Window: time.Minute, Watts: l.ramp.Budget()}}
		}
	}
	for _, cut := range book.Cuts {
		if depth := cut.Course.Depth(now, now.Add(corridor.Foresight)); depth > 0 && cut.Scope == (curtail.Scope{}) {
			feed.Cap = min(feed.Cap, cut.Course.Line(cut.Top, depth))
			feed.Ratio = 1
		}
	}
	// An order would outlast the start of an outage, and so keep the feed over an outage cap.
	outageCapped := book.OutageCap != 0 && book.OutageCap < book.Cap
	feed.Paused = outageCapped || book.Held || book.Cap == state.NoCap || l.InDoubt(l.now)
	feederCaps := slices.ContainsFunc(book.Feeders, func(f lease.Feeder) bool { return f.Cap != 0 || f.InForce != 0 })
	wiring := l.state.Wiring()
	rackLimits := slices.ContainsFunc(wiring.Racks, func(r state.Rack) bool { return r.Supply.Hard != 0 })
	feed.Beyond = !feederCaps && !rackLimits && len(wiring.Limits) == 0
	return feed
}

// ending returns about what the jobs draw whose time limits come by an instant, less what the queued jobs would draw in their place.
func (l *leader) ending(by site.Time) site.Watts {
	accelerators := 0
	l.deadlines.Scan(func(d deadline) bool {
		if job := l.state.Job(d.overrun.Job); job != nil && d.at <= by {
			accelerators += job.Accelerators
		}
		return d.at <= by
	})
	if accelerators == 0 {
		return 0
	}
	const drawnPart = 0.6 // of its peak, that a job draws above idle under a cap
	total := l.state.Total()
	unreplaced := max(accelerators-l.waiting(), 0)
	return site.Watts(drawnPart * float64(total.UsedPeaks) * float64(unreplaced) / float64(max(total.Used, 1)))
}

// amendForStore adds the store to the feeders' contract.
func (l *leader) amendForStore(contract *corridor.Contract) {
	l.sealer.watch.Spill = 0
	if l.state.Store() != nil {
		l.sealer.narrowest = l.state.NarrowestCorridor()
		l.sealer.largest = l.largestSpan()
		feed := l.feed(l.Time(l.now))
		l.sealer.watch.Spill = l.dispatcher.Amend(l.now, contract, &feed)
	}
}

// largestSpan returns the most by which one placed job can move the draw.
func (l *leader) largestSpan() (watts site.Watts) {
	for job := range l.state.Jobs(state.Running, state.Stopping) {
		if len(job.Placement) == 0 {
			continue
		}
		if node := l.state.Node(job.Placement[0].Node); node != nil {
			watts = max(watts, site.Watts(job.Accelerators)*(node.Hardware.Peak-node.Hardware.Idle))
		}
	}
	return watts
}

// widenForStore gives feedback more room, by what the store catches.
func (l *leader) widenForStore(feeders []level.Steering) {
	status, has := l.StoreStatus(l.now)
	if !has || l.sealed() {
		return
	}
	caught := min(status.Allowance.Take, status.Allowance.Give)
	for i := 0; caught > 0 && i < len(feeders); i++ {
		feeders[i].Limit = l.ramp.Budget() + caught
		feeders[i].StartBudget += caught
	}
}
