package level

import (
	"cmp"
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// A survey is the feeder as its claims predict it over the life of an offer. Its
// plain sums are taken at the previous offer. Nodes with no lease count only in
// unleased, floors and installed.
type survey struct {
	fleet
	hold  holding
	draw  drawing
	yield yield
}

// fleet is the size of the feeder and of its jobs, in watts unless a field says otherwise.
type fleet struct {
	nodes     int
	measured  float64 // the draw, ballast included
	ballast   float64 // the part of measured that does no work
	unleased  float64 // the draw of the nodes with no lease
	fixed     float64 // the draw that no level changes: the nodes' base, and idle accelerators
	unsure    float64 // by how much the sensors may all be reading low
	unused    float64 // as in Summary
	refunded  float64 // the part of unused that a rating lets the nodes spend
	unmetered int     // as in Summary
	floors    float64 // the sum of the nodes' floors
	reserve   float64 // what they may be lent of the reserve of a redundant supply

	installed    capacity // of all accelerators
	idle         capacity // of those that have no job and can burn ballast
	kept         capacity // of those among them that stand in for large jobs that have ended
	keptDraw     float64  // what those draw
	beneath      float64  // the sum of Claim.Beneath
	veiled       float64  // the summed peak of the accelerators that burn it
	running      float64  // the summed peak of those that have a job
	recovering   float64  // the part of running on nodes that lately had no lease, and whose power returns outside the budget
	rejoined     float64  // the part on nodes that lately had none, and whose power returns by the budget
	largestSwing float64  // of any one job
	floored      int      // the nodes whose leases are younger than rejoinTakes, and that had no allocation
	unsettled    float64  // the part of rejoined whose leases are younger than rejoinTakes
	stood        float64  // the mean draw of the nodes on their allocations, and the present draw of any that did not rejoin
	replacing    float64  // what the accelerators with no job are to burn
	undrawn      float64  // as in Summary
	probing      float64  // the part of running whose jobs are being probed
	limits       float64  // the sum of the jobs' compute limits

	lead, sensing, averaging, writing time.Duration // sums over the nodes

	swings, squares, spans float64 // as in Summary
	shownSpans             float64 // the part of spans from jobs that have shown a swing
	hiddenSquares          float64 // what squares may lack of those jobs, because of their limits
	localSquares           float64 // the part of squares from jobs that are not striped
	jobs, shownJobs        float64 // as in Summary
	lifted                 float64 // the jobs that are on the ladder, and have yet to show their whole swings
	bared                  bared   // the others on it
	plainlySwinging        bool    // as in Summary
	swinging               bool    // as in Summary

	flat flat
	// assumed, unless it is 0, is the part of spans that squares is taken to be while few jobs have shown a swing.
	assumed float64
}

// capacity is what some accelerators draw when idle, and the sums of their lowest and highest limits.
type capacity struct {
	idle, floor, peak float64
	costliest         float64 // peak, with the overshoot
}

func (c *capacity) add(accelerators float64, hw *site.Hardware) {
	c.idle += accelerators * float64(hw.Idle)
	c.floor += accelerators * float64(hw.Floor)
	c.peak += accelerators * float64(hw.Peak)
	c.costliest += accelerators * float64(hw.Peak) * (1 + hw.Overshoot)
}

// afforded returns the limit, as a part of peak, that all can have for watts above their floors.
func (c *capacity) afforded(watts float64) float64 {
	return c.floor/max(c.peak, 1) + watts/max(c.costliest, 1)
}

// A bid is a claim under the previous offer, with its times counted from its arrival.
type bid struct {
	*Claim
	hw      *site.Hardware
	striped bool
	bonus   float64
	cushion float64
	// limit is for its compute phase, and resting and lent are for its exchange: see Claim.Limits.
	limit, resting, lent site.Watts

	// An offer made now is age after the claim's arrival. It governs the watts that
	// are held through holding, and those that are drawn through drawing.
	age, lead, linger time.Duration
	holding, drawing  Span
}

// level returns the level at which the claim has a limit.
func (b *bid) level(limit site.Watts) float64 {
	part := float64(max(limit, b.hw.Floor)) / float64(b.hw.Peak)
	if b.Protected {
		return lowest + part/protectedGain
	}
	return part - b.bonus
}

func (s *survey) addNode(m *member, now mono.Time, offer *Offer) {
	hw, d := &m.hw, &m.demand
	s.floors += float64(hw.NodeFloor())
	s.installed.add(float64(hw.Accelerators), hw)
	s.unused += float64(d.Meter.Unused)
	s.reserve += float64(m.reserve())
	if m.unmetered() {
		s.unmetered++
	}
	if d.Leased == 0 {
		s.unleased += m.draw
		return
	}
	idle := float64(hw.Accelerators) - m.running/float64(hw.Peak)
	s.nodes++
	s.measured += m.draw
	s.stood += m.draw
	s.ballast += float64(d.Ballast)
	s.fixed += float64(hw.Base) + idle*float64(hw.Idle)
	s.unsure += (m.draw - float64(hw.Base)) * hw.SensorError
	switch {
	case d.Cover.Ratio == 0:
	case m.spare > 0 && m.running == 0: // Its draw counts its stated base, and the meter of an idle node may be too steady to be believed.
		s.refunded += m.draw - float64(hw.NodeFloor()-m.spare)
	default:
		s.refunded += float64(d.Meter.Unused - d.Meter.Doubt)
	}
	s.running += m.running
	s.lead += d.Lead
	s.sensing += hw.SensorLag + hw.SensorAverage/2
	s.averaging += hw.SensorAverage
	s.writing += d.Writing
	switch {
	case d.Leased >= recovery:
	case d.FromAllocation || d.Paced:
		s.rejoined += m.running
		if !d.FromAllocation && d.Leased < rejoinTakes {
			s.floored++
		}
		s.stood += m.stood - m.draw
		if d.Leased < rejoinTakes {
			s.unsettled += m.running
		}
	default:
		s.recovering += min(m.returned, m.running)
	}
	if hw.Burns() {
		s.idle.add(idle, hw)
		s.replacing += idle * float64(max(d.IdleLimit-hw.Idle, 0))
		s.kept.add(float64(d.Kept), hw)
		s.keptDraw += float64(d.KeptDraw)
	}

	age := now.Sub(m.heard)
	b := bid{
		hw: hw, age: age, lead: d.Lead, linger: d.Linger,
		holding: Span{age + d.Lead/2, age + d.Lead/2 + lease.Renewal},
		drawing: Span{age + d.Lead + lease.Renewal/5, age + d.Lead + lease.Renewal*4/5},
	}
	held := idle * float64(max(d.IdleLimit-hw.Floor, 0)) * (1 + hw.Overshoot)
	s.hold.local.base += held
	for i := range d.Claims {
		c := &d.Claims[i]
		b.Claim, b.striped, b.bonus, b.limit = c, c.wide(offer, hw), c.bonus(), c.ComputeLimit(offer, hw)
		b.resting, b.lent = c.resting(b.limit, offer, hw)
		b.cushion = c.cushion(offer, hw)
		s.addSizes(&b)
		s.draw.add(&b)
		s.yield.add(&b)
		held += s.hold.add(&b)
	}
	s.hold.excess += float64(d.Excess)
	s.hold.modestRelief += Cover{Ratio: ModestRatio - 1, Credit: math.MaxInt32}.relief(held, float64(hw.NodeFloor()))
	s.hold.relief += d.Cover.Planned().relief(held, float64(hw.NodeFloor()))
}

func (f *fleet) addSizes(b *bid) {
	n := float64(b.Accelerators)
	seen, span, size := float64(b.Swing), float64(b.hw.Peak-b.hw.Floor), n*float64(b.Size)
	f.limits += n * float64(b.limit)
	if b.Probing {
		f.probing += n * float64(b.hw.Peak)
	}
	if b.Beneath > 0 {
		f.beneath += n * float64(b.Beneath)
		f.veiled += n * float64(b.hw.Peak)
	}
	f.undrawn += n * float64(b.Undrawn)
	f.swings += n * seen
	f.swinging = f.swinging || seen > NoiseSwing*span || b.Faint > 0
	f.plainlySwinging = f.plainlySwinging || seen > plainSwing*span
	known := cmp.Or(seen, float64(b.Faint))
	f.squares += size * known * known
	f.largestSwing = max(f.largestSwing, float64(b.Size)*seen)
	f.spans += size * span * span
	f.flat.add(b)
	job := n / max(float64(b.Size), 1)
	if f.jobs += job; seen > 0 {
		f.shownJobs += job
		most := max(min(seen+float64(b.Hidden), span), seen)
		f.shownSpans += size * span * span
		f.hiddenSquares += size * (most*most - seen*seen)
	}
	if b.Probe > MostShift/2 && b.Hidden > 0 {
		f.lifted += job
	} else if b.Probe > MostShift/2 {
		f.bared = bared{f.bared.jobs + job, f.bared.squares + size*seen*seen, f.bared.spans + size*span*span}
	}
	if !b.striped {
		f.localSquares += size * seen * seen
	}
}

// startSquares returns Summary.StartSquares. The jobs that are known count by their number too, or one large newcomer would make the
// site pass for one that is filling from empty. But they say nothing of a newcomer whose faintest swing would be over twice their U.
func (f *fleet) startSquares(s *Steering) float64 {
	shown := s.Shown
	if faintestSwing*faintestSwing*(f.spans-f.shownSpans) > 4*(f.squares+s.Squares)*(f.jobs-f.shownJobs) {
		shown = 0
	}
	known := clamp((max(f.shownSpans/max(f.spans, 1), shown)-fewShown)/(mostShown-fewShown), 0, 1)
	return max(f.squares+f.hiddenSquares, f.spans*mix(cmp.Or(f.assumed, 1), faintestSwing*faintestSwing, known))
}

// chance returns three standard deviations of the draw of jobs that are out of step, at the most.
func (f *fleet) chance() float64 { return 1.5 * site.Unit(f.squares) }

// returning reports whether most of the feeder's power is still returning after an outage. Ballast that
// replaces ended jobs is part of that power, or a lapse on the last job's node would put all of it out.
func (f *fleet) returning() bool { return f.recovering > (f.running+f.replacing)/2 }

// mean returns a sum over the nodes as their mean.
func (f *fleet) mean(sum time.Duration) time.Duration { return sum / time.Duration(max(f.nodes, 1)) }
