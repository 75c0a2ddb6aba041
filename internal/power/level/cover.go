package level

import (
	"math"

	"splay/internal/base/site"
)

// Cover says how far a node's limits may exceed its grant, on a feed that is rated
// for a short overload. With G the grant and C the cost of the limits, both with
// the node's floor included:
//
//	C ≤ G + min(Ratio × G, Credit)
//
// The first term keeps the sum of all limits within the rating, since the grants
// add up to no more than the cap. The second keeps the node's debt of energy
// within its bucket. The zero Cover keeps the limits inside the grant.
type Cover struct {
	Ratio  float32    `wire:"1"` // the rating's ratio, less 1
	Credit site.Watts `wire:"2"`
}

// Limits returns the most that the limits may cost under a grant. Both are above the floor.
func (c Cover) Limits(grant, floor site.Watts) site.Watts {
	return grant + min(site.Watts(float64(c.Ratio)*float64(floor+grant)), c.Credit)
}

// Grant returns the least grant that covers limits, with a part of the relief
// left spare. Both are above the floor.
func (c Cover) Grant(limits, floor site.Watts, spare float32) site.Watts {
	return limits - site.Watts(math.Floor(float64(1-spare)*c.relief(float64(limits), float64(floor))))
}

// Planned returns the cover that may be counted on until the node's next request.
func (c Cover) Planned() Cover { return Cover{c.Ratio, site.Watts(creditUse * float64(c.Credit))} }

// relief returns by how much a grant may fall short of limits above the floor.
func (c Cover) relief(limits, floor float64) float64 {
	ratio := float64(c.Ratio)
	// A watt less allows for the rounding in Limits.
	return max(min((floor+limits)*ratio/(1+ratio)-1, float64(c.Credit), limits), 0)
}
