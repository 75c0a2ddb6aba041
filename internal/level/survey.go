package level

import (
	"time"

	"splay/internal/lease"
	"splay/internal/mono"
	"splay/internal/site"
)

// flowSlots is how many steps of replan ahead the reserve looks.
const flowSlots = 10

// gauges are what some jobs' limits cost above the floors, with resting ones at
// their least, and what those jobs draw.
type gauges struct{ hold, draw gauge }

// A survey is the feeder as its claims predict it over the life of an offer. Its
// plain sums are taken at the previous offer. Nodes with no lease are left out.
type survey struct {
	// Jobs that are striped over the feeders are gauged apart from the others.
	local, wide gauges
	rest        gauge // what more the resting jobs could hold
	full        gauge // what the jobs would draw if all computed
	// flow is what will be asked for, less what will be handed back, in each step.
	flow [flowSlots]float64
	// resting is what ballast would burn, against the least draw. computing is what
	// it would burn beside that if the computing jobs rested too.
	resting, computing gauge

	nodes         int
	measured      float64 // the draw, ballast included
	ballast, burn float64 // parts of measured, as in Demand
	unleased      float64 // the draw of the nodes that are left out
	fixed         float64 // the draw that no level changes
	unsure        float64 // by how much the sensors may all be reading low
	floors        float64 // of every node, leased or not
	excess        float64
	relief        float64 // by how much the grants may fall short of the limits
	running       float64 // the summed peak of the accelerators that have a job
	recovering    float64 // the part of running on nodes that lately had no lease
	limits        float64 // the sum of their compute limits
	installed     float64 // the summed peak of all accelerators
	lowestLimits  float64 // the sum of their floors
	overshoot     float64 // installed, times the overshoot
	exposed       float64 // how far the draw would fall if every job rested
	natural       float64 // the jobs' mean draw over their cycles, were nothing to limit them
	unspent       float64 // how far it would rise if every job computed, under the limit that it has
	ending        float64 // how far it is predicted to fall in the next endingAhead
	fall, standIn float64 // how far it would before ballast answers; the same if nodes stand in

	lead, sensing, writing time.Duration // sums over the nodes

	swings, squares, spans, startSquares float64
	// gaps is by how much all the ballast that the limits allow falls short of them.
	gaps float64
	// localSquares is the part of squares from jobs that are not striped, and
	// foreseenSquares the part of that from jobs whose edges are known. foreseen is that part of all squares.
	localSquares, foreseenSquares, foreseen float64
	// unforeseen is the summed swing of the jobs whose edges are not known, and paused of those that are paused.
	unforeseen, paused float64
}

// windows are the times, from a node's latest request, for which an offer made now
// stands. Watts are held from when a raise is written until a lowering is sure to
// have acted, and are drawn in between.
type windows struct {
	age, lead, linger time.Duration
	holding, drawing  Span
}

func (s *survey) addNode(m *member, now mono.Time, offer *Offer) {
	hw, d := &m.hw, &m.demand
	floor, peak := float64(hw.NodeFloor()), float64(hw.Peak)
	s.floors += floor
	s.installed += float64(hw.Accelerators) * peak
	s.lowestLimits += float64(hw.Accelerators) * float64(hw.Floor)
	s.overshoot += float64(hw.Accelerators) * peak * hw.Overshoot
	if d.Leased == 0 {
		s.unleased += m.draw
		return
	}
	idle := float64(hw.Accelerators) - m.running/peak
	fixed := float64(hw.Base) + idle*float64(hw.Idle)
	s.nodes++
	s.measured += m.draw
	s.unsure += (m.draw - float64(hw.Base)) * hw.SensorError
	s.ballast += float64(d.Ballast)
	s.burn += float64(d.Burn)
	s.fixed += fixed
	s.local.draw.base += fixed
	s.excess += float64(d.Excess)
	s.running += m.running
	s.lead += d.Lead
	s.sensing += hw.SensorLag + hw.SensorAverage/2
	s.writing += d.Writing
	if d.Leased < recovery {
		s.recovering += min(m.returned, m.running)
	}

	held := idle * float64(max(d.IdleLimit-hw.Floor, 0)) * (1 + hw.Overshoot)
	s.local.hold.base += held
	if hw.Burns() {
		s.resting.add(idle*(peak-float64(hw.Idle))/(1-idleFrom), idleFrom, 1)
	}
	age := now.Sub(m.heard)
	w := windows{
		age: age, lead: d.Lead, linger: d.Linger,
		holding: Span{age + d.Lead/2, age + d.Lead/2 + lease.Renewal},
		drawing: Span{age + d.Lead + lease.Renewal/5, age + d.Lead + lease.Renewal*4/5},
	}
	for i := range d.Claims {
		held += s.addClaim(&d.Claims[i], hw, &w, offer)
	}
	s.relief += d.Cover.Planned().relief(held, floor)
}

