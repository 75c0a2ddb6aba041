package record

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/lab/scenario"
)

// rewiredWithin is how soon a change of the wiring is in force. It may have to wait for a recount that has just begun.
const rewiredWithin = 2 * cutWithin

// Wired is the record of the named limits.
type Wired struct {
	Tiers []Tier // from the top
	// Kept has, for each of [scenario.Scenario.Rewirings] that came to it, when the operator was told that it was in force.
	Kept []time.Duration
}

// Tier is the worst of one level's limits, by row.
type Tier struct {
	Name string
	// Granted is the grants as a part of the cap. OverW is how far the draw passes the cap,
	// or its rating, and Debt is the energy drawn over the cap as a part of what the rating allows.
	Granted, OverW, Debt []float64
}

// limits follows the grants and the draw beneath each named limit. From an order until it is in force, a
// limit is held to the highest of its caps in that time, over the nodes that were beneath it throughout.
type limits struct {
	scenario  *scenario.Scenario
	rewirings []scenario.Rewiring
	sample    []int // a node of each circuit
	tiers     []Tier
	grants    sums
	draws     sums
	debts     []debt // by limit

	mu   sync.Mutex
	kept []time.Duration
}

type debt struct {
	part float64
	at   time.Duration
}

// sums adds up grants or draws by limit.
type sums struct {
	circuits []float64
	at       time.Duration
	risen    []int // at that instant

	// The rest holds while the rewirings from first to last are in doubt.
	first, last int
	limits      []wiring.Limit // each with its highest cap as Hard
	paths       [][]int        // by circuit
	watts       []float64
}

func newLimits(s *scenario.Scenario, rows int) *limits {
	l := &limits{scenario: s, rewirings: s.Rewirings(), sample: make([]int, s.Circuits()), kept: []time.Duration{0}}
	l.grants, l.draws = sums{circuits: make([]float64, s.Circuits())}, sums{circuits: make([]float64, s.Circuits())}
	for node := range s.Site.Nodes {
		hardware := s.HardwareOf(node)
		l.grants.circuits[s.Circuit(node)] += float64(hardware.NodeFloor())
		l.sample[s.Circuit(node)] = node
	}
	tiers, _ := s.Tiers()
	for _, tier := range tiers {
		l.tiers = append(l.tiers, Tier{tier.Name, make([]float64, rows), make([]float64, rows), make([]float64, rows)})
	}
	l.rewire(&l.grants)
	l.rewire(&l.draws)
	l.debts = make([]debt, len(l.draws.limits))
	return l
}

// Rewired records that the next of the operator's changes of the wiring is in force from an instant. Any goroutine may call it.
func (m *Meter) Rewired(at time.Duration) {
	m.limits.mu.Lock()
	defer m.limits.mu.Unlock()
	m.limits.kept = append(m.limits.kept, at)
}

// rewire works out the caps and the members of the limits anew.
func (l *limits) rewire(s *sums) {
	s.paths = make([][]int, len(s.circuits))
	for n := s.first; n <= s.last; n++ {
		x, _ := wiring.NewIndex(new(l.scenario.Tree(l.rewirings[n].Moved, scenario.NodeName))) // the scenario has been checked
		if n == s.first {
			s.limits = slices.Clone(x.Limits)
		}
		for i, limit := range x.Limits {
			if ordered := l.rewirings[n].Caps[limit.Name]; ordered != 0 {
				limit.Hard = ordered
			}
			if n == s.first || limit.Hard > s.limits[i].Hard {
				s.limits[i].Hard = limit.Hard
			}
		}
		for circuit, node := range l.sample {
			path := slices.Collect(x.Up(x.OfNode(scenario.NodeName(node))))
			if n > s.first {
				path = slices.DeleteFunc(path, func(i int) bool { return !slices.Contains(s.paths[circuit], i) })
			}
			s.paths[circuit] = path
		}
	}
	s.watts = make([]float64, len(s.limits))
	for circuit, path := range s.paths {
		for _, i := range path {
			s.watts[i] += s.circuits[circuit]
		}
	}
	for i := range s.limits {
		s.risen = append(s.risen, i)
	}
}

