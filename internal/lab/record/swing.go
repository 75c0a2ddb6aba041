package record

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
	"splay/internal/power/level"
)

const (
	windowRows = int(time.Minute / Interval)
	// noticed is how long after its acknowledgement a queued job can be expected to take the place of one that ends.
	noticed = time.Second
)

// load is what the jobs of a row add up to.
type load struct {
	squares float64 // Σ s² of those that run
	demand  float64 // Σ accelerators × (compute − idle)
	held    float64 // the most that their limits can cost above the floors
	waiting float64 // the demand of those that are queued, if ballast can hold their place
	spans   float64 // Σ (accelerators × (peak − floor))² of those that run
}

// size is a job's s, its parts of load.demand and load.held, and its way from floor to peak.
type size struct{ swing, demand, held, span float64 }

// sizeOf returns sums over the cards that a job last ran on.
func (r *Run) sizeOf(job *Job, kinds []scenario.Kind) (s size) {
	group, left := job.Group, job.Group.Accelerators
	for i, kind := range slices.Backward(kinds) {
		cards := int(job.Cards[i])
		if i == 0 {
			cards = left
		}
		left -= cards
		n, scale, device := float64(cards), r.Scenario.Scale(&kind), &kind.Accelerator
		s.swing += n * scale * group.SwingW() / float64(group.Accelerators)
		s.demand += n * (scale*group.ComputeW - device.IdleW)
		s.held += n * (device.PeakW - device.FloorW) * (1 + device.Overshoot)
		s.span += n * (device.PeakW - device.FloorW)
	}
	return s
}

func (r *Run) loads() []load {
	kinds, ballast := r.Scenario.AllKinds(), r.Scenario.HasBallast()
	loads := make([]load, len(r.Power)+1)
	for _, job := range r.Jobs {
		s, left := r.sizeOf(&job, kinds), r.until(job)
		if job.Started != Never {
			add := func(at time.Duration, sign float64) {
				l := &loads[r.rowAt(at)]
				l.squares += sign * s.swing * s.swing
				l.demand += sign * s.demand
				l.held += sign * s.held
				l.spans += sign * s.span * s.span
			}
			add(job.Started, 1)
			add(left+Interval, -1)
			left = job.Started
		}
		if ballast && job.Acked != Never && job.Acked+noticed < left {
			loads[r.rowAt(job.Acked+noticed)].waiting += s.demand
			loads[r.rowAt(left)].waiting -= s.demand
		}
	}
	for i := 1; i < len(loads); i++ {
		l, before := &loads[i], loads[i-1]
		*l = load{
			squares: l.squares + before.squares, demand: l.demand + before.demand, held: l.held + before.held,
			waiting: l.waiting + before.waiting, spans: l.spans + before.spans,
		}
	}
	return loads
}

// lastBudgets returns, by row, the last full budget: the highest 3 U since a minute before ballast began to burn with no
// minute's break. The jobs count as swinging by at least what sensors can tell. It is 0 where no job has swung in that time,
// and on a site that has no ballast or a budget of its own.
func (r *Run) lastBudgets(loads []load) []float64 {
	budgets := make([]float64, len(r.Power))
	if !r.Scenario.HasBallast() || r.Scenario.Site.SwingW > 0 {
		return budgets
	}
	own := make([]float64, len(r.Power))
	burnt := -windowRows // the last row with ballast
	for i, row := range r.Power {
		if l := &loads[i]; l.squares >= 1 {
			own[i] = level.Budget(0, max(l.squares, level.NoiseSwing*level.NoiseSwing*l.spans))
		}
		if i-burnt < windowRows {
			budgets[i] = max(budgets[i-1], own[i])
		} else {
			budgets[i] = slices.Max(own[max(i-windowRows, 0) : i+1])
		}
		if row.BallastW > 0 {
			burnt = i
		}
	}
	return budgets
}

// A minute is one window of the swing. Its U is the highest in it.
type minute struct {
	from        time.Duration
	swing, unit float64
	// lastBudget is the highest last full budget in it. It bounds the fall that leaves no job that swings.
	lastBudget float64
	allowed    [excuses]float64
}

