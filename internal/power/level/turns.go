package level

import (
	"math"

	"splay/internal/base/site"
)

// turns gathers the jobs that owe a delay. Such a job computes at its floor, where no ballast fits under
// its limit, and only the others can make up for it. The leader paces delays, but cannot know how long they
// will take: a job that a limit hardly slows is at its floor for many times its delay. So the feeder lets only
// as many serve theirs at once as its band can bear. They take turns in the order of their ids' fractions.
type turns struct {
	// withheld is what the jobs up to each fraction would take off the highest draw that the feeder can reach.
	withheld gauge
	// lead is 1 less the lowest of their fractions.
	lead float64
}

func (t *turns) add(b *bid) {
	if !b.Owes || b.striped {
		return
	}
	watts, place := float64(b.Accelerators)*(b.Draw(b.Need, b.hw)-float64(b.hw.Floor)), b.Job.Fraction()
	t.withheld.add(watts/knotStep, place-knotStep/2, place+knotStep/2)
	t.lead = max(t.lead, 1-place)
}

// deferred returns Offer.Deferred. The first job always has its turn, so that every delay is served in the end.
// But none has where one delay would break an operator's budget. Ballast then keeps that, whatever the jobs' phases are.
func (f *Feeder) deferred(r *round, o *outlook, bottom float64) float64 {
	if o.burnable > 0 && r.edge() > largestDelayed*r.budget {
		return 1
	}
	t := &r.draw.turns
	// Where nothing holds the bottom, or the minute is lost already, the lock is best broken at once.
	if t.lead == 0 || math.IsInf(bottom, -1) || o.burnable == 0 || f.band.lostFor > 0 {
		return 0
	}
	room := o.draw(envelope{highest, o.burnable}, 0) + r.draw.delayed - bottom
	withheld := total(&t.withheld)
	return clamp(1-withheld.fill(clamp(turnsRoom*room, fewestTurns*r.width, mostTurns*r.width)), 0, t.lead)
}

// HasTurn reports whether the job may serve a delay now. A striped job always may, since its feeders would not agree.
func (c *Claim) HasTurn(offer *Offer, hw *site.Hardware) bool {
	return 1-c.Job.Fraction() >= float64(offer.Deferred) || c.wide(offer, hw)
}
