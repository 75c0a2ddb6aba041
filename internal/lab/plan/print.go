package plan

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"splay/internal/base/site"
)

// Print writes the plan for a person. Where the cases differ, a column gives their range or else the worst.
func (p *Plan) Print(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "What fits under %v if jobs may lose %.4g%% of their speed (simulated):\n\n", site.Watts(p.CapW), 100*p.Slowdown)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "OPTION\tACCELERATORS\tGAIN\tSPEED\tSLOWEST JOB\tHIGHEST DRAW\tSWING\tBALLAST\tCAP GUARANTEED")
	for _, option := range p.Options {
		fmt.Fprintln(table, strings.Join(p.row(option), "\t"))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(&text, "\n%s\n\nAssumed:\n", strings.Join(p.Findings, "\n"))
	for _, sentence := range p.Assumed {
		fmt.Fprintln(&text, "-", sentence)
	}
	_, err := io.WriteString(w, text.String())
	return err
}

func (p *Plan) row(option *Option) []string {
	if option.Most == 0 {
		return []string{option.Name, "none", "-", "-", "-", "-", "-", "-", "-"}
	}
	speed, slowest, guaranteed := 1.0, 1.0, true
	var draw, ballast, swingW float64
	swing := "unknown"
	for _, o := range option.Outcomes {
		if o.Accelerators == 0 {
			continue
		}
		speed, slowest, guaranteed = min(speed, o.Speed), min(slowest, o.SlowestJob), guaranteed && o.Guaranteed
		draw, ballast = max(draw, o.HighestDraw), max(ballast, o.Ballast)
		if o.SwingW != nil {
			swingW = max(swingW, *o.SwingW)
			swing = watts(significant(swingW))
		}
	}
	name := option.Name
	lowest, highest := option.span(func(o *Outcome) float64 { return float64(o.Limit) })
	if highest > 0 {
		name += " (" + between(lowest, highest, watts) + ")"
	}
	least, most := gain(option, p.Option(Nameplate))
	return []string{
		name, option.accelerators(), between(least, most, signedPercent), percent(speed), percent(slowest),
		percent(draw), swing, percent(ballast), guarantee(option.Kind, guaranteed),
	}
}

func guarantee(kind Kind, guaranteed bool) string {
	switch {
	case guaranteed && kind == SplayRated:
		return "yes, within the rating"
	case guaranteed:
		return "yes"
	case kind == Nameplate:
		return "if no card overshoots"
	default:
		return "no"
	}
}

func (o *Option) accelerators() string { return between(float64(o.Fewest), float64(o.Most), count) }

// between spells a range, or one figure if its ends read alike.
func between(low, high float64, spell func(float64) string) string {
	if spell(low) == spell(high) {
		return spell(low)
	}
	return spell(low) + " to " + spell(high)
}

// significant keeps the first three digits of a whole number.
func significant(x float64) float64 {
	step := 1.0
	for x >= 1000*step {
		step *= 10
	}
	return float64(round(x/step)) * step
}

func count(n float64) string         { return message.NewPrinter(language.English).Sprint(int(n)) }
func watts(w float64) string         { return site.Watts(w).String() }
func percent(x float64) string       { return fmt.Sprintf("%.1f%%", 100*x) }
func signedPercent(x float64) string { return fmt.Sprintf("%+d%%", round(100*x)) }
