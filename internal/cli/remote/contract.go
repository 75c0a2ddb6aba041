package remote

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/base/units"
	"splay/internal/power/corridor"
)

// contractFields shows how the swing is kept, and each of the grid's limits with its margin.
func contractFields(t table, contract *pb.Contract) {
	if len(contract.GetMargins()) == 0 {
		return
	}
	// A corridor keeps only what the operator has set.
	kept := "Limits kept by"
	if contract.GetMargins()[0].GetBudget() {
		kept = "Kept by"
	} else if contract.GetSealed() {
		t.field("Default budget", "not kept on a sealed site; `splay swing set` sets one that is")
	}
	switch {
	case contract.GetGuaranteed():
		t.field(kept, "a corridor: guaranteed, while the accelerators obey and have power, and no cap is cut")
	case contract.GetSealed():
		t.field(kept, "a corridor, but NOT guaranteed at present: "+contract.GetReason())
	default:
		t.field(kept, "feedback, which is not guaranteed: "+contract.GetReason())
	}
	if contract.GetHighestW() > 0 {
		t.field("Corridor", watts(contract.GetLowestW())+" to "+watts(contract.GetHighestW())+
			when(contract.GetWaitingGpus() > 0, "; jobs on %d GPUs wait for it to rise", contract.GetWaitingGpus()))
	}
	for _, margin := range contract.GetMargins() {
		if !margin.GetBudget() {
			t.field("Grid limit", describeLimit(margin.GetLimit())+": "+describeMargin(margin))
		}
	}
}

func describeLimit(m *pb.GridLimit) string {
	limit := corridor.Limit{Window: time.Duration(m.GetWindowS() * float64(time.Second)).Round(time.Millisecond), FromHz: m.GetFromHz(), ToHz: m.GetToHz()}
	return limit.Measure() + when(m.GetLimitW() > 0, " of at most %s", watts(m.GetLimitW()))
}

func describeMargin(m *pb.Margin) string {
	switch spare := m.GetLimit().GetLimitW() - m.GetMeasuredW(); {
	case m.MeasuredW == nil:
		return "not measured yet"
	case spare < 0:
		return fmt.Sprintf("%s measured, OVER it by %s", watts(m.GetMeasuredW()), watts(-spare))
	default:
		return fmt.Sprintf("%s measured, with %s to spare", watts(m.GetMeasuredW()), watts(spare))
	}
}

func contractCommands() []*cobra.Command {
	return []*cobra.Command{
		action(&cobra.Command{
			Use: "limit WINDOW [LOW-HIGH] WATTS|none", Short: "Set or remove a grid's limit on the swing in a window, or on the amplitude in a band",
			Long: "A limit bounds the highest draw less the lowest in any window of the given length. With a band of\n" +
				"frequencies it bounds the amplitude of each in the window's spectrum. It replaces the limit that has\n" +
				"the same window and band. A site with such a limit is sealed, which burns ballast: see `splay swing seal`.",
			Example: "  splay swing limit 5s 600kW\n  splay swing limit 20s 0.2-0.5Hz 180kW\n  splay swing limit 5s none", Args: cobra.RangeArgs(2, 5),
		}, setLimit),
		action(&cobra.Command{
			Use: "seal auto|on|off", Short: "Say when a corridor keeps the swing by construction, in place of feedback",
			Long: "On a sealed site every accelerator has a least draw and a limit, so no job can move the draw by more\n" +
				"than the budget. That burns ballast whenever jobs rest. With `auto`, the default, a site is sealed if it\n" +
				"has a grid's limit, or a swing budget and giant jobs. With `on`, a budget is enough.",
			Args: cobra.ExactArgs(1),
		}, setSeal),
	}
}

var limitForm = regexp.MustCompile(`(?i)^(?:(\d*\.?\d+)(?:hz)?[-–](\d*\.?\d+)(?: ?hz)? )?(none|\d.*)$`)

func setLimit(ctx context.Context, s *session) error {
	window, err := units.ParseSpan(s.args[0])
	if err != nil {
		return wrong("window: %w", err)
	}
	text := strings.Join(s.args[1:], " ")
	parts := limitForm.FindStringSubmatch(text)
	if parts == nil {
		return wrong("limit: %q is not a limit: write watts as in 600kW, a band and an amplitude as in 0.2-0.5Hz 180kW, or none for the watts", text)
	}
	limit := &pb.GridLimit{WindowS: window.Seconds()}
	if parts[1] != "" {
		// One that is too large is infinite, which the controller refuses.
		limit.FromHz, _ = strconv.ParseFloat(parts[1], 64)
		limit.ToHz, _ = strconv.ParseFloat(parts[2], 64)
		if limit.GetToHz() == 0 {
			return wrong("band: its top must be above 0 Hz")
		}
	}
	if strings.EqualFold(parts[3], "none") {
		return removeLimit(ctx, s, limit)
	}
	if limit.LimitW, err = units.ParseWatts(parts[3]); err != nil {
		return wrong("limit: %w", err)
	}
	if limit.GetLimitW() == 0 {
		return wrong("limit: must be above 0; to remove it, write none")
	}
	response, err := s.SetSwing(ctx, &pb.SetSwingRequest{Limits: []*pb.GridLimit{limit}})
	if err != nil {
		return err
	}
	return s.report(response, "grid limit: %s", describeLimit(limit))
}

// removeLimit refuses a limit that is not set, since a slip in its window or band would leave the real one in force.
func removeLimit(ctx context.Context, s *session, limit *pb.GridLimit) error {
	site, err := s.GetSite(ctx, &pb.GetSiteRequest{})
	if err != nil {
		return err
	}
	same := func(m *pb.Margin) bool {
		set := m.GetLimit()
		return !m.GetBudget() && set.GetWindowS() == limit.GetWindowS() && set.GetFromHz() == limit.GetFromHz() && set.GetToHz() == limit.GetToHz()
	}
	if !slices.ContainsFunc(site.GetContract().GetMargins(), same) {
		return wrong("limit: none is set on the %s; `splay swing` lists those that are", describeLimit(limit))
	}
	response, err := s.SetSwing(ctx, &pb.SetSwingRequest{Limits: []*pb.GridLimit{limit}})
	if err != nil {
		return err
	}
	return s.report(response, "grid limit removed: %s", describeLimit(limit))
}

func setSeal(ctx context.Context, s *session) error {
	sealing := map[string]pb.Sealing{"auto": pb.Sealing_SEALING_AUTO, "on": pb.Sealing_SEALING_ON, "off": pb.Sealing_SEALING_OFF}[s.args[0]]
	if sealing == pb.Sealing_SEALING_UNSPECIFIED {
		return wrong("seal: %q is not auto, on or off", s.args[0])
	}
	response, err := s.SetSwing(ctx, &pb.SetSwingRequest{Sealing: sealing})
	if err != nil {
		return err
	}
	return s.report(response, "seal: %s; `splay swing` says how the swing is kept", s.args[0])
}
