package remote

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/internal/daemon/translate"
)

// showTree prints the limits that keep passes, and how the site stands as a whole.
func showTree(out io.Writer, wiring *pb.GetWiringResponse, keep func(*pb.LimitStatus) bool) {
	t := newTable(out, "LIMIT", "NODES", "DRAW", "GRANTED", "CAP", "BINDS", "CORDS")
	for _, limit := range wiring.GetLimits() {
		if !keep(limit) {
			continue
		}
		var cords []string
		for _, cord := range limit.GetSupply().GetCords() {
			cords = append(cords, cord.GetTo())
		}
		t.row(strings.Repeat("  ", int(limit.GetDepth()))+limit.GetName(), limit.GetNodes(),
			when(limit.DrawW != nil, "%s", watts(limit.GetDrawW())), when(limit.GrantedW != nil, "%s", watts(limit.GetGrantedW())), limitCap(limit),
			when(limit.GetBinding() > 0, "%s of the time, at %s of peak", percent(limit.GetBinding()), percent(limit.GetLevel())), strings.Join(cords, ", "))
	}
	t.Flush()
	showMeters(out, wiring.GetLimits())

	t = newTable(out)
	if len(wiring.GetSurvive())+len(wiring.GetDown())+int(wiring.GetHoldouts()) > 0 {
		fmt.Fprintln(out)
	}
	t.field("Down", strings.Join(wiring.GetDown(), ", "))
	t.field("Reserve", when(len(wiring.GetSurvive()) > 0, "%s", reserve(wiring)))
	t.field("Silent nodes", when(wiring.GetHoldouts() > 0, "%d have missed a lower ceiling, so their neighbours have less; if they are off, say so with `splay nodes down`", wiring.GetHoldouts()))
	t.Flush()
}

func limitCap(limit *pb.LimitStatus) string {
	hard := limit.GetSupply().GetHardW()
	if limit.GetDown() {
		return "down"
	}
	return when(hard > 0, "%s", capInForce(limit.GetCapW(), limit.GetInForceW())) + when(limit.GetCapW() < hard, " (lowered from %s)", watts(hard))
}

func reserve(wiring *pb.GetWiringResponse) string {
	switch {
	case len(wiring.GetDown()) > 0:
		return "not used while anything is down"
	case wiring.GetReportLastsS() == 0:
		return "not used, since no limit that has a reserve states its overload"
	case wiring.GetReserveForS() <= 0:
		return fmt.Sprintf("%s, not used for want of a report in the last %s that every source is sound", watts(wiring.GetReserveW()), seconds(wiring.GetReportLastsS()))
	}
	return watts(wiring.GetReserveW()) + ", which leases may use"
}

func whatIfCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "what-if",
		Short:   "Show what each loss would leave the other limits to carry",
		Example: "  splay wiring what-if\n  splay wiring what-if --lose ups-a,ups-b",
	}
	lose := cmd.Flags().StringSlice("lose", nil, "try the loss of these `limits` together, and not the stated losses")
	return view(cmd, func(ctx context.Context, r reading) (*pb.TryLossesResponse, error) {
		request := &pb.TryLossesRequest{Consistency: r.consistency}
		if cmd.Flags().Changed("lose") {
			request.Loss = &pb.Loss{Limits: *lose}
		}
		return r.TryLosses(ctx, request)
	}, func(out io.Writer, tried *pb.TryLossesResponse) {
		if len(tried.GetOutcomes()) == 0 {
			fmt.Fprintln(out, "the wiring states no loss to survive; name one with --lose")
			return
		}
		t := newTable(out, "LOST", "NODES OFF", "LIMIT", "CAP", "AT THIS DRAW", "AT MOST", "WITHOUT RESERVE", "OUTCOME")
		for _, outcome := range tried.GetOutcomes() {
			lost := strings.Join(outcome.GetLoss().GetLimits(), "+")
			if len(outcome.GetLimits()) == 0 {
				t.row(lost, outcome.GetDarkNodes(), "", "", "", "", "", "no limit has more to carry")
			}
			for _, load := range outcome.GetLimits() {
				t.row(lost, outcome.GetDarkNodes(), load.GetName(), watts(load.GetCapW()), when(load.DrawW != nil, "%s", watts(load.GetDrawW())),
					watts(load.GetAtOnceW()), watts(load.GetSettledW()), lossVerdict(load, outcome.GetStated()))
			}
		}
		t.Flush()
	})
}

func lossVerdict(load *pb.LimitLoad, stated bool) string {
	switch {
	case load.GetFloorsW() > load.GetCapW():
		return "OVER, even at the floors, which are " + watts(load.GetFloorsW())
	case load.GetSettledW() > load.GetCapW():
		return "OVER until the loss is reported"
	case !stated:
		return "not promised, since the wiring does not state this loss"
	case load.GetAtOnceW() > load.GetCapW():
		return fmt.Sprintf("holds, within its overload of %v", translate.Surge(load.GetOverload()))
	}
	return "holds"
}

// wiringField adds to the status what of the wiring needs an operator.
func wiringField(t table, summary *pb.WiringSummary) {
	troubles := when(summary.GetDown() > 0, "limits that are down: %d; ", summary.GetDown()) +
		when(summary.GetNotInForce() > 0, "limits that are not known to hold: %d; ", summary.GetNotInForce()) +
		when(summary.GetReserveUnreported(), "the reserve is not used, for want of a fresh report; ")
	t.field("Wiring", when(troubles != "", "%ssee `splay wiring`", troubles))
}
