package agent

import (
	"math"

	"splay/internal/lease"
	"splay/internal/level"
	"splay/internal/mono"
	"splay/internal/site"
)

// A bucket is the node's share of the feed's short-time rating: the energy that it
// may draw beyond its grants. It fills while the node draws less than its grant.
//
// With E the joules in it, the limits may exceed the grant by E / (e × δ), where δ
// is the longest time from a draw until the limits can answer it, even if the agent
// dies. Then dE/dt ≥ −E(t − δ) / (e × δ), and no solution of that reaches 0.
//
// A bucket begins empty, since the agent before this one may have spent it.
type bucket struct {
	sizeJ float64
	full  float64 // the part of sizeJ that is in it
	at    mono.Time
	// debtW is by how much the node has been drawing more than its grant since at.
	debtW float64
	// costliest is the most that the limits have lately cost, and counts until costliestUntil.
	costliest      site.Watts
	costliestUntil mono.Time
}

// account brings the bucket up to now, and sets the cover that it allows.
func (a *Agent) account(now mono.Time, held site.Watts) {
	b, surge, hw := &a.bucket, a.holder.Surge(), &a.hw
	if b.sizeJ > 0 {
		// Nothing was measured in a long gap, so it can only have cost.
		elapsed := now.Sub(b.at)
		if b.full = min(b.full-b.debtW*min(elapsed, lease.Term).Seconds()/b.sizeJ, 1); elapsed > lease.Term {
			b.full = min(b.full, 0)
		}
	}
	b.at, a.demand.Cover = now, level.Cover{}
	if surge.Rated() {
		b.sizeJ = (surge.Ratio - 1) * surge.Duration.Seconds() * a.holder.FloorShare() * float64(hw.NodeFloor())
		delay := hw.SensorLag + hw.SensorAverage + lease.Renewal + lease.Term
		credit := min(max(b.full, 0)*b.sizeJ/(math.E*delay.Seconds()), float64(hw.NodePeak()))
		a.demand.Cover = level.Cover{Ratio: math.Nextafter32(float32(surge.Ratio-1), 0), Credit: site.Watts(credit)}
	}
	if b.sizeJ > 0 {
		b.debtW = a.chargedDraw(now) - float64(hw.NodeFloor()+held)
		a.holder.Charged(a.grantFor(a.status.Charged, 0))
	}
}

// chargedDraw returns the most that the node can be drawing. An accelerator counts
// at its reading plus the sensors' stated error, or at its limit if it has no reading.
func (a *Agent) chargedDraw(now mono.Time) float64 {
	hw := &a.hw
	idle := hw.Accelerators
	burnt, _ := a.burner.burning(now)
	watts := float64(hw.Base) + float64(burnt)*(1+hw.SensorError)
	for i := range a.tasks {
		t, n := &a.tasks[i], a.demand.Claims[i].Accelerators
		each := t.watts / (1 - min(hw.SensorError, 0.5))
		if t.blind() || now.Sub(t.read) > 2*lease.Renewal {
			each = float64(hw.Cost(hw.Peak))
		}
		watts, idle = watts+float64(n)*each, idle-n
	}
	watts += float64(hw.Cost(site.Watts(idle) * max(a.demand.IdleLimit, hw.Floor)))
	// The limits bound it too, except for a reading of the time before they were lowered.
	return min(watts, float64(hw.NodeFloor()+a.bucketBound(now)+a.sensors.excess))
}

// bucketBound returns the most that the limits have cost above the floor within the age of a reading.
func (a *Agent) bucketBound(now mono.Time) site.Watts {
	cost := max(a.status.Charged, a.ordered())
	if cost >= a.bucket.costliest || now >= a.bucket.costliestUntil {
		a.bucket.costliest, a.bucket.costliestUntil = cost, now.Add(a.hw.SensorLag+a.hw.SensorAverage+2*lease.Renewal)
	}
	return a.bucket.costliest
}

// grantFor returns the grant that covers limits, with a part of the relief left spare.
func (a *Agent) grantFor(limits site.Watts, spare float32) site.Watts {
	return a.demand.Cover.Grant(limits, a.hw.NodeFloor(), spare)
}
