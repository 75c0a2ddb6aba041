package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/units"
	"splay/internal/daemon/translate"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show the site's draw, swing, queue and feeders"}
	return view(cmd, func(ctx context.Context, r reading) (*pb.GetSiteResponse, error) {
		return r.GetSite(ctx, &pb.GetSiteRequest{Consistency: r.consistency, HistoryS: 30})
	}, status)
}

var boundNames = map[pb.Bound]string{
	pb.Bound_BOUND_NONE: "nothing", pb.Bound_BOUND_CAP: "the cap", pb.Bound_BOUND_FEEDER_CAP: "a feeder's cap",
	pb.Bound_BOUND_PEAKS: "trimmed peaks", pb.Bound_BOUND_SWING_BUDGET: "the swing budget", pb.Bound_BOUND_NAMED_LIMIT: "a named limit",
	pb.Bound_BOUND_CURTAILMENT: "a curtailment", pb.Bound_BOUND_RESTORE: "a restore", pb.Bound_BOUND_ALLOCATIONS: "allocations",
}

func status(out io.Writer, site *pb.GetSiteResponse) {
	t := newTable(out)
	standing := site.Judge()
	t.field("The site is", fmt.Sprintf("%s (%s)", strings.ToLower(standing.GetVerdict()), standing.GetDetail()))
	if held := holds(site); held != "" {
		t.field("Holding", held)
	}
	t.field("Cap", siteCap(site))
	curtailmentFields(t, site.GetCurtailments())
	t.field("Surge rating", surgeInForce(site.GetSurge(), site.GetSurgeInForce()))
	t.field("Surge in use", surgeInUse(site))
	if m := site.GetTelemetry(); m != nil {
		t.field("Granted", fmt.Sprintf("%s, of which floors %s", watts(m.GetGrantedW()), watts(site.GetFloorsW())))
		t.field("Draw", fmt.Sprintf("%s (%s old)", watts(m.GetDrawW()), seconds(m.GetAgeS()))+
			when(m.GetSilentFloorsW() > 0, ", and up to %s more on silent nodes", watts(m.GetSilentFloorsW())))
		const stride = 5
		var sampled []float64
		for part := range slices.Chunk(m.GetDrawHistoryW(), stride) {
			sampled = append(sampled, part[len(part)-1])
		}
		// Nodes that are idle, or in the shadow, draw less than their floors.
		// A cap that has just been cut is under the earlier draw.
		low, high := slices.Min(append(sampled, site.GetFloorsW())), slices.Max(append(sampled, site.GetCapInForceW()))
		t.field("Last 30 s", bars(sampled, low, high))
		if why := m.GetBoundReason(); why != "" {
			t.field("Held down by", boundNames[m.GetBound()]+": "+why)
		}
	} else if site.GetNodes() > 0 {
		t.field("Draw", "unknown: there is no telemetry from a leader")
	}
	forgoneFields(t, site)
	leastLevelField(t, site)
	outageFields(t, site)
	wiringField(t, site.GetWiring())
	storeFields(t, site.GetStore())
	swingFields(t, site)
	t.field("Nodes", fmt.Sprint(site.GetNodes(), when(site.GetTelemetry() != nil, ", %d reporting", site.GetTelemetry().GetNodes())))
	t.field("GPUs", fmt.Sprintf("%d, %d free%s%s", site.GetGpus(), site.GetFreeGpus(),
		when(site.GetGpusOutOfService() > 0, ", %d out of service", site.GetGpusOutOfService()), when(site.GetDemo(), " (simulated)")))
	if foreign := site.GetForeignGpus(); foreign > 0 {
		t.field("Held at the floor", fmt.Sprintf("%d GPUs run work that splay did not start; `splay nodes` says where, and what to do", foreign))
	}
	t.field("Jobs", fmt.Sprintf("%d running, %d queued%s", site.GetRunningJobs(), site.GetQueuedJobs(),
		when(site.GetStoppingJobs() > 0, ", %d stopping", site.GetStoppingJobs())))
	t.field("Clocks", site.GetClockWarning())
	t.field("Leader", when(site.GetLeader() != 0, "controller %d", site.GetLeader())+when(site.GetLeader() == 0, "none; `splay controllers` says why, and whether `splay controllers trust-disk` is needed"))
	t.Flush()

	fmt.Fprintln(out)
	t = newTable(out, "FEEDER", "NODES", "CAP", "SHARE", "GRANTED", "DRAW", "LEVEL", "HELD DOWN BY", "ALLOCATOR")
	for _, f := range site.GetFeeders() {
		heard := f.AgeS != nil
		t.row(f.GetId(), f.GetNodes(), when(f.GetCapW() > 0, "%s", watts(f.GetCapW())), watts(f.GetChargeW()),
			when(heard, "%s", watts(f.GetGrantedW())), when(heard, "%s", watts(f.GetDrawW())+when(f.GetSilentFloorsW() > 0, " to %s", watts(f.GetDrawW()+f.GetSilentFloorsW()))),
			when(heard, "%s", percent(f.GetLevel())), boundNames[f.GetBound()],
			when(f.GetAllocator(), "allocator %d", f.GetController())+when(!f.GetAllocator() && f.GetController() != 0, "controller %d", f.GetController()))
	}
	t.Flush()
}

