package compare

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"splay/internal/lab/chart"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
)

// Compare runs a scenario under each policy. It writes each run's records,
// results.csv, and the plots draw.svg, coherence.svg and tradeoff.svg.
func (b *Batch) Compare(ctx context.Context, s *scenario.Scenario) (*Report, error) {
	var groups [][]*trial
	for _, policy := range b.Policies {
		groups = append(groups, b.trials(s, policy, policy))
	}
	if err := b.run(ctx, slices.Concat(groups...)); err != nil {
		return nil, err
	}
	report := &Report{}
	for _, t := range groups[0] {
		report.Physical, report.Granted = max(report.Physical, t.bounds.Physical), max(report.Granted, t.bounds.Granted)
	}
	var first []*record.Run
	for _, trials := range groups {
		report.Results, first = append(report.Results, worstOf(trials)), append(first, trials[0].run)
	}
	return report, errors.Join(
		report.write(b.Dir),
		b.plot("draw.svg", s, "the site's draw", 170, drawPanels(s, first)...),
		b.plot("coherence.svg", s, "the jobs' true coherence", 170, coherencePanels(first)...),
		b.plot("tradeoff.svg", s, "goodput against swing, a dot for each seed", 420, tradeoffPanel(s, groups, report)),
	)
}

func (b *Batch) plot(name string, s *scenario.Scenario, what string, height int, panels ...chart.Panel) error {
	title := what + " (simulated)"
	if s.Name != "" {
		title = fmt.Sprintf("%.40s: %s", s.Name, title)
	}
	return os.WriteFile(filepath.Join(b.Dir, name), chart.SVG(title, height, panels...), 0o666)
}

func secondsOf(row int) float64 { return float64(row) * record.Interval.Seconds() }

// drawPanels shows each policy's draw after settling, all on one scale.
func drawPanels(s *scenario.Scenario, runs []*record.Run) []chart.Panel {
	unit, watts := unitFor(s.Site.CapW)
	var panels []chart.Panel
	low, high := math.Inf(1), 0.0
	for _, run := range runs {
		draw := chart.Series{Colour: Colours[run.Policy]}
		ceiling := chart.Series{Name: "cap", Colour: boundColour, Style: chart.Dashed}
		rows := run.Settled()
		for i, row := range rows {
			at := secondsOf(len(run.Power) - len(rows) + i)
			draw.Points = append(draw.Points, chart.Point{X: at, Y: row.DrawW / watts})
			if i == 0 || i == len(rows)-1 || rows[i-1].CapW != row.CapW || rows[i+1].CapW != row.CapW {
				ceiling.Points = append(ceiling.Points, chart.Point{X: at, Y: float64(row.CapW) / watts})
			}
			low, high = min(low, row.DrawW/watts), max(high, row.DrawW/watts)
		}
		panels = append(panels, chart.Panel{Title: run.Policy, YLabel: unit, Series: []chart.Series{draw, ceiling}})
	}
	for i := range panels {
		panels[i].Include = []float64{low, high}
	}
	panels[len(panels)-1].XLabel = "seconds"
	return panels
}

func coherencePanels(runs []*record.Run) []chart.Panel {
	var panels []chart.Panel
	for _, run := range runs {
		panel := chart.Panel{Title: run.Policy, YLabel: "R", Include: []float64{0, 1}}
		for _, line := range []struct{ column, name, colour string }{
			{"r_highest", "highest of R1 to R16", "#999999"}, {"r2", "R2", "#e69f00"}, {"r1", "R1", "#0072b2"},
		} {
			series := chart.Series{Name: line.name, Colour: line.colour}
			for i, value := range run.Column(line.column) {
				if !math.IsNaN(value) {
					series.Points = append(series.Points, chart.Point{X: secondsOf(i), Y: value})
				}
			}
			panel.Series = append(panel.Series, series)
		}
		panels = append(panels, panel)
	}
	panels[len(panels)-1].XLabel = "seconds"
	return panels
}

func tradeoffPanel(s *scenario.Scenario, groups [][]*trial, report *Report) chart.Panel {
	unit, watts := unitFor(s.Site.CapW)
	panel := chart.Panel{XLabel: "swing in the worst minute, " + unit + "    (* broke a promise)", YLabel: "goodput"}
	widest := 0.0
	for i, trials := range groups {
		series := chart.Series{Name: trials[0].policy, Colour: Colours[trials[0].policy], Style: chart.Dots}
		if len(report.Results[i].Broken) > 0 {
			series.Name += "*"
		}
		for _, t := range trials {
			series.Points = append(series.Points, chart.Point{X: t.summary.SwingW / watts, Y: t.summary.Goodput})
			widest = max(widest, t.summary.SwingW/watts)
		}
		panel.Series = append(panel.Series, series)
	}
	level := func(name, colour string, goodput float64) chart.Series {
		return chart.Series{Name: name, Colour: colour, Style: chart.Dashed, Points: []chart.Point{{X: 0, Y: goodput}, {X: widest, Y: goodput}}}
	}
	panel.Series = append(panel.Series, level("physical bound", boundColour, report.Physical), level("bound for grants", Colours["splay"], report.Granted))
	return panel
}
