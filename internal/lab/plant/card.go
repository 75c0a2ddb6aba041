package plant

import "splay/internal/lab/scenario"

// card is what decides an accelerator's draw at the plant's present.
type card struct {
	regime   *regime // of its gang; nil while it is idle
	appetite float64 // the watts it needs for each that a nominal card needs

	inEffect [controls]float64
	acting   [controls]uint64 // the serial number of the latest write that has begun to act
	ceiling  float64          // the most it may draw, divided by its appetite
	least    float64          // the watts that it draws in any case
}

// obey brings the card into line with the limit and the least draw in effect.
func (c *card) obey(m *model) {
	most := c.inEffect[limit] * m.obeys
	c.ceiling, c.least = most/c.appetite, min(c.inEffect[least], most)
}

// output is what a card draws, how much of that is ballast, and whether its limit holds it back.
type output struct {
	watts, ballast float64
	limited        bool
}

func (c *card) draw(m *model) output {
	own, limited := m.idleW, false
	if c.regime != nil && !c.regime.idle {
		own, limited = c.regime.draw(c.ceiling)
		own *= c.appetite
	} else if most := c.inEffect[limit] * m.obeys; most < own {
		own, limited = most, true
	}
	total := max(own, c.least)
	if m.Filler != scenario.NoFiller && c.regime != nil && c.regime.kernels {
		total = m.drawBesideKernels(own, c.least)
	}
	return output{total, total - own, limited}
}
