package remote

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

const joulesPerKWh = 3.6e6

var usageKeys = []string{"month", "user", "project"}

func usageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "usage",
		Short: "Show GPU-hours, energy and the time lost to caps, by month, user and project",
		Example: `  splay usage
  splay usage --month 2027-01 --by project -o csv
  splay usage --month 2027-01..2027-03 --user ada`,
		Annotations: map[string]string{moreOutput: "csv"},
	}
	f := cmd.Flags()
	months := f.String("month", "", "a `month` in UTC such as 2027-01, a range such as 2027-01..2027-03, or all (default this month)")
	by := f.StringSlice("by", usageKeys, "the `columns` that tell rows apart")
	user := f.String("user", "", "only the user of this `name`")
	project := f.String("project", "", "only the project of this `name`")
	complete(cmd, "by", usageKeys...)
	return view(cmd, func(ctx context.Context, r reading) (*pb.GetUsageResponse, error) {
		request := &pb.GetUsageRequest{Consistency: r.consistency, By: *by, User: *user, Project: *project}
		switch first, last, isRange := strings.Cut(*months, ".."); {
		case len(*by) == 0:
			return nil, wrong("--by: name at least one of %s", strings.Join(usageKeys, ", "))
		case *months == "all":
			request.AllMonths = true
		case isRange && first == "":
			return nil, wrong("--month: %q has no first month", *months)
		case isRange:
			request.FirstMonth, request.LastMonth = first, last
		default:
			request.LastMonth = first
		}
		return pages(0, func(_ uint32, token string) (*pb.GetUsageResponse, error) {
			request.PageToken = token
			return r.GetUsage(ctx, request)
		})
	}, func(out io.Writer, report *pb.GetUsageResponse) {
		columns := slices.DeleteFunc(slices.Clone(usageKeys), func(key string) bool { return !slices.Contains(*by, key) })
		if f.Lookup("output").Value.String() == "csv" {
			writeUsageCSV(out, columns, report)
		} else {
			writeUsage(out, columns, report)
			writeSiteTotal(out, report.GetSiteTotal())
		}
	})
}

func usageKey(u *pb.Usage, column string) string {
	return map[string]string{"month": cmp.Or(u.GetMonth(), "undated"), "user": u.GetUser(), "project": u.GetProject()}[column]
}

func writeUsage(out io.Writer, columns []string, report *pb.GetUsageResponse) {
	t := newTable(out)
	row := func(key func(column string) string, figures ...any) {
		var cells []any
		for _, column := range columns {
			cells = append(cells, key(column))
		}
		t.row(append(cells, figures...)...)
	}
	figures := func(u *pb.Usage) []any {
		hours := func(h float64) string { return fmt.Sprintf("%.2f", h) }
		return []any{hours(u.GetGpuHours()), billed(u), hours(u.GetUnmeasuredGpuHours()), hours(u.GetEstimatedLostGpuHours()), hours(u.GetEstimatedLostToCapsGpuHours())}
	}
	row(strings.ToUpper, "GPU-HOURS", "ENERGY", "NOT MEASURED", "LOST*", "TO CAPS*")
	for _, u := range report.GetRows() {
		row(func(column string) string { return usageKey(u, column) }, figures(u)...)
	}
	row(func(column string) string { return when(column == columns[0], "(total)") }, figures(report.GetTotal())...)
	t.Flush()
	fmt.Fprintln(out, "* An estimate of the GPU-hours lost to power control, and of the caps' part of them.")
	explainTilde(out, report.GetTotal())
}

func writeUsageCSV(out io.Writer, columns []string, report *pb.GetUsageResponse) {
	rows := [][]string{slices.Concat(columns, []string{"gpu_hours", "energy_kwh", "unmeasured_gpu_hours", "estimated_lost_gpu_hours", "estimated_lost_to_caps_gpu_hours", "gaps", "estimated_energy_kwh"})}
	var causes []string
	for _, gap := range report.GetGaps() {
		causes = append(causes, gap.GetCause())
	}
	gaps := strings.Join(slices.Compact(causes), " ")
	for _, u := range report.GetRows() {
		var row []string
		for _, column := range columns {
			row = append(row, csvText(usageKey(u, column)))
		}
		for _, figure := range []float64{u.GetGpuHours(), u.GetEnergyJ() / joulesPerKWh, u.GetUnmeasuredGpuHours(), u.GetEstimatedLostGpuHours(), u.GetEstimatedLostToCapsGpuHours()} {
			row = append(row, fmt.Sprintf("%.6f", figure))
		}
		rows = append(rows, append(row, gaps, fmt.Sprintf("%.6f", u.GetEstimatedEnergyJ()/joulesPerKWh)))
	}
	_ = csv.NewWriter(out).WriteAll(rows) // out is a buffer
}

// writeSiteTotal ends a report from which privacy has kept the other projects.
func writeSiteTotal(out io.Writer, total *pb.Usage) {
	if total != nil {
		fmt.Fprintf(out, "\nOnly your projects are shown. The whole site used %.1f GPU-hours and %s.\n", total.GetGpuHours(), billed(total))
	}
}
