package plant

import (
	"cmp"
	"math/rand/v2"
	"time"

	"splay/internal/scenario"
	"splay/internal/site"
)

// model is how a kind of node really behaves: what the operator believes of it,
// corrected by the scenario's actual.
type model struct {
	site.Hardware
	scenario.Actual
	kind         int     // as in scenario.KindOf
	scale        float64 // as in scenario.Scale
	baseW, idleW float64
	floorW       float64 // the node's floor allocation
	obeys        float64 // what a card draws for each watt of its limit

	actuationMS         scenario.Range
	raiseExtra, settle  time.Duration
	lag, hold, flagLate time.Duration
	memory              time.Duration // how far back a sensor looks
}

func newModel(s *scenario.Scenario, index int, kind *scenario.Kind) *model {
	believed, actual, hardware := &kind.Accelerator, &kind.Actual, s.HardwareOfKind(kind)
	m := &model{
		Hardware: hardware, Actual: *actual, kind: index, scale: s.Scale(kind),
		baseW: kind.NodeBaseW, idleW: believed.IdleW, floorW: float64(hardware.NodeFloor()),
		obeys:       1 + *cmp.Or(actual.Overshoot, &believed.Overshoot),
		actuationMS: *cmp.Or(actual.ActuationMS, &scenario.Range{Low: believed.ActuationMS, High: believed.ActuationMS}),
		raiseExtra:  scenario.Millis(actual.RaiseExtraMS), settle: scenario.Millis(actual.SettleMS),
		lag:  scenario.Millis(*cmp.Or(actual.SensorLagMS, &believed.SensorLagMS)),
		hold: scenario.Millis(actual.SensorHoldMS), flagLate: scenario.Millis(actual.FlagLateMS),
	}
	m.memory = m.lag + m.hold + max(m.SensorAverage, m.flagLate)
	return m
}

// factor draws from 1 ± spread.
func factor(spread float64, random *rand.Rand) float64 { return 1 + spread*(2*random.Float64()-1) }

// delay draws from a range of milliseconds.
func delay(ms scenario.Range, random *rand.Rand) time.Duration {
	if ms.Low == ms.High {
		return scenario.Millis(ms.Low)
	}
	return scenario.Millis(ms.Draw(random))
}
