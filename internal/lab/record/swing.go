package record

import (
	"fmt"
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

const (
	windowRows = int(time.Minute / Interval)
	recovery   = 30 * time.Second
)

// allowance is swing that no scheduler could have prevented; +Inf where windows are not judged.
type allowance struct {
	stretch
	watts float64
}

func (r *Run) allowances() []allowance {
	var list []allowance
	add := func(when stretch, watts float64) {
		list = append(list, allowance{stretch{when.from, when.to + recovery}, watts})
	}
	for _, order := range r.capOrders() {
		add(stretch{order.at, order.at}, math.Abs(order.to-order.from))
	}
	sc := r.Scenario
	var single []stretch // faults of one controller
	kinds := sc.AllKinds()
	for i := range sc.Events {
		e := &sc.Events[i]
		when := stretchOf(e)
		switch controllers := e.Target.ControllerCount(); {
		case e.Do == scenario.SetNetwork || e.Do == scenario.Lock || controllers > 1:
			add(when, math.Inf(1))
		case e.Target.HitsNodes():
			span := 0.0
			for _, node := range sc.TargetNodes(i) {
				kind := &kinds[sc.KindOf(node)]
				span += kind.NodeBaseW + float64(sc.Site.AcceleratorsPerNode)*kind.Accelerator.PeakW
			}
			add(when, span)
		case controllers == 1:
			for _, other := range single {
				if other.touches(when) {
					add(stretch{max(when.from, other.from), min(when.to, other.to)}, math.Inf(1))
				}
			}
			single = append(single, when)
		}
	}
	return list
}

// load is what the jobs that run in a row add up to.
type load struct {
	steady   float64 // Σ s²
	starting float64 // the same, with s as in a window in which a job starts
	demand   float64 // Σ accelerators × (compute − idle)
	starts   bool
}

// spanOf returns a job's s, its s in a window in which a job starts, and its draw
// in compute above idle. Each is a sum over the cards that it last ran on.
func (r *Run) spanOf(job *Job, kinds []scenario.Kind) (swing, wide, demand float64) {
	group, left := job.Group, job.Group.Accelerators
	for i, kind := range slices.Backward(kinds) {
		cards := int(job.Cards[i])
		if i == 0 {
			cards = left
		}
		left -= cards
		size, scale, device := float64(cards), r.Scenario.Scale(&kind), &kind.Accelerator
		swing += size * scale * group.SwingW() / float64(group.Accelerators)
		wide += size * (device.PeakW - device.FloorW)
		demand += size * (scale*group.ComputeW - device.IdleW)
	}
	return swing, max(swing, wide), demand
}

func (r *Run) loads() []load {
	kinds := r.Scenario.AllKinds()
	loads := make([]load, len(r.Power)+1)
	for _, job := range r.Jobs {
		if job.Started == Never {
			continue
		}
		swing, wide, demand := r.spanOf(&job, kinds)
		add := func(at time.Duration, sign float64) {
			l := &loads[r.rowAt(at)]
			l.steady += sign * swing * swing
			l.starting += sign * wide * wide
			l.demand += sign * demand
		}
		add(job.Started, 1)
		add(r.until(job)+Interval, -1)
		if job.Started > 0 {
			loads[r.rowAt(job.Started)].starts = true
		}
	}
	for i := 1; i < len(loads); i++ {
		loads[i].steady += loads[i-1].steady
		loads[i].starting += loads[i-1].starting
		loads[i].demand += loads[i-1].demand
	}
	return loads
}

// window returns the swing in the minute from a row on, its U, and the deepest
// fall in what its jobs ask for.
func (r *Run) window(first int, loads []load) (swing, unit, fall float64) {
	low, high, top := math.Inf(1), 0.0, load{demand: math.Inf(-1)}
	for i := first; i < first+windowRows; i++ {
		low, high = min(low, r.Power[i].DrawW), max(high, r.Power[i].DrawW)
		l := &loads[i]
		top = load{max(top.steady, l.steady), max(top.starting, l.starting), max(top.demand, l.demand), top.starts || l.starts}
		fall = max(fall, top.demand-l.demand)
	}
	if top.starts {
		top.steady = top.starting
	}
	return high - low, site.Unit(top.steady), fall
}

// Swing returns the highest minus the lowest mean draw of the rows between two instants.
func (r *Run) Swing(from, to time.Duration) float64 {
	var draws []float64
	for _, row := range r.Power[r.rowAt(from):r.rowAt(to)] {
		draws = append(draws, row.DrawW)
	}
	return slices.Max(draws) - slices.Min(draws)
}

func (r *Run) judgeSwing(s *Summary) Promise {
	p, loads, allowances := Promise{Name: "swing"}, r.loads(), r.allowances()
	var worst, worstBeyond time.Duration
	beyond := 0.0 // the greatest swing that is left after the allowances for faults
	for first := r.settledRow(); first+windowRows <= len(r.Power); first++ {
		allowed := 0.0
		for _, a := range allowances {
			if a.from < startOf(first+windowRows) && startOf(first) < a.to {
				allowed += a.watts
			}
		}
		swing, unit, fall := r.window(first, loads)
		if s.SwingWithFaultsW = max(s.SwingWithFaultsW, swing); math.IsInf(allowed, 1) {
			continue
		}
		if swing-allowed > beyond {
			beyond, worstBeyond = swing-allowed, startOf(first)
		}
		s.WindowsJudged++
		s.SwingW, s.UnitW = max(s.SwingW, swing), max(s.UnitW, unit)
		// Where no job swings there is no U to measure by.
		if units := (swing - fall - allowed) / unit; unit > 1 && units > s.SwingUnits {
			s.SwingUnits, worst = units, startOf(first)
		}
	}
	if limit := r.Scenario.Site.SwingW; limit > 0 {
		p.Evidence = fmt.Sprintf("%v in the worst minute; after allowances, %v of the %v set", watts(s.SwingW), watts(beyond), watts(limit))
		if beyond >= limit {
			p.breach("%v in the minute from %.1f s, where the operator set %v", watts(beyond), worstBeyond.Seconds(), watts(limit))
		}
	} else {
		p.Evidence = fmt.Sprintf("%v in the worst minute; after allowances, %.2f U of the %d U promised", watts(s.SwingW), s.SwingUnits, site.SwingUnits)
		if s.SwingUnits >= site.SwingUnits {
			p.breach("%.2f U in the minute from %.1f s; %v in the worst minute", s.SwingUnits, worst.Seconds(), watts(s.SwingW))
		}
	}
	if s.WindowsJudged == 0 {
		p.Evidence = "no whole minute to judge"
	}
	return p
}
