package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/bounded"
	"splay/internal/base/units"
)

func curtailCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "curtail", Aliases: []string{"curtailments"}, Short: "Show or order curtailments, which bound the draw for a time"}
	all := cmd.Flags().Bool("all", false, "also list those that are over")
	view(cmd, func(ctx context.Context, r reading) (*pb.ListCurtailmentsResponse, error) {
		return r.ListCurtailments(ctx, &pb.ListCurtailmentsRequest{Consistency: r.consistency, All: *all})
	}, func(out io.Writer, list *pb.ListCurtailmentsResponse) {
		t := newTable(out, "ID", "OF", "TO", "BY", "UNTIL", "DOWN", "UP", "STATE", "ORDERED BY", "REASON")
		for _, c := range list.GetCurtailments() {
			t.row(when(c.GetId() != 0, "%d", c.GetId()), curtailed(c), watts(c.GetCapW()), instant(c.GetBy()), instant(c.GetUntil()),
				when(c.GetDownS() > 0, "%s", seconds(c.GetDownS())), when(c.GetUpS() > 0, "%s", seconds(c.GetUpS())),
				word(c.GetState())+when(c.GetEndedBy() != "", "; ended by %s", c.GetEndedBy())+outlook(c), c.GetOrderedBy(),
				c.GetReason()+when(c.GetId() == 0, "the cap is under the floors"))
		}
		t.Flush()
	})
	cmd.AddCommand(curtailToCommand(), curtailOpenADRCommand(), curtailEndCommand())
	return cmd
}

func curtailed(c *pb.Curtailment) string { return cmp.Or(c.GetLimit(), capOf(c.Feeder)) }

// scopeFlags adds the flags that choose a feeder or a named limit, and returns what reads them.
func scopeFlags(cmd *cobra.Command) func() (feeder *uint32, limit string) {
	feeder := cmd.Flags().Uint32("feeder", 0, "of this feeder, not the site")
	limit := cmd.Flags().String("on", "", "of the wiring's limit with this `name`, not the site")
	return func() (*uint32, string) {
		if cmd.Flags().Changed("feeder") {
			return feeder, *limit
		}
		return nil, *limit
	}
}

// orderFlags adds the flags of every order, and returns what makes a request of them.
func orderFlags(cmd *cobra.Command) func() *pb.CurtailRequest {
	ramp := cmd.Flags().Duration("ramp", 0, "the least time to take each way; the swing budget and the grid's limits may lengthen it")
	scope := scopeFlags(cmd)
	reason := cmd.Flags().String("reason", "", "why, for the record")
	return func() *pb.CurtailRequest {
		feeder, limit := scope()
		return &pb.CurtailRequest{Feeder: feeder, Limit: limit, RampS: ramp.Seconds(), Reason: *reason}
	}
}

func curtailToCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "to WATTS",
		Short: "Order the draw under some watts by a time, even if that is under the floors",
		Long: "Order the draw under some watts by a time. Ordinary jobs are slowed first, then preemptible\n" +
			"ones are stopped and queued again, and protected ones are slowed last. With neither --by nor\n--in it begins at once.",
		Example: "  splay curtail to 45MW --by 16:00 --until 19:00 --ramp 10m --key EV-881\n  splay curtail to 6MW --feeder 3 --in 10m --for 2h\n  splay curtail to 20MW --reason \"chiller failed\"",
		Args:    cobra.RangeArgs(1, 2), // 57.5 MW, as it is printed
	}
	f := cmd.Flags()
	by := f.String("by", "", "the `time` by which it is met: 16:00, \"2027-01-08 16:00\" or 2027-01-08T16:00:00Z")
	in := f.Duration("in", 0, "the same, from now")
	until := f.String("until", "", "the `time` until which it holds; by default, until it is ended")
	length := f.Duration("for", 0, "the same, from when it is met")
	key := f.String("key", "", "an idempotency key: repeating the same order with it changes nothing")
	order := orderFlags(cmd)
	return action(cmd, func(ctx context.Context, s *session) error {
		capW, err := units.ParseWatts(strings.Join(s.args, " "))
		if err != nil {
			return wrong("cap: %w", err)
		}
		if *in < 0 || f.Changed("for") && *length <= 0 {
			return wrong("--in may not be negative, and --for must be positive")
		}
		request := order()
		request.CapW = max(capW, 1) // 0 sheds all that may be shed
		request.InS, request.ForS, request.IdempotencyKey = in.Seconds(), length.Seconds(), *key
		now, err := s.nowFor(ctx, *by, *until)
		if err != nil {
			return err
		}
		if err := setDates(request, *by, *until, now); err != nil {
			return err
		}
		return s.curtail(ctx, request)
	})
}

