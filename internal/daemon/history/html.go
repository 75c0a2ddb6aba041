package history

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

const (
	// plotsEach is how many curtailments are plotted, and as many meters, and as many feeders and named limits.
	plotsEach = 3
	// shownRows is how many rows of a table are shown before the reader asks for the rest.
	shownRows = 30
)

//go:embed report.html
var pageText string

var pageTemplate = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("report").Funcs(template.FuncMap{
		"watts": watts, "span": span, "date": date, "outcome": Outcome, "order": Order, "summary": Summary,
		"extreme": Extreme, "findingRow": findingRow, "stretchRow": stretchRow,
		"findings": fold[*pb.Finding], "stretches": fold[*pb.Stretch],
	}).Parse(pageText))
})

func watts(w float64) string               { return site.Watts(w).String() }
func span(s float64) string                { return pb.Duration(s).Round(100 * time.Millisecond).String() }
func date(t *timestamppb.Timestamp) string { return t.AsTime().Format("2006-01-02 15:04:05.0") }

// tableRow returns a row, with a heading if it is given one. The template would take most of a page's time over 20,000 of them.
func tableRow(heading, class string, cells ...string) template.HTML {
	var row strings.Builder
	row.WriteString(`<tr class="` + template.HTMLEscapeString(class) + `">`)
	if heading != "" {
		row.WriteString(`<th scope="row">` + template.HTMLEscapeString(heading))
	}
	for _, cell := range cells {
		row.WriteString("<td>" + template.HTMLEscapeString(cell))
	}
	return template.HTML(row.String())
}

// Extreme says in words a finding's worst or highest watts, which may be only a bound.
func Extreme(f *pb.Finding, w float64) string {
	switch {
	case f.GetTo() == nil:
		return ""
	case f.GetWorstAt() == nil:
		return "at most " + watts(w)
	}
	return watts(w)
}

func findingRow(f *pb.Finding) template.HTML {
	outcome, limit := Outcome(f.GetCompliance()), "none"
	if f.GetTo() == nil {
		return tableRow(f.GetTitle(), outcome, outcome)
	}
	when := ""
	if f.GetWorstAt() != nil {
		when = date(f.GetWorstAt())
	}
	if f.GetLimitW() > 0 {
		limit = watts(f.GetLimitW())
	}
	return tableRow(f.GetTitle(), outcome, outcome, Extreme(f, f.GetWorstW()), limit, when, Extreme(f, f.GetHighW()), span(f.GetOverS()), span(f.GetUnprovenS()), span(f.GetMeasuredS()))
}

func stretchRow(s *pb.Stretch) template.HTML {
	cells := []string{date(s.GetFrom()), date(s.GetTo()), span(s.GetLastedS())}
	if s.GetLimitW() > 0 || s.GetSilentNodes() > 0 {
		cells = append(cells, fmt.Sprint(s.GetSilentNodes()), watts(s.GetUnheardW()))
	}
	if s.GetLimitW() == 0 && s.GetSeries() == Site {
		return tableRow("", "", cells...)
	} else if s.GetLimitW() == 0 {
		return tableRow(Title(s.GetSeries()), "", cells...)
	}
	return tableRow(Title(s.GetSeries()), "", slices.Insert(cells, 0, watts(s.GetWorstW()), watts(s.GetLimitW()))...)
}

// folded is a table's rows.
type folded[T any] struct{ Shown, Rest []T }

func fold[T any](rows []T) folded[T] {
	shown := min(len(rows), shownRows)
	return folded[T]{rows[:shown], rows[shown:]}
}

// isAlert reports whether a finding is of a level that the operator set only to be warned by. splay does not enforce one.
func isAlert(f *pb.Finding) bool { return strings.HasPrefix(f.GetSeries(), alertPrefix) }

