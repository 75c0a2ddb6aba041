package analyze

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"splay/internal/base/site"
)

// Print writes the result for a person. Names from files pass through plain.
func (r *Result) Print(out io.Writer, plain func(string) string) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "LOG\tGPUS\tPERIOD\tDUTY\tSTEADY\tHIGH\tLOW\tSWING\tLONG PAUSE\tJOB")
	for _, j := range r.Jobs {
		rhythm, pause := "none\t-\t-", "-"
		if j.Steady > 0 {
			rhythm = fmt.Sprintf("%.2f s\t%.2f\t%.0f%%", j.Period, j.Duty, 100*j.Steady)
		}
		if j.Every > 0 {
			pause = fmt.Sprintf("%.2f s every %d", j.Pause, j.Every)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%v\t%v\t%v\t%s\t%d\n", plain(j.Source), plain(strings.Join(j.GPUs, ",")),
			rhythm, watts(j.High), watts(j.Low), watts(j.Swing()), pause, j.Number)
	}
	if r.Site != nil {
		r.Site.print(table)
		if r.Coarse {
			fmt.Fprint(table, " The readings are too far apart to be sure of that swing.")
		}
	}
	fmt.Fprintf(table, "\n%s\n", r.verdict())
	for _, note := range r.Notes {
		fmt.Fprintf(table, "Note: %s.\n", plain(note))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(out, text.String())
	return err
}

func (s *Site) print(table io.Writer) {
	if len(s.Cohorts) > 0 {
		fmt.Fprintln(table, "\nCOHORT\tJOBS\tIF LOCKED\tRIPPLE\tR1\tHIGHEST\tCHANCE\tSTATE")
	}
	for _, c := range s.Cohorts {
		state, highest := "within chance", slices.Max(c.Order)
		// Jobs that are in step are so in every harmonic, and the first is the one to name.
		harmonic := 1 + slices.IndexFunc(c.Order, func(order float64) bool { return order > highest-0.01 })
		if c.Locked {
			state = "locked"
		}
		fmt.Fprintf(table, "%.2f s\t%d\t%v\t%v\t%.2f\tR%d %.2f\t%.2f\t%s\n", c.Period, c.Jobs, watts(c.Swing), watts(c.Ripple),
			c.Order[0], harmonic, highest, c.Chance, state)
	}
	if len(s.Lines) > 0 {
		fmt.Fprintln(table, "\nLINE IN THE DRAW\tAMPLITUDE\tCHANCE")
	}
	for _, l := range s.Lines[:min(len(s.Lines), 3)] {
		fmt.Fprintf(table, "%.2f s\t%v\t%v\n", l.Period, watts(l.Amplitude), watts(l.Chance))
	}
	fmt.Fprintf(table, "\nTogether they draw %v on average, and swing by %v in the worst minute", watts(s.Mean), watts(s.Swing))
	if s.Unit > 0 {
		fmt.Fprintf(table, ": %.1f U, with U = %v", s.Swing/s.Unit, watts(s.Unit))
	}
	fmt.Fprint(table, ".")
}

func (r *Result) verdict() string {
	switch {
	case r.rhythmic == 0:
		return fmt.Sprintf("No steady rhythm was found in %.0f s. It takes about five cycles to show, and these readings "+
			"are too far apart for a cycle of under %.2g s.", r.Seconds, r.quickest.Seconds())
	case r.Site == nil:
		return "Coherence is unknown."
	case r.Site.InStep >= 0.05:
		return fmt.Sprintf("IN STEP for %.0f%% of the time. If those are the nodes of one job, that is its nature; if not, they have locked.",
			100*r.Site.InStep)
	case r.rhythmic < leastTelling:
		return fmt.Sprintf("Telling a lock from chance takes %d jobs with a rhythm, and these logs have %d. Add more nodes' logs.", leastTelling, r.rhythmic)
	case r.Site.judged == 0:
		return "Coherence is unknown: no job kept a rhythm in the time that the logs share."
	case r.Site.suspect():
		return "Coherence is unknown: some jobs are close in phase, but those of one period are too few, or too unequal, " +
			"to tell a lock from chance. Add more nodes' logs."
	}
	return "Not in step: the phases are as spread as chance would have them."
}

// suspect reports whether a cohort of some size looks locked, or smaller ones that do ripple by more than all the jobs
// would by chance. The cohorts are those of the worst instant, at which some two or three independent jobs nearly
// always look locked, and a few more are close in one harmonic or another.
func (s *Site) suspect() bool {
	squares := 0.0
	for _, c := range s.Cohorts {
		order := c.Order[min(c.cycles, len(c.Order))-1]
		if c.Jobs >= leastTelling {
			order = slices.Max(c.Order)
		}
		if order < closeOrder {
			continue
		}
		if c.Jobs >= leastSuspect && c.Ripple > s.Unit/2 {
			return true
		}
		squares += c.Ripple * c.Ripple
	}
	return squares > s.Unit*s.Unit
}

func watts(w float64) site.Watts { return site.Watts(math.Round(w)) }
