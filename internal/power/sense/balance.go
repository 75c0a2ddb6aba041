package sense

import (
	"math"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A gang runs at the speed of its slowest card, and the others draw only what
// that speed needs. So for card i, with the task's sample P:
//
//	demand_i ≤ limit_i / P    always
//	demand_i = limit_i / P    while it is throttled
//
// Limits in proportion to demand waste nothing. Only the slowest card shows its
// demand; once that has more, the next slowest does. Until its turn, a card's
// demand is guessed from its share of the readings, which is off by its sensor's gain.
type demand struct {
	proven mean
	weight float64

	anchor site.Watts // its limit, give or take a wobble,
	steady mono.Time  // which the readings show from then on
}

// balance is the state of evening out one task's cards.
type balance struct {
	due     mono.Time
	ratio   mean // P ÷ the mean limit, while the gang is held to a limit
	samples int  // of such times
}

// compare takes a sample on which all new readings agreed.
func (t *Task) compare(now mono.Time, watts float64, n *Node) {
	const memory = 256 // samples
	var shares, limits float64
	steady := true
	for i := range t.members {
		m := &t.members[i]
		c, d := &n.cards[m.slot], &m.demand
		if m.fresh && len(t.fresh) > 1 {
			m.share.add(c.watts/watts, memory)
		}
		if off := c.limit - d.anchor; float64(max(off, -off)) > reweighAbove*float64(c.limit) {
			d.anchor, d.steady = c.limit, now.Add(max(n.up.value, n.down.value)+n.Refresh()+n.hw.SensorAverage)
		}
		shares, limits = shares+m.share.value, limits+float64(c.limit)
		steady = steady && now >= d.steady
	}
	count := float64(len(t.members))
	for i := range t.members {
		t.members[i].share.value *= count / shares
	}
	// A flag may be late, so it counts only while the draw is still at its top.
	b, ratio := &t.balance, watts*count/limits
	if !steady || ratio < 0.85 {
		return
	}
	b.ratio.add(max(ratio, b.ratio.value*0.98), 16)
	if ratio < b.ratio.value*(1-2*n.hw.SensorNoise) {
		return
	}
	for i := range t.members {
		m := &t.members[i]
		if c := &n.cards[m.slot]; m.fresh && c.throttled() && c.flags&1 != 0 {
			m.demand.proven.add(float64(c.limit)/watts, memory)
		}
	}
	if b.samples++; b.samples > firstGuess && now >= b.due {
		b.due = now.Add(reweighGap)
		t.reweigh()
	}
}

// reweigh sets the weights in proportion to the demands, if that is worth the writes.
func (t *Task) reweigh() {
	// log share = log demand + log gain, so by least squares
	// E[log demand] = (1 − var(log gain) / var(log share)) × log share + constant.
	var spread, proven, gains, gainSquares, shares, demands float64
	for i := range t.members {
		m := &t.members[i]
		share := math.Log(m.share.value)
		spread += share * share / float64(len(t.members)-1)
		if d := &m.demand.proven; d.samples >= provenAt {
			gain := share - math.Log(d.value)
			proven, gains, gainSquares = proven+1, gains+gain, gainSquares+gain*gain
			shares, demands = shares+share, demands+share-gain
		}
	}
	const prior = 2 // usualBias counts as so many cards
	bias := usualBias * usualBias
	if proven > 0 {
		bias = (prior*bias + gainSquares - gains*gains/proven) / (prior + proven - 1)
	}
	slope := max(1-bias/spread, 0)
	// The proven cards are those that were guessed too low, by about one deviation.
	constant := (demands-slope*shares)/max(proven, 1) - math.Sqrt(slope*bias)

	wanted, sum := t.fresh[:0], 0.0
	for i := range t.members {
		m := &t.members[i]
		d := math.Exp(constant + slope*math.Log(m.share.value))
		if m.demand.proven.samples >= provenAt {
			d = m.demand.proven.value
		} else if proven > 0 {
			d = min(d, m.demand.weight/t.balance.ratio.value*(1-venture))
		}
		wanted, sum = append(wanted, d), sum+d
	}
	worth := false
	for i := range wanted {
		wanted[i] = min(max(wanted[i]*float64(len(wanted))/sum, 1-mostWeight), 1+mostWeight)
		worth = worth || wanted[i] > t.members[i].demand.weight+reweighAbove
	}
	for i := 0; worth && i < len(wanted); i++ {
		t.members[i].demand.weight = wanted[i]
	}
}

// Weight is the factor by which a card's limit should differ from its job's, for
// the task's cards to run at one speed. The weights' mean is 1.
func (t *Task) Weight(slots site.Slots, slot int) float64 {
	if t.members == nil {
		return 1
	}
	return t.members[(slots & (1<<slot - 1)).Count()].demand.weight
}
