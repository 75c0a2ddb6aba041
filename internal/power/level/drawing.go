package level

import "time"

// The draw is foreseen over aheadSlots steps of aheadStep, from one step before an offer acts.
const (
	aheadSlots = 7
	aheadStep  = 40 * time.Millisecond
	// A job's steps are longer by its cycle over cycleSteps.
	cycleSteps = 150
)

// drawing is what the jobs draw with no ballast. A job of n accelerators draws n × r in an
// exchange and n × c(L) while it computes at the level L, which it does with probability b.
type drawing struct {
	quiet          gauge // Σ n r
	swing          gauge // Σ n (c − r)
	local, striped gauge // Σ n b (c − r), for each kind of job

	// These are parts of Σ n (c − r) under the previous offer, which is all.
	all        float64
	burnable   float64 // of the jobs whose accelerators take ballast
	unforeseen float64 // of those whose edges are not known
	quick      float64 // of those whose edges are known, and whose cycles are under QuickCycle
	paused     float64 // of those that rest with no known end
	delayed    float64 // what more the jobs that are being delayed would add to it
	cycles     float64 // unforeseen, weighted by the seconds of their cycles
	// pausedSquares is the sum of the paused jobs' squared swings.
	pausedSquares float64
	// hiddenSquares is the same of the jobs that may be resting, and whose starts are not known.
	hiddenSquares float64
	// burst is by how much the paused jobs' highest draws are above their c.
	burst float64
	onset onset
	turns turns
	// ahead is weighted by b in each step.
	ahead [aheadSlots]float64

	// scattered is the jobs' mean draw over their cycles, were nothing to limit them.
	scattered float64
	// withheld is how far the jobs are known to be under their means: they rest, or a limit holds them down.
	withheld float64
}

func (d *drawing) add(b *bid) {
	busy := 0.0
	if b.Compute.part(b.drawing) > 0 {
		busy = b.raisedPart() * float64(b.Busy)
	}
	// A quick job can end that phase, rest and begin the next before the offer acts.
	if b.quick() && b.Next > b.Compute.Until && b.Next < Horizon {
		busy += Span{b.Next, b.Next + b.Compute.Until - b.Compute.From}.part(b.drawing)
	}
	d.gauge(b, busy)
	d.sum(b, busy)
	d.turns.add(b)
}

// gauge adds a job that computes with the probability busy to the gauges. Its cushion counts as what it rests at.
func (d *drawing) gauge(b *bid, busy float64) {
	hw, n := b.hw, float64(b.Accelerators)
	g := &d.local
	if b.striped {
		g = &d.striped
	}
	// c is the limit's cost up to the bend, and takes less of each watt from there to the top.
	cost := 1 + hw.Overshoot
	rest, top := b.level(min(b.RestDraw, b.top())), b.level(b.top())
	bend, slope := b.level(min(max(b.Bend, b.RestDraw), b.top())), n*float64(hw.Peak)*cost*b.gain()
	quiet := n * float64(min(b.RestDraw, hw.Floor))
	atFloor := n*float64(hw.Floor)*cost - quiet
	d.quiet.base += quiet
	d.quiet.add(slope/cost, b.level(0), rest)
	for _, to := range [...]struct {
		*gauge
		part float64
	}{{&d.quiet, b.cushion}, {&d.swing, 1 - b.cushion}, {g, (1 - b.cushion) * busy}} {
		to.base += to.part * atFloor
		to.add(to.part*slope, rest, bend)
		to.add(to.part*slope*float64(1-b.Slack), bend, top)
	}
}

// sum adds such a job to the sums that are taken under the previous offer.
func (d *drawing) sum(b *bid, busy float64) {
	hw, n := b.hw, float64(b.Accelerators)
	swing := n * max(b.Draw(b.limit, hw)-float64(b.RestDraw), 0)
	if !b.Paused {
		d.onset.add(b, swing)
	}
	swing *= 1 - b.cushion
	d.all += swing
	// A job whose edges are not known may never have shown its rests, so what it is drawing counts as its mean.
	unlimited := n * max(b.Draw(b.Need, hw)-float64(b.RestDraw), 0)
	usual := busy
	if b.Foreseen || b.Paused {
		usual = 1 - float64(b.Resting)
	}
	d.scattered += n*float64(b.RestDraw) + unlimited*(1-float64(b.Resting))
	d.withheld += usual*unlimited - busy*swing/(1-b.cushion)
	if b.Ceiling != 0 {
		d.delayed += unlimited - swing
	}
	if hw.Burns() {
		d.burnable += swing
	}
	if b.Paused {
		d.paused += swing
		d.burst += n * max(float64(min(b.limit, b.RestDraw+b.Swing))-b.Draw(b.limit, hw), 0)
		d.pausedSquares += swing * swing * float64(b.Size) / max(n, 1)
	}
	if b.quick() {
		d.quick += swing
	}
	if b.Foreseen {
		d.foresee(b, swing)
	} else {
		d.unforeseen += swing
		d.hiddenSquares += (1 - busy) * swing * swing * float64(b.Size) / max(n, 1)
		d.cycles += swing * b.Cycle.Seconds()
	}
}

// part returns watts as a part of the jobs' summed swing.
func (d *drawing) part(watts float64) float64 { return watts / max(d.all, 1) }

// blur returns by how much the draw's wobble is wider than the nodes' readings show. They are
// taken at different moments, which hides more of it the shorter the jobs' periods are.
func (d *drawing) blur() float64 { return 1 + quickBlur*d.quickness() }

// quickness returns the part of the jobs' mean period that it takes to answer a change in their draw.
func (d *drawing) quickness() float64 { return min(d.part(d.onset.fall), 1) }

func (b *bid) quick() bool { return b.Foreseen && b.Cycle < QuickCycle }

// raisedPart returns the part of the claim's swing that it draws under the offer, if it is
// busy. It takes its limit in steps, but what is lent to it is there from the first.
func (b *bid) raisedPart() (part float64) {
	for k := range b.steps() {
		step := b.step(k)
		part += Span{max(step.From+b.lead, b.Compute.From), min(step.Until, b.Compute.Until)}.part(b.drawing)
	}
	if part /= float64(b.steps()); b.limit > b.resting {
		return mix(part, b.Compute.part(b.drawing), float64(b.lent-b.resting)/float64(b.limit-b.resting))
	}
	return part
}

// foresee adds a job's swing to the steps in which it will be computing. The edges
// of a long cycle are known less well, so its steps are longer.
func (d *drawing) foresee(b *bid, swing float64) {
	step := aheadStep + min(b.Cycle/cycleSteps, Horizon/aheadSlots-aheadStep)
	first := (b.drawing.From+b.drawing.Until)/2 - step
	for i := range d.ahead {
		if at := first + time.Duration(i)*step; at >= b.Compute.From && at < b.Compute.Until || b.Next > b.Compute.Until && at >= b.Next {
			d.ahead[i] += swing
		}
	}
}
