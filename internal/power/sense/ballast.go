package sense

import "splay/internal/base/site"

// usualGain is the part by which a card's sensor is taken to read too high, at the most.
const usualGain = 0.04

// Ballast says how a task's readings may be raised by least draws.
type Ballast struct {
	// Least is, by slot, the highest least draw that a reading may show. It is nil if there is none.
	Least []float64
	// Rest and Computing are what one of the task's cards draws in each phase.
	Rest, Computing float64
}

// Distinct returns the lowest reading that a least draw of watts cannot explain.
func Distinct(watts float64, hw *site.Hardware) float64 {
	return watts * (1 + usualGain + 3*hw.SensorNoise)
}

// own returns what the job itself draws on a card that has been screened, and whether the
// reading tells anything of that. The task's first card is its witness, and burns least.
// What that was found to draw is in witness, which is 0 until then.
func (b *Ballast) own(slot int, c *card, witness float64, hw *site.Hardware) (watts float64, tells bool) {
	if b.Least == nil || c.watts >= Distinct(b.Least[slot], hw) {
		return c.watts, true
	}
	hidden := b.Computing < Distinct(b.Least[slot], hw)
	switch {
	case witness > 0:
		return min(c.watts, witness), false
	case c.watts < Distinct(b.Rest, hw), hidden && c.throttled(): // ballast sets no flag
		return c.watts, true
	}
	return b.Rest, true
}
