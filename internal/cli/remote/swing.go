package remote

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/base/units"
)

// swingFields shows the operator's policy on the swing, each part beside what is measured.
func swingFields(t table, site *pb.GetSiteResponse) {
	m := site.GetTelemetry()
	switch {
	case site.GetSwingBudgetW() > 0:
		t.field("Swing budget", watts(site.GetSwingBudgetW())+" a minute, as set with `splay swing set`")
	case m.GetSwingBudgetW() > 0:
		t.field("Swing budget", watts(m.GetSwingBudgetW())+" a minute (3 U, which follows the jobs)")
	default:
		t.field("Swing budget", "3 U a minute, which follows the jobs")
	}
	if m != nil {
		t.field("Swing", measuredSwing(m, site.GetSwingBudgetW() == 0))
	}
	if nodes := m.GetSwingUnmeteredNodes(); nodes > 0 {
		t.field("Not in the swing", fmt.Sprintf("what nodes with no working meter draw beside their accelerators (%d of them)", nodes))
	}
	contractFields(t, site.GetContract())
	if stall := m.GetStallSwingW(); stall > 0 {
		t.field("If every job stalled", fmt.Sprintf("the draw could swing by about %s, where the budget is %s; ", watts(stall), watts(m.GetSwingBudgetW()))+
			when(!site.GetReady(), "`splay swing ready on` burns ballast all the time to prevent that")+
			when(site.GetReady(), "`splay swing ready` is on, and the ballast is not enough so far"))
	}
	if limit := site.GetSecondLimitW(); m != nil || limit > 0 {
		t.field("Steepest second", watched(m != nil, m.GetSteepestSecondW(), limit))
	}
	if band := site.GetBand(); band != nil {
		t.field("Band", fmt.Sprintf("%g to %g Hz: amplitude %s", band.GetLowHz(), band.GetHighHz(),
			watched(m != nil && m.BandAmplitudeW != nil, m.GetBandAmplitudeW(), band.GetLimitW())))
	}
	t.field("Ballast", ballastInUse(site))
	if why := m.GetBurningReason(); why != "" {
		t.field("Burning", why)
	}
	outlookFields(t, m)
}

// outlookFields says how long the default budget will hold a fill or a drain back, and how to end that.
func outlookFields(t table, m *pb.Telemetry) {
	fill, drain := m.GetSwingFillS(), m.GetSwingDrainS()
	if fill < time.Minute.Seconds() && drain < time.Minute.Seconds() {
		return
	}
	if fill >= time.Minute.Seconds() {
		t.field("Filling (estimate)", fmt.Sprintf("the jobs will have their power in about %s; that burns next to no ballast", roughly(fill)))
	}
	if drain >= time.Minute.Seconds() {
		t.field("Draining (estimate)", fmt.Sprintf("the ballast will be out in about %s, and will burn about %s, unless jobs start or end",
			roughly(drain), energy(m.GetSwingDrainJ())))
	}
	// A site that is about to finish may have a 3 U that is as wide already.
	if suggested := m.GetSwingSuggestedW(); suggested > m.GetSwingBudgetW() {
		t.field("To end it sooner", fmt.Sprintf("`splay swing set %s`, if your grid allows that much in a minute", units.Argument(site.Watts(suggested))))
	}
}

// roughly spells an estimate of a minute or more.
func roughly(seconds float64) string {
	switch span := pb.Duration(seconds); {
	case span < 100*time.Minute:
		return fmt.Sprintf("%.0f min", span.Minutes())
	case span < 48*time.Hour:
		return fmt.Sprintf("%.1f h", span.Hours())
	default:
		return fmt.Sprintf("%.0f days", span.Hours()/24)
	}
}

