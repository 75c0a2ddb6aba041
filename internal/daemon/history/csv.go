package history

import (
	"encoding/csv"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

// Date returns a site time as RFC 3339 in UTC, to the millisecond.
func Date(t site.Time) string { return Stamp(timestamppb.New(time.Unix(0, int64(t)))) }

// Stamp is Date for a time of the API. It returns nothing for none.
func Stamp(t *timestamppb.Timestamp) string {
	if t == nil {
		return ""
	}
	return t.AsTime().Format("2006-01-02T15:04:05.000Z")
}

// Outcome says in words how a limit was kept.
func Outcome(c pb.Compliance) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(c.String(), "COMPLIANCE_"), "_", " "))
}

// document is text that gives way to other work while it is written.
type document struct {
	text  strings.Builder
	yield func() error
}

func (d *document) Write(part []byte) (int, error) {
	const between = 16 << 10
	before := d.text.Len()
	d.text.Write(part)
	if before/between == d.text.Len()/between {
		return len(part), nil
	}
	return len(part), d.yield()
}

var csvColumns = []string{
	"record", "series", "outcome", "from", "to", "worst_w", "limit_w", "worst_at", "low_w", "mean_w", "high_w",
	"lasted_s", "measured_s", "over_s", "unproven_s", "silent_nodes", "unheard_w", "note",
}

// cells are those of one row, by column.
type cells map[string]string

func decimal(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

func findingCells(f *pb.Finding) cells {
	row := cells{"record": "limit", "series": f.GetSeries(), "outcome": Outcome(f.GetCompliance()), "measured_s": decimal(f.GetMeasuredS()), "note": f.GetTitle()}
	if isAlert(f) {
		row["record"] = "alert"
	}
	if f.GetTo() == nil {
		return row
	}
	if f.GetWorstAt() == nil {
		row["note"] += "; worst_w and high_w are upper bounds"
	}
	row["from"], row["to"], row["worst_at"] = Stamp(f.GetFrom()), Stamp(f.GetTo()), Stamp(f.GetWorstAt())
	row["worst_w"], row["low_w"], row["mean_w"], row["high_w"] = decimal(f.GetWorstW()), decimal(f.GetLowW()), decimal(f.GetMeanW()), decimal(f.GetHighW())
	row["over_s"], row["unproven_s"] = decimal(f.GetOverS()), decimal(f.GetUnprovenS())
	row["silent_nodes"], row["unheard_w"] = decimal(float64(f.GetSilentNodes())), decimal(f.GetUnheardW())
	if f.GetLimitW() > 0 {
		row["limit_w"] = decimal(f.GetLimitW())
	}
	return row
}

func stretchCells(record string, s *pb.Stretch) cells {
	row := cells{"record": record, "series": s.GetSeries(), "from": Stamp(s.GetFrom()), "to": Stamp(s.GetTo()), "lasted_s": decimal(s.GetLastedS())}
	if s.GetLimitW() > 0 {
		row["worst_w"], row["limit_w"] = decimal(s.GetWorstW()), decimal(s.GetLimitW())
	}
	if s.GetSilentNodes() > 0 {
		row["silent_nodes"], row["unheard_w"] = decimal(float64(s.GetSilentNodes())), decimal(s.GetUnheardW())
	}
	return row
}

// CSV returns a report as one table, whose first column says what each row is. No cell begins with anybody's text, so a spreadsheet obeys none.
func (r *Reader) CSV(report *pb.GridReport) (string, error) {
	out := &document{yield: r.yield}
	table := csv.NewWriter(out)
	_ = table.Write(csvColumns) // the table keeps its first error
	write := func(row cells) {
		record := make([]string, len(csvColumns))
		for i, column := range csvColumns {
			record[i] = row[column]
		}
		_ = table.Write(record) // likewise
	}
	write(cells{"record": "period", "from": Stamp(report.GetFrom()), "to": Stamp(report.GetTo()), "lasted_s": decimal(lengthOf(report).Seconds()), "note": staleness(report)})
	for _, finding := range report.GetFindings() {
		write(findingCells(finding))
	}
	if store := report.GetStore(); store != nil {
		write(storeCells(store))
	}
	for _, c := range report.GetCurtailments() {
		row := findingCells(c.GetFinding())
		row["record"], row["from"], row["to"] = "curtailment", Stamp(c.GetBy()), Stamp(c.GetUntil())
		row["limit_w"], row["lasted_s"], row["note"] = decimal(c.GetTargetW()), decimal(c.GetDueS()), Order(c)
		write(row)
	}
	for _, list := range []struct {
		record    string
		stretches []*pb.Stretch
	}{{"excursion", report.GetExcursions()}, {"gap", report.GetGaps()}, {"meter_gap", report.GetMeterGaps()}, {"partly_heard", report.GetPartlyHeard()}, {"overlap", report.GetOverlaps()}} {
		for _, s := range list.stretches {
			write(stretchCells(list.record, s))
		}
	}
	table.Flush()
	return out.text.String(), table.Error()
}

// Order says what a curtailment bounded, and gives its key and reason.
func Order(c *pb.CurtailmentOutcome) string {
	text := "on " + c.GetScope()
	if c.GetIdempotencyKey() != "" {
		text += ", key " + strconv.Quote(c.GetIdempotencyKey())
	}
	if c.GetReason() != "" {
		text += ", reason " + strconv.Quote(c.GetReason())
	}
	return text
}

func lengthOf(report *pb.GridReport) time.Duration {
	return report.GetTo().AsTime().Sub(report.GetFrom().AsTime())
}
