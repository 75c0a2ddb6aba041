package remote

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/units"
	"splay/internal/cluster/state"
)

var meterStates = map[pb.MeterState]string{
	pb.MeterState_METER_STATE_UNSPECIFIED: "unknown, for there is no word from a leader",
	pb.MeterState_METER_STATE_LEARNING:    "too few readings yet",
	pb.MeterState_METER_STATE_TRUSTED:     "trusted",
	pb.MeterState_METER_STATE_SILENT:      "not trusted: it is silent",
	pb.MeterState_METER_STATE_FROZEN:      "not trusted: every reading is the same",
	pb.MeterState_METER_STATE_LATE:        "not trusted: its readings come too late",
	pb.MeterState_METER_STATE_IMPLAUSIBLE: "not trusted: it reads under the nodes' own sum, or over twice the cap",
	pb.MeterState_METER_STATE_UNMATCHED:   "not trusted: there is no sum from the nodes to compare it with",
}

func meterReading(m *pb.Meter) string {
	return when(m.ReadingW != nil, "%s (%s old); ", watts(m.GetReadingW()), seconds(m.GetAgeS())) + meterStates[m.GetState()]
}

func otherLoad(m *pb.Meter) string {
	most := m.GetSettings().GetMostW()
	return watts(m.GetKeptW()) + " of the cap is kept for it" +
		when(m.DifferenceW != nil, "; the meter less the nodes is %s", watts(m.GetDifferenceW())) +
		when(m.GetDifferenceW() > most, ", which is over the %s expected", watts(most))
}

func meterCommand() *cobra.Command {
	cmd := view(&cobra.Command{Use: "meter", Short: "Show, set up or feed the site's own meter, by which other load comes off the cap"},
		func(ctx context.Context, r reading) (*pb.GetSiteResponse, error) {
			return r.GetSite(ctx, &pb.GetSiteRequest{Consistency: r.consistency})
		}, func(out io.Writer, site *pb.GetSiteResponse) {
			m, t := site.GetMeter(), newTable(out)
			if m == nil {
				fmt.Fprintln(out, "the site has no meter, so its cap is for the nodes alone; see `splay meter set --help`")
				return
			}
			t.field("Meter", meterReading(m))
			t.field("Nodes", when(site.GetTelemetry() != nil, "%s", watts(site.GetTelemetry().GetDrawW())))
			t.field("Other load", otherLoad(m))
			t.field("Cap", siteCap(site))
			settings := m.GetSettings()
			t.field("Settings", fmt.Sprintf("most %s, least %s, lag %s, patience %s",
				watts(settings.GetMostW()), watts(settings.GetLeastW()), seconds(settings.GetLagS()), seconds(settings.GetPatienceS())))
			t.Flush()
		})
	cmd.AddCommand(meterSetCommand(), meterOffCommand(), meterReportCommand())
	return cmd
}

func meterSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set --most WATTS",
		Short: "Make the cap cover all the load behind the site's meter",
		Long: `The meter less the nodes' own sum comes off the cap. Until readings show that, and whenever the meter
is silent, frozen or not credible, --most does. A flag that is left out takes its default.`,
		Example: "  splay meter set --most 9MW --least 2MW",
	}
	f := cmd.Flags()
	most := f.String("most", "", "the most `watts` that cooling and other load should draw")
	least := f.String("least", "0", "the `watts` to keep for them whatever the meter says")
	lag := f.Duration("lag", state.DefaultMeterLag, "how much older a reading may be than it says")
	patience := f.Duration("patience", state.DefaultMeterPatience, "how long the meter may go without a new and credible reading")
	cobra.CheckErr(cmd.MarkFlagRequired("most"))
	return action(cmd, func(ctx context.Context, s *session) (err error) {
		settings := &pb.MeterSettings{LagS: new(lag.Seconds()), PatienceS: patience.Seconds()}
		if settings.MostW, err = units.ParseLoad(*most); err != nil {
			return wrong("--most: %w", err)
		}
		if settings.LeastW, err = units.ParseLoad(*least); err != nil {
			return wrong("--least: %w", err)
		}
		response, err := s.SetMeter(ctx, &pb.SetMeterRequest{Settings: settings})
		if err != nil {
			return err
		}
		return s.report(response, "other load comes off the cap: %s of it while the meter is not trusted", watts(settings.GetMostW()))
	})
}

func meterOffCommand() *cobra.Command {
	return action(&cobra.Command{Use: "off", Short: "Give the nodes the whole cap again"}, func(ctx context.Context, s *session) error {
		response, err := s.SetMeter(ctx, &pb.SetMeterRequest{})
		if err != nil {
			return err
		}
		return s.report(response, "the site has no meter, and its cap is for the nodes alone")
	})
}

func meterReportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "report WATTS",
		Short:   "Send a reading of all that the site draws, or with - one for each line of standard input",
		Example: "  splay meter report 57.31MW\n  poll-the-meter | splay meter report - --token-file meter.token",
		Args:    cobra.RangeArgs(1, 2), // 57.5 MW, as it is printed
	}
	age := cmd.Flags().Duration("age", 0, "how old each reading is")
	return action(cmd, func(ctx context.Context, s *session) error {
		if *age < 0 {
			return wrong("--age: %v is negative", *age)
		}
		if len(s.args) == 1 && s.args[0] == "-" {
			return s.relayMeter(ctx, cmd.InOrStdin(), *age)
		}
		reading, err := units.ParseWatts(strings.Join(s.args, " "))
		if err != nil {
			return wrong("reading: %w", err)
		}
		response, err := s.ReportMeter(ctx, &pb.ReportMeterRequest{Watts: reading, AgeS: age.Seconds()})
		if err != nil {
			return err
		}
		return s.report(response, "other load: %s", otherLoad(response.GetMeter()))
	})
}

// relayPatience is how long one of a stream of readings is tried, and so how much older it may be than it says.
const relayPatience = 2 * time.Second

// relayMeter sends a reading for each line until the input ends. It outlasts bad lines and outages, and
// drops the readings that an outage has held up.
func (s *session) relayMeter(ctx context.Context, in io.Reader, age time.Duration) error {
	type line struct {
		text string
		at   time.Time
	}
	latest, lines := make(chan line, 1), bufio.NewScanner(in)
	go func() {
		defer close(latest)
		for lines.Scan() {
			if text := strings.TrimSpace(strings.TrimPrefix(lines.Text(), "\ufeff")); text != "" {
				select {
				case <-latest:
				default:
				}
				latest <- line{text, time.Now()}
			}
		}
	}()
	for {
		var next line
		select {
		case <-ctx.Done():
			return nil
		case next = <-latest:
		}
		if next.text == "" {
			if errors.Is(lines.Err(), bufio.ErrTooLong) {
				return wrong("standard input: a line is over %d KiB; end each reading with a line feed", bufio.MaxScanTokenSize>>10)
			}
			return lines.Err()
		}
		reading, err := units.ParseWatts(next.text)
		if err == nil {
			within, cancel := context.WithTimeout(ctx, relayPatience)
			_, err = s.ReportMeter(within, &pb.ReportMeterRequest{Watts: reading, AgeS: (age + time.Since(next.at)).Seconds()})
			cancel()
		}
		if code := client.Code(err); code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied {
			return err
		} else if err != nil {
			s.note("a reading is dropped: %.200v", err)
		}
	}
}
