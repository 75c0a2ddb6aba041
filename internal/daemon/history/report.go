package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

// Report says how the site kept its limits in a period that is over.
func (r *Reader) Report(begins, ends site.Time) (*pb.GridReport, error) {
	from, to := millisOf(begins), millisOf(ends)
	coverages := map[string]*coverage{Site: {}}
	totals := map[string]*tally{Site: {}}
	meters, err := r.expectedMeters(from, to)
	if err != nil {
		return nil, err
	}
	for limit := range meters {
		coverages[meterPrefix+limit], totals[meterPrefix+limit] = &coverage{}, &tally{}
	}
	for c := range classes {
		err := r.cover(query{class: c, from: from, to: to}, dayTier, func(name []byte, t *tally) {
			total := totals[string(name)]
			if total == nil {
				total = &tally{}
				totals[string(name)] = total
				if listsGaps(string(name)) {
					coverages[string(name)] = &coverage{}
				}
			}
			total.merge(t)
			if covered := coverages[string(name)]; covered != nil {
				covered.add(t)
			}
		})
		if err != nil {
			return nil, err
		}
	}

	covered := coverages[Site]
	report := &pb.GridReport{
		From: from.stamp(), To: to.stamp(), Gaps: stretchMessages(Site, covered.gaps(from, to)), Overlaps: stretchMessages(Site, covered.overlaps()),
		PartlyHeard: stretchMessages(Site, joined(totals[Site].stretches[partlyHeard], apart[partlyHeard])),
	}
	report.Store = takeStore(totals)
	if err := r.joinExcursions(totals); err != nil {
		return nil, err
	}
	if report.Curtailments, err = r.outcomes(totals, from, to); err != nil {
		return nil, err
	}
	judged := judgedBy(report.GetCurtailments())
	for _, name := range ranked(totals) {
		report.Excursions = append(report.Excursions, stretchMessages(name, totals[name].stretches[excursions])...)
		if !judged[name] {
			report.Findings = append(report.Findings, findingOf(name, totals[name]))
		}
		var err error
		if name != Site && listsGaps(name) {
			err = r.addMeterGaps(report, query{meterClass, name, from, to}, coverages[name], max(mostRows/len(coverages), 1))
		}
		if err := cmp.Or(err, r.yield()); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(report.Excursions, func(a, b *pb.Stretch) int { return a.GetFrom().AsTime().Compare(b.GetFrom().AsTime()) })
	return report, nil
}

// judgedBy returns the series of some curtailments. That of any other, whose order is no longer kept, is a finding of its own.
func judgedBy(outcomes []*pb.CurtailmentOutcome) map[string]bool {
	judged := map[string]bool{}
	for _, outcome := range outcomes {
		series := fmt.Sprint(curtailmentPrefix, outcome.GetId())
		judged[series], judged[series+byMeter] = true, true
	}
	return judged
}

// addMeterGaps adds at most so many rows of a meter's gaps, given what its readings in a period cover.
func (r *Reader) addMeterGaps(report *pb.GridReport, q query, covered *coverage, most int) error {
	// The end of the period is covered by the first reading after it.
	next, err := r.readings(q.series, q.to, q.to+forgetAfter, 0)
	if len(next) > 0 {
		*covered = append(*covered, between(next[0].at-next[0].span, next[0].at))
	}
	report.MeterGaps = append(report.MeterGaps, stretchMessages(q.series, thinned(covered.gaps(q.from, q.to), most))...)
	return err
}

// outcomes judges the curtailments of a period, given the totals of their series.
func (r *Reader) outcomes(totals map[string]*tally, from, to millis) (outcomes []*pb.CurtailmentOutcome, err error) {
	orders, err := r.curtailments(from, to)
	namesakes := map[uint64]int{}
	for _, order := range orders {
		namesakes[order.ID]++
	}
	for _, order := range orders {
		var findings [2]*pb.Finding
		for i, suffix := range []string{"", byMeter} {
			series := fmt.Sprint(curtailmentPrefix, order.ID, suffix)
			total := cmp.Or(totals[series], &tally{})
			if namesakes[order.ID] > 1 { // a restored cluster has given the id out again
				total = &tally{}
				q := query{classOf(series), series, max(from, millisOf(order.Course.By)), min(to, millisOf(order.Course.Until)+1)}
				if err := r.cover(q, dayTier, func(_ []byte, t *tally) { total.mergeFigures(t) }); err != nil {
					return nil, err
				}
			}
			findings[i] = findingOf(series, total)
		}
		outcome := outcomeOf(&order, findings[0], from, to)
		if metered := findings[1]; metered.GetCompliance() == pb.Compliance_COMPLIANCE_EXCEEDED {
			outcome.Finding = metered
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, err
}

// joinExcursions joins the parts of each excursion that lie on different pages. If there are
// too many for one report, the series that have the most give up detail first.
func (r *Reader) joinExcursions(totals map[string]*tally) error {
	for most := mostRows; ; most = most * 3 / 4 {
		rows := 0
		for _, t := range totals {
			if len(t.stretches[excursions]) == 0 {
				continue
			}
			t.stretches[excursions] = thinned(joined(t.stretches[excursions], apart[excursions]), most)
			rows += len(t.stretches[excursions])
			if err := r.yield(); err != nil {
				return err
			}
		}
		if rows <= mostRows || most == 1 {
			return nil
		}
	}
}

// ranked returns the series in the order of a report's findings.
func ranked(totals map[string]*tally) []string {
	type rank struct {
		name  string
		class class
		worst figure
	}
	var ranks []rank
	for name := range totals {
		if c := classOf(name); c != siteClass {
			ranks = append(ranks, rank{name, c, totals[name].worst})
		} else if name != Site {
			ranks = append(ranks, rank{name: name})
		}
	}
	slices.SortFunc(ranks, func(a, b rank) int {
		return cmp.Or(cmp.Compare(a.class, b.class), b.worst.compare(a.worst), cmp.Compare(a.name, b.name))
	})
	names := []string{Site}
	for _, r := range ranks {
		names = append(names, r.name)
	}
	return names
}

func findingOf(series string, t *tally) *pb.Finding {
	if t.last == 0 {
		return &pb.Finding{Series: series, Title: Title(series), Compliance: pb.Compliance_COMPLIANCE_NOT_MEASURED}
	}
	whole := t.last - t.first // two leaders may have measured the same time
	finding := &pb.Finding{
		Series: series, Title: Title(series), WorstW: float64(t.worst.value), LimitW: float64(t.worst.bound),
		LowW: float64(t.low), MeanW: math.Round(t.mean), HighW: float64(t.high), From: t.first.stamp(), To: t.last.stamp(),
		MeasuredS: min(t.measured, whole).seconds(), OverS: min(t.over, whole).seconds(), UnprovenS: min(t.unproven, whole).seconds(),
		SilentNodes: uint32(t.silent), UnheardW: float64(t.unheard),
	}
	if t.worstAt != 0 {
		finding.WorstAt = t.worstAt.stamp()
	} else if t.atMost > t.worst.value { // which of its limits held in the period is not known
		finding.WorstW, finding.LimitW = float64(t.atMost), 0
	}
	switch {
	case t.over > 0 || len(t.stretches[excursions]) > 0 || t.worst.over() && t.worstAt != 0 && t.unproven == 0: // a mere bound proves nothing, nor does noise
		finding.Compliance = pb.Compliance_COMPLIANCE_EXCEEDED
	case t.worst.bound == 0:
		finding.Compliance = pb.Compliance_COMPLIANCE_NO_LIMIT
	case t.unproven > 0:
		finding.Compliance = pb.Compliance_COMPLIANCE_UNPROVEN
	default:
		finding.Compliance = pb.Compliance_COMPLIANCE_KEPT
	}
	return finding
}

// outcomeOf judges the part of a curtailment that lies in a period. It was kept only if all of that was measured.
func outcomeOf(order *state.Curtailment, finding *pb.Finding, from, to millis) *pb.CurtailmentOutcome {
	by, until := millisOf(order.Course.By), millisOf(order.Course.Until)
	due := min(to, until) - max(from, by)
	outcome := &pb.CurtailmentOutcome{
		Id: order.ID, Scope: order.Scope.String(), TargetW: float64(order.Course.Watts), By: by.stamp(),
		Reason: order.Reason, IdempotencyKey: order.Key, DueS: due.seconds(), Finding: finding,
	}
	if order.Course.Until != curtail.Forever {
		outcome.Until = until.stamp()
	}
	if finding.GetCompliance() == pb.Compliance_COMPLIANCE_KEPT && finding.GetMeasuredS() < (due-samplePatience).seconds() {
		finding.Compliance = pb.Compliance_COMPLIANCE_UNPROVEN
	}
	return outcome
}
