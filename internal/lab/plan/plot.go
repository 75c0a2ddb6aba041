package plan

import (
	"fmt"

	"splay/internal/lab/chart"
	"splay/internal/lab/compare"
)

var colours = map[Kind]string{
	Nameplate: compare.Colours["uncapped"], Equal: compare.Colours["static"], Tuned: compare.Colours["fixed"], Splay: compare.Colours["splay"],
	Own: "#d55e00", TunedRated: "#e69f00", SplayRated: "#cc79a7",
}

// SVG plots the jobs' speed and the site's total work against its accelerators, with a line for each option in each case.
func (p *Plan) SVG() []byte {
	speed := chart.Panel{YLabel: "jobs' mean speed, %"}
	work := chart.Panel{XLabel: "accelerators", YLabel: "total work, % of nameplate's"}
	rated := float64(p.Option(Nameplate).Most)
	fewest, most := rated, rated
	for _, option := range p.Options {
		for i, o := range option.Outcomes {
			speeds := chart.Series{Colour: colours[option.Kind], Style: chart.Marked}
			if i > 0 && len(o.Curve) > 1 {
				speeds.Style = chart.Dashed
			}
			works := speeds
			if i == 0 {
				speeds.Name = option.Name
			}
			for _, point := range o.Curve {
				size := float64(point.Accelerators)
				speeds.Points = append(speeds.Points, chart.Point{X: size, Y: 100 * point.Speed})
				works.Points = append(works.Points, chart.Point{X: size, Y: 100 * point.Speed * size / rated})
				fewest, most = min(fewest, size), max(most, size)
			}
			speed.Series, work.Series = append(speed.Series, speeds), append(work.Series, works)
		}
	}
	wanted := 100 * (1 - p.Slowdown)
	speed.Series = append(speed.Series, chart.Series{
		Name: "wanted", Colour: "#222222", Style: chart.Dashed, Points: []chart.Point{{X: fewest, Y: wanted}, {X: most, Y: wanted}},
	})
	title := fmt.Sprintf("What fits under %s (simulated)", watts(p.CapW))
	if cases := p.Options[0].Outcomes; len(cases) > 1 {
		title += fmt.Sprintf("; the %s case is dashed", cases[1].Case)
	}
	return chart.SVG(title, 340, speed, work)
}
