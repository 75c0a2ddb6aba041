package corridor

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/battery"
)

// A store steers by its own meter. One that reads 10% low is too near the truth to be refused, and holds a feed of 11.1 MW at a band's
// top of 10 MW. So the cap is put into the meter's terms before it bounds a band. The invariant is that
//
//	the store charges the feed only as far as both its meter and the nodes' readings show that to be under the cap
//
// By the nodes, the feed carries their draw and what the store takes. If that is 10 MW while the meter reads 9 MW, a cap of 12 MW
// reads as 10.8 MW. Overstated bases look the same. The store then only leaves unused what the nodes leave unused too.

const (
	// gainOver is the time constant of each of the two stages that smooth the readings.
	gainOver = 5 * time.Second
	// gainNoise is the part by which the two means differ through their sampling alone. A difference counts above that, and in full from twice it.
	gainNoise = 0.01
	// lowFor is how long a meter that has read low is taken to, though a fall of the load hides that.
	lowFor = time.Minute
)

// meterGain compares the store's meter with the nodes' readings.
type meterGain struct {
	// since is when the smoothing began, and inherited is the top of the band that the store then held, or 0.
	since     mono.Time
	inherited site.Watts
	// feed and load are by the meter. The load by the nodes is from drawn to mayDraw. loads has the recent means of load.
	feed, load, drawn, mayDraw average
	loads                      history
	// short is the part of the feed that the meter misses by the nodes' readings, and surelyShort is that however their sensors err.
	short, surelyShort float64
	// low is when the meter last read under the nodes, whichever of its recent means they are of, or 0.
	low mono.Time
}

// take takes a reading that has the feed.
func (g *meterGain) take(now mono.Time, feed *Feed, r *battery.Reading) {
	if g.since == 0 {
		g.since, g.inherited = now, r.Holds.High
	}
	// Each mean begins as that of all the readings so far, or the first would weigh on it for many seconds.
	over := min(now.Sub(g.since)/4+battery.Poll, gainOver)
	g.feed.note(now, float64(r.Feed), over)
	g.load.note(now, float64(r.Feed+r.Giving), over)
	g.drawn.note(now, float64(feed.Nodes.Draw.Least), over)
	g.mayDraw.note(now, float64(feed.Nodes.Draw.Most), over)
	load := site.Watts(g.load.mean)
	g.loads.note(now, Range{load, load}, 0, nodesLag)
	g.short = g.revise(now, feed, g.short, 1)
	g.surelyShort = g.revise(now, feed, g.surelyShort, 1-feed.Nodes.Error)
	if g.reads(now, feed, g.recent(now).Most, g.drawn.mean) < feed.Cap {
		g.low = now
	}
}

// revise returns the part of the feed that the meter misses, if the nodes draw some factor of what they read.
//
// The readings only bound that part. The bounds move apart as the load falls, as it does in a cut, and while a sensor is silent.
// The meter is no better for either, so the earlier figure holds until the bounds rule it out.
func (g *meterGain) revise(now mono.Time, feed *Feed, earlier, factor float64) float64 {
	missed := func(metered site.Watts, drawn float64) float64 {
		return 1 - float64(g.reads(now, feed, metered, factor*drawn))/float64(max(feed.Cap, 1))
	}
	recent := g.recent(now)
	most := missed(recent.Least, g.mayDraw.mean)
	most += min(most, gainNoise) // Sampling alone rules nothing out.
	return max(min(earlier, most), missed(recent.Most, g.drawn.mean))
}

// recent returns the range of the meter's mean loads. The nodes' readings are the older, so they may be of any of those.
func (g *meterGain) recent(now mono.Time) Range {
	load := site.Watts(g.load.mean)
	return g.loads.hull(Range{load, load}, now.Add(-nodesLag))
}

// reads returns what the meter reads at the cap, if it makes a load of metered watts of one that is truly drawn watts.
func (g *meterGain) reads(now mono.Time, feed *Feed, metered site.Watts, drawn float64) site.Watts {
	if now.Sub(g.since) < meterSettles || g.feed.mean <= 0 {
		return feed.Cap
	}
	short := drawn - float64(metered)
	short = max(min(short, 2*(short-gainNoise*float64(metered))), 0)
	// A meter that is further out is about to be refused. To follow it down meanwhile would only add to the swing.
	lowest := feed.allows(Range{feed.Cap, feed.Cap}).Least
	return max(part(g.feed.mean/(g.feed.mean+short), feed.Cap), lowest, 1)
}

// meteredCap returns the cap in the meter's terms. Above its Most, the nodes' readings show the feed to be over the cap however their sensors err.
// Its Least is as far as the store may charge. That is never under the mean load, so sensors that read high do not empty the store.
//
// Both fall only by the meter's highest recent mean, or each fall of the load would step the band down. But a fall then hides how low a meter reads.
// So while one has lately done so, a sealed site's Least goes by the lowest mean. Its band stays within the corridor anyway.
func (g *meterGain) meteredCap(now mono.Time, feed *Feed) Range {
	most := feed.Cap - part(g.surelyShort, feed.Cap)
	charged := feed.Cap - part(g.short, feed.Cap)
	if feed.Sealed && g.low != 0 && now.Sub(g.low) < lowFor {
		charged = min(charged, g.reads(now, feed, g.recent(now).Least, g.drawn.mean))
	}
	if now.Sub(g.since) < meterSettles && g.inherited > 0 { // The last leader knew better.
		charged = min(charged, g.inherited)
	}
	return Range{min(max(charged, site.Watts(g.load.mean)), most), most}
}