// minuteFrom measures the window that begins with a row.
func (r *Run) minuteFrom(first int, loads []load, lastBudgets []float64, allowances []allowance) minute {
	m := minute{from: startOf(first), lastBudget: slices.Max(lastBudgets[first : first+windowRows])}
	low, high, squares, demand := math.Inf(1), 0.0, 0.0, 0.0
	for i := first; i < first+windowRows; i++ {
		low, high = min(low, r.Power[i].DrawW), max(high, r.Power[i].DrawW)
		l := &loads[i]
		squares, demand = max(squares, l.squares), max(demand, l.demand)
		if l.squares < 1 { // no scheduler can keep a U of 0
			m.allowed[endedJobs] = max(m.allowed[endedJobs], demand-l.demand-l.waiting)
		}
	}
	m.swing, m.unit = high-low, site.Unit(squares)
	if r.Scenario.Site.SwingW > 0 {
		m.allowed[endedJobs] = 0
	}
	// Where ballast can hold that fall, it is excused only as far as the last full budget. A minute with no U has that as its bound.
	if m.lastBudget > 0 && m.swings() {
		m.allowed[endedJobs] = min(m.allowed[endedJobs], m.lastBudget)
	} else if m.lastBudget > 0 {
		m.allowed[endedJobs] = 0
	}
	lowCap, highCap := math.Inf(1), 0.0
	var counted []allowance
	for _, a := range allowances {
		switch {
		case a.from >= startOf(first+windowRows) || m.from >= a.to:
		case a.why == lostLeases: // the draw of nodes that lapse in turn does not add up
			m.allowed[a.why] = max(m.allowed[a.why], a.watts)
		case a.why == changedCap: // nor do steps of the cap over the same watts
			lowCap, highCap = min(lowCap, a.lowCap), max(highCap, a.lowCap+a.watts)
			m.allowed[a.why] = min(m.allowed[a.why]+a.watts, highCap-lowCap)
		case !slices.ContainsFunc(counted, func(c allowance) bool { return c.why == a.why && c.of == a.of }):
			m.allowed[a.why], counted = m.allowed[a.why]+a.watts, append(counted, a)
		}
	}
	return m
}

// swings reports whether any job swings in the minute. If none does, there is no U to measure by.
func (m *minute) swings() bool { return m.unit > 1 }

// left returns the swing that the allowances do not cover.
func (m *minute) left() float64 {
	left := m.swing
	for _, allowed := range m.allowed {
		left -= allowed
	}
	return max(left, 0)
}

// describe gives the minute's whole swing, and names each allowance that it has.
func (m *minute) describe(inUnits bool) string {
	text := watts(m.swing).String()
	if inUnits && m.swings() {
		text += fmt.Sprintf(" or %.2f U", m.swing/m.unit)
	}
	text += fmt.Sprintf(" in the minute from %.1f s", m.from.Seconds())
	var named []string
	for why, allowed := range m.allowed {
		if math.IsInf(allowed, 1) {
			return text + ", which is not judged because every node lost its lease"
		} else if allowed >= 1 {
			named = append(named, fmt.Sprintf("%v for %s", watts(allowed), excuseNames[why]))
		}
	}
	if len(named) > 0 {
		text += ", with an allowance of " + strings.Join(named, " and ")
	}
	return text
}

// against spells the swing that the allowances leave of the minute, and the bound that it is judged by.
func (m *minute) against(limit float64) (left, bound string) {
	switch {
	case limit > 0:
		return watts(m.left()).String(), "the operator set " + watts(limit).String()
	case !m.swings() && m.lastBudget > 0:
		return watts(m.left()).String(), "no job swings and the last full budget was " + watts(m.lastBudget).String()
	default:
		return fmt.Sprintf("%.2f U", m.left()/max(m.unit, 1)), fmt.Sprintf("%d U is promised", site.SwingUnits)
	}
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
	p, loads, limit := Promise{Name: "swing"}, r.loads(), r.Scenario.Site.SwingW
	allowances, lastBudgets := r.allowances(loads), r.lastBudgets(loads)
	// widest is the worst minute as it was, and worst is the worst after allowances. Their parts are of their bounds.
	var widest, worst minute
	widestPart, worstPart := -1.0, 0.0
	for first := r.settledRow(); first+windowRows <= len(r.Power); first++ {
		m := r.minuteFrom(first, loads, lastBudgets, allowances)
		s.SwingW, s.UnitW = max(s.SwingW, m.swing), max(s.UnitW, m.unit)
		if !math.IsInf(m.allowed[lostLeases], 1) {
			s.WindowsJudged++
		}
		bound := cmp.Or(limit, m.lastBudget)
		if m.swings() {
			s.SwingUnits, s.RawSwingUnits = max(s.SwingUnits, m.left()/m.unit), max(s.RawSwingUnits, m.swing/m.unit)
			bound = cmp.Or(limit, site.SwingUnits*m.unit)
		}
		if bound > 0 && m.swing/bound > widestPart {
			widest, widestPart = m, m.swing/bound
		}
		if bound > 0 && m.left()/bound > worstPart {
			worst, worstPart = m, m.left()/bound
		}
	}
	left, bound := worst.against(limit)
	switch {
	case r.settledRow()+windowRows > len(r.Power):
		s.SwingW = r.Swing(startOf(r.settledRow()), startOf(len(r.Power)))
		p.Evidence = fmt.Sprintf("%v, and no whole minute to judge", watts(s.SwingW))
	case widestPart < 0:
		p.Evidence = fmt.Sprintf("%v in the worst minute, and no U to measure by, since no job swings", watts(s.SwingW))
	case widestPart > worstPart:
		p.Evidence = fmt.Sprintf("%s; after allowances at most %s, where %s", widest.describe(limit == 0), left, bound)
	default:
		p.Evidence = fmt.Sprintf("%s, where %s", widest.describe(limit == 0), bound)
	}
	s.SwingWithFaultsW = s.SwingW
	p.Excused = widestPart >= 1 && worstPart < 1
	if worstPart >= 1 {
		text := worst.describe(limit == 0)
		if worst.left() < worst.swing {
			text += "; that leaves " + left
		}
		p.breach("%s, where %s", text, bound)
	}
	return p
}
