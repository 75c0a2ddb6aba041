package scatter

import (
	"cmp"
	"math"
	"slices"
)

const (
	// Periods are grouped in cells of cellWidth on a logarithmic scale, and a
	// cohort reaches cellReach cells to either side of its heaviest.
	cellWidth      = 0.005
	cellReach      = 5
	shortestPeriod = 0.01
	cellsPerKind   = 4096
	// A kind is the number of pulses, or one of these.
	rareKind, guessedKind = 0, mostCycles + 1
	kinds                 = guessedKind + 1

	// periodNoise is the relative error of one job's reported period. A cohort
	// whose periods differ by less is taken to share one.
	periodNoise = 0.007

	// leastPart is the fewest waves on one feeder that are spread by themselves.
	leastPart = 32
)

// ring is a set of waves that share one circle of phases.
type ring struct {
	waves []*wave
	swing float64 // the sum of theirs
	shape shape
}

// cohort is a set of waves of one kind and nearly one period.
type cohort struct {
	ring
	// parts are the feeders' shares of it. Watts are pooled by feeder, so each
	// has to be flat by itself; those with few waves make up one part together.
	parts  []ring
	apart  float64 // the sum of their variances
	period float64
	square float64 // the sum of their squares
	duty   float64
	spread float64 // the relative variance of the periods

	chance float64 // the variance of the summed draw, were the phases random
	urgent bool    // it is to blame for the site's swinging more than by chance
}

// grouper sorts waves into cohorts. It keeps its memory between calls.
type grouper struct {
	weight [kinds * cellsPerKind]float32
	owner  [kinds * cellsPerKind]int32 // cohort number, from 1
}

// group returns the cohorts, the heaviest period first claiming its neighbours.
// Harmonically related periods stay apart: cohorts that are each flat add up to flat.
func (g *grouper) group(waves []wave) []*cohort {
	type peak struct {
		cell   int
		weight float32
	}
	var peaks []peak
	for i := range waves {
		w := &waves[i]
		w.cell = cellOf(w)
		if g.weight[w.cell] == 0 {
			peaks = append(peaks, peak{cell: w.cell})
		}
		g.weight[w.cell] += float32(w.swing)
	}
	for i := range peaks {
		for d := -cellReach; d <= cellReach; d++ {
			peaks[i].weight += g.weight[peaks[i].cell+d] * float32(cellReach+1-max(d, -d))
		}
	}
	slices.SortFunc(peaks, func(a, b peak) int { return cmp.Or(cmp.Compare(b.weight, a.weight), a.cell-b.cell) })

	var cohorts []*cohort
	for _, p := range peaks {
		if g.owner[p.cell] != 0 {
			continue
		}
		cohorts = append(cohorts, &cohort{})
		for cell := p.cell - cellReach; cell <= p.cell+cellReach; cell++ {
			if g.weight[cell] > 0 && g.owner[cell] == 0 {
				g.owner[cell] = int32(len(cohorts))
			}
		}
	}
	for i := range waves {
		c := cohorts[g.owner[waves[i].cell]-1]
		c.waves = append(c.waves, &waves[i])
	}
	for _, p := range peaks {
		g.weight[p.cell], g.owner[p.cell] = 0, 0
	}
	cohorts = reunite(cohorts)
	for _, c := range cohorts {
		c.measure()
	}
	return cohorts
}

// reunite joins cohorts that run at one period now, whatever they did before.
// Half of a flat cohort, taken alone, would look like a lock.
func reunite(cohorts []*cohort) []*cohort {
	kept := cohorts[:0]
	for _, c := range cohorts {
		var swing float64
		for _, w := range c.waves {
			swing += w.swing
			period := w.period
			if w.guessed() {
				period = w.job.cycle().Seconds()
			}
			c.period += (period - c.period) * w.swing / swing
		}
		same := slices.IndexFunc(kept, func(k *cohort) bool {
			return k.waves[0].cell/cellsPerKind == c.waves[0].cell/cellsPerKind &&
				math.Abs(c.period/k.period-1) < cellReach*cellWidth
		})
		if same < 0 {
			kept = append(kept, c)
		} else {
			kept[same].waves = append(kept[same].waves, c.waves...)
		}
	}
	return kept
}

func cellOf(w *wave) int {
	kind, period := w.pulses, w.period*w.job.brisk/w.job.cycle().Seconds()
	if w.guessed() {
		kind, period = guessedKind, w.job.brisk
	} else if w.rare {
		kind = rareKind
	}
	cell := int(math.Log(period/shortestPeriod) / cellWidth)
	return kind*cellsPerKind + min(max(cell, cellReach), cellsPerKind-1-cellReach)
}

// measure carries every phase forward to now, and sums the cohort up.
func (c *cohort) measure() {
	if c.waves[0].guessed() { // all go on the longest circle
		longest := slices.MaxFunc(c.waves, func(a, b *wave) int { return cmp.Compare(a.period, b.period) }).period
		for _, w := range c.waves {
			*w = w.job.pauses(longest, w.age)
		}
	}
	var periods, squares float64
	for _, w := range c.waves {
		duty := w.duty()
		c.swing += w.swing
		c.square += w.swing * w.swing
		c.duty += w.swing * duty
		c.chance += w.swing * w.swing * duty * (1 - duty)
		periods += w.swing * w.period
		squares += w.swing * w.period * w.period
	}
	c.period, c.duty = periods/c.swing, c.duty/c.swing
	c.spread = max(squares/c.swing/(c.period*c.period)-1, 0)
	own := c.spread / (c.spread + periodNoise*periodNoise)
	for _, w := range c.waves {
		w.phase = turn(w.age / (c.period + own*(w.period-c.period)))
	}
	c.shape = c.shapeAfter(c.period, false)
	c.divide()
}

func (c *cohort) divide() {
	var byFeeder [][]*wave
	for _, w := range c.waves {
		if missing := int(w.job.feeder) + 1 - len(byFeeder); missing > 0 {
			byFeeder = append(byFeeder, make([][]*wave, missing)...)
		}
		byFeeder[w.job.feeder] = append(byFeeder[w.job.feeder], w)
	}
	var few []*wave
	for _, waves := range byFeeder {
		if len(waves) < leastPart {
			few = append(few, waves...)
		} else {
			c.addPart(waves)
		}
	}
	if len(few) > 0 {
		c.addPart(few)
	}
}

func (c *cohort) addPart(waves []*wave) {
	part := ring{waves: waves}
	for _, w := range waves {
		part.swing += w.swing
	}
	part.shape = part.shapeAfter(c.period, false)
	c.parts, c.apart = append(c.parts, part), c.apart+part.shape.variance
}

// locked reports coherence that chance does not explain and that the site would notice.
func (c *cohort) locked(unit float64) bool {
	return c.shape.variance > 6*c.chance && c.shape.ripple > unit/2
}

// turn returns the fractional part of x, from 0 to just under 1.
func turn(x float64) float64 { return min(x-math.Floor(x), 1-1e-12) }
