package record

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"splay/internal/lab/agenda"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

const (
	leaseLength   = 500 * time.Millisecond
	cutWithin     = 2 * time.Second  // a lowered cap is in force this soon after the order,
	cutAfterFault = 5 * time.Second  // or this soon after a fault that was in its way
	relapse       = 10 * time.Second // how long after a fault nodes may still be without a lease
	mostSpread    = 1.5
	// A network with a longer one-way trip may cost leases at any time, and one with more loss when a controller fails.
	soundLoss, soundDelayMS = 0.001, 25
	// rounding is the part by which sums of draws, and drifting clocks, may be off.
	rounding = 1e-6
)

// stretch is the time that an event lasts.
type stretch struct{ from, to time.Duration }

func stretchOf(e *scenario.Event) stretch {
	from := scenario.Seconds(e.AtS)
	switch {
	case e.Do == scenario.Lock || e.Do == scenario.ResetLimits:
		return stretch{from, from}
	case e.ForS == 0:
		return stretch{from, agenda.Never}
	default:
		return stretch{from, from + scenario.Seconds(e.ForS)}
	}
}

func (s stretch) touches(other stretch) bool { return s.from <= other.to && other.from <= s.to }

// events yields the scenario's events with the time that each lasts.
func (r *Run) events(yield func(*scenario.Event, stretch) bool) {
	for i := range r.Scenario.Events {
		if e := &r.Scenario.Events[i]; !yield(e, stretchOf(e)) {
			return
		}
	}
}

// nodesHit returns how many nodes an event is aimed at.
func (r *Run) nodesHit(e *scenario.Event) int {
	if e.Target.Kind == scenario.Nodes {
		return e.Target.N
	}
	hit := 0
	for node := 0; e.Target.Kind == scenario.Feeder && node < r.Scenario.Site.Nodes; node++ {
		if int(r.Scenario.Feeder(node)) == e.Target.N {
			hit++
		}
	}
	return hit
}

// downsMajority reports whether an event leaves the nodes no majority of controllers.
func (r *Run) downsMajority(e *scenario.Event) bool {
	return e.Do != scenario.StallDisk && 2*e.Target.ControllerCount() >= r.Scenario.Site.Controllers
}

// hasProcesses is false under the comparison policies, which no kill or partition reaches.
func (r *Run) hasProcesses() bool { return r.Policy == "splay" }

// capOrder is a change of the ordered cap.
type capOrder struct {
	at       time.Duration
	from, to float64
}

func (r *Run) capOrders() []capOrder {
	var orders []capOrder
	ordered := r.Scenario.Site.CapW
	for _, step := range r.Scenario.Steps() {
		if r.Scenario.Events[step.Event].Do != scenario.SetCap {
			continue
		}
		if _, next := r.Scenario.Conditions(step.At); next != ordered {
			orders = append(orders, capOrder{step.At, ordered, next})
			ordered = next
		}
	}
	return orders
}

// Cut is an order of a lower cap. TookS is the time until the operator was told that it was in force, or else until the run ended.
type Cut struct {
	AtS     float64 `json:"at_s"`
	CapW    float64 `json:"cap_w"`
	TookS   float64 `json:"took_s"`
	InForce bool    `json:"in_force"`
}

func (c Cut) String() string {
	outcome := "in force"
	if !c.InForce {
		outcome = "not in force"
	}
	return fmt.Sprintf("to %v at %g s: %s after %.1f s", watts(c.CapW), c.AtS, outcome, c.TookS)
}

