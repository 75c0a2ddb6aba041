package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"splay/internal/base/site"
	"splay/internal/lab/chart"
	"splay/internal/lab/scenario"
)

// Lag is one of the lags that a sweep can vary.
type Lag struct {
	Name  string
	Label string
	Usual []float64 // the values tried unless others are given, in seconds
	set   func(s *scenario.Scenario, ms float64)
}

// Lags lists them.
var Lags = []Lag{
	{"telemetry", "telemetry lag", []float64{0, 0.2, 0.4, 0.6, 0.8, 1, 1.2, 1.5, 2, 2.5, 3, 3.5, 4, 4.5, 5, 5.5, 6}, func(s *scenario.Scenario, ms float64) {
		s.Network.TelemetryLagMS = ms
		s.Events = slices.DeleteFunc(slices.Clone(s.Events), func(e scenario.Event) bool { return e.Do == scenario.SetTelemetryLag })
	}},
	{"sensor", "sensor lag", []float64{0, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3}, ofCards(func(k *scenario.Kind, _ int, ms float64) {
		k.Accelerator.SensorLagMS, k.Actual.SensorLagMS = ms, nil
	})},
	{"network", "one-way network delay", []float64{0.0005, 0.005, 0.01, 0.02, 0.04, 0.06, 0.08, 0.1}, func(s *scenario.Scenario, ms float64) { s.Network.DelayMS = ms }},
	{"actuation", "actuation time", []float64{0, 0.025, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3}, ofCards(func(k *scenario.Kind, _ int, ms float64) {
		k.Accelerator.ActuationMS = ms
		k.Actual.ActuationMS, k.Actual.WriteMS, k.Actual.RaiseExtraMS, k.Actual.SettleMS = nil, scenario.Range{}, 0, 0
	})},
	{"write", "time for which a write blocks", []float64{0, 0.002, 0.005, 0.01, 0.015, 0.02}, ofCards(func(k *scenario.Kind, cards int, ms float64) {
		// The stated time to lower a whole node follows, so that it stays as true as it was.
		stated := &k.Accelerator.ActuationMS
		k.Actual.ActuationMS = cmp.Or(k.Actual.ActuationMS, &scenario.Range{Low: *stated, High: *stated})
		*stated, k.Actual.WriteMS = max(0, *stated+float64(cards)*(ms-k.Actual.WriteMS.High)), scenario.Range{Low: ms, High: ms}
	})},
	{"refresh", "time between a sensor's updates", []float64{0, 0.05, 0.1, 0.25, 0.5, 1}, ofCards(func(k *scenario.Kind, _ int, ms float64) { k.Actual.SensorHoldMS = ms })},
	{"flag", "lag of the throttle flag", []float64{0, 0.1, 0.25, 0.5, 1, 2}, ofCards(func(k *scenario.Kind, _ int, ms float64) { k.Actual.FlagLateMS = ms })},
}

// ofCards returns what sets a lag on every kind of accelerator, given how many a node has.
func ofCards(set func(k *scenario.Kind, cards int, ms float64)) func(*scenario.Scenario, float64) {
	return func(s *scenario.Scenario, ms float64) {
		kinds := s.AllKinds()
		for i := range kinds {
			set(&kinds[i], s.Site.AcceleratorsPerNode, ms)
		}
		s.Accelerator, s.Actual, s.Kinds = kinds[0].Accelerator, kinds[0].Actual, kinds[1:]
	}
}

// Sweep runs a scenario under each policy at each value of a lag, in seconds. It
// writes each run's records, results.csv and sweep.svg.
func (b *Batch) Sweep(ctx context.Context, s *scenario.Scenario, lag *Lag, values []float64) (*Report, error) {
	var groups [][]*trial
	for _, policy := range b.Policies {
		for _, value := range values {
			lagged := *s
			lag.set(&lagged, 1000*value)
			groups = append(groups, b.trials(&lagged, policy, filepath.Join(policy, fmt.Sprint("lag-", value))))
		}
	}
	if err := b.run(ctx, slices.Concat(groups...)); err != nil {
		return nil, err
	}
	report := &Report{Swept: true}
	for i, trials := range groups {
		result := worstOf(trials)
		result.LagS = values[i%len(values)]
		report.Results = append(report.Results, result)
	}

	unit, watts := unitFor(s.Site.CapW)
	swing := chart.Panel{Title: "swing in the worst minute", YLabel: unit, Include: []float64{0}}
	goodput := chart.Panel{Title: "goodput", XLabel: lag.Label + ", seconds"}
	promise := chart.Series{Name: "the promise", Colour: boundColour, Style: chart.Dashed}
	for results := range slices.Chunk(report.Results, len(values)) {
		series := func(y func(*Result) float64) chart.Series {
			line := chart.Series{Name: results[0].Policy, Colour: Colours[results[0].Policy], Style: chart.Marked}
			for i := range results {
				line.Points = append(line.Points, chart.Point{X: results[i].LagS, Y: y(&results[i])})
			}
			return line
		}
		swing.Series = append(swing.Series, series(func(r *Result) float64 { return r.SwingW / watts }))
		goodput.Series = append(goodput.Series, series(func(r *Result) float64 { return r.Goodput }))
		promise.Points = series(func(r *Result) float64 { return cmp.Or(s.Site.SwingW, site.SwingUnits*r.UnitW) / watts }).Points
	}
	swing.Series = append(swing.Series, promise)
	return report, errors.Join(report.write(b.Dir), b.plot("sweep.svg", s, "against "+lag.Label, 280, swing, goodput))
}
