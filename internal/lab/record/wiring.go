package record

import (
	"fmt"
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// This file meters and judges a scenario's levels of limits and its sources. It shares no arithmetic with the product.

const sourceColumn = "source_draw_share"

func levelColumn(level *scenario.Level) string { return level.Name + "_granted_share" }

// levelMeter follows the grants beneath each limit of one level.
type levelMeter struct {
	*scenario.Level
	granted []site.Watts // by limit
	raised  []int        // the limits whose grants rose at this instant
	highest []site.Watts // by row
}

func newLevelMeters(s *scenario.Scenario, rows int) (meters []levelMeter) {
	for i := range s.Site.Wiring {
		level := &s.Site.Wiring[i]
		m := levelMeter{Level: level, granted: make([]site.Watts, (s.Site.Nodes+level.Nodes-1)/level.Nodes), highest: make([]site.Watts, rows)}
		for node := range s.Site.Nodes {
			hardware := s.HardwareOf(node)
			m.granted[node/level.Nodes] += hardware.NodeFloor()
		}
		meters = append(meters, m)
	}
	return meters
}

func (m *levelMeter) step(step *Step) {
	limit := step.Node / m.Nodes
	m.granted[limit] += step.Watts
	if step.Watts > 0 {
		m.raised = append(m.raised, limit)
	}
}

// leave counts the grants of an instant, which last until another.
func (m *levelMeter) leave(from, to time.Duration) {
	for _, limit := range m.raised {
		m.highest[from/Interval] = max(m.highest[from/Interval], m.granted[limit])
	}
	m.raised = m.raised[:0]
	for row := rowsBefore(from); row < rowsBefore(to); row++ {
		m.highest[row] = slices.Max(m.granted)
	}
}

// sourceMeter follows the draw on each source.
type sourceMeter struct {
	scenario *scenario.Scenario
	pairs    [][2]int
	drawW    []float64 // by pair
	lost     []bool
	changes  []time.Duration // when lost is yet to change
	highest  []float64       // by row
}

func newSourceMeter(s *scenario.Scenario, rows int) *sourceMeter {
	if s.Site.Sources == nil {
		return nil
	}
	pairs := s.Site.Sources.Pairs()
	m := &sourceMeter{scenario: s, pairs: pairs, drawW: make([]float64, len(pairs)), lost: make([]bool, s.Site.Sources.Count), highest: make([]float64, rows)}
	for _, step := range s.Steps() {
		if s.Events[step.Event].Do == scenario.LoseSource {
			m.changes = append(m.changes, step.At)
		}
	}
	return m
}

// pass counts a stretch in which no node's draw changes.
func (m *sourceMeter) pass(from, to time.Duration) {
	for len(m.changes) > 0 && m.changes[0] < to {
		at := m.changes[0]
		m.enter(from, at)
		for source := range m.lost {
			m.lost[source] = m.scenario.Lost(source, at)
		}
		from, m.changes = at, m.changes[1:]
	}
	m.enter(from, to)
}

func (m *sourceMeter) enter(from, to time.Duration) {
	var carried [scenario.MaxSources]float64
	for i, pair := range m.pairs {
		for side, source := range pair {
			switch {
			case m.lost[source]:
			case m.lost[pair[1-side]]:
				carried[source] += m.drawW[i]
			default:
				carried[source] += m.drawW[i] / 2
			}
		}
	}
	for row := int(from / Interval); from < to && row < rowsBefore(to); row++ {
		m.highest[row] = max(m.highest[row], slices.Max(carried[:]))
	}
}

// addWiring adds the columns of the levels and the sources to a run.
func (m *Meter) addWiring(run *Run) {
	for _, level := range m.levels {
		column := run.Column(levelColumn(level.Level))
		for row, watts := range level.highest {
			column[row] = shareOf(float64(watts), level.HardW)
		}
	}
	if m.sources != nil {
		column := run.Column(sourceColumn)
		for row, watts := range m.sources.highest {
			column[row] = shareOf(watts, m.scenario.Site.Sources.HardW)
		}
	}
}

// shareOf rounds up to the four decimals of an extra column, so that no excess is hidden.
func shareOf(watts, hard float64) float64 { return math.Ceil(watts*(1-rounding/10)/hard*1e4) / 1e4 }

// judgeWiring holds the grants to every level's limits, and the draw to every source's.
func (r *Run) judgeWiring(p *Promise) {
	for _, level := range r.Scenario.Site.Wiring {
		shares := r.Column(levelColumn(&level))
		p.Evidence += fmt.Sprintf("; grants reached %.2f%% of a %s's limit", 100*slices.Max(shares), level.Name)
		r.everyRow(p, "grants over a "+level.Name+"'s limit", func(i int, _ *Row) bool { return shares[i] > 1 })
	}
	sources := r.Scenario.Site.Sources
	if sources == nil {
		return
	}
	shares, excused, overload := r.Column(sourceColumn), r.excuses(false), sources.Overload.Rating()
	p.Evidence += fmt.Sprintf("; the draw reached %.2f%% of a source's limit", 100*slices.Max(shares))
	r.everyRow(p, "draw over what a source may carry", func(i int, _ *Row) bool {
		most := 1.0
		for e, when := range r.events {
			if e.Do == scenario.LoseSource && when.from < startOf(i+1) && startOf(i) < when.from+overload.Duration {
				most = max(overload.Ratio, 1)
			}
		}
		return exceeds(shares[i]-excused[i]/sources.HardW, most)
	})
}
