package remote

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
)

func usageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "usage",
		Short: "Show the energy and GPU-hours of a period, by user or by label",
		Example: `  splay usage --from 2027-03-01 --to 2027-04-01 -o csv > march.csv
  splay usage --label project`,
		Annotations: map[string]string{moreOutput: "csv"},
	}
	from := cmd.Flags().String("from", "", "the period's start: a `date` in UTC, or an hour such as 2027-03-01T00:00+01:00 (default the first of this month)")
	to := cmd.Flags().String("to", "", "the `date` or hour at which it ends, which is not part of it (default now)")
	label := cmd.Flags().String("label", "", "group the jobs by their value of the label with this `name`")
	return view(cmd, func(ctx context.Context, r reading) (list *pb.ListUsageResponse, err error) {
		q := &pb.ListUsageRequest{Consistency: r.consistency, Label: *label}
		if q.From, err = parseHour("--from", *from); err != nil {
			return nil, err
		}
		if q.To, err = parseHour("--to", *to); err != nil {
			return nil, err
		}
		var gaps []*pb.UsageGap // which every page repeats
		list, err = pages(0, func(size uint32, token string) (*pb.ListUsageResponse, error) {
			q.PageSize, q.PageToken = size, token
			page, err := r.ListUsage(ctx, q)
			q.From, gaps = page.GetFrom(), page.GetGaps()
			return page, err
		})
		if err != nil {
			return nil, err
		}
		if list.Gaps = gaps; r.output == "csv" && len(gaps) > 0 {
			r.note("incomplete %s", strings.Join(describeGaps(list), "; "))
		}
		return list, nil
	}, func(out io.Writer, list *pb.ListUsageResponse) {
		if cmd.Flag("output").Value.String() == "csv" {
			usageCSV(out, list, *label)
		} else {
			usageTable(out, list, *label)
		}
	})
}

// parseHour reads a date or a time, which is in UTC unless it says otherwise. No text is none.
func parseHour(flag, text string) (*timestamppb.Timestamp, error) {
	if text == "" {
		return nil, nil //nolint:nilnil // the controller has the default
	}
	for _, layout := range []string{time.DateOnly, "2006-01", "2006-01-02T15:04", "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", time.RFC3339} {
		if t, err := time.Parse(layout, strings.Replace(strings.TrimSpace(text), " ", "T", 1)); err == nil {
			return timestamppb.New(t), nil
		}
	}
	return nil, wrong("%s: %q is not a date: write 2027-03, 2027-03-01, 2027-03-01T08:00 or 2027-03-01T08:00+01:00", flag, text)
}

func utc(t *timestamppb.Timestamp) string { return t.AsTime().Format(time.RFC3339) }

func describeGaps(list *pb.ListUsageResponse) (lines []string) {
	for _, gap := range list.GetGaps() {
		lines = append(lines, fmt.Sprintf("from %s to %s: %s", utc(gap.GetFrom()), utc(gap.GetTo()), gap.GetReason()))
	}
	return lines
}

var groupNames = map[pb.UsageGroup]string{
	pb.UsageGroup_USAGE_GROUP_UNLABELLED: "without the label",
	pb.UsageGroup_USAGE_GROUP_UNLISTED:   "label not kept",
}

func usageTable(out io.Writer, list *pb.ListUsageResponse, label string) {
	fmt.Fprintf(out, "From %s to %s%s\n", utc(list.GetFrom()), utc(list.GetTo()), when(list.GetUser() != "", ", for the jobs of %s", Plain(list.GetUser())))
	for _, gap := range describeGaps(list) {
		fmt.Fprintln(out, "Incomplete", Plain(gap))
	}
	fmt.Fprintln(out)
	t := newTable(out, strings.ToUpper(cmp.Or(label, "user")), "GPU-HOURS", "ENERGY")
	var held, joules float64
	for _, row := range list.GetRows() {
		name := groupNames[row.GetGroup()]
		t.row(cmp.Or(when(name != "", "(%s)", name), row.GetName()), fmt.Sprintf("%.2f", row.GetGpuS()/3600), energy(row.GetEnergyJ()))
		held, joules = held+row.GetGpuS(), joules+row.GetEnergyJ()
	}
	t.row("(all)", fmt.Sprintf("%.2f", held/3600), energy(joules))
	t.Flush()
}

// usageCSV repeats the period and its gaps on each row, so that the rows of many files can be joined and still say what they lack.
func usageCSV(out io.Writer, list *pb.ListUsageResponse, label string) {
	rows := [][]string{{"from", "to", cell(cmp.Or(label, "user")), "gpu_hours", "energy_kwh", "note", "incomplete"}}
	gaps := strings.Join(describeGaps(list), "; ")
	for _, row := range list.GetRows() {
		rows = append(rows, []string{
			utc(list.GetFrom()), utc(list.GetTo()), cell(row.GetName()),
			fmt.Sprintf("%.4f", row.GetGpuS()/3600), fmt.Sprintf("%.4f", row.GetEnergyJ()/3.6e6), groupNames[row.GetGroup()], gaps,
		})
	}
	_ = csv.NewWriter(out).WriteAll(rows) // view gives it a buffer
}

// formulaStart also finds one after a semicolon, at which spreadsheets in some languages split a line.
var formulaStart = regexp.MustCompile(`(^|;)([\s"]*[=+\-@])`)

// cell returns a user's text in a form that no spreadsheet takes for a formula.
func cell(text string) string { return formulaStart.ReplaceAllString(Plain(text), "$1'$2") }