// Summary returns the sentences with which a report begins.
func Summary(report *pb.GridReport) []string {
	counts, met := map[pb.Compliance]int{}, 0
	for _, finding := range report.GetFindings() {
		if !isAlert(finding) {
			counts[finding.GetCompliance()]++
		}
	}
	for _, c := range report.GetCurtailments() {
		if c.GetFinding().GetCompliance() == pb.Compliance_COMPLIANCE_KEPT {
			met++
		}
	}
	lasted := func(stretches []*pb.Stretch) (sum time.Duration) {
		for _, s := range stretches {
			sum += pb.Duration(s.GetLastedS())
		}
		return sum.Round(100 * time.Millisecond)
	}
	lines := []string{fmt.Sprintf("Limits: %d exceeded, %d unproven, and %d kept wherever they were measured.",
		counts[pb.Compliance_COMPLIANCE_EXCEEDED], counts[pb.Compliance_COMPLIANCE_UNPROVEN], counts[pb.Compliance_COMPLIANCE_KEPT])}
	if n := len(report.GetCurtailments()); n > 0 {
		lines = append(lines, fmt.Sprintf("Curtailments: %d of %d shown to be kept.", met, n))
	}
	if len(report.GetGaps()) > 0 {
		lines = append(lines, fmt.Sprintf("Nothing is known of %v of the period's %v.", lasted(report.GetGaps()), lengthOf(report).Round(100*time.Millisecond)))
	} else {
		lines = append(lines, "The site's draw was recorded throughout.")
	}
	if len(report.GetPartlyHeard()) > 0 {
		lines = append(lines, fmt.Sprintf("Some nodes or accelerators were silent for %v, and their draw is in no figure.", lasted(report.GetPartlyHeard())))
	}
	if len(report.GetOverlaps()) > 0 {
		lines = append(lines, fmt.Sprintf("%v was recorded twice, so the site's clock may have been set back.", lasted(report.GetOverlaps())))
	}
	if len(report.GetMeterGaps()) > 0 {
		lines = append(lines, fmt.Sprintf("The meters have gaps of %v in all.", lasted(report.GetMeterGaps())))
	}
	lines = append(lines, storeSummary(report.GetStore())...)
	if slices.ContainsFunc(report.GetFindings(), func(f *pb.Finding) bool { return reachesOutside(f, report) }) {
		lines = append(lines, "Some limits are kept only by whole minutes or longer, so their lows, means and highs may be from just outside the period. Their outcomes are of the period alone.")
	}
	if stale := staleness(report); stale != "" {
		lines = slices.Insert(lines, 0, stale)
	}
	return lines
}

// reachesOutside reports whether a finding has readings from outside the period. A meter's first may stand for a long time before it.
func reachesOutside(f *pb.Finding, report *pb.GridReport) bool {
	from, to := report.GetFrom().AsTime(), report.GetTo().AsTime()
	early := classOf(f.GetSeries()) != meterClass && from.Sub(f.GetFrom().AsTime()) > slowPatience.duration()
	return f.GetTo() != nil && (early || f.GetWorstAt() == nil || f.GetTo().AsTime().After(to))
}

// staleness returns the warning of a stale report. It is a part of the report, since that is passed on.
func staleness(report *pb.GridReport) string {
	if report.GetStaleReason() == "" {
		return ""
	}
	return "This report is stale, and may lack excursions that were recorded: " + report.GetStaleReason() + "."
}

// HTML returns a report as one page, with plots from the store.
func (r *Reader) HTML(report *pb.GridReport) (string, error) {
	page := struct {
		*pb.GridReport
		Plots []plot
	}{GridReport: report}
	for _, p := range plotted(report) {
		series, err := r.series(Query{Series: p.GetSeries(), From: site.Time(p.Left.AsTime().UnixNano()), To: site.Time(p.Right.AsTime().UnixNano())})
		if err != nil {
			return "", err
		}
		if len(series.GetPoints()) > 0 {
			p.draw(report, series)
			page.Plots = append(page.Plots, p)
		}
	}
	out := &document{yield: r.yield}
	err := pageTemplate().Execute(out, page)
	return out.text.String(), err
}

// plotted chooses all of the site's findings, the worst of the others, and the worst curtailments, each while it held.
func plotted(report *pb.GridReport) (plots []plot) {
	var counts [classes]int
	for _, finding := range report.GetFindings() {
		if c := classOf(finding.GetSeries()); c == siteClass || counts[c] < plotsEach {
			plots = append(plots, plot{Finding: finding, Left: report.GetFrom(), Right: report.GetTo()})
			counts[c]++
		}
	}
	worst := slices.SortedStableFunc(slices.Values(report.GetCurtailments()), func(a, b *pb.CurtailmentOutcome) int {
		return cmp.Compare(b.GetFinding().GetHighW()/b.GetTargetW(), a.GetFinding().GetHighW()/a.GetTargetW())
	})
	for _, c := range worst[:min(len(worst), plotsEach)] {
		from := millis(max(c.GetBy().AsTime().UnixMilli(), report.GetFrom().AsTime().UnixMilli()))
		plots = append(plots, plot{Finding: c.GetFinding(), Left: from.stamp(), Right: (from + millisOf(pb.Duration(c.GetDueS())) + 1).stamp()})
	}
	return plots
}