func (r *Run) judgeCap(s *Summary) Promise {
	p := Promise{Name: "cap"}
	p.Evidence = fmt.Sprintf("grants reached %.2f%% of the cap, and the draw %.2f%%", 100*s.HighestGrantsShare, 100*s.HighestDrawShare)
	r.everyRow(&p, "grants over the cap", func(_ int, row *Row) bool { return row.GrantedW > row.CapW })
	r.judgeDrawAgainstCaps(&p)
	r.judgeWiring(&p)
	if feederCap := r.Scenario.Site.FeederCapW; feederCap > 0 {
		r.everyRow(&p, "grants over a feeder's cap", func(_ int, row *Row) bool { return float64(row.FeederGrantedW) > feederCap })
	}
	fitted, confirmed := r.allowedCaps(r.dueAfter), r.allowedCaps(r.confirmedBy)
	r.everyRow(&p, "a cap in force above the one ordered", func(i int, row *Row) bool { return float64(row.CapW) > confirmed[i] })
	r.everyRow(&p, "grants over a cut that waits for stalled jobs", func(i int, row *Row) bool {
		return fitted[i] < confirmed[i] && float64(row.GrantedW) > fitted[i]
	})
	for _, order := range r.capOrders() {
		if rows := r.Power[r.rowAt(order.at):]; order.to < order.from {
			took := slices.IndexFunc(rows, func(row Row) bool { return float64(row.CapW) <= order.to })
			cut := Cut{AtS: order.at.Seconds(), CapW: order.to, InForce: took >= 0}
			if !cut.InForce {
				took = len(rows)
			}
			cut.TookS = (startOf(r.rowAt(order.at)+took) - order.at).Seconds()
			s.Cuts = append(s.Cuts, cut)
			s.SlowestCapCutS = max(s.SlowestCapCutS, cut.TookS)
		}
	}
	return p
}

// dueAfter returns when a lower cap must be in force.
func (r *Run) dueAfter(cut capOrder) time.Duration { return r.due(cut.at, cutWithin) }

// confirmedBy returns when the operator must have been told so. The grants wait for no stalled job, but the answer may:
// nothing shows that its accelerators obey their limits until it computes, so they count at their peaks. A stall therefore
// excuses the answer only if the cut has no room for the jobs that stay stalled until that stall's end.
func (r *Run) confirmedBy(cut capOrder) time.Duration {
	wait := stretch{cut.at, r.dueAfter(cut)}
	stalledUntil := map[string]time.Duration{} // by group; a stall of all jobs names none
	for e, when := range r.events {
		if e.Do == scenario.Stall && when.touches(wait) {
			stalledUntil[e.Group] = max(stalledUntil[e.Group], when.to)
		}
	}
	due, kinds := wait.to, r.Scenario.AllKinds()
	for _, end := range stalledUntil {
		most := float64(r.Scenario.Floors())
		for _, job := range r.Jobs {
			runs := job.Started != Never && wait.touches(stretch{job.Started, r.until(job)})
			if runs && max(stalledUntil[""], stalledUntil[job.Group.Name]) >= end {
				most += r.sizeOf(&job, kinds).held
			}
		}
		if most > cut.to {
			due = max(due, end+cutWithin)
		}
	}
	return due
}

// allowedCaps returns, by row, the highest cap that may be in force, if due gives the time for each cut.
func (r *Run) allowedCaps(due func(cut capOrder) time.Duration) []float64 {
	allowed := slices.Repeat([]float64{r.Scenario.Site.CapW}, len(r.Power))
	for _, order := range r.capOrders() {
		first := r.rowAt(order.at)
		if order.to < order.from {
			first = r.rowAt(due(order) + Interval)
		}
		for i := first; i < len(allowed); i++ {
			allowed[i] = order.to
		}
	}
	return allowed
}

// due returns when an order must be in force, if that takes so long with no fault in its way.
func (r *Run) due(ordered, takes time.Duration) time.Duration {
	due := ordered + takes
	for e, when := range r.events {
		if (e.Target.Kind != "" || e.Do == scenario.SetNetwork) && when.touches(stretch{ordered, ordered + takes}) {
			due = max(due, when.to+cutAfterFault)
		}
	}
	return due
}