// setDates fills in an order's dates. A time of day is today's, so one that is a little late holds at once and is not put off
// for a day. An --until that would then not be after the start is the next day's.
func setDates(request *pb.CurtailRequest, by, until string, now time.Time) error {
	start := now.Add(pb.Duration(request.GetInS()))
	if by != "" {
		reading, err := readClock(by, now)
		if err == nil {
			start, err = reading.instant()
		}
		if err != nil {
			return wrong("--by: %w", err)
		}
		if reading.undated && now.Sub(start) > time.Hour {
			return wrong("--by: %s has passed today; give its date too, as in %q", by, reading.nextDay().shows.Format(time.DateOnly)+" "+by)
		}
		request.By = timestamppb.New(start)
	}
	if until != "" {
		var end time.Time
		reading, err := readClock(until, start.In(now.Location()))
		if err == nil {
			end, err = reading.after(start).instant()
		}
		if err != nil {
			return wrong("--until: %w", err)
		}
		request.Until = timestamppb.New(end)
	}
	return nil
}

func curtailOpenADRCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "openadr FILE",
		Short:   "Order the curtailments of an OpenADR 3 event, from its JSON or - for standard input",
		Example: "  splay curtail openadr event.json --ramp 10m",
		Args:    cobra.ExactArgs(1),
	}
	order := orderFlags(cmd)
	return action(cmd, func(ctx context.Context, s *session) error {
		text, name, err := readInput(s.args[0], cmd.InOrStdin(), bounded.Small)
		if err != nil {
			return InputError{err}
		}
		if len(text) == 0 {
			return wrong("%s is empty", name)
		}
		request := order()
		request.OpenadrEvent = string(text)
		return s.curtail(ctx, request)
	})
}

func (s *session) curtail(ctx context.Context, request *pb.CurtailRequest) error {
	response, err := s.Curtail(ctx, request)
	switch {
	case client.Unknown(err):
		return fmt.Errorf("%w; `splay curtail` shows whether it was stored", err)
	case err != nil:
		return err
	}
	if response.GetDuplicate() && request.GetIdempotencyKey()+request.GetOpenadrEvent() != "" { // otherwise it was the client's own retry
		s.note("this order had been given already")
	}
	if skew := response.GetClockSkewS(); skew != 0 {
		s.note("the site's clock and the controller's differ by %s, so dates are covered by both", seconds(max(skew, -skew)))
	}
	list := response.GetCurtailments()
	if s.json || len(list) == 0 {
		return errors.Join(s.report(response, "the order is stored; `splay curtail` lists what stands"), unmet(list...))
	}
	for _, c := range list {
		if err := s.report(response, "curtailment %d: %s", c.GetId(), curtailment(c)); err != nil {
			return err
		}
	}
	return unmet(list...)
}

// unmet returns the error of an order that cannot be met in full, or that is due and not known to be met.
func unmet(list ...*pb.Curtailment) error {
	for _, c := range list {
		switch {
		case c.GetShortW() > 0:
			return &client.Error{Unknown: true, Message: "the order is stored and stands, but it cannot be met unless you cancel jobs or power nodes off"}
		case c.GetState() == pb.CurtailmentState_CURTAILMENT_STATE_HOLDING && !c.GetMet():
			return &client.Error{Unknown: true, Message: "the order is stored and stands, but it is not yet known to be met; see `splay curtail --watch`"}
		}
	}
	return nil
}

func curtailEndCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "end ID", Short: "End a curtailment now, on its ramp, or call off one that has not begun", Args: cobra.ExactArgs(1)}
	return action(cmd, func(ctx context.Context, s *session) error {
		id, err := strconv.ParseUint(s.args[0], 10, 64)
		if err != nil {
			return wrong("%.40q is not a curtailment's number", s.args[0])
		}
		response, err := s.EndCurtailment(ctx, &pb.EndCurtailmentRequest{Id: id})
		if err != nil {
			return err
		}
		return s.report(response, "curtailment %d has ended%s", id,
			when(response.GetCurtailment().GetState() == pb.CurtailmentState_CURTAILMENT_STATE_RISING, ", and the draw may rise on its ramp"))
	})
}

