package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/units"
)

// justMissed is how long ago a time of day may have been to mean today. Somebody who types 17:00 at 17:02 is late, and not a day early.
const justMissed = time.Hour

func curtailCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "curtail", Aliases: []string{"curtailments"}, Short: "List, order or end temporary caps"}
	all := cmd.Flags().Bool("all", false, "also those that are over")
	view(cmd, func(ctx context.Context, r reading) (*pb.ListCurtailmentsResponse, error) {
		return r.ListCurtailments(ctx, &pb.ListCurtailmentsRequest{Consistency: r.consistency, All: *all})
	}, func(out io.Writer, list *pb.ListCurtailmentsResponse) {
		t := newTable(out, "ID", "STATE", "CAP", "START", "RAMP", "END", "CANNOT SHED", "BY", "REASON")
		for _, c := range list.GetCurtailments() {
			t.row(c.GetId(), word(c.GetState()), watts(c.GetCapW()), zoned(c.GetStart()), when(c.GetRampS() > 0, "%s", seconds(c.GetRampS())),
				zoned(c.GetEnd())+when(c.GetEndedBy() != "", ", by %s", c.GetEndedBy()), when(c.GetUnshedW() > 0, "%s", watts(c.GetUnshedW())), c.GetBy(), c.GetReason())
		}
		t.Flush()
	})
	cmd.AddCommand(curtailToCommand(), curtailEndCommand())
	return cmd
}

// course is the flags that say when a curtailment holds.
type course struct{ start, ramp, end, span string }

// fill puts the course into a request. Times of day are in the zone of now.
func (c *course) fill(request *pb.CurtailRequest, now time.Time) error {
	start := now
	if delay, relative := strings.CutPrefix(c.start, "+"); relative {
		in, err := units.ParseSpan(delay)
		if err != nil {
			return wrong("--start: %w", err)
		}
		request.StartInS, start = in.Seconds(), now.Add(in)
	} else if c.start != "now" {
		var err error
		if start, err = parseDate(c.start, now.Add(-justMissed)); err != nil {
			return wrong("--start: %w", err)
		}
		request.Start = timestamppb.New(start)
	}
	ramp, err := units.ParseSpan(c.ramp)
	if err != nil {
		return wrong("--ramp: %w", err)
	}
	switch request.RampS = ramp.Seconds(); {
	case c.end != "" && c.span != "":
		return wrong("--end and --for contradict each other")
	case c.span != "":
		span, err := units.ParseSpan(c.span)
		if err != nil || span == 0 {
			return wrong("--for: %q is not a span of time over 0, such as 90m or 2h30m", c.span)
		}
		request.DurationS = span.Seconds()
	case strings.HasPrefix(c.end, "+"):
		return wrong("--end: takes a date or a time of day; for a span, use --for")
	case c.end != "":
		end, err := parseDate(c.end, start) // so an end with no zone is in the start's
		if err != nil {
			return wrong("--end: %w", err)
		}
		request.End = timestamppb.New(end)
	}
	return c.checkDay(request, start, now)
}

// checkDay refuses a start with no day that was taken for the next such time, if a curtailment from the
// last would not have ended. Whoever types that may well mean the one that is under way.
func (c *course) checkDay(request *pb.CurtailRequest, start, now time.Time) error {
	if !start.After(now) || request.GetStart() == nil {
		return nil
	}
	last, err := parseDate(c.start, start.AddDate(0, 0, -1).Add(-time.Minute))
	if err != nil || !last.Before(now) {
		return nil //nolint:nilerr // the clocks changed then, so it is not the one that was meant
	}
	end := last.Add(pb.Duration(request.GetDurationS()))
	if c.end != "" {
		if end, err = parseDate(c.end, last); err != nil {
			return wrong("--end: %w", err)
		}
	}
	if end.After(now) {
		return wrong(`--start: %s could be the one that has passed, or the next: write now, or "%s"`, c.start, start.Format("2006-01-02 15:04 -07:00"))
	}
	return nil
}

func curtailToCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "to WATTS",
		Short: "Order a temporary cap on the site",
		Long: `From the start the cap falls in a straight line, and reaches WATTS at the end of the ramp. From the
end it rises again at the same slope. Of several curtailments, the lowest wins.

A time is in this machine's zone unless it names another, and an end is in its start's. A time of
day is the next such, or for a start the last if that was within the hour. If the last was longer ago
and its end is still to come, write now or give the date.`,
		Example: `  splay curtail to 45MW --start 17:00 --ramp 10m --end 19:30 --reason "demand response"
  splay curtail to 30MW --start "2027-01-06 17:00 America/Chicago" --for 2h --key event-8841
  splay curtail to 10MW`,
		Args: cobra.RangeArgs(1, 2), // 57.5 MW, as it is printed
	}
	var c course
	f := cmd.Flags()
	f.StringVar(&c.start, "start", "now", "the `time` at which the cap begins to fall, or a delay such as +10m")
	f.StringVar(&c.ramp, "ramp", "0s", "the `span` over which it falls, and over which it rises after the end")
	f.StringVar(&c.end, "end", "", "the `time` at which it begins to rise (default: when the curtailment is ended)")
	f.StringVar(&c.span, "for", "", "the `span` from the start to the end")
	reason := f.String("reason", "", "why, for the record")
	key := f.String("key", "", "repeating the command with the same `key` orders nothing more")
	return action(cmd, func(ctx context.Context, s *session) error {
		capW, err := units.ParseLoad(strings.Join(s.args, " "))
		if err != nil {
			return wrong("cap: %w", err)
		}
		request := &pb.CurtailRequest{CapW: max(capW, 1), Reason: *reason, IdempotencyKey: *key} // 0 sheds all that can be shed
		if err := c.fill(request, time.Now()); err != nil {
			return err
		}
		response, err := s.Curtail(ctx, request)
		switch {
		case client.Unknown(err):
			return fmt.Errorf("%w; `splay curtail` shows whether it was stored", err)
		case err != nil:
			return err
		}
		return s.reportCurtailment(ctx, response)
	})
}