// measuredSwing gives the whole swing, says whether it is over the budget, and names each allowance.
func measuredSwing(m *pb.Telemetry, inUnits bool) string {
	swing, budget := m.GetSwingW(), m.GetSwingBudgetW()
	text := watts(swing) + " in the last minute"
	if inUnits && budget > 0 {
		text += fmt.Sprintf(" (%.1f U)", site.SwingUnits*swing/budget)
	}
	if m.GetSwingPartlyHeard() {
		text += ", or more while nodes were not heard"
	}
	switch {
	case m.GetReturning():
		return text + "; no bound applies while power is returning"
	case swing <= budget:
		return text
	}
	var named []string
	allow := func(allowed float64, why string) {
		if allowed > 0 {
			named = append(named, watts(allowed)+" for "+why)
		}
	}
	allow(m.GetSwingAllowedEndedW(), "jobs that ended and left none that swings")
	allow(m.GetSwingAllowedCapW(), "a change of a cap")
	allow(m.GetSwingAllowedReturnedW(), "power that returned")
	allow(m.GetSwingAllowedUnseenW(), "swings that are not known yet or are as faint as noise")
	text += when(swing > m.GetSwingBoundW(), ", OVER the budget") + when(swing <= m.GetSwingBoundW(), ", over the budget but excused")
	return text + when(len(named) > 0, "; the allowances are %s", strings.Join(named, " and "))
}

// watched shows a measurement beside its alert level, if it has one.
func watched(known bool, value, limit float64) string {
	if !known {
		return "not measured; the alert level is " + watts(limit)
	}
	return watts(value) + when(limit > 0, ", %sthe alert level of %s", when(value > limit, "OVER ")+when(value <= limit, "within "), watts(limit))
}

func ballastInUse(site *pb.GetSiteResponse) string {
	m, without, all := site.GetTelemetry(), site.GetGpusWithoutBallast(), site.GetGpus()
	text := "allowed" + when(site.GetReady(), ", in any amount to be ready for a stall")
	if !site.GetBallast() {
		text = "turned off (`splay swing ballast on` allows it)"
	}
	if m.GetBallastJ()+m.GetBallastW() > 0 {
		text += fmt.Sprintf("; burning %s, and %s under this leader (estimates)", watts(m.GetBallastW()), energy(m.GetBallastJ()))
	}
	if without > 0 {
		return text + fmt.Sprintf("; %d of %d GPUs (%s) have none", without, all, percent(float64(without)/float64(all)))
	}
	return text + when(all > 0, "; every GPU has it")
}

func swingCommand() *cobra.Command {
	cmd := view(&cobra.Command{Use: "swing", Short: "Show or set how far the site's draw may move in a minute"},
		func(ctx context.Context, r reading) (*pb.GetSiteResponse, error) {
			return r.GetSite(ctx, &pb.GetSiteRequest{Consistency: r.consistency})
		}, func(out io.Writer, site *pb.GetSiteResponse) {
			t := newTable(out)
			swingFields(t, site)
			t.Flush()
		})
	cmd.AddCommand(
		action(&cobra.Command{
			Use: "set WATTS", Short: "Set the swing budget, a grid operator's MW a minute; auto is 3 U, which follows the jobs",
			Example: "  splay swing set 2MW\n  splay swing set auto", Args: cobra.RangeArgs(1, 2),
		}, setSwing),
		action(&cobra.Command{Use: "ballast on|off", Short: "Allow or forbid burning power to hold the draw up", Args: cobra.ExactArgs(1)}, setBallast),
		action(&cobra.Command{
			Use: "ready on|off", Short: "Burn as much ballast as it takes to be ready for a stall of every job, or only a little",
			Long: "Where jobs stop faster than accelerators can answer, a stall of every job keeps to the swing\n" +
				"budget only if some ballast burns all the time. With `ready off`, the default, the site burns\n" +
				"up to about 0.7% of its draw for that, and more only to keep the default budget. With `ready on`\n" +
				"it burns as much as it takes. `splay swing` says when a site is not ready.",
			Args: cobra.ExactArgs(1),
		}, setReady),
		action(&cobra.Command{
			Use: "second WATTS|none", Short: "Set the change of the draw in one second at which to alert",
			Example: "  splay swing second 500kW", Args: cobra.RangeArgs(1, 2),
		}, setSecond),
		action(&cobra.Command{
			Use: "band LOW-HIGH WATTS|none", Short: "Name a band of frequencies in hertz, and the amplitude in it at which to alert",
			Example: "  splay swing band 0.1-2Hz 200kW\n  splay swing band none", Args: cobra.RangeArgs(1, 4),
		}, setBand),
	)
	cmd.AddCommand(contractCommands()...)
	return cmd
}

