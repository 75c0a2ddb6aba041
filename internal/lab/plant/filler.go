package plant

import "splay/internal/lab/scenario"

// A card gives the kernels of two processes turns, and never runs them together. So ballast that a
// filler burns beside a job's kernels takes that job's time. The filler's kernel draws the card's peak.
const (
	// mostShared is the part of a card's time that a filler gets while the job has work too.
	mostShared = 0.5
	// probing is the part that a yielding filler takes to learn whether the card is free: a turn of 2 ms in 200.
	probing = 0.01
)

// fillerTime returns the part of a card's time that its filler takes from kernels that draw own watts.
func (m *model) fillerTime(own, least float64) float64 {
	switch {
	case least <= own:
		return 0
	case m.Filler == scenario.Yielding:
		return probing
	}
	return min(mostShared, (least-own)/(max(least, float64(m.Peak))-own))
}

// drawBesideKernels returns what a card draws with its filler, while its job's kernels would draw own watts.
func (m *model) drawBesideKernels(own, least float64) float64 {
	total := own + m.fillerTime(own, least)*(float64(m.Peak)-own)
	return max(own, min(least, total))
}

// noteLeast takes a change in the least draws of a member's cards.
func (g *gang) noteLeast(t *task) {
	if t.node.model.Filler == scenario.NoFiller {
		return
	}
	if g.leasts == nil {
		g.leasts = newTournament(uint32(len(g.ceilings)))
		g.filling = t.node.model
	}
	highest := 0.0
	for i := range t.Slots.All {
		c := &t.node.cards[i]
		highest = max(highest, c.least/c.appetite)
	}
	before := g.leasts.lowest()
	g.leasts.set(t.Rank, -highest)
	if g.leasts.lowest() != before && g.runs() {
		g.settle()
		g.update()
	}
}

// fillersShare returns the part of its time that the gang loses while its cards would draw own watts.
// All its cards wait for the one whose filler takes the most.
func (g *gang) fillersShare(own float64) float64 {
	return g.filling.fillerTime(own, -g.leasts.lowest())
}
