package level

import "math"

// A kind is jobs that are probably one program, as the members of a sweep are: they
// are of one size, and draw about the same in their exchanges.
type kind struct{ size, rest int }

func kindOf(c *Claim) kind { return kind{c.Size, int(math.Log(float64(c.RestDraw+1)) / kindWidth)} }

// evidence is the sums of Steeper − 1 and of Sure over the jobs of a kind.
type evidence struct{ steeper, sure float64 }

// pool corrects each job's gain by what the others of its kind have learnt. A job's estimate of its slope
// has moved from the assumed one by the part Sure of the true difference δ. So over a kind
//
//	δ ≈ (Σ (Steeper − 1) + kindDoubt × δ₀) / (Σ Sure + kindDoubt)
//
// where δ₀ is the same over all the feeder's kinds, each of which counts for one job at most.
// Each job takes δ for the part that it is not sure of.
func (m *market) pool() {
	if m.kinds == nil {
		m.kinds = map[kind]evidence{}
	}
	clear(m.kinds)
	for i := range m.jobs {
		j := &m.jobs[i]
		j.steeper, j.sure = j.steeper/j.accelerators, j.sure/j.accelerators
		e := m.kinds[j.kind]
		m.kinds[j.kind] = evidence{e.steeper + j.steeper - 1, e.sure + j.sure}
	}
	var all evidence
	for i := range m.jobs {
		j := &m.jobs[i]
		shared := m.kinds[j.kind].sure + kindDoubt
		all = evidence{all.steeper + (j.steeper-1)/shared, all.sure + j.sure/shared}
	}
	common := all.steeper / (all.sure + 1)
	for i := range m.jobs {
		j := &m.jobs[i]
		e := m.kinds[j.kind]
		others := (e.steeper - (j.steeper - 1) + kindDoubt*common) / (e.sure - j.sure + kindDoubt)
		j.gain *= clamp(1+alike*(1-j.sure)*others/max(j.steeper, 0.1), 0.3, 2)
	}
}
