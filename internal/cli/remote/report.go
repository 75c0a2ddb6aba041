package remote

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/daemon/history"
)

// reportRows is how many rows each table of a report has as text.
const reportRows = 25

var reportFormats = map[string]pb.ReportFormat{"csv": pb.ReportFormat_REPORT_FORMAT_CSV, "html": pb.ReportFormat_REPORT_FORMAT_HTML}

func reportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report",
		Short: "Report for the grid how every limit and curtailment was kept",
		Example: `  splay report --since 7d
  splay report --since 2027-01-01 --until 2027-02-01 -o csv > january.csv
  splay report --since 2027-01-01 --until 2027-02-01 -o html > january.html`,
		Annotations: map[string]string{moreOutput: "csv html"},
	}
	period, consistency := periodFlags(cmd, "a day"), consistencyFlags(cmd)
	return action(cmd, func(ctx context.Context, s *session) (err error) {
		request := &pb.GetGridReportRequest{Format: reportFormats[s.output]}
		if request.Consistency, err = consistency(); err != nil {
			return err
		}
		request.From, request.To, err = period(ctx, s)
		if err != nil {
			return err
		}
		response, err := s.GetGridReport(ctx, request)
		if err != nil {
			return err
		}
		annotate(cmd.ErrOrStderr(), response)
		switch s.output {
		case "json":
			err = printJSON(cmd.OutOrStdout(), response)
		case "text":
			writeReport(cmd.OutOrStdout(), response.GetReport())
		default:
			_, err = io.WriteString(cmd.OutOrStdout(), response.GetDocument())
		}
		return err
	})
}

func writeReport(out io.Writer, report *pb.GridReport) {
	fmt.Fprintf(out, "From %s to %s.\n", instant(report.GetFrom()), instant(report.GetTo()))
	for _, line := range history.Summary(report) {
		fmt.Fprintln(out, line)
	}
	reportTable(out, report.GetFindings(), []any{"SERIES", "OUTCOME", "WORST", "LIMIT THEN", "WHEN", "HIGHEST", "OVER FOR", "MEASURED FOR"}, func(f *pb.Finding) []any {
		return []any{
			f.GetSeries(), history.Outcome(f.GetCompliance()), history.Extreme(f, f.GetWorstW()), when(f.GetLimitW() > 0, "%s", watts(f.GetLimitW())),
			fineInstant(f.GetWorstAt()), history.Extreme(f, f.GetHighW()), seconds(f.GetOverS()), seconds(f.GetMeasuredS()),
		}
	})
	reportTable(out, report.GetCurtailments(), []any{"CURTAILMENT", "ON", "OUTCOME", "TARGET", "HIGHEST", "FROM", "DUE FOR", "MEASURED FOR"}, func(c *pb.CurtailmentOutcome) []any {
		f := c.GetFinding()
		return []any{
			c.GetId(), c.GetScope(), history.Outcome(f.GetCompliance()), watts(c.GetTargetW()), history.Extreme(f, f.GetHighW()),
			instant(c.GetBy()), seconds(c.GetDueS()), seconds(f.GetMeasuredS()),
		}
	})
	reportTable(out, report.GetExcursions(), []any{"EXCURSION OF", "FROM", "TO", "LASTED", "WORST", "LIMIT"}, func(s *pb.Stretch) []any {
		return []any{s.GetSeries(), fineInstant(s.GetFrom()), fineInstant(s.GetTo()), seconds(s.GetLastedS()), watts(s.GetWorstW()), watts(s.GetLimitW())}
	})
	times := func(s *pb.Stretch) []any {
		return []any{fineInstant(s.GetFrom()), fineInstant(s.GetTo()), seconds(s.GetLastedS()), silence(s.GetSilentNodes(), s.GetUnheardW())}
	}
	reportTable(out, report.GetGaps(), []any{"GAP FROM", "TO", "LASTED", ""}, times)
	reportTable(out, report.GetMeterGaps(), []any{"GAP OF", "FROM", "TO", "LASTED", ""}, func(s *pb.Stretch) []any { return append([]any{s.GetSeries()}, times(s)...) })
	reportTable(out, report.GetPartlyHeard(), []any{"PARTLY HEARD FROM", "TO", "LASTED", ""}, times)
	reportTable(out, report.GetOverlaps(), []any{"RECORDED TWICE FROM", "TO", "LASTED", ""}, times)
}

func reportTable[R any](out io.Writer, rows []R, headings []any, cells func(R) []any) {
	if len(rows) == 0 {
		return
	}
	fmt.Fprintln(out)
	t := newTable(out, headings...)
	for _, row := range rows[:min(len(rows), reportRows)] {
		t.row(cells(row)...)
	}
	t.Flush()
	if len(rows) > reportRows {
		fmt.Fprintf(out, "and %d more, which -o csv shows\n", len(rows)-reportRows)
	}
}