func siteCap(site *pb.GetSiteResponse) string {
	if ordered := site.GetCapW(); ordered > 0 && ordered < site.GetFloorsW() {
		return fmt.Sprintf("%s ordered, not in force: it is under the floors of %s", watts(ordered), watts(site.GetFloorsW()))
	}
	return capInForce(site.GetCapW(), site.GetCapInForceW()) + when(site.GetCapInForceW() > 0, "%s", proviso(site, nil)) +
		when(site.GetStore().GetHoldsCut(), "%s", awaitsStore)
}

func capInForce(ordered, inForce float64) string {
	switch ordered {
	case 0:
		return "none"
	case inForce:
		return watts(ordered)
	}
	if inForce > 0 && inForce < ordered {
		return fmt.Sprintf("%s, curtailed to %s", watts(ordered), watts(inForce))
	}
	return watts(ordered) + " ordered, not yet in force" + when(inForce > 0, "; %s is", watts(inForce))
}

func capCommand() *cobra.Command {
	cmd := view(&cobra.Command{Use: "cap", Short: "Show or set the power caps"},
		func(ctx context.Context, r reading) (*pb.GetSiteResponse, error) {
			return r.GetSite(ctx, &pb.GetSiteRequest{Consistency: r.consistency})
		}, func(out io.Writer, site *pb.GetSiteResponse) {
			t := newTable(out, "OF", "FLOORS", "CAP", "SURGE RATING")
			t.row("site", watts(site.GetFloorsW()), siteCap(site), surgeInForce(site.GetSurge(), site.GetSurgeInForce()))
			for _, f := range site.GetFeeders() {
				t.row(capOf(&f.Id), watts(f.GetFloorsW()), capInForce(f.GetCapW(), f.GetCapInForceW())+when(f.GetCapW() > 0, "%s", proviso(site, &f.Id)),
					when(f.GetCapW() > 0, "%s", surgeInForce(f.GetSurge(), f.GetSurgeInForce())))
			}
			if outage := site.GetOutage(); outage.GetCapW() > 0 {
				t.row("site in an outage", watts(site.GetFloorsW()), outageCap(outage), "")
			}
			t.Flush()
		})
	cmd.AddCommand(capSetCommand(), capOutageCommand(), capLeastLevelCommand(), capConfirmCommand(), capHistoryCommand())
	return cmd
}

func capOf(feeder *uint32) string {
	if feeder == nil {
		return "site"
	}
	return fmt.Sprint("feeder ", *feeder)
}

func capSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set WATTS",
		Short:   "Order a cap, and wait until the grants are under it",
		Long:    "Order a cap, and wait until the grants are under it. The cap has a surge rating only if\nthis order gives one, since a rating belongs to the equipment and a cut seldom has any.",
		Example: "  splay cap set 60MW --surge 1.25x10s\n  splay cap set 57.5MW --reason \"grid event\"\n  splay cap set 8MW --feeder 3\n  splay cap set none --feeder 3",
		Args:    cobra.RangeArgs(1, 2), // 57.5 MW, as it is printed
	}
	feeder := cmd.Flags().Uint32("feeder", 0, "set this feeder's cap, not the site's")
	reason := cmd.Flags().String("reason", "", "why, for the record")
	rating := cmd.Flags().String("surge", "none", SurgeUsage)
	return action(cmd, func(ctx context.Context, s *session) error {
		surge, err := units.ParseSurge(*rating)
		if err != nil {
			return wrong("--surge: %w", err)
		}
		request := &pb.SetCapRequest{Reason: *reason, Surge: translate.SurgeMessage(surge)}
		if cmd.Flags().Changed("feeder") {
			request.Feeder = feeder
		}
		whose := capOf(request.Feeder)
		if text := strings.Join(s.args, " "); text != "none" || request.Feeder == nil {
			if request.CapW, err = units.ParseWatts(text); err != nil {
				return wrong("cap: %w", err)
			}
			if request.GetCapW() == 0 {
				return wrong("cap: must be above 0; to remove a feeder's cap, write none")
			}
		}
		response, err := s.SetCap(ctx, request)
		switch {
		case client.Unknown(err):
			return fmt.Errorf("%w; `splay cap history` shows whether it was stored", err)
		case err != nil:
			return err
		case response.GetShedding() != nil:
			return errors.Join(s.report(response, "%s cap: %s ordered; it is under the floors, so it is not in force, and the draw is shed instead%s",
				whose, watts(request.GetCapW()), outlook(response.GetShedding())), unmet(response.GetShedding()))
		case response.GetBindsNoKnownNode():
			return s.report(response, "site cap: %s ordered; it takes effect with `splay cap confirm`", watts(request.GetCapW()))
		case !response.GetInForce():
			return errors.Join(s.report(response, "%s cap: %s ordered", whose, watts(request.GetCapW())), notInForce(ctx, s, request))
		}
		if removed := response.GetSurgeRemoved(); removed != nil && !cmd.Flags().Changed("surge") {
			s.note("the surge rating of %v went with the old cap; --surge gives this one a rating", translate.Surge(removed))
		}
		site, err := s.GetSite(ctx, &pb.GetSiteRequest{})
		if err != nil {
			s.note("cannot tell whether any node is silent: %v", err)
		}
		return s.report(response, "%s cap: %s%s, in force%s%s", whose, capInForce(request.GetCapW(), request.GetCapW()),
			when(surge.Rated(), " with a surge rating of %v", surge), when(request.GetCapW() > 0, "%s", proviso(site, request.Feeder)),
			when(response.GetNodes() == 0, "; but it has no nodes"))
	})
}

