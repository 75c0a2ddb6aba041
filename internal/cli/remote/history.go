package remote

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/units"
	"splay/internal/daemon/history"
)

// tablePoints is about how many rows a range has as text, unless a step is given.
const tablePoints = 40

// periodFlags adds --since and --until, and returns what reads them.
func periodFlags(cmd *cobra.Command, length string) func(context.Context, *session) (from, to *timestamppb.Timestamp, err error) {
	since := cmd.Flags().String("since", "", "from this `time`: an age such as 2h or 7d, or a date or time (default "+length+" before the end)")
	until := cmd.Flags().String("until", "", "up to this `time` (default now)")
	return func(ctx context.Context, s *session) (from, to *timestamppb.Timestamp, err error) {
		return s.period(ctx, *since, *until)
	}
}

func historyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history [SERIES]",
		Short: "Show what the site, a feeder, a limit or a meter drew",
		Example: `  splay history --since 24h
  splay history --list
  splay history limit/ups-a --since 7d --step 1h
  splay history --since "2027-01-07 14:00" --until "2027-01-07 14:10" --samples -o csv`,
		Args:        cobra.MaximumNArgs(1),
		Annotations: map[string]string{moreOutput: "csv"},
	}
	period, f, request := periodFlags(cmd, "an hour"), cmd.Flags(), &pb.GetHistoryRequest{}
	step := f.String("step", "", "the `span` of each row, such as 1s or 15m")
	f.BoolVar(&request.Samples, "samples", false, "show each reading as it was recorded; the site has ten a second")
	list := f.Bool("list", false, "only name the series")
	consistency := consistencyFlags(cmd)
	return action(cmd, func(ctx context.Context, s *session) (err error) {
		if request.Consistency, err = consistency(); err != nil {
			return err
		}
		request.From, request.To, err = period(ctx, s)
		if err != nil {
			return err
		}
		switch {
		case *list && (*step != "" || request.GetSamples() || len(s.args) > 0):
			return wrong("--list takes no series, --step or --samples")
		case *list:
			return s.listSeries(ctx, &pb.ListHistorySeriesRequest{Consistency: request.GetConsistency(), From: request.GetFrom(), To: request.GetTo()})
		case *step != "" && request.GetSamples():
			return wrong("--step and --samples contradict each other")
		case *step != "":
			span, err := units.ParseSpan(*step)
			if err != nil || span < 100*time.Millisecond {
				return wrong("--step: %.40q is not a span of 100ms or more, such as 1s or 15m", *step)
			}
			request.StepS = span.Seconds()
		case !request.GetSamples() && s.output == "text":
			request.Points = tablePoints
		}
		if len(s.args) > 0 {
			request.Series = s.args[0]
		}
		return s.printHistory(ctx, request)
	})
}

func (s *session) listSeries(ctx context.Context, request *pb.ListHistorySeriesRequest) error {
	list, err := s.ListHistorySeries(ctx, request)
	if err != nil {
		return err
	}
	annotate(s.cmd.ErrOrStderr(), list)
	if s.json {
		return printJSON(s.cmd.OutOrStdout(), list)
	}
	for _, name := range list.GetSeries() {
		fmt.Fprintln(s.cmd.OutOrStdout(), Plain(name))
	}
	return nil
}