func (r *Run) judgeLeases(s *Summary) Promise {
	p := Promise{Name: "lease"}
	for _, row := range r.Power {
		s.MostLapsedNodes = max(s.MostLapsedNodes, row.LapsedNodes)
	}
	p.Evidence = fmt.Sprintf("the longest grant was for %v; at most %d nodes had lapsed",
		r.LongestGrant.Round(100*time.Microsecond), s.MostLapsedNodes)
	if r.LongestGrant.Seconds() > leaseLength.Seconds()*(1+rounding) {
		p.breach("a grant was good for %v", r.LongestGrant)
	}
	r.judgeDrawAgainstGrants(&p, s)
	explained := r.lapsesExplained()
	r.everyRow(&p, "nodes without a lease and no fault to explain it", func(i int, row *Row) bool {
		return row.LapsedNodes > 0 && !explained[i] && row.LapsedNodes > r.nodesLost(stretch{startOf(i) - relapse, startOf(i + 1)})
	})
	// A standing node has no lease to keep, and counts as lapsed once it has gone unanswered for long enough.
	cutOff, longCutOff := make([]int, len(r.Power)), make([]int, len(r.Power))
	for e, when := range r.events {
		if !r.hasProcesses() || e.Do != scenario.Isolate && e.Do != scenario.Kill && e.Do != scenario.Pause {
			continue
		}
		nodes := r.nodesHit(e)
		if r.downsMajority(e) {
			nodes = r.Scenario.Site.Nodes
		}
		for i := r.rowAt(when.from + leaseLength + Interval); i < r.rowAt(when.to); i++ {
			cutOff[i] = max(cutOff[i], nodes)
		}
		for i := r.rowAt(when.from + leaseLength + Interval + lease.StandsFor); i < r.rowAt(when.to); i++ {
			longCutOff[i] = max(longCutOff[i], nodes)
		}
	}
	r.everyRow(&p, "nodes that were cut off kept their leases", func(i int, row *Row) bool {
		unserved := row.LapsedNodes + row.AbsentNodes
		return unserved+row.StandingNodes < cutOff[i] || unserved < longCutOff[i]
	})
	return p
}

// lapsesExplained returns, by row, whether a fault may have cost leases. That of
// one controller may not.
func (r *Run) lapsesExplained() []bool {
	explained, faults := make([]bool, len(r.Power)), r.pathFaults()
	for e, when := range r.events {
		if e.Target.HitsNodes() {
			faults = append(faults, when)
		}
	}
	for _, fault := range faults {
		for i := r.rowAt(max(0, fault.from-1)); i < r.rowAt(fault.to+relapse+Interval); i++ {
			explained[i] = true
		}
	}
	return explained
}

func (r *Run) judgeJobs(s *Summary) Promise {
	p := Promise{Name: "jobs"}
	cancelled, mayFail := map[string]bool{}, false
	for e, when := range r.events {
		cancelled[e.Group] = cancelled[e.Group] || e.Do == scenario.Cancel
		mayFail = mayFail || e.Do == scenario.PowerOff
		if r.hasProcesses() && r.downsMajority(e) {
			// A start that was decided before the fault may take a moment to reach its nodes.
			r.noJob(&p, "started with no majority of controllers", func(j Job) bool {
				return j.Started > when.from+time.Second && j.Started < when.to
			})
		}
	}
	r.noJob(&p, "lost after being acknowledged", func(j Job) bool { return j.Acked != Never && (j.State == Lost || j.State == Unanswered) })
	r.noJob(&p, "ran twice", func(j Job) bool { return j.Doubled })
	r.noJob(&p, "refused though they fit", func(j Job) bool { return j.State == Refused && r.fitsSite(&j) })
	r.noJob(&p, "ended without cause", func(j Job) bool {
		return j.State == Cancelled && !cancelled[j.Group.Name] || j.State == Failed && !mayFail && !r.mayHaveFailed(j.Group)
	})
	if r.idleWithQueue() {
		p.breach("jobs were left waiting on an idle site")
	}
	r.judgeStandstills(&p)
	r.judgeAttempts(&p, s)
	used, fewest, allowed := 0, 0, 0.0
	for _, job := range r.Jobs {
		if job.Started != Never {
			used, fewest, allowed = used+job.Nodes, fewest+r.fewest(job.Group), allowed+r.mostNodes(job.Group)
		}
	}
	if s.Spread = float64(used) / float64(max(fewest, 1)); float64(used) > allowed {
		p.breach("spread over %d nodes where %d would do", used, fewest)
	}
	var counts []string
	for _, state := range []State{Running, Queued, Done, Failed, Cancelled, Refused, Unanswered, Lost} {
		if s.Jobs[state] > 0 {
			counts = append(counts, fmt.Sprint(s.Jobs[state], " ", state))
		}
	}
	p.Evidence = strings.Join(counts, ", ")
	return p
}
