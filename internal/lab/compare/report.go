package compare

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"splay/internal/base/site"
	"splay/internal/lab/record"
)

// Report is what a comparison or a sweep found.
type Report struct {
	Results []Result
	Swept   bool
	// Physical and Granted are the highest [roofline.Bounds] of any seed. A sweep has none.
	Physical, Granted float64
}

// Print writes the report as a table.
func (r *Report) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	lag := func(cell string) string {
		if r.Swept {
			return cell + "\t"
		}
		return ""
	}
	fmt.Fprintln(table, "POLICY\t"+lag("LAG")+"GOODPUT\tROOFLINE\tSLOWEST JOB\tSWING\tIN U\tBALLAST\tPEAK DRAW\tOVER CAP\tPROMISES BROKEN")
	for _, x := range r.Results {
		roofline, slowest, units := "-", "-", "-"
		if x.Roofline > 0 {
			roofline = fmt.Sprintf("%.4f", x.Roofline)
		}
		if x.SlowestJob > 0 {
			slowest = fmt.Sprintf("%.3f", x.SlowestJob)
		}
		if x.UnitW > 0 {
			units = fmt.Sprintf("%.2f", x.RawSwingUnits)
		}
		fmt.Fprintf(table, "%s\t%s%.4f\t%s\t%s\t%v\t%s\t%.2f%%\t%.1f%%\t%.1f%%\t%s\n", x.Policy, lag(fmt.Sprint(x.LagS, " s")), x.Goodput, roofline, slowest,
			site.Watts(x.SwingW), units, 100*x.BallastShare, 100*x.PeakShare, 100*x.OverShare, cmp.Or(strings.Join(x.Broken, ", "), "none"))
	}
	if slices.ContainsFunc(r.Results, func(x Result) bool { return x.OverShare == 0 && slices.Contains(x.Broken, "cap") }) {
		fmt.Fprintln(table, "limits that add up to more than the cap break its promise, even if the draw stays under")
	}
	for _, x := range r.Results {
		if x.KeptGoodput < x.Goodput && !r.Swept {
			fmt.Fprintf(table, "%s: faults undid work, which leaves a kept goodput of %.4f\n", x.Policy, x.KeptGoodput)
		}
	}
	if i := slices.IndexFunc(r.Results, func(x Result) bool { return x.FixedLimit > 0 }); i >= 0 && !r.Swept {
		fmt.Fprintf(table, "fixed: the highest limit for all cards that kept the draw within bounds was %v, which only hindsight can tell\n", r.Results[i].FixedLimit)
	}
	if !r.Swept {
		fmt.Fprintf(table, "bounds on goodput: %.4f with the mean draw at the cap, %.4f for any scheme of grants\n", r.Physical, r.Granted)
	}
	return table.Flush()
}

func (r *Report) write(dir string) error {
	table := [][]string{{
		"policy", "lag_s", "goodput", "slowest_job_speed", "swing_w", "swing_units", "peak_draw_share", "time_over_cap_share", "broken",
		"roofline", "raw_swing_units", "ballast_share", "kept_goodput",
	}}
	for _, x := range r.Results {
		if !r.Swept {
			x.LagS = math.NaN()
		}
		row := []string{x.Policy}
		for _, value := range []float64{x.LagS, x.Goodput, cmp.Or(x.SlowestJob, math.NaN()), math.Round(x.SwingW), x.SwingUnits, x.PeakShare, x.OverShare} {
			row = append(row, record.Number(value, 5))
		}
		row = append(row, strings.Join(x.Broken, " "))
		for _, value := range []float64{cmp.Or(x.Roofline, math.NaN()), x.RawSwingUnits, x.BallastShare, x.KeptGoodput} {
			row = append(row, record.Number(value, 5))
		}
		table = append(table, row)
	}
	return record.WriteCSV(filepath.Join(dir, "results.csv"), table)
}

// Colours are those of the policies in every plot. They can be told apart with the common kinds of colour blindness.
var Colours = map[string]string{
	"splay": "#0072b2", "uncapped": "#777777", "static": "#009e73", "reactive": "#d55e00", "banded": "#cc79a7", "averaged": "#e69f00",
	"fixed": "#56b4e9",
}

const boundColour = "#222222"

// unitFor returns the unit in which a site's watts are plotted.
func unitFor(capW float64) (name string, watts float64) {
	if capW >= 5e6 {
		return "MW", 1e6
	}
	return "kW", 1e3
}