// printHistory prints CSV page by page, since a month has 26 million samples. The other formats are of one message.
func (s *session) printHistory(ctx context.Context, request *pb.GetHistoryRequest) error {
	const mostJoined = 1_000_000
	out := s.cmd.OutOrStdout()
	all, err := s.GetHistory(ctx, request)
	if err != nil {
		return err
	}
	annotate(s.cmd.ErrOrStderr(), all)
	if request.GetStepS() != 0 && request.GetStepS() != all.GetStepS() {
		s.note("each row is %s long, which is the nearest that is kept", seconds(all.GetStepS()))
	}
	request.To, request.Points, request.StepS = all.GetTo(), 0, all.GetStepS()
	for page := all; ; {
		if s.output == "csv" {
			if err := writeHistoryCSV(out, page == all, page); err != nil {
				return err
			}
		} else if page != all {
			all.Points, all.Gaps, all.Next = append(all.Points, page.GetPoints()...), append(all.Gaps, page.GetGaps()...), nil
		}
		if len(all.GetPoints()) > mostJoined {
			return wrong("the range has over %d rows; use -o csv, or a longer --step", mostJoined)
		}
		if page.GetNext() == nil {
			break
		}
		request.From = page.GetNext()
		if page, err = s.GetHistory(ctx, request); err != nil {
			return err
		}
	}
	if s.json {
		return printJSON(out, all)
	} else if s.output == "text" {
		writeHistory(out, all, request.GetSeries())
	}
	return nil
}

// inOrder visits the points and the gaps of a history by time.
func inOrder(h *pb.GetHistoryResponse, point func(*pb.HistoryPoint), gap func(*pb.Stretch)) {
	gaps := h.GetGaps()
	for _, p := range h.GetPoints() {
		for ; len(gaps) > 0 && gaps[0].GetFrom().AsTime().Before(p.GetAt().AsTime()); gaps = gaps[1:] {
			gap(gaps[0])
		}
		point(p)
	}
	for _, g := range gaps {
		gap(g)
	}
}

// fineInstant is instant, to a tenth of a second.
func fineInstant(t *timestamppb.Timestamp) string {
	return when(t != nil, "%s", t.AsTime().Local().Format(time.DateTime+".0"))
}

func silence(nodes uint32, unheardW float64) string {
	return when(nodes > 0, "silent nodes, at most %d, may add %s", nodes, watts(unheardW))
}

func writeHistory(out io.Writer, h *pb.GetHistoryResponse, series string) {
	amount := func(value float64) string { return watts(value) + when(series == history.StoreCharge, "h") }
	t, moment := newTable(out, "TIME", "LOW", "MEAN", "HIGH", "LIMIT", "NOTE"), instant
	if pb.Duration(h.GetStepS())%time.Second != 0 || h.GetStepS() == 0 {
		moment = fineInstant
	}
	inOrder(h, func(p *pb.HistoryPoint) {
		t.row(moment(p.GetAt()), amount(p.GetLowW()), amount(p.GetMeanW()), amount(p.GetHighW()), when(p.GetLimitW() > 0, "%s", amount(p.GetLimitW())),
			when(p.GetSilentNodes() > 0, "silent nodes, at most %d; with them the high was at most %s", p.GetSilentNodes(), watts(p.GetHighW()+p.GetUnheardW())))
	}, func(gap *pb.Stretch) {
		t.row(moment(gap.GetFrom()), "", "", "", "", "a gap of "+seconds(gap.GetLastedS()))
	})
	t.Flush()
}

// writeHistoryCSV gives each gap a row with no figures, so that no program draws a line across it.
func writeHistoryCSV(out io.Writer, headed bool, h *pb.GetHistoryResponse) error {
	var rows [][]string
	if headed {
		rows = append(rows, []string{"time", "low_w", "mean_w", "high_w", "limit_w", "silent_nodes", "unheard_w", "measured_s", "gap_s"})
	}
	number := func(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
	inOrder(h, func(p *pb.HistoryPoint) {
		rows = append(rows, []string{
			history.Stamp(p.GetAt()), number(p.GetLowW()), number(p.GetMeanW()), number(p.GetHighW()), when(p.GetLimitW() > 0, "%s", number(p.GetLimitW())),
			number(float64(p.GetSilentNodes())), number(p.GetUnheardW()), number(p.GetMeasuredS()), "",
		})
	}, func(gap *pb.Stretch) {
		rows = append(rows, []string{history.Stamp(gap.GetFrom()), "", "", "", "", "", "", "0", number(gap.GetLastedS())})
	})
	return csv.NewWriter(out).WriteAll(rows)
}
