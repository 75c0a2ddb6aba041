package agent

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/level"
)

// A sealed node uses the feed's surge rating as any other does, by its [bucket]. Its limits may then cost more than its grant, as long as
// its mean draw does not. It tells its keeper by how much, which is its relief, and the keeper plans that many more watts. The invariant is that
//
//	the grant always covers the least draws, so a bucket that runs dry lowers only limits, and moves nothing out of the corridor

const (
	// reliefOver is the time constant of each of the two stages that smooth the node's draw.
	reliefOver = 8 * time.Second
	// A node is granted what would bring its bucket to usualFill in refillOver.
	usualFill  = 0.5
	refillOver = time.Minute
	// reliefStep is the least change of the relief, as a part of the node's peak, that is worth moving watts and limits for.
	reliefStep = 0.002
)

// relief is a sealed node's use of its bucket.
type relief struct {
	// allowed is as in the latest grant.
	allowed bool
	watts   site.Watts
	// rough and mean are the two stages of what the bucket has been charged above the floor, as of at.
	rough, mean float64
	at          mono.Time
}

// relieve works out the relief, and returns the cover that the node may use. cover is what its bucket allows.
func (a *Agent) relieve(now mono.Time, cover level.Cover) level.Cover {
	r, b, hw := &a.seal.relief, &a.bucket, &a.hw
	if !r.allowed || cover.Ratio == 0 || a.seal.shed {
		*r = relief{allowed: r.allowed}
		return level.Cover{}
	}
	var limits site.Watts
	for slot := range hw.Accelerators {
		limits += a.seal.node.Standing(slot).Limit
	}
	cost := hw.Base + hw.Cost(limits) - hw.NodeFloor()
	if r.at == 0 {
		r.rough, r.mean, r.at = float64(cost), float64(cost), now
	}
	weight := min(now.Sub(r.at).Seconds()/reliefOver.Seconds(), 1)
	r.rough += weight * (b.drawW - r.rough)
	r.mean += weight * (r.rough - r.mean)
	r.at = now

	refill := max(usualFill-b.full, 0) * b.sizeJ / refillOver.Seconds()
	resting := hw.Base + hw.Cost(a.seal.node.Resting()) - hw.NodeFloor()
	most := cost - max(resting, cover.Planned().Grant(cost, hw.NodeFloor(), 0))
	wanted := cost - site.Watts(r.mean+refill)
	if off := wanted - r.watts; float64(max(off, -off)) >= reliefStep*float64(hw.NodePeak()) {
		r.watts = wanted
	}
	r.watts = max(min(r.watts, most), 0)
	return cover
}

// heldUp returns the draw above its floor at which a store holds the feed for this node. The feed carries that as it would carry ballast,
// so the bucket is charged no less.
func (a *Agent) heldUp() float64 {
	watts := a.hw.Base - a.hw.NodeFloor()
	for _, setting := range a.order.Unaided {
		watts += max(setting.Least, a.hw.Idle)
	}
	return float64(watts)
}