// moveTo enters an instant's sums only on leaving it, so that the order of simultaneous changes makes no peak.
func (l *limits) moveTo(s *sums, at time.Duration, enter func(tier *Tier, row, limit int)) {
	if at <= s.at {
		return
	}
	leave := func(row int) {
		for _, i := range s.risen {
			tier := &l.tiers[s.limits[i].Depth-1]
			enter(tier, min(row, len(tier.Granted)-1), i)
		}
		s.risen = s.risen[:0]
	}
	leave(int(s.at / Interval))
	s.at = at
	first, last := s.first, s.last
	for s.last+1 < len(l.rewirings) && l.rewirings[s.last+1].At <= at {
		s.last++
	}
	if s.first < s.last {
		l.mu.Lock()
		for s.first < s.last && s.first+1 < len(l.kept) && l.kept[s.first+1] < at {
			s.first++
		}
		l.mu.Unlock()
	}
	if first != s.first || last != s.last {
		l.rewire(s)
		leave(int((at - 1) / Interval))
	}
}

func (s *sums) add(circuit site.FeederID, watts float64) {
	s.circuits[circuit] += watts
	for _, i := range s.paths[circuit] {
		if s.watts[i] += watts; watts > 0 {
			s.risen = append(s.risen, i)
		}
	}
}

func (l *limits) grant(at time.Duration, circuit site.FeederID, watts site.Watts) {
	s := &l.grants
	l.moveTo(s, at, func(tier *Tier, row, i int) {
		tier.Granted[row] = max(tier.Granted[row], s.watts[i]/float64(s.limits[i].Hard))
	})
	s.add(circuit, float64(watts))
}

func (l *limits) draw(at time.Duration, circuit site.FeederID, watts float64) {
	s := &l.draws
	l.moveTo(s, at, func(tier *Tier, row, i int) {
		limit := &s.limits[i]
		tier.OverW[row] = max(tier.OverW[row], s.watts[i]-max(limit.Surge.Ratio, 1)*float64(limit.Hard)*(1+rounding))
	})
	for _, i := range s.paths[circuit] {
		if limit, d := &s.limits[i], &l.debts[i]; limit.Surge.Rated() {
			allowanceJ := (limit.Surge.Ratio - 1) * float64(limit.Hard) * limit.Surge.Duration.Seconds()
			d.part, d.at = max(d.part+(s.watts[i]-float64(limit.Hard))*(at-d.at).Seconds()/allowanceJ, 0), at
			if debts, row := l.tiers[limit.Depth-1].Debt, int(at/Interval); row < len(debts) {
				debts[row] = max(debts[row], d.part)
			}
		}
	}
	s.add(circuit, watts)
}

// finish adds the records to a run's, with a column of power.csv for each level.
func (l *limits) finish(end time.Duration, run *Run) {
	for circuit := range l.sample {
		l.grant(end, site.FeederID(circuit), 0)
		l.draw(end, site.FeederID(circuit), 0)
	}
	run.Wired = Wired{l.tiers, l.kept}
	for _, tier := range l.tiers {
		column := run.Column(tier.Name + "_granted_share")
		for row, part := range tier.Granted {
			if part > 0 {
				column[row] = part
			}
		}
	}
}

// judgeLimits holds every level of the wiring to its caps and ratings.
func (r *Run) judgeLimits(p *Promise) {
	if len(r.Wired.Tiers) == 0 {
		return
	}
	excused := r.excuses(false)
	var reached []string
	for _, tier := range r.Wired.Tiers {
		r.everyRow(p, "grants over the cap of a "+tier.Name, func(i int, _ *Row) bool { return tier.Granted[i] > 1 })
		r.everyRow(p, "draw over what a "+tier.Name+" may carry", func(i int, _ *Row) bool { return tier.OverW[i] > excused[i] })
		r.everyRow(p, "a "+tier.Name+"'s debt over its surge rating", func(i int, _ *Row) bool { return excused[i] == 0 && exceeds(tier.Debt[i], 1) })
		if most := slices.Max(tier.Granted); most >= 0.005 {
			reached = append(reached, fmt.Sprintf("%.2f%% of a %s's", math.Floor(1e4*most)/100, tier.Name))
		}
	}
	p.Evidence += "; grants reached " + strings.Join(reached, ", ")
	var due time.Duration
	for n, rewiring := range r.Scenario.Rewirings() {
		// The operator waits for each to be in force before the next.
		due = r.due(max(rewiring.At, r.Wired.Kept[min(max(n-1, 0), len(r.Wired.Kept)-1)]), rewiredWithin)
		if r.hasProcesses() && due < r.Scenario.Duration() && (n >= len(r.Wired.Kept) || r.Wired.Kept[n] > due) {
			p.breach("the change of the wiring at %v was not in force by %v", rewiring.At, due.Round(Interval))
			return
		}
	}
}
