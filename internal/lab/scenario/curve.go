package scenario

// Curve gives speed against limit ÷ natural draw as points joined by straight
// lines. The ratios rise and the speeds never fall.
type Curve [][2]float64

// CurveOf returns the speed curve of a group's jobs.
func (s *Scenario) CurveOf(g *Group) Curve {
	if g.SpeedCurve != nil {
		return g.SpeedCurve
	}
	return s.Accelerator.SpeedCurve
}

// Speed returns the speed at a ratio of limit to natural draw.
func (c Curve) Speed(ratio float64) float64 {
	if ratio >= 1 {
		return 1
	}
	below := [2]float64{0, 0}
	for _, above := range c {
		if ratio < above[0] {
			return between(below, above, ratio)
		}
		below = above
	}
	return between(below, [2]float64{1, 1}, ratio)
}

func between(a, b [2]float64, ratio float64) float64 {
	return a[1] + (b[1]-a[1])*(ratio-a[0])/(b[0]-a[0])
}

// Plateau returns the least and the greatest ratio that give the same speed as
// ratio. They differ only where the curve is flat.
func (c Curve) Plateau(ratio float64) (low, high float64) {
	low, high = ratio, ratio
	speed := c.Speed(ratio)
	for _, point := range c {
		if point[1] == speed {
			low, high = min(low, point[0]), max(high, point[0])
		}
	}
	if speed == 1 {
		high = max(high, 1)
	}
	return low, high
}

// Shape is a compute phase as a run of parts. Each is a share of the phase's
// length, and the part of Group.ComputeW that is drawn in it.
type Shape [][2]float64

// At returns the part of Group.ComputeW that is drawn when a share of the phase
// is left, and the share that is left when that draw ends. The first part takes
// up whatever the shares lack of adding up to 1.
func (s Shape) At(left float64) (part, after float64) {
	i := len(s) - 1
	for ; i > 0 && left > after+s[i][0]; i-- {
		after += s[i][0]
	}
	return s[i][1], after
}
