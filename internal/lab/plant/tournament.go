package plant

import (
	"math"
	"slices"
)

// tournament keeps the lowest of n values, at a cost of log n for each change. Entry n+i is value i, and each
// entry j under n is the lower of entries 2j and 2j+1. A scan of a gang of 32,768 for each member's change would stall a live plant.
type tournament []float64

// newTournament returns one whose values are all infinite.
func newTournament(n uint32) tournament { return slices.Repeat(tournament{math.Inf(1)}, 2*int(n)) }

func (t tournament) set(i uint32, value float64) {
	j := len(t)/2 + int(i)
	t[j] = value
	for j /= 2; j > 0; j /= 2 {
		t[j] = min(t[2*j], t[2*j+1])
	}
}

func (t tournament) lowest() float64 { return t[1] }
