package plant

import (
	"cmp"
	"math/rand/v2"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// model is how a kind of node really behaves: what the operator believes of it,
// corrected by the scenario's actual.
type model struct {
	site.Hardware
	scenario.Actual
	kind   int     // as in scenario.KindOf
	scale  float64 // as in scenario.Scale
	idleW  float64
	baseW  func(busy, cardsW float64) float64 // as scenario.Kind.TrueBaseW
	floorW float64                            // the node's floor allocation
	obeys  float64                            // what a card draws for each watt of its limit

	writing, acting     delay
	raiseExtra, settle  time.Duration
	lag, hold, flagLate time.Duration
	memory              time.Duration // how far back a sensor looks
}

func newModel(s *scenario.Scenario, index int, kind *scenario.Kind) *model {
	believed, actual, hardware := &kind.Accelerator, &kind.Actual, s.HardwareOfKind(kind)
	m := &model{
		Hardware: hardware, Actual: *actual, kind: index, scale: s.Scale(kind),
		baseW: kind.TrueBaseW, idleW: believed.IdleW, floorW: float64(hardware.NodeFloor()),
		obeys:      1 + *cmp.Or(actual.Overshoot, &believed.Overshoot),
		writing:    newDelay(actual.WriteMS),
		acting:     newDelay(*cmp.Or(actual.ActuationMS, &scenario.Range{Low: believed.ActuationMS, High: believed.ActuationMS})),
		raiseExtra: scenario.Millis(actual.RaiseExtraMS), settle: scenario.Millis(actual.SettleMS),
		lag:  scenario.Millis(*cmp.Or(actual.SensorLagMS, &believed.SensorLagMS)),
		hold: scenario.Millis(actual.SensorHoldMS), flagLate: scenario.Millis(actual.FlagLateMS),
	}
	m.memory = m.lag + m.hold + max(m.SensorAverage, m.flagLate)
	return m
}

// factor draws from 1 ± spread.
func factor(spread float64, random *rand.Rand) float64 { return 1 + spread*(2*random.Float64()-1) }

// delay is a time that is drawn from a range of milliseconds.
type delay struct {
	ms    scenario.Range
	least time.Duration
}

func newDelay(ms scenario.Range) delay { return delay{ms, scenario.Millis(ms.Low)} }

func (d *delay) draw(random *rand.Rand) time.Duration {
	if d.ms.Low == d.ms.High {
		return d.least
	}
	return scenario.Millis(d.ms.Draw(random))
}