// notInForce returns the error of a cap that is stored and is not yet in force.
func notInForce(ctx context.Context, s *session, request *pb.SetCapRequest) error {
	why := "the grants are not yet known to be under it, as when silent nodes may still have higher allocations, stalled jobs have yet to compute under it, or a restore is yet to be confirmed"
	if site, err := s.GetSite(ctx, &pb.GetSiteRequest{}); err == nil && request.Feeder == nil && site.GetStore().GetHoldsCut() {
		why = "it is not yet in force" + awaitsStore
	}
	return &client.Error{Unknown: true, Message: "the order is stored and stands, but " + why + "; see `splay cap --watch`"}
}

func capHistoryCommand() *cobra.Command {
	return view(&cobra.Command{Use: "history", Short: "Show who changed the caps"},
		func(ctx context.Context, r reading) (*pb.ListCapChangesResponse, error) {
			return r.ListCapChanges(ctx, &pb.ListCapChangesRequest{Consistency: r.consistency})
		}, func(out io.Writer, list *pb.ListCapChangesResponse) {
			t := newTable(out, "TIME", "BY", "OF", "FROM", "TO", "REASON")
			for _, c := range list.GetChanges() {
				t.row(instant(c.GetAt()), c.GetBy(), capOf(c.Feeder),
					capInForce(c.GetFromW(), c.GetFromW()), capInForce(c.GetToW(), c.GetToW())+when(c.GetSurge() != nil, ", %v", translate.Surge(c.GetSurge())), c.GetReason())
			}
			t.Flush()
		})
}

func grantsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "grants [NODE]", Short: "Show the watts that each node holds, by its own word", Args: cobra.MaximumNArgs(1)}
	limit := limitFlag(cmd, 1000)
	return view(cmd, func(ctx context.Context, r reading) (*pb.ListGrantsResponse, error) {
		return pages(*limit, func(size uint32, token string) (*pb.ListGrantsResponse, error) {
			request := &pb.ListGrantsRequest{Consistency: r.consistency, PageSize: size, PageToken: token}
			if len(r.args) == 1 {
				request.Node = r.args[0]
			}
			return r.ListGrants(ctx, request)
		})
	}, func(out io.Writer, list *pb.ListGrantsResponse) {
		t := newTable(out, "NODE", "FEEDER", "GRANT", "ALLOCATION", "FLOOR", "DRAW", "BAD SENSORS", "BAD LIMITS", "FRESHNESS")
		for _, g := range list.GetGrants() {
			t.row(g.GetNodeName(), g.GetFeeder(), watts(g.GetWatts()), watts(max(g.GetAllocationW(), g.GetFloorW())), watts(g.GetFloorW()), when(g.AgeS != nil, "%s", watts(g.GetDrawW())),
				ranges(g.GetBadSensors()), ranges(g.GetBadLimits()), when(g.GetStale(), "stale, %s", age(g.AgeS))+when(!g.GetStale(), "confirmed"))
		}
		t.Flush()
	})
}

func energyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "energy", Short: "Show each user's energy; `splay jobs` shows each job's"}
	return view(cmd, func(ctx context.Context, r reading) (*pb.ListEnergyResponse, error) {
		return pages(0, func(size uint32, token string) (*pb.ListEnergyResponse, error) {
			return r.ListEnergy(ctx, &pb.ListEnergyRequest{Consistency: r.consistency, PageSize: size, PageToken: token})
		})
	}, func(out io.Writer, list *pb.ListEnergyResponse) {
		t := newTable(out, "USER", "QUEUED", "RUNNING", "GPUS", "ENERGY", "NOT MEASURED")
		for _, u := range list.GetUsers() {
			t.row(u.GetUser(), u.GetQueuedJobs(), u.GetRunningJobs(), u.GetGpus(), billed(u), when(u.GetUnmeasuredGpuS() > 0, "%s", gpuTime(u.GetUnmeasuredGpuS())))
		}
		t.Flush()
		explainTilde(out, list.GetUsers()...)
	})
}