// curtailment says what a curtailment does from now on.
func curtailment(c *pb.Curtailment) string {
	text := fmt.Sprintf("%s to %s", curtailed(c), watts(c.GetCapW()))
	switch c.GetState() {
	case pb.CurtailmentState_CURTAILMENT_STATE_SCHEDULED, pb.CurtailmentState_CURTAILMENT_STATE_FALLING:
		text += fmt.Sprintf(" by %s (in %s)", instant(c.GetBy()), seconds(c.GetInS())) + when(c.GetDownS() > 0, " on a ramp of %s", seconds(c.GetDownS()))
		text += when(c.GetDownS() < c.GetUpS(), ", which is all the notice and less than the %s that is wanted", seconds(c.GetUpS()))
	case pb.CurtailmentState_CURTAILMENT_STATE_HOLDING:
		text += " now"
	case pb.CurtailmentState_CURTAILMENT_STATE_RISING:
		return text + ", ended, and rising on its ramp"
	default:
		return text + ", over"
	}
	return text + ", until " + cmp.Or(instant(c.GetUntil()), "it is ended") + outlook(c)
}

// outlook says how a curtailment is being met, in clauses that each begin with a semicolon.
func outlook(c *pb.Curtailment) string {
	holding := c.GetState() == pb.CurtailmentState_CURTAILMENT_STATE_HOLDING
	if c.GetState() > pb.CurtailmentState_CURTAILMENT_STATE_HOLDING {
		return ""
	}
	return when(c.GetMet(), "; met") + when(holding && !c.GetMet(), "; not yet known to be met") +
		when(holding && c.DrawW != nil, "; drawing %s", watts(c.GetDrawW())) +
		when(holding && c.GetUntestedW() > 0, "; resting accelerators could add %s if they ignored their limits", watts(c.GetUntestedW())) +
		when(c.GetAwaitsStore(), "%s", awaitsStore) +
		when(c.GetShedJobs() > 0, "; preemptible jobs to stop: %d", c.GetShedJobs()) +
		when(c.GetProtectedCutW() > 0, "; it takes %s from protected jobs", watts(c.GetProtectedCutW())) +
		when(c.GetShortW() > 0, "; up to %s cannot be shed", watts(c.GetShortW())) +
		when(c.GetSilentNodes() > 0 && !c.GetMet(), "; silent nodes: %d", c.GetSilentNodes())
}

// curtailmentFields adds the next few curtailments to the status.
func curtailmentFields(t table, list []*pb.Curtailment) {
	const shown = 3
	for _, c := range list[:min(len(list), shown)] {
		if c.GetId() == 0 {
			t.field("Shedding", fmt.Sprintf("%s to its cap of %s%s", curtailed(c), watts(c.GetCapW()), outlook(c)))
		} else {
			t.field(fmt.Sprint("Curtailment ", c.GetId()), curtailment(c)+when(c.GetReason() != "", " (%s)", c.GetReason()))
		}
	}
	t.field("Curtailments", when(len(list) > shown, "%d more follow; see `splay curtail`", len(list)-shown))
}

func flexCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "flex", Short: "Show how much can be shed in a second, a minute and ten minutes"}
	scope := scopeFlags(cmd)
	return view(cmd, func(ctx context.Context, r reading) (*pb.GetFlexResponse, error) {
		feeder, limit := scope()
		return r.GetFlex(ctx, &pb.GetFlexRequest{Consistency: r.consistency, Feeder: feeder, Limit: limit})
	}, func(out io.Writer, response *pb.GetFlexResponse) {
		t := newTable(out, "WITHIN", "SHEDS", "DOWN TO", "JOBS STOPPED", "SLOWING PROTECTED JOBS TOO")
		for _, flex := range response.GetFlex() {
			t.row(seconds(flex.GetWithinS()), when(response.DrawW != nil, "%s", watts(max(response.GetDrawW()-flex.GetSparingW(), 0))),
				watts(flex.GetSparingW()), flex.GetJobs(), when(flex.GetLowestW() < flex.GetSparingW(), "down to %s", watts(flex.GetLowestW())))
		}
		t.Flush()
	})
}