func (s *session) reportCurtailment(ctx context.Context, response *pb.CurtailResponse) error {
	c := response.GetCurtailment()
	if response.GetDuplicate() && s.cmd.Flags().Changed("key") { // otherwise it was the client's own retry
		s.note("this key had already ordered it")
	}
	if skew := response.GetClockSkewS(); skew != 0 {
		s.note("the site's clock and the controller's differ by %s, so it is longer by as much", seconds(max(skew, -skew)))
	}
	site, _ := s.GetSite(ctx, &pb.GetSiteRequest{}) // it only adds remarks
	if standing := site.GetCapW(); standing > 0 && c.GetCapW() >= standing {
		s.note("it is not under the site's cap of %s", watts(standing))
	}
	err := s.report(response, "curtailment %d: %s%s", c.GetId(), curtailment(c), when(response.GetInForce(), "; in force%s", proviso(site, nil)))
	if state := c.GetState(); !response.GetInForce() && (state == pb.CurtailmentState_CURTAILMENT_STATE_FALLING || state == pb.CurtailmentState_CURTAILMENT_STATE_HOLDING) {
		return errors.Join(err, &client.Error{Unknown: true, Message: "the order is stored and stands, but the grants are not yet known to be under it; see `splay status --watch`"})
	}
	return err
}

func curtailEndCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "end ID", Short: "End a curtailment now, or call off one that has not begun", Args: cobra.ExactArgs(1)}
	return action(cmd, func(ctx context.Context, s *session) error {
		id, err := parseID[uint64]("curtailment", s.args[0])
		if err != nil {
			return err
		}
		response, err := s.EndCurtailment(ctx, &pb.EndCurtailmentRequest{Id: id})
		if err != nil {
			return err
		}
		return s.report(response, "curtailment %d: %s", id, curtailment(response.GetCurtailment()))
	})
}

// curtailment says what a curtailment does from now on.
func curtailment(c *pb.Curtailment) string {
	var text string
	switch c.GetState() {
	case pb.CurtailmentState_CURTAILMENT_STATE_SCHEDULED:
		text = fmt.Sprintf("to %s%s from %s (in %s)", watts(c.GetCapW()), when(c.GetRampS() > 0, " over %s", seconds(c.GetRampS())),
			zoned(c.GetStart()), seconds(c.GetStartsInS()))
	case pb.CurtailmentState_CURTAILMENT_STATE_FALLING:
		text = fmt.Sprintf("falling to %s within %s", watts(c.GetCapW()), seconds(c.GetStartsInS()+c.GetRampS()))
	case pb.CurtailmentState_CURTAILMENT_STATE_HOLDING:
		text = "holding at " + watts(c.GetCapW())
	case pb.CurtailmentState_CURTAILMENT_STATE_RISING:
		return "ended, and the cap is rising on its ramp"
	default:
		return "over"
	}
	return text + when(c.GetEnd() != nil, ", until %s", zoned(c.GetEnd())) + when(c.GetEnd() == nil, ", until it is ended") +
		when(c.GetUnshedW() > 0, "; %s of the cut cannot be shed, even with every node at its floor", watts(c.GetUnshedW()))
}

// loweringFields says what lowers the site's cap, now and soon.
func loweringFields(t table, site *pb.GetSiteResponse) {
	const shown = 3
	list := site.GetCurtailments()
	for _, c := range list[:min(len(list), shown)] {
		t.field(fmt.Sprint("Curtailment ", c.GetId()), curtailment(c)+when(c.GetReason() != "", " (%s)", c.GetReason()))
	}
	t.field("Curtailments", when(len(list) > shown, "more follow; see `splay curtail`"))
	if m := site.GetMeter(); m != nil {
		t.field("Meter", meterReading(m))
		t.field("Other load", otherLoad(m))
	}
	t.field("Cannot shed", when(site.GetUnshedW() > 0, "%s, with every node at its floor; only powering nodes off, or less other load, sheds more", watts(site.GetUnshedW())))
}

// lowered says what is left to the nodes, if that is not the standing cap.
func lowered(site *pb.GetSiteResponse) string {
	standing, target, inForce := site.GetCapW(), site.GetTargetW(), site.GetCapInForceW()
	if target == 0 || target == standing {
		return ""
	}
	return watts(target) + " for the nodes" + when(standing > 0, ", of a standing %s", watts(standing)) +
		when(inForce == 0, "; not yet in force") + when(inForce > target, "; %s is in force so far", watts(inForce))
}
