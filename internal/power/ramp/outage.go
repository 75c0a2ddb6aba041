package ramp

import (
	"time"

	"splay/internal/base/site"
)

// Nodes that lost their power come back empty. Under the default budget, jobs fill them over refill, and
// their lines rise the rest of the way over restore. An operator's budget makes no such exception.
const (
	refill  = 12 * time.Second
	restore = 24 * time.Second
)

// outage holds the nodes that have come back since the first of them did.
type outage struct {
	since   site.Time
	nodes   map[site.NodeID]bool
	feeders map[site.FeederID]float64 // their summed peak
	peak    float64
	filled  float64 // the part of peak that jobs have taken
}

func (o *outage) lasts(now site.Time) bool {
	return o.nodes != nil && now.Sub(o.since).Abs() < restore
}

// Repowered records that a node has lost its tasks with its power, and is back.
func (g *Governor) Repowered(at site.Time, node site.NodeID, feeder site.FeederID, hw *site.Hardware) {
	if g.policy.Budget > 0 {
		return
	}
	o := &g.outage
	if !o.lasts(at) {
		*o = outage{since: at, nodes: map[site.NodeID]bool{}, feeders: map[site.FeederID]float64{}}
	}
	if !o.nodes[node] {
		peak := float64(hw.Accelerators) * float64(hw.Peak)
		o.nodes[node] = true
		o.feeders[feeder] += peak
		o.peak += peak
	}
}

// refills reports whether a job may start now in the place of those that were
// lost, and if so counts it.
func (o *outage) refills(now site.Time, added size) bool {
	if !o.lasts(now) || o.filled+added.peak > o.peak*min(now.Sub(o.since).Seconds()/refill.Seconds(), 1) {
		return false
	}
	o.filled += added.peak
	return true
}

// rise returns how much faster a feeder's line may rise, in watts a second.
func (o *outage) rise(now site.Time, feeder site.FeederID) float64 {
	if !o.lasts(now) {
		return 0
	}
	return o.feeders[feeder] * (1 - dilutedEntry) / restore.Seconds()
}
