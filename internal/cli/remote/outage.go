package remote

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/units"
)

// declaredAtOnce bounds the nodes that are listened for together. Each takes seconds, and a rack goes off as one.
const declaredAtOnce = 32

// outageFields adds to the status what the site falls back on, and what it takes on trust meanwhile.
func outageFields(t table, site *pb.GetSiteResponse) {
	outage := site.GetOutage()
	if outage == nil || site.GetNodes() == 0 {
		return
	}
	t.field("In an outage", fmt.Sprintf("up to %s%s; no cut can be ordered without a majority of the controllers",
		watts(outage.GetDrawW()), when(outage.GetCapW() > 0, " (outage cap %s)", outageCap(outage))))
	if resting := outage.GetRestingFeeders(); resting > 0 {
		t.field("On allocations", fmt.Sprintf("%d of %d feeders, whose nodes neither lend nor borrow for now", resting, len(site.GetFeeders())))
	}
	const wayOut = "if they are off, say so with `splay nodes down`"
	if given := outage.GetGivenWayW(); given > 0 {
		t.field("Giving way", fmt.Sprintf("the other nodes have given up %s for silent nodes' peaks; %s", watts(given), wayOut))
	}
	if exposed := outage.GetExposedW(); exposed > 0 {
		t.field("Warning", fmt.Sprintf("the cap rests on silent nodes' GPUs obeying their limits, since %s of their peaks is not covered; %s", watts(exposed), wayOut))
	}
	if over := outage.GetUncoverableW(); over > 0 {
		t.field("Warning", fmt.Sprintf("those peaks would pass the cap by %s even with every other node at its floor; "+
			"only cutting the silent nodes' power makes the cap sure", watts(over)))
	}
	if exposed := outage.GetExposedBeneathLimitsW(); exposed > 0 {
		t.field("Warning", fmt.Sprintf("a named limit rests on silent nodes' GPUs obeying their limits, since %s of their peaks is not covered; %s", watts(exposed), wayOut))
	}
}

func outageCap(outage *pb.Outage) string {
	if outage.GetCapW() == 0 {
		return "none"
	}
	return watts(outage.GetCapW()) + when(outage.GetDrawW() > outage.GetCapW(), " ordered, not yet in force")
}

func capOutageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "outage WATTS",
		Short: "Bound what the site may draw while its nodes cannot reach the controllers",
		Long: "Bound what the site may draw while its nodes cannot reach the controllers. With no outage cap the nodes\n" +
			"then keep about equal parts of the cap. Set one if a fault can take both a feed and the network.",
		Example: "  splay cap outage 45MW\n  splay cap outage none",
		Args:    cobra.RangeArgs(1, 2), // 45 MW, as it is printed
	}
	return action(cmd, func(ctx context.Context, s *session) (err error) {
		request := &pb.SetOutageCapRequest{}
		if text := strings.Join(s.args, " "); text != "none" {
			request.CapW, err = units.ParseWatts(text)
			if err != nil {
				return wrong("outage cap: %w", err)
			}
			if request.GetCapW() == 0 {
				return wrong("outage cap: must be above 0; to remove it, write none")
			}
		}
		response, err := s.SetOutageCap(ctx, request)
		switch {
		case err != nil:
			return err
		case request.GetCapW() == 0:
			return s.report(response, "outage cap: none")
		case !response.GetInForce() && response.GetDrawW() <= request.GetCapW():
			return errors.Join(s.report(response, "outage cap: %s ordered", watts(request.GetCapW())), notYetHeld("a restore is yet to be confirmed"))
		case !response.GetInForce():
			return errors.Join(s.report(response, "outage cap: %s ordered", watts(request.GetCapW())), &client.Error{Unknown: true, Message: fmt.Sprintf(
				"the order is stored and stands, but an outage could still leave the site drawing %s; see `splay cap --watch`", watts(response.GetDrawW()))})
		}
		return s.report(response, "outage cap: %s, in force", watts(request.GetCapW()))
	})
}

func nodesDownCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "down NODE... --powered-off",
		Short: "Say that silent nodes are powered off, so that the others get their watts",
		Long: "Say that silent nodes are powered off, so that the others get their watts. A silent node otherwise counts at\n" +
			"its peak. The nodes stay enrolled, and each counts again once its agent is heard.\n" +
			"Their jobs still wait for them. To have those start elsewhere, use `splay nodes remove`.",
		Example: `  splay nodes down 'gpu[01-16]' --powered-off`,
		Args:    cobra.MinimumNArgs(1),
	}
	off := cmd.Flags().Bool("powered-off", false, "your word that the nodes draw nothing (required)")
	dead := deadControllersFlag(cmd)
	locked := cmd.Flags().Bool("locked-out", false, "your word that nobody will switch them on before they are unlocked, which frees their floors too")
	return action(cmd, func(ctx context.Context, s *session) error {
		names, err := parseNodes(s.args)
		if err != nil {
			return err
		}
		if !*off {
			return wrong("--powered-off: check that the nodes are without power, and say so; if they still draw, the site may pass its cap")
		}
		done := "%s counts as off until it is heard"
		if *locked {
			done = "%s is locked out; run `splay nodes unlock` before it is switched on"
		}
		return callForEach(s, names, done, func(name string) (proto.Message, error) {
			return s.DeclareOff(ctx, &pb.DeclareOffRequest{Node: name, PoweredOff: true, LockedOut: *locked, DeadControllers: dead()})
		})
	})
}

func nodesUnlockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "unlock NODE...",
		Short:   "Reserve the floors of nodes that were locked out, so that they may be switched on",
		Example: `  splay nodes unlock 'gpu[01-16]'`,
		Args:    cobra.MinimumNArgs(1),
	}
	return action(cmd, func(ctx context.Context, s *session) error {
		names, err := parseNodes(s.args)
		if err != nil {
			return err
		}
		return callForEach(s, names, "%s has its floor, and may be switched on", func(name string) (proto.Message, error) {
			return s.UnlockNode(ctx, &pb.UnlockNodeRequest{Node: name})
		})
	})
}

// callForEach makes a call for each of the nodes, several at once, and reports each success in the format done.
func callForEach(s *session, names []string, done string, call func(name string) (proto.Message, error)) error {
	responses, failures := make([]proto.Message, len(names)), make([]error, len(names))
	var calls errgroup.Group
	calls.SetLimit(declaredAtOnce)
	for i, name := range names {
		calls.Go(func() error {
			responses[i], failures[i] = call(name)
			return nil
		})
	}
	_ = calls.Wait() // each failure is in its place
	for i, name := range names {
		if failures[i] == nil {
			failures[i] = s.report(responses[i], done, name)
		}
	}
	return errors.Join(failures...)
}
