package record

import (
	"time"

	"splay/internal/base/site"
)

// feeder is one feeder's draw and grants, each with the instant up to which it
// has been entered in excessJ.
type feeder struct {
	drawW          float64
	granted        site.Watts
	drawn, charged time.Duration
	excessJ        []float64 // by row: the energy drawn, less that granted
}

// enterDraw brings a feeder's draw up to an instant.
func (m *Meter) enterDraw(f *feeder, to time.Duration) {
	for row, seconds := range m.spans(f.drawn, to) {
		f.excessJ[row] += f.drawW * seconds
		if r := &m.rows[row]; f.drawW > r.FeederPeakW {
			r.FeederPeakW = f.drawW
		}
	}
	f.drawn = to
}

// enterGrants brings a feeder's grants up to an instant.
func (m *Meter) enterGrants(f *feeder, to time.Duration) {
	for row, seconds := range m.spans(f.charged, to) {
		f.excessJ[row] -= float64(f.granted) * seconds
	}
	f.charged = to
}

// finishFeeders fills in the debts: debt = max(0, debt + drawn − granted), taken
// at the end of each row.
func (m *Meter) finishFeeders() {
	for i := range m.feeders {
		f, debt := &m.feeders[i], 0.0
		m.enterDraw(f, m.end)
		m.enterGrants(f, m.end)
		for row, excess := range f.excessJ {
			debt = max(0, debt+excess)
			m.rows[row].FeederDebtJ = max(m.rows[row].FeederDebtJ, debt)
		}
	}
}
