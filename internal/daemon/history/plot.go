package history

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
)

// A plot has these units. The page stretches it to any width, and sets its labels as text, so that they can be read on a phone.
const plotWidth, plotHeight = 1000, 200

// plot is one series, as the data of SVG paths.
type plot struct {
	*pb.Finding
	StepS               float64
	Left, Right         *timestamppb.Timestamp
	Top, Middle, Bottom float64 // watts
	// Range is from each point's lowest to its highest, and Unheard is what silent nodes may have added.
	Range, Unheard, Limit, Gaps, Excursions string
}

// draw completes a plot that has its finding and its range of time.
func (p *plot) draw(report *pb.GridReport, series *pb.GetHistoryResponse) {
	low, high := math.Inf(1), 0.0
	for _, point := range series.GetPoints() {
		low, high = min(low, point.GetLowW()), max(high, point.GetHighW(), point.GetLimitW())
		if point.GetLimitW() > 0 {
			low = min(low, point.GetLimitW())
		}
	}
	unit := math.Pow(10, math.Floor(math.Log10(max(high-low, high/100, 4)/4)))
	p.Bottom, p.Top = max(math.Floor(low/unit)-1, 0)*unit, (math.Ceil(high/unit)+1)*unit
	p.Middle, p.StepS = (p.Top+p.Bottom)/2, series.GetStepS()

	perSecond := plotWidth / p.Right.AsTime().Sub(p.Left.AsTime()).Seconds()
	x := func(t *timestamppb.Timestamp) float64 { return t.AsTime().Sub(p.Left.AsTime()).Seconds() * perSecond }
	y := func(watts float64) float64 { return plotHeight * max(p.Top-watts, 0) / (p.Top - p.Bottom) }
	// Nothing is too brief or too flat to be seen.
	box := func(path *strings.Builder, left, right, top, bottom float64) {
		fmt.Fprintf(path, "M%.1f %.1fH%.1fV%.1fH%.1[1]fz", left, top, max(right, left+2), max(bottom, top+1.5))
	}
	var ranges, unheard, limit, gaps, excursions strings.Builder
	for _, point := range series.GetPoints() {
		right := x(point.GetAt()) + p.StepS*perSecond
		left := right - max(p.StepS, point.GetMeasuredS())*perSecond // one reading may stand for several steps
		box(&ranges, left, right, y(point.GetHighW()), y(point.GetLowW()))
		if point.GetUnheardW() > 0 {
			box(&unheard, left, right, y(point.GetHighW()+point.GetUnheardW()), y(point.GetHighW()))
		}
		if point.GetLimitW() > 0 {
			fmt.Fprintf(&limit, "M%.1f %.1fH%.1f", left, y(point.GetLimitW()), right)
		}
	}
	lacking := Site
	if listsGaps(p.GetSeries()) {
		lacking = p.GetSeries()
	}
	for _, gap := range slices.Concat(report.GetGaps(), report.GetMeterGaps()) {
		if gap.GetSeries() == lacking {
			box(&gaps, x(gap.GetFrom()), x(gap.GetTo()), 0, plotHeight)
		}
	}
	for _, excursion := range report.GetExcursions() {
		if excursion.GetSeries() == p.GetSeries() {
			box(&excursions, x(excursion.GetFrom()), x(excursion.GetTo()), 0, plotHeight)
		}
	}
	p.Range, p.Unheard, p.Limit, p.Gaps, p.Excursions = ranges.String(), unheard.String(), limit.String(), gaps.String(), excursions.String()
}
