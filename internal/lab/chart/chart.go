// Package chart draws plain line and point charts as SVG.
package chart

import (
	"encoding/xml"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Style is how a series is drawn.
type Style uint8

// The styles.
const (
	Line   Style = iota
	Marked       // a line with a dot at each point
	Dots
	Dashed // for a bound
)

// Point is a point in a panel's own units.
type Point struct{ X, Y float64 }

// Series is one named set of points.
type Series struct {
	Name   string // for the legend; may be empty
	Colour string
	Style  Style
	Points []Point
}

// Panel is one pair of axes.
type Panel struct {
	Title, XLabel, YLabel string
	// Include are values that the vertical axis spans, beside those of the series.
	Include []float64
	Series  []Series
}

const (
	width, heading           = 900, 34
	left, right, top, bottom = 64, 24, 28, 40 // around a panel's plot
)

// SVG draws panels of a height one under another.
func SVG(title string, height int, panels ...Panel) []byte {
	var out strings.Builder
	fmt.Fprintf(&out, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" width="%[1]d" height="%[2]d" font-family="sans-serif" font-size="12" fill="#333">
<title>%[3]s</title><rect width="100%%" height="100%%" fill="#fff"/>
<text x="%[4]d" y="22" font-size="15" font-weight="bold">%[3]s</text>
`, width, heading+height*len(panels), escape(title), left)
	for i := range panels {
		fmt.Fprintf(&out, "<g transform=\"translate(0 %d)\">\n", heading+height*i)
		panels[i].draw(&out, float64(height))
		out.WriteString("</g>\n")
	}
	out.WriteString("</svg>\n")
	return []byte(out.String())
}

func escape(text string) string {
	var out strings.Builder
	_ = xml.EscapeText(&out, []byte(text)) // a Builder takes every write
	return out.String()
}

// axis maps values onto pixels, and has ticks at round numbers.
type axis struct{ low, high, step, from, to float64 }

func newAxis(values []float64, from, to, gap float64) axis {
	low, high := math.Inf(1), math.Inf(-1)
	for _, v := range values {
		low, high = min(low, v), max(high, v)
	}
	switch {
	case low > high:
		low, high = 0, 1
	case high-low < 1e-9*max(1, math.Abs(high)):
		high = low + max(1, math.Abs(low))/100
	}
	least := (high - low) * gap / math.Abs(to-from)
	step := math.Pow(10, math.Floor(math.Log10(least)))
	for _, times := range []float64{1, 2, 5, 10} {
		if step*times >= least {
			step *= times
			break
		}
	}
	return axis{math.Floor(low/step+1e-9) * step, math.Ceil(high/step-1e-9) * step, step, from, to}
}

func (a axis) at(v float64) float64 { return a.from + (a.to-a.from)*(v-a.low)/(a.high-a.low) }

// ticks yields each tick's position and label.
func (a axis) ticks(yield func(float64, string) bool) {
	decimals := max(0, -int(math.Floor(math.Log10(a.step)+1e-9)))
	for v := a.low; v < a.high+a.step/2; v += a.step {
		if !yield(a.at(v), strconv.FormatFloat(v, 'f', decimals, 64)) {
			return
		}
	}
}

func (p *Panel) draw(out *strings.Builder, height float64) {
	xs, ys := []float64{}, append([]float64{}, p.Include...)
	for _, series := range p.Series {
		for _, point := range series.Points {
			xs, ys = append(xs, point.X), append(ys, point.Y)
		}
	}
	x, y := newAxis(xs, left, width-right, 50), newAxis(ys, height-bottom, top, 20)
	text := func(x, y float64, attributes, text string) {
		fmt.Fprintf(out, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, attributes, escape(text))
	}
	for at, label := range y.ticks {
		fmt.Fprintf(out, `<path d="M%d %.1fH%d" stroke="#e4e4e4"/>`, left, at, width-right)
		text(left-6, at+4, `text-anchor="end"`, label)
	}
	for at, label := range x.ticks {
		fmt.Fprintf(out, `<path d="M%.1f %.1fv4" stroke="#999"/>`, at, y.from)
		text(at, y.from+16, `text-anchor="middle"`, label)
	}
	text(left, top-10, `font-weight="bold"`, p.Title)
	text((x.from+x.to)/2, height-8, `text-anchor="middle"`, p.XLabel)
	text(-(y.from+y.to)/2, 16, `text-anchor="middle" transform="rotate(-90)"`, p.YLabel)

	var legend strings.Builder
	for _, series := range p.Series {
		series.draw(out, x, y)
		if series.Name != "" {
			mark := "●"
			if series.Style == Dashed {
				mark = "- -"
			}
			fmt.Fprintf(&legend, `<tspan dx="12" fill="%s">%s %s</tspan>`, series.Colour, mark, escape(series.Name))
		}
	}
	fmt.Fprintf(out, "<text x=\"%d\" y=\"%d\" text-anchor=\"end\">%s</text>\n", width-right, top-10, &legend)
}

func (s *Series) draw(out *strings.Builder, x, y axis) {
	if s.Style != Dots {
		stroke := map[Style]string{Line: `stroke-width="1"`, Marked: `stroke-width="2"`, Dashed: `stroke-dasharray="6 4"`}[s.Style]
		fmt.Fprintf(out, `<polyline fill="none" stroke-linejoin="round" stroke="%s" %s points="`, s.Colour, stroke)
		for _, point := range thin(s.Points) {
			fmt.Fprintf(out, "%.1f,%.1f ", x.at(point.X), y.at(point.Y))
		}
		out.WriteString("\"/>\n")
	}
	if s.Style == Dots || s.Style == Marked {
		for _, point := range s.Points {
			fmt.Fprintf(out, "<circle cx=\"%.1f\" cy=\"%.1f\" r=\"4\" fill=\"%s\"/>\n", x.at(point.X), y.at(point.Y), s.Colour)
		}
	}
}

// thin keeps the lowest and the highest of the points in each column of pixels,
// so that a long line takes little room and loses no peak.
func thin(points []Point) []Point {
	each := len(points)/width + 1
	if each <= 2 {
		return points
	}
	var kept []Point
	for start := 0; start < len(points); start += each {
		low, high := start, start
		for i := start; i < min(start+each, len(points)); i++ {
			if points[i].Y < points[low].Y {
				low = i
			} else if points[i].Y > points[high].Y {
				high = i
			}
		}
		kept = append(kept, points[min(low, high)], points[max(low, high)])
	}
	return kept
}
