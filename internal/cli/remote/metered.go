package remote

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/base/units"
)

// readingPatience bounds how long a reading is tried, since it would otherwise pass for a later one.
const readingPatience = 2 * time.Second

func reportMetersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "meter NAME=WATTS...",
		Short:   "Send readings of the meters on some limits",
		Example: "  splay wiring meter intake=57.31MW hall-1=14.2MW",
		Args:    cobra.MinimumNArgs(1),
	}
	age := cmd.Flags().Duration("age", 0, "how old the readings are known to be")
	return action(cmd, func(ctx context.Context, s *session) error {
		request := &pb.ReportMetersRequest{}
		for _, arg := range s.args {
			at := strings.LastIndex(arg, "=")
			if at < 1 {
				return wrong("%.64q is not a reading: write intake=57.31MW", arg)
			}
			reading, err := units.ParseWatts(arg[at+1:])
			if err != nil {
				return wrong("%.64q: %w", arg[:at], err)
			}
			request.Readings = append(request.Readings, &pb.MeterReading{Limit: arg[:at], Watts: reading, AgeS: age.Seconds()})
		}
		ctx, cancel := context.WithTimeout(ctx, readingPatience)
		defer cancel()
		response, err := s.ReportMeters(ctx, request)
		if err != nil {
			return err
		}
		return s.report(response, "readings sent: %d", len(request.GetReadings()))
	})
}

func showMeters(out io.Writer, limits []*pb.LimitStatus) {
	metered := slices.DeleteFunc(slices.Clone(limits), func(limit *pb.LimitStatus) bool { return limit.GetMeter() == nil })
	if len(metered) == 0 {
		return
	}
	fmt.Fprintln(out)
	t := newTable(out, "METER ON", "READING", "STANDING", "KEPT FOR OTHER LOAD", "STATED")
	for _, limit := range metered {
		m := limit.GetMeter()
		t.row(limit.GetName(), when(m.ReadingW != nil, "%s", watts(m.GetReadingW())), when(m.GetStanding() != 0, "%s", word(m.GetStanding())), watts(m.GetOtherW()), watts(m.GetStatedW()))
	}
	t.Flush()
}
