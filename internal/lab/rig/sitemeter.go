package rig

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"splay/internal/lab/scenario"
)

// SiteMeter is the simulated site's own meter.
type SiteMeter struct {
	// Every is the time between its readings.
	Every time.Duration

	scenario *scenario.Scenario
	draw     func(at time.Duration) float64
	random   *rand.Rand
	last     float64
}

// NewSiteMeter returns the meter of a scenario that has one. draw gives the nodes' true draw at a past instant.
func NewSiteMeter(s *scenario.Scenario, draw func(at time.Duration) float64) *SiteMeter {
	return &SiteMeter{Every: scenario.Seconds(cmp.Or(s.Site.Meter.EveryS, 1)), scenario: s, draw: draw, random: s.Rand("site meter", 0)}
}

// Read returns what the meter reports now, or false if it reports nothing.
func (m *SiteMeter) Read(now time.Duration) (watts float64, reported bool) {
	described := m.scenario.Site.Meter
	at := now - scenario.Millis(described.LagMS)
	otherW, _ := m.scenario.Metered(at)
	switch _, fault := m.scenario.Metered(now); {
	case fault == scenario.Silent || at <= 0:
		return 0, false
	case fault == scenario.Nonsense: // a dead input, kilowatts for watts, half of the phases, and an unsigned −1
		return []float64{0, m.last / 1000, m.last / 2, math.MaxUint32}[m.random.IntN(4)], true
	case fault != scenario.Frozen:
		m.last = max((m.draw(at)+otherW)*(1+described.Noise*m.random.NormFloat64()), 0)
	}
	return m.last, true
}
