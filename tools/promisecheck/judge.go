package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"splay/internal/base/mono"
)

// verdict is what one check found.
type verdict struct {
	evidence string // how much it had to go on
	untested bool   // that was nothing
	broken   []string
}

func (v *verdict) breach(format string, args ...any) {
	v.broken = append(v.broken, fmt.Sprintf(format, args...))
}

// saw says what was judged. The check counts as untested if the first figure is 0.
func (v *verdict) saw(format string, first int, more ...any) {
	v.evidence, v.untested = fmt.Sprintf(format, append([]any{first}, more...)...), first == 0
}

// A check judges a record against one promise.
type check struct {
	name  string
	judge func(*record, *verdict)
}

// checks apply to every scene, and are named by the promise that each belongs to.
var checks = []check{
	{"1 cap", checkCaps},
	{"1 wiring", checkWiring},
	{"1 lease", checkLeases},
	{"1 lapses", checkLapses},
	{"1 draw", checkDraw},
	{"1 floor", checkFloors},
	{"2 kept", checkKept},
	{"2 ran", checkRan},
	{"3 budget", checkBudget},
	{"3 majority", checkOutages},
	{"5 jobs", checkJobHistories},
	{"5 offsets", checkOffsetHistories},
	{"5 caps", checkCapHistory},
	{"5 grants", checkGrantReads},
	{"5 marks", checkMarks},
	{"processes", checkProcesses},
}

// checks returns all that apply to the record's scene.
func (r *record) checks() []check { return slices.Concat(checks, sceneNamed(r.Scene).checks) }

func checkProcesses(r *record, v *verdict) {
	v.broken = r.Troubles
	v.saw("%d faults, and no other end of a process that the check started", len(r.Faults))
}

// report prints each verdict and some measures, and returns whether no promise was broken.
func report(w io.Writer, r *record) bool {
	const shown = 5
	held := true
	for _, check := range r.checks() {
		var v verdict
		check.judge(r, &v)
		word := "held"
		if len(v.broken) > 0 {
			word, held = "BROKEN", false
		} else if v.untested {
			word = "untested"
		}
		fmt.Fprintf(w, "%-10s  %-8s  %s\n", check.name, word, v.evidence)
		for _, breach := range v.broken[:min(shown, len(v.broken))] {
			fmt.Fprintln(w, "   ", breach)
		}
		if len(v.broken) > shown {
			starved := strings.Count(strings.Join(v.broken[shown:], "\n"), starvedWords)
			fmt.Fprintf(w, "    and %d more, %d of them on saturated processors\n", len(v.broken)-shown, starved)
		}
	}
	faults := map[string]int{}
	for i, f := range r.Faults {
		// A blow that hits several nodes has a row for each.
		if i == 0 || r.Faults[i-1].What != f.What || !r.Faults[i-1].overlaps(f.span) {
			faults[f.What]++
		}
	}
	fmt.Fprintln(w, "Faults known to the check:")
	for _, what := range slices.Sorted(maps.Keys(faults)) {
		fmt.Fprintf(w, "    %d × %s\n", faults[what], what)
	}
	var saturated time.Duration
	for _, s := range r.Saturated {
		saturated += s.length()
	}
	fmt.Fprintln(w, "The processors were saturated for", saturated.Round(time.Second))
	fmt.Fprintln(w, "The longest wait between acknowledgements, outside outages:", r.longestSilence())
	return held
}

func (s span) String() string {
	return fmt.Sprintf("%.4f–%.4f s", s.From.Seconds(), s.Until.Seconds())
}

// excused reports whether a span touches an outage, or a fault of the node.
func (r *record) excused(s span, node int) bool {
	return slices.ContainsFunc(r.Faults, func(f fault) bool {
		return (f.Outage || f.Node == node && node != noNode) && s.overlaps(f.span)
	})
}

// checkLapses requires that no node is without the lease that it once had, unless there is an outage,
// the node itself is at fault, or the whole machine stood still.
func checkLapses(r *record, v *verdict) {
	if !r.OutagesKnown {
		v.saw("%d leases, since --outages has not said when there was no majority", 0)
		return
	}
	if r.GridW > 0 {
		v.saw("%d leases, since standing nodes hold none by choice", 0)
		return
	}
	leases := 0
	for node, holds := range r.Holds {
		var leased instant // until
		for _, h := range holds {
			if h.Until <= h.From {
				continue
			}
			gap := span{leased, h.From}
			if leased > r.Load.From && leased < h.From && !r.excused(gap, node) && !r.Freezes.Explain(mono.Time(leased)) {
				v.breach("node %d had no lease during %v%s", node, gap, r.starved(gap))
			}
			leased, leases = h.Until, leases+1
		}
	}
	v.saw("%d leases; this machine stood still %d times", leases, len(r.Freezes))
}

// longestSilence returns the longest span in which no submission was acknowledged.
func (r *record) longestSilence() (longest span) {
	var acks []instant
	for _, s := range r.Submissions {
		if ack := s.Submit.ack(); ack.within(r.Load) {
			acks = append(acks, ack.Until)
		}
	}
	slices.Sort(acks)
	for i := 1; i < len(acks); i++ {
		if gap := (span{acks[i-1], acks[i]}); gap.length() > longest.length() && !r.excused(gap, noNode) {
			longest = gap
		}
	}
	return longest
}

func (s span) length() time.Duration { return s.Until - s.From }
