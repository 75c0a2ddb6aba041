package level

import (
	"cmp"
	"math"
)

// 3 U is at least three times any job's swing, but an operator's budget can be less than one job's. A feeder is coarse
// where one job's edge moves the draw by much of the band. Three rules that suit a fine wobble fail there:
//
//   - A band that is centred on the jobs' mean draw has no room for even one more of them to compute, so it holds them
//     near their floors for good. The anchor is raised until it has room for them, and ballast makes up the mean.
//   - A band rises only as its lows do. A coarse feeder's draw is at the fill in every cycle, and needs most of
//     that ballast anyway, so while it climbs it is filled nearly to the top.
//   - One job's delay would break the budget, so none is served. See [Feeder.deferred].
//
// Take one job that draws 4 kW for 70% of its time and 1 kW otherwise, under a budget of 1 kW. Its mean is 3.1 kW, and
// the band would stop climbing with its top at 3.3 kW. With the anchor at 3.8 kW, the top reaches 4 kW.
// journal/coarse-feeders.md has what each rule gains.

const (
	// topOverAnchor is how far above the anchor, as a part of the feeder's budget, the top is when the band stops climbing.
	topOverAnchor = bandUse - anchorDepth
	// A feeder becomes coarse as an edge goes from fineEdge to coarseEdge of its budget, and climbFrom then becomes coarseClimbFrom.
	fineEdge, coarseEdge = 0.25, 0.75
	coarseClimbFrom      = 0.1
	// Dips can hold a coarse band short of its anchor, so it is filled higher by shortfallGain times what it lacks.
	shortfallGain = 2
	// A coarse band has room for edgesTogether of the feeder's own U over the jobs' mean draw.
	edgesTogether = 1.15
	// largestDelayed is the largest edge, as a part of the site's budget, with which delays are served.
	largestDelayed = 0.5
)

// edge returns by how much a job's start or end of computing moves the feeder's draw, as a mean that is weighted by the
// jobs' swings. A striped job counts by the feeder's part. It is 0 under the default budget, and where nothing is burnt.
func (r *round) edge() float64 {
	if r.Limit == 0 || !r.Ballast || r.draw.burnable == 0 {
		return 0
	}
	return mix(r.localSquares, r.squares, cmp.Or(r.Part, 1)) / max(r.swings, 1)
}

// coarseness goes from 0 to 1 as the feeder becomes coarse.
func (r *round) coarseness() float64 {
	return clamp((r.edge()/max(r.width, 1)-fineEdge)/(coarseEdge-fineEdge), 0, 1)
}

// withRoomForAnEdge returns the anchor of jobs that have a mean draw, and that draw crest when they all compute.
func (r *round) withRoomForAnEdge(mean, crest float64) float64 {
	// The edges of N jobs add up to √N times one. A band that is narrower than that would cut off most of their crests.
	together := max(edgesTogether*math.Sqrt(r.edge()*r.swings), r.edge())
	return max(mean, min(mean+mix(r.edge(), together, r.coarseness()), crest)-topOverAnchor*r.width)
}

// shortfall returns how far the top has yet to climb.
func (b *band) shortfall(r *round, a *anchor) float64 {
	return max(a.afforded+topOverAnchor*r.width-b.top, 0)
}
