package main

import (
	"cmp"
	"fmt"

	"splay/internal/lab/scenario"
)

// A field is one way in which cards really behave.
type field struct {
	name string // in a scenario's "actual"
	// values are tried with the stated bounds raised to stay true, and beyond with them left alone.
	values, beyond []float64
	set            func(a *scenario.Actual, value float64)
}

// The longest write, actuation and settling bring rough's cards to the 350 ms that a lease has room for.
var fields = []field{
	{"overshoot", []float64{0.15}, []float64{0.25}, func(a *scenario.Actual, v float64) { a.Overshoot = &v }},
	{"sensor_lag_ms", []float64{300, 1000}, []float64{1000}, func(a *scenario.Actual, v float64) { a.SensorLagMS = &v }},
	{"sensor_hold_ms", []float64{300, 1000}, nil, func(a *scenario.Actual, v float64) { a.SensorHoldMS = v }},
	{"sensor_bias", []float64{0.1}, []float64{0.25}, func(a *scenario.Actual, v float64) { a.SensorBias = v }},
	{"sensor_offset", []float64{-0.1, 0.1}, []float64{-0.2, 0.2}, func(a *scenario.Actual, v float64) { a.SensorOffset = v }},
	{"flag_late_ms", []float64{1000}, nil, func(a *scenario.Actual, v float64) { a.FlagLateMS = v }},
	{"flag_missed", []float64{0.6, 1}, nil, func(a *scenario.Actual, v float64) { a.FlagMissed = v }},
	{"flag_false", []float64{0.1, 0.5}, nil, func(a *scenario.Actual, v float64) { a.FlagFalse = v }},
	{"write_ms", []float64{25}, []float64{60}, func(a *scenario.Actual, v float64) { a.WriteMS = scenario.Range{Low: v / 2, High: v} }},
	{"actuation_ms", []float64{210}, []float64{800}, func(a *scenario.Actual, v float64) { a.ActuationMS = &scenario.Range{Low: v / 2, High: v} }},
	{"raise_extra_ms", []float64{400, 1000}, nil, func(a *scenario.Actual, v float64) { a.RaiseExtraMS = v }},
	{"settle_ms", []float64{180}, []float64{1000}, func(a *scenario.Actual, v float64) { a.SettleMS = v }},
	{"card_spread", []float64{0.1, 0.2}, nil, func(a *scenario.Actual, v float64) { a.CardSpread = v }},
}

// A change gives one field a value on every kind of card. The zero change leaves them as they are.
type change struct {
	*field
	value  float64
	stated bool // the operator's bounds allow for it
}

func allChanges() []change {
	changes := []change{{stated: true}}
	var beyond []change
	for i := range fields {
		for _, value := range fields[i].values {
			changes = append(changes, change{&fields[i], value, true})
		}
		for _, value := range fields[i].beyond {
			beyond = append(beyond, change{&fields[i], value, false})
		}
	}
	return append(changes, beyond...)
}

func (c change) String() string {
	switch {
	case c.field == nil:
		return "none"
	case c.stated:
		return fmt.Sprintf("`%s` %g", c.name, c.value)
	default:
		return fmt.Sprintf("`%s` %g, not stated", c.name, c.value)
	}
}

// apply returns a changed copy of a scenario, with the given rating.
func (c change) apply(s *scenario.Scenario, rating *scenario.Surge) *scenario.Scenario {
	changed, kinds := *s, s.AllKinds()
	for i := 0; c.field != nil && i < len(kinds); i++ {
		k := &kinds[i]
		// A field that is left out follows its bound, and must not when that is raised.
		a, stated := &k.Actual, k.Accelerator
		a.Overshoot, a.SensorLagMS = cmp.Or(a.Overshoot, &stated.Overshoot), cmp.Or(a.SensorLagMS, &stated.SensorLagMS)
		a.ActuationMS = cmp.Or(a.ActuationMS, &scenario.Range{Low: stated.ActuationMS, High: stated.ActuationMS})
		if c.set(a, c.value); c.stated {
			raiseBounds(&k.Accelerator, a, s.Site.AcceleratorsPerNode)
		}
	}
	changed.Accelerator, changed.Actual, changed.Kinds = kinds[0].Accelerator, kinds[0].Actual, kinds[1:]
	changed.Site.Surge = rating
	return &changed
}

// raiseBounds makes what the operator states true of a node with so many cards.
func raiseBounds(stated *scenario.Accelerator, a *scenario.Actual, cards int) {
	const commonBias = 0.05 // a card's own bias up to this needs no stating
	stated.Overshoot = max(stated.Overshoot, *a.Overshoot)
	stated.ActuationMS = max(stated.ActuationMS, float64(cards)*a.WriteMS.High+a.ActuationMS.High+a.SettleMS)
	stated.SensorLagMS = max(stated.SensorLagMS, *a.SensorLagMS+a.SensorHoldMS/2)
	stated.SensorError = max(stated.SensorError, a.SensorOffset, -a.SensorOffset, a.SensorBias-commonBias)
}