func setSwing(ctx context.Context, s *session) error {
	budget, err := units.ParseSwingBudget(strings.Join(s.args, " "))
	if err != nil {
		return wrong("swing: %w", err)
	}
	shown := "3 U"
	if budget > 0 {
		shown = watts(budget)
	}
	response, err := s.SetSwing(ctx, &pb.SetSwingRequest{BudgetW: &budget})
	if err != nil {
		return err
	}
	return s.report(response, "swing budget: %s a minute", shown)
}

// onOrOff reads the position of a switch.
func onOrOff(name, text string) (bool, error) {
	if text != "on" && text != "off" {
		return false, wrong("%s: %q is neither on nor off", name, text)
	}
	return text == "on", nil
}

func setBallast(ctx context.Context, s *session) error {
	allowed, err := onOrOff("ballast", s.args[0])
	if err != nil {
		return err
	}
	response, err := s.SetSwing(ctx, &pb.SetSwingRequest{Ballast: &allowed})
	if err != nil {
		return err
	}
	return s.report(response, "ballast is %sallowed", when(!allowed, "not "))
}

func setReady(ctx context.Context, s *session) error {
	ready, err := onOrOff("ready", s.args[0])
	if err != nil {
		return err
	}
	response, err := s.SetSwing(ctx, &pb.SetSwingRequest{Ready: &ready})
	if err != nil {
		return err
	}
	return s.report(response, "ballast to be ready for a stall: %s", when(ready, "as much as it takes")+when(!ready, "at most about 0.7%% of the draw"))
}

// alertLevel reads watts above 0.
func alertLevel(text string) (float64, error) {
	limit, err := units.ParseWatts(text)
	if err != nil {
		return 0, wrong("alert level: %w", err)
	}
	if limit == 0 {
		return 0, wrong("alert level: must be above 0; to remove it, write none")
	}
	return limit, nil
}

func setSecond(ctx context.Context, s *session) (err error) {
	limit, shown := 0.0, strings.Join(s.args, " ")
	if shown != "none" {
		if limit, err = alertLevel(shown); err != nil {
			return err
		}
		shown = watts(limit)
	}
	response, err := s.SetSwing(ctx, &pb.SetSwingRequest{SecondLimitW: &limit})
	if err != nil {
		return err
	}
	return s.report(response, "alert level for the steepest second: %s", shown)
}

var bandForm = regexp.MustCompile(`(?i)^(\d*\.?\d+)(?:hz)?[-–](\d*\.?\d+)(?: ?hz)? (\d.*)$`)

func setBand(ctx context.Context, s *session) (err error) {
	band, shown := &pb.Band{}, strings.Join(s.args, " ")
	if shown != "none" {
		parts := bandForm.FindStringSubmatch(shown)
		if parts == nil {
			return wrong("band: %q is not a band: write two frequencies and an amplitude, as in 0.1-2Hz 200kW, or none", shown)
		}
		// One that is too large is infinite, which the controller refuses.
		band.LowHz, _ = strconv.ParseFloat(parts[1], 64)
		band.HighHz, _ = strconv.ParseFloat(parts[2], 64)
		if band.LimitW, err = alertLevel(parts[3]); err != nil {
			return err
		}
		shown = fmt.Sprintf("%g to %g Hz, with an alert at an amplitude of %s", band.GetLowHz(), band.GetHighHz(), watts(band.GetLimitW()))
	}
	response, err := s.SetSwing(ctx, &pb.SetSwingRequest{Band: band})
	if err != nil {
		return err
	}
	return s.report(response, "band: %s", shown)
}
