package site

import "math"

// SwingUnits is the most that the draw may swing in a minute, in units of U, on a site that sets no budget of its own.
const SwingUnits = 3

// Unit returns U = √Σ swing², given that sum over the running jobs in W². For N like
// jobs it is √N times one job's swing.
func Unit(squares float64) float64 { return math.Sqrt(max(squares, 0)) }
