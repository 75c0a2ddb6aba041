package agent

import (
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
)

// A bucket is the node's share of the feed's short-time rating: the energy that it
// may draw beyond its grants. It fills while the node draws less than its grant.
//
// With E the joules in it, the limits may exceed the grant by E / (e × δ), where δ
// is the longest time from a draw until the limits can answer it, even if the agent
// dies. Then dE/dt ≥ −E(t − δ) / (e × δ), and no solution of that reaches 0.
//
// A bucket begins empty, since the agent before this one may have spent it.
//
// It is charged the node's whole stated base. Package nodemeter gives back what the node's own meter shows unused.
type bucket struct {
	sizeJ float64
	full  float64 // the part of sizeJ that is in it
	at    mono.Time
	// drawW is what the node is charged above its floor since at.
	drawW float64
	// backdatedJ is what it is charged beside that, for changes that came before they were read.
	backdatedJ float64
	// costliest is the most that the limits have cost in this span and in the one before.
	// A span is as long as a reading can be old, and this one ends at spanEnd.
	costliest [2]site.Watts
	spanEnd   mono.Time
	// idleW is what the accelerators idle were charged when they were read at idleRead.
	idle     site.Slots
	idleRead mono.Time
	idleW    float64
}

const (
	// noiseKept is how many standard deviations of noise a reading keeps above what the limits
	// allow. If only the noise that errs low were kept, a node would be charged too little.
	noiseKept = 3
	// reserve is the part of a bucket that gives no credit. It is for the noise, whose sum
	// wanders by v J² a second. Under a surcharge of μ W, the sum errs low by x J with a
	// chance of exp(−2μx / v), and the surcharge makes that exp(−2 × sureness) for the reserve.
	reserve, sureness = 0.1, 10
	// reserveS bounds the reserve, in seconds of the node's peak.
	reserveS = 0.1
	// steadyTrust is how long a sensor with no noise may repeat itself and still be charged at its word.
	steadyTrust = time.Second
)

// spend brings the bucket up to now. It must come before every change of the grant.
func (a *Agent) spend(now mono.Time) {
	b := &a.bucket
	elapsed, debtJ := now.Sub(b.at), 0.0
	if b.sizeJ > 0 {
		e := &a.entitlement
		leased := min(max(e.Until.Sub(b.at), 0), elapsed)
		grantedJ := float64(e.At(b.at))*leased.Seconds() + float64(e.Fallback.At(b.at))*(elapsed-leased).Seconds()
		debtJ = b.drawW*min(elapsed, lease.Term).Seconds() - grantedJ + b.backdatedJ
	}
	debtJ -= a.refund(now, elapsed, debtJ)
	if b.sizeJ > 0 {
		b.full = min(max(b.full-debtJ/b.sizeJ, 0), 1)
		if elapsed > lease.Term { // Nothing was measured in a long gap, so it can only have cost.
			b.full = 0
		}
	}
	b.at, b.backdatedJ = now, 0
}

// backdate charges a change in the readings of some accelerators for the gap before it was read. Nothing says when
// in the gap an edge came, and the readings are timed by the edges, so any guess would err the same way in every cycle.
// The higher reading therefore counts for the whole gap. What may be noise counts from its middle.
func (a *Agent) backdate(before, after float64, accelerators int, gap time.Duration) {
	if gap > 2*lease.Renewal { // it was charged at the peak
		return
	}
	noise := noiseKept * a.hw.SensorNoise * max(before, after) * math.Sqrt(2/float64(accelerators))
	edge := max(math.Abs(after-before)-noise, 0)
	a.bucket.backdatedJ += (after - before + edge) / (1 - a.hw.SensorError) * gap.Seconds() / 2
}

// account takes the node's draw, and sets the cover that the bucket allows.
func (a *Agent) account(now mono.Time) {
	b, surge, hw := &a.bucket, a.holder.Surge(), &a.hw
	a.demand.Cover = level.Cover{}
	if surge.Rated() && !a.standing.uncovered {
		// A bucket that shrinks stays as full, and one that grows gains no joules by it.
		sizeJ := a.bucketSizeJ()
		if a.audit != nil && sizeJ != b.sizeJ {
			a.audit.Forfeit(now)
		}
		b.full, b.sizeJ = b.full*min(b.sizeJ/sizeJ, 1), sizeJ
		delay := a.bucketDelay()
		credit := min(max(b.full*b.sizeJ-a.reserveJ(), 0)/(math.E*delay.Seconds()), float64(hw.NodePeak()))
		a.demand.Cover = level.Cover{Ratio: math.Nextafter32(float32(surge.Ratio-1), 0), Credit: site.Watts(credit)}
	}
	if b.sizeJ > 0 {
		b.drawW = a.chargedDraw(now) - float64(hw.NodeFloor())
		if len(a.order.Unaided) > 0 {
			b.drawW = max(b.drawW, a.heldUp())
		}
		a.holder.Charged(a.grantFor(a.charged(), 0))
	}
}

