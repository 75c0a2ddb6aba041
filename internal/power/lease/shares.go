package lease

import (
	"math"
	"slices"

	"splay/internal/base/site"
)

// leastClaim is the demand, as a part of its floors, that even an idle feeder is
// credited with, so that a job can begin there before the shares have followed.
const leastClaim = 0.1

// leastPart is the part of an even share that no feeder goes under for its jobs' low priorities.
const leastPart = 0.25

// WeightOf returns a feeder's among weights that are by feeder. One that is not listed counts whole.
func WeightOf(weights []Part, id site.FeederID) Part {
	if int(id) >= len(weights) {
		return Whole
	}
	return weights[id]
}

// claim is one feeder's case for a share.
type claim struct {
	want   float64 // negative if unknown
	favour float64 // as in Load
	floors float64
	limit  site.Watts
	stuck  site.Watts // as in Load
	least  site.Watts // as in Load
	away   site.Watts // the allocations of its silent nodes, which no recount can take back
}

// divideAboveAway is divideAboveStuck, except that a feeder which would get less than its silent nodes may have gets that.
func divideAboveAway(total site.Watts, claims []claim) []site.Watts {
	for {
		shares, short := divideAboveStuck(total, slices.Clone(claims)), false
		for i := range claims {
			if c := &claims[i]; shares[i] < c.away && c.stuck < c.away {
				c.stuck, c.limit, short = c.away, min(c.limit, c.away), true
			}
		}
		if !short {
			return shares
		}
	}
}

// divideAboveStuck gives each claim its stuck watts, as far as total goes, and divides the rest.
func divideAboveStuck(total site.Watts, claims []claim) []site.Watts {
	for i := range claims {
		c := &claims[i]
		c.stuck = max(min(c.stuck, c.limit, total), 0)
		c.limit, total = c.limit-c.stuck, total-c.stuck
	}
	shares := divideAboveLeast(total, claims)
	for i := range shares {
		shares[i] += claims[i].stuck
	}
	return shares
}

// divide splits total among the claims, all of it unless their limits forbid.
// Under a cap that binds, each gets the same part of what it wants, but for its
// favour. Otherwise each gets what it wants, and the rest goes by size.
func divide(total site.Watts, claims []claim) []site.Watts {
	var knownWant, knownFloors, floors, wanted float64
	for _, c := range claims {
		floors += c.floors
		if c.want >= 0 {
			knownWant, knownFloors = knownWant+c.want, knownFloors+c.floors
		}
	}
	shares := make([]site.Watts, len(claims))
	if floors == 0 {
		return shares
	}
	weights := make([]float64, len(claims))
	for i, c := range claims {
		if c.want < 0 && knownFloors > 0 {
			c.want = c.floors * knownWant / knownFloors
		}
		if c.floors > 0 {
			weights[i] = max(c.want, leastClaim*c.floors)
			wanted += weights[i]
		}
	}
	if float64(total) < wanted && slices.ContainsFunc(claims, func(c claim) bool { return c.favour != 0 }) {
		applyFavour(weights, claims, float64(total), float64(total)/wanted)
	}
	for i, c := range claims {
		weights[i] += max(float64(total)-wanted, 0) * c.floors / floors
	}

	// Each pass either fills a feeder to its limit or ends the division.
	for filled := true; filled; {
		var sum float64
		for _, weight := range weights {
			sum += weight
		}
		filled = false
		left := float64(total)
		for i, weight := range weights {
			if weight == 0 {
				continue
			}
			shares[i] = site.Watts(math.Floor(left * (weight / sum)))
			if shares[i] >= claims[i].limit {
				shares[i], weights[i], filled = claims[i].limit, 0, true
				total -= shares[i]
			}
		}
	}

	// Rounding leaves a few watts, or in a huge sum takes a few too many.
	for i, weight := range weights {
		if weight > 0 {
			total -= shares[i]
		}
	}
	for i, weight := range weights {
		if weight > 0 {
			step := max(min(total, 1), -shares[i])
			shares[i], total = shares[i]+step, total-step
		}
	}
	return shares
}

// applyFavour turns wants into shares of total, which is the part even of their sum. Each becomes
//
//	want × clamp(level + favour, leastPart × even, 1)
//
// at the one level that uses up the total, just as jobs' limits within a feeder follow from its level.
func applyFavour(wants []float64, claims []claim, total, even float64) {
	share := func(i int, level float64) float64 {
		return wants[i] * min(max(level+claims[i].favour, leastPart*even), 1)
	}
	var low, high float64
	for _, c := range claims {
		low, high = min(low, -c.favour), max(high, 1-c.favour)
	}
	for range 30 {
		level, sum := (low+high)/2, 0.0
		for i := range wants {
			sum += min(share(i, level), float64(claims[i].limit))
		}
		if sum < total {
			low = level
		} else {
			high = level
		}
	}
	for i := range wants {
		wants[i] = share(i, high)
	}
}
