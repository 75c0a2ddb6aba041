package remote

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"splay/internal/api/pb"
	"splay/internal/site"
)

// SurgeUsage describes a flag that [ParseSurge] reads.
const SurgeUsage = "the feed's short-time `rating` at this cap, such as 1.25x10s for 1.25 times the cap for 10 s"

var surgeForm = regexp.MustCompile(`(?i)^(\d+(?:\.\d+)?) ?[x×] ?(?:for )?(.+)$`)

// ParseSurge reads 1.25x10s, "1.25× for 10s" or none.
func ParseSurge(text string) (site.Surge, error) {
	if text = strings.TrimSpace(text); text == "none" {
		return site.Surge{}, nil
	}
	if parts := surgeForm.FindStringSubmatch(text); parts != nil {
		ratio, _ := strconv.ParseFloat(parts[1], 64) // one that is too large is infinite, which Check refuses
		if span, err := parseSpan(parts[2]); err == nil && ratio > 0 {
			surge := site.Surge{Ratio: ratio, Duration: span}
			return surge, surge.Check()
		}
	}
	return site.Surge{}, fmt.Errorf("%q is not a rating: write a ratio and a time, as in 1.25x10s, or none", text)
}

func surgeInForce(ordered, inForce *pb.Surge) string {
	if ordered.Site() == inForce.Site() {
		return ordered.Site().String()
	}
	return fmt.Sprintf("%v ordered, not yet in force; %v is", ordered.Site(), inForce.Site())
}

func swingPolicy(site *pb.GetSiteResponse) string {
	budget := "3 U, which follows the jobs"
	if site.GetSwingBudgetW() > 0 {
		budget = watts(site.GetSwingBudgetW())
	}
	return budget + "; ballast is " + when(!site.GetBallast(), "not ") + "allowed"
}

func swingCommand() *cobra.Command {
	cmd := view(&cobra.Command{Use: "swing", Short: "Show or set how far the site's draw may move in a minute"},
		func(ctx context.Context, r reading) (*pb.GetSiteResponse, error) {
			return r.GetSite(ctx, &pb.GetSiteRequest{Consistency: r.consistency})
		}, func(out io.Writer, site *pb.GetSiteResponse) { fmt.Fprintln(out, "The budget is", swingPolicy(site)) })
	cmd.AddCommand(
		action(&cobra.Command{
			Use: "set WATTS", Short: "Set the swing budget; auto is three times the swing of jobs with independent phases",
			Example: "  splay swing set 2MW\n  splay swing set auto", Args: cobra.RangeArgs(1, 2),
		}, setSwing),
		action(&cobra.Command{Use: "ballast on|off", Short: "Allow or forbid burning power to hold the draw up", Args: cobra.ExactArgs(1)}, setBallast),
	)
	return cmd
}

func setSwing(ctx context.Context, s *session) (err error) {
	budget, shown := 0.0, "3 U"
	if text := strings.Join(s.args, " "); text != "auto" {
		if budget, err = ParseWatts(text); err != nil {
			return wrong("swing: %w", err)
		}
		if shown = watts(budget); budget == 0 {
			return wrong("swing: must be above 0; for 3 U, write auto")
		}
	}
	response, err := s.SetSwing(ctx, &pb.SetSwingRequest{BudgetW: &budget})
	if err != nil {
		return err
	}
	return s.report(response, "swing budget: %s", shown)
}

func setBallast(ctx context.Context, s *session) error {
	allowed, known := map[string]bool{"on": true, "off": false}[s.args[0]]
	if !known {
		return wrong("ballast: %q is neither on nor off", s.args[0])
	}
	response, err := s.SetSwing(ctx, &pb.SetSwingRequest{Ballast: &allowed})
	if err != nil {
		return err
	}
	return s.report(response, "ballast is %sallowed", when(!allowed, "not "))
}