// addClaim adds one task, and returns what its limits will cost above their floors.
func (s *survey) addClaim(c *Claim, hw *site.Hardware, w *windows, offer *Offer) float64 {
	n, peak, cost, bonus := float64(c.Accelerators), float64(hw.Peak), 1+hw.Overshoot, c.bonus()
	limit := c.ComputeLimit(offer, hw)
	restLimit, lent := c.resting(limit, offer, hw)
	g, early := &s.local, time.Duration(0)
	if c.wide(offer, hw) {
		g, early = &s.wide, wideEarly
	}

	// Each step has its part of the watts between the two limits.
	var held, drawn float64
	steps, watt := float64(c.steps()), n*cost*float64(1+c.Skew)
	stepWatts := watt * float64(limit-lent) / steps
	for k := range c.steps() {
		step := c.step(k)
		held += Span{step.From - early, step.Until + w.linger}.part(w.holding) / steps
		inForce := Span{max(step.From+w.lead, c.Compute.From), min(step.Until, c.Compute.Until)}
		drawn += inForce.part(w.drawing) / steps
		if slot := (step.From - w.age) / replan; step.From > 0 && slot < flowSlots {
			s.flow[max(slot, 0)] += stepWatts
		}
		if slot := (step.Until+w.linger-w.age)/replan + 1; slot > 0 && slot < flowSlots {
			s.flow[slot] -= stepWatts
		}
	}

	level := func(limit site.Watts) float64 { return float64(max(limit, hw.Floor))/peak - bonus }
	floor, top := level(hw.Floor), level(c.top())
	rest, restDraw := min(level(max(c.Rest, restLimit)), top), min(level(c.RestDraw), top)
	g.hold.add(watt*peak, floor, rest)
	g.hold.add(watt*peak*held, rest, top)
	if !c.Paused || !offer.Stalled {
		s.rest.add(watt*peak*(1-held), rest, top)
	}

	// The part of the limit that is only lent is drawn too, if the job is early or late.
	busy := c.Compute.part(w.drawing) * float64(c.Busy)
	drawn *= float64(c.Busy)
	if limit > restLimit {
		drawn = mix(drawn, busy, float64(lent-restLimit)/float64(limit-restLimit))
	}
	taken := cost * float64(1-c.Slack)
	g.draw.base += n * mix(float64(min(c.RestDraw, hw.Floor)), float64(hw.Floor)*cost, busy)
	g.draw.add(n*peak*cost, floor, restDraw)
	bend := min(max(level(c.Bend), restDraw), top)
	g.draw.add(n*peak*cost*drawn, restDraw, bend)
	g.draw.add(n*peak*taken*drawn, bend, top)
	s.full.base += n * float64(hw.Floor) * cost
	// A job that is held to Offer.Resume claims no more than that, which must not pass for its need.
	most := max(top, level(min(c.RestDraw+c.Swing, hw.Peak)))
	fullBend := min(max(level(c.Bend), restDraw), most)
	s.full.add(n*peak*cost, floor, fullBend)
	s.full.add(n*peak*taken, fullBend, most)

	knee := float64(min(max(c.Bend, c.RestDraw, hw.Floor), limit))
	draw := knee*cost + taken*(float64(limit)-knee)
	swing := n * max(draw-float64(c.RestDraw), 0)
	allowed := mix(float64(lent), float64(limit), held)
	s.natural += n * mix(float64(c.RestDraw), draw+taken*float64(max(c.Need-limit, 0)), 1-float64(c.Resting))
	s.exposed += swing * busy
	s.ending += swing * (busy - c.Compute.part(Span{w.drawing.From + endingAhead, w.drawing.Until + endingAhead})*float64(c.Busy))
	s.unspent += n * (1 - busy) * max(min(allowed*cost, draw)-float64(c.RestDraw), 0)
	s.fall += swing * float64(c.Fall)
	s.standIn += swing * float64(c.StandInFall)
	if hw.Burns() {
		most := float64(limit) * (1 - c.Gap(hw))
		s.gaps += n * (float64(limit) - most)
		s.resting.add(n*peak*(1-busy), float64(c.RestDraw)/peak, most/peak)
		if c.Ceiling != 0 { // it takes a least draw as its ceiling
			s.resting.add(n*peak*busy, float64(limit)/peak, float64(c.Need)/peak*0.65)
		}
		s.computing.add(n*peak*busy, float64(c.RestDraw)/peak, min(draw, most)/peak)
	}

	seen, span, size := float64(c.Swing), float64(hw.Peak-hw.Floor), n*float64(c.Size)
	s.limits += n * float64(limit)
	s.swings += n * seen
	s.squares += size * seen * seen
	if c.Paused {
		s.paused += swing
	}
	if c.Foreseen {
		s.foreseen += size * seen * seen
	} else {
		s.unforeseen += swing
	}
	if g == &s.local {
		if s.localSquares += size * seen * seen; c.Foreseen {
			s.foreseenSquares += size * seen * seen
		}
	}
	s.spans += size * span * span
	s.startSquares += size * max(seen, span) * max(seen, span)
	return watt * mix(float64(lent-hw.Floor), float64(limit-hw.Floor), held)
}

// reserve returns what the pool must keep for the jobs that are about to compute.
func (s *survey) reserve() float64 {
	reserve, ahead := 0.0, 0.0
	for _, flow := range s.flow {
		ahead += flow
		reserve = max(reserve, ahead)
	}
	return reserve
}

// localShare returns the part of the jobs' summed squared swings that is from jobs that are not striped.
func (s *survey) localShare() float64 { return s.localSquares / max(s.squares, 1) }

// returning reports whether most of the feeder's power is still returning after an outage.
func (s *survey) returning() bool { return s.recovering > s.running/2 }

// mean returns a sum over the nodes as their mean.
func (s *survey) mean(sum time.Duration) time.Duration { return sum / time.Duration(max(s.nodes, 1)) }

// mix goes from a to b as part goes from 0 to 1.
func mix(a, b, part float64) float64 { return a + (b-a)*part }

// weight returns how far a value with a time constant moves toward its input in so many seconds.
func weight(elapsed, constant float64) float64 { return elapsed / max(constant, elapsed) }
