package level

// Protected jobs have the bottom of the range of levels to themselves. An ordinary job is at its floor from a level
// of floor ÷ peak, less its bonus, downward. A protected job stays at its peak until the level is far below that:
//
//	limit ÷ peak = protectedGain × (level − lowest)
//
// So one level still describes a feeder, and every bound on it takes from the protected jobs last.

// protectedGain puts a protected job at its peak from a level of −0.3.
const protectedGain = 5

// partAt returns the claim's limit at a level, as a part of its peak and before any bound.
func (c *Claim) partAt(level float32) float64 {
	if c.Protected {
		return protectedGain * (float64(level) - lowest)
	}
	return float64(level) + c.bonus()
}

// gain returns by how much partAt rises with the level.
func (c *Claim) gain() float64 {
	if c.Protected {
		return protectedGain
	}
	return 1
}

// SlowsProtected reports whether a level holds even protected jobs under their peaks.
func SlowsProtected(level float32) bool { return (&Claim{Protected: true}).partAt(level) < 1 }