// bucketSizeJ returns the node's share of the rating that it has now.
func (a *Agent) bucketSizeJ() float64 {
	surge, hw := a.holder.Surge(), &a.hw
	return (surge.Ratio - 1) * surge.Duration.Seconds() * a.holder.FloorShare() * float64(hw.NodeFloor())
}

// bucketDelay returns δ, as in [bucket].
func (a *Agent) bucketDelay() time.Duration {
	return a.hw.SensorLag + a.hw.SensorAverage + lease.Renewal + lease.Term
}

// reserveJ returns the joules that give no credit. A bucket begins empty, so a large one must not wait for a large reserve.
func (a *Agent) reserveJ() float64 {
	return min(reserve*a.bucket.sizeJ, reserveS*float64(a.hw.NodePeak()))
}

// chargeAgain follows a change of the idle accelerators' limits or ballast. They have no
// readings, which would show a raise later, so it must be charged at once.
func (a *Agent) chargeAgain(now mono.Time) {
	if b := &a.bucket; b.sizeJ > 0 {
		b.drawW = max(b.drawW, a.chargedDraw(now)-float64(a.hw.NodeFloor()))
	}
}

// chargedDraw returns the most that the node can be drawing. An accelerator counts
// at its reading plus the sensors' stated error, or at its limit if it has no reading.
func (a *Agent) chargedDraw(now mono.Time) float64 {
	hw := &a.hw
	variance := 0.0
	burnt, _ := a.burning(now)
	watts := float64(hw.Base) + float64(burnt)/(1-hw.SensorError)
	for i := range a.tasks {
		t, n := &a.tasks[i], a.demand.Claims[i].Accelerators
		each := t.cards.Watts / (1 - hw.SensorError) // t.watts is no more than a rest while the task is dormant
		if t.blind() || now.Sub(t.read) > 2*lease.Renewal || a.mayBeFrozen(now, t) {
			each = float64(hw.Cost(hw.Peak))
		} else {
			variance += float64(n) * each * each * hw.SensorNoise * hw.SensorNoise
		}
		watts += float64(n) * each
	}
	watts += a.idleDraw(now)
	// One reading's noise lasts until the next.
	surcharge := sureness * variance * max(lease.Renewal, hw.SensorAverage).Seconds() / a.reserveJ()
	// The limits bound it too, except for a reading of the time before they were lowered.
	return surcharge + min(watts, float64(hw.NodeFloor()+a.bucketBound(now)+a.sensors.excess)+noiseKept*math.Sqrt(variance))
}

// idleDraw returns the most that the accelerators with no job can be drawing. They are read
// once a renewal, and count at [Agent.idleCeiling] while they may be burning ballast.
func (a *Agent) idleDraw(now mono.Time) float64 {
	var slots site.Slots
	var ceilings, highest float64
	for slot, c := range a.burner.cards {
		if c.idle {
			ceiling := float64(a.hw.Cost(a.idleCeiling(slot)))
			slots |= 1 << slot
			ceilings += ceiling
			highest = max(highest, ceiling)
		}
	}
	if a.demand.IdleLimit > 0 || now < a.burner.active {
		return ceilings
	}
	b := &a.bucket
	if slots != b.idle || now.Sub(b.idleRead) >= lease.Renewal {
		b.idle, b.idleRead, b.idleW = slots, now, a.sensors.cards.Idle(now, a.ports, slots, highest)
	}
	return b.idleW
}

// idleCeiling returns the most that an accelerator with no job may draw. On a sealed node no IdleLimit bounds it, since
// the corridor sets its limit and its least draw. It then draws no more than its ballast, unless something else starts work on it.
func (a *Agent) idleCeiling(slot int) site.Watts {
	ceiling := max(a.demand.IdleLimit, a.hw.Floor)
	switch {
	case !a.sealed():
		return ceiling
	case a.seal.adopts:
		return max(ceiling, a.order.Limits[slot])
	}
	return max(ceiling, site.Watts(a.burner.shown[slot]))
}

// mayBeFrozen reports whether a task has a reading that is either steady or frozen.
// Without noise, nothing tells the two apart.
func (a *Agent) mayBeFrozen(now mono.Time, t *task) bool {
	return a.hw.SensorNoise == 0 && a.sensors.cards != nil && now.Sub(a.sensors.cards.Changed(t.Slots)) > steadyTrust
}

// bucketBound returns the most that the limits have cost above the floor within the age of a reading.
func (a *Agent) bucketBound(now mono.Time) site.Watts {
	b := &a.bucket
	if now >= b.spanEnd {
		b.costliest, b.spanEnd = [2]site.Watts{0, b.costliest[0]}, now.Add(a.hw.SensorLag+a.hw.SensorAverage+2*lease.Renewal)
	}
	b.costliest[0] = max(b.costliest[0], a.status.Charged, a.ordered())
	return max(b.costliest[0], b.costliest[1])
}

// grantFor returns the grant that covers limits, with a part of the relief left spare.
func (a *Agent) grantFor(limits site.Watts, spare float32) site.Watts {
	return a.demand.Cover.Grant(limits, a.hw.NodeFloor(), spare)
}
