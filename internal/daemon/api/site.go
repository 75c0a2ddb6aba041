package api

import (
	"context"
	"math"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
	"splay/internal/power/allocator"
	"splay/internal/power/lease"
	"splay/internal/power/scatter"
	"splay/internal/power/telemetry"
)

const (
	// capPatience is how long SetCap waits for its cap to be in force.
	capPatience = 5 * time.Second
	// hearingAll is the time in which every running job reports.
	hearingAll = 4 * time.Second
)

// news is what only the leader knows of the site.
type news struct {
	controller.SiteNews
	leading bool
	leader  site.ControllerID
	at      site.Time
	running int // jobs
	down    []site.NodeID
	hosts   allocator.Counters
	world   shed.World
	wiring  controller.WiringNews
	clocks  string // a warning
	store   storeView
}

func (s *service) news(ctx context.Context) (news, error) {
	return lookAfterRollCall(ctx, s, func(now mono.Time, c *controller.Controller) news {
		known, leading := c.SiteNews()
		return news{known, leading, c.Leader(), c.Time(now), c.State().Count(state.Running), c.Down(), c.Status(now).Counters, c.ShedWorld(), c.WiringNews(), c.ClockWarning(now), s.viewStore(now, c)}
	})
}

func (n news) age(of site.Time) float64 { return max(0, n.at.Sub(of).Seconds()) }

// unheard returns the seconds for which the leader has waited for a feeder's first telemetry.
func (n news) unheard() float64 {
	if n.UnheardSince == 0 {
		return 0
	}
	return n.age(n.UnheardSince)
}

func (s *service) GetSite(ctx context.Context, q *pb.GetSiteRequest) (*pb.GetSiteResponse, error) {
	if err := (number{"history_s", &q.HistoryS, 0, telemetry.History.Seconds()}).check(); err != nil {
		return nil, err
	}
	tried, _ := s.leaderElsewhere(ctx)
	if response, ok := fromLeader(ctx, s, pb.SplayClient.GetSite, q); ok {
		return response, nil
	}
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	// The read may have outlasted an election, and only the winner knows which nodes are down.
	if !v.Stale && s.ledByAnotherThan(ctx, tried.ID) {
		if response, ok := fromLeader(ctx, s, pb.SplayClient.GetSite, q); ok {
			return response, nil
		}
	}
	n, err := s.news(ctx)
	if err != nil {
		return nil, err
	}
	response := siteOf(v.State, n, q.GetHistoryS())
	response.Freshness, response.Demo = v.freshness, s.Config.Lock != nil
	response.Standing = response.Judge()
	response.ClockWarning = n.clocks
	return response, nil
}

// freeAccelerators counts those that no task holds, apart from bad ones and those of nodes that are down or out of use.
func freeAccelerators(replicated *state.State, down []site.NodeID) int {
	free := replicated.Total().Offered
	for _, id := range down {
		if node := replicated.Node(id); node != nil {
			free -= node.Offered()
		}
	}
	return free
}

func siteOf(replicated *state.State, n news, historyS float64) *pb.GetSiteResponse {
	book, total := replicated.Book(), replicated.Total()
	inForce, feedersInForce := replicated.CapsInForce()
	response := &pb.GetSiteResponse{
		CapW: float64(book.Ordered() % state.NoCap), CapInForceW: float64(inForce), FloorsW: float64(total.Floors),
		Nodes: uint32(total.Nodes), Gpus: uint32(total.Accelerators), FreeGpus: uint32(freeAccelerators(replicated, n.down)),
		QueuedJobs: uint32(replicated.Count(state.Queued)), RunningJobs: uint32(replicated.Count(state.Running)),
		StoppingJobs: uint32(replicated.Count(state.Stopping)), Leader: uint32(n.leader),
		Surge: translate.SurgeMessage(book.Standing().Rated), SurgeInForce: translate.SurgeMessage(book.SurgeInForce()),
		SwingBudgetW: float64(replicated.Swing().Budget), Ballast: !replicated.Swing().NoBallast, Ready: replicated.Swing().Ready,
		LeastLevel: leastLevelOf(replicated),
		Outage:     outageOf(book, &n.hosts), PowerHeld: book.Held, QueueHeld: replicated.QueueHeld(),
		GpusWithoutBallast: uint32(total.WithoutBallast), GpusOutOfService: uint32(total.OutOfService), ForeignGpus: uint32(total.Foreign),
		Wiring:       n.wiringOf(replicated),
		SecondLimitW: float64(replicated.Swing().Second), Band: bandOf(replicated.Swing().Band),
	}
	telemetry := &pb.Telemetry{
		SwingW: float64(n.Swing), SwingBoundW: float64(n.SwingBound), LagMedianS: n.AgeMedian.Seconds(), LagP99S: n.AgeP99.Seconds(),
		SwingBudgetW: float64(n.SwingBudget), SteepestSecondW: float64(n.SteepestSecond()), PeakDrawW: float64(n.PeakDraw()),
		BandAmplitudeW: n.amplitude(replicated.Swing().Band), BallastJ: math.Round(n.BallastJoules), SurgeUsed: n.SurgeUsed(book.SurgeInForce()),
	}
	telemetry.SwingAllowedEndedW, telemetry.SwingAllowedCapW = float64(n.Allowed.Ended), float64(n.Allowed.Cap)
	telemetry.SwingAllowedUnseenW, telemetry.AgeS = float64(n.Allowed.Unseen), n.unheard()
	telemetry.SwingAllowedReturnedW, telemetry.SwingPartlyHeard = float64(n.Allowed.Returned), n.PartlyHeard
	for i := range n.Feeders {
		telemetry.SwingUnmeteredNodes += uint32(n.Feeders[i].Unmetered)
	}
	silent := silentNodes(replicated, n.Feeders)
	for id, page := range book.Feeders {
		feeder := &pb.Feeder{
			Id: uint32(id), CapW: float64(page.Ordered()), CapInForceW: float64(feedersInForce[id]), FloorsW: float64(page.Floors),
			ChargeW: float64(page.Reserved + page.Charge), Controller: uint32(page.Primary.ID), Epoch: uint64(page.Epoch),
			Allocator: replicated.Allocators()[page.Primary.ID] != "",
		}
		if page.Cap != 0 {
			feeder.Surge, feeder.SurgeInForce = translate.SurgeMessage(page.Standing().Rated), translate.SurgeMessage(page.SurgeInForce())
		}
		if tallies := replicated.Feeders(); id < len(tallies) {
			feeder.Nodes, feeder.SilentFloorsW = uint32(tallies[id].Nodes), float64(silent[id])
		}
		if feeder.GetNodes() == 0 && page.Cap == 0 {
			continue
		}
		response.Feeders = append(response.Feeders, feeder)
		telemetry.SilentFloorsW += feeder.GetSilentFloorsW()
		telemetry.GrantedW += feeder.GetSilentFloorsW()
		if id >= len(n.Feeders) || n.Feeders[id].At == 0 {
			continue
		}
		heard := n.Feeders[id]
		feeder.AgeS, feeder.DrawW, feeder.GrantedW, feeder.Level = new(n.age(heard.At)), float64(heard.Draw-heard.Unused), float64(heard.Granted)+feeder.GetSilentFloorsW(), heard.Level
		telemetry.AgeS = max(telemetry.GetAgeS(), feeder.GetAgeS())
		telemetry.DrawW += feeder.GetDrawW()
		telemetry.GrantedW += float64(heard.Granted)
		telemetry.BallastW += float64(heard.Ballast)
		telemetry.SurgeReliedW += float64(heard.Relief)
		telemetry.Nodes += uint32(heard.Nodes)
		response.Telemetry = telemetry
	}
	n.explain(replicated, response)
	n.showStore(replicated, response)
	response.ImposedLimits = imposedLimits(replicated)
	response.Contract = contractOf(replicated, n.Corridor)
	explainSeal(response)
	response.Curtailments = n.curtailments(replicated)
	for _, sample := range n.History {
		age := n.age(sample.At)
		at := -math.Round(1000*age) / 1000
		if telemetry.Returning = sample.Returning; sample.Returning {
			telemetry.ReturnedS = new(at)
		}
		if age < historyS {
			telemetry.HistoryS = append(telemetry.HistoryS, at)
			telemetry.DrawHistoryW = append(telemetry.DrawHistoryW, float64(sample.Draw-sample.Unused))
			telemetry.GrantedHistoryW = append(telemetry.GrantedHistoryW, float64(sample.Granted))
			telemetry.LineHistoryW = append(telemetry.LineHistoryW, float64(sample.Line-sample.Unused))
			telemetry.BallastHistoryW = append(telemetry.BallastHistoryW, float64(sample.Ballast))
			telemetry.CapHistoryW = append(telemetry.CapHistoryW, float64(sample.Cap))
			telemetry.SwingHistoryW = append(telemetry.SwingHistoryW, float64(sample.Swing))
			telemetry.SwingBoundHistoryW = append(telemetry.SwingBoundHistoryW, float64(sample.SwingBound))
		}
	}
	return response
}

func (s *service) GetCoherence(ctx context.Context, q *pb.GetCoherenceRequest) (*pb.GetCoherenceResponse, error) {
	if response, ok := askLeader(ctx, s, pb.SplayClient.GetCoherence, q, true); ok {
		return response, nil
	}
	n, err := s.news(ctx)
	switch {
	case err != nil:
		return nil, err
	case !n.leading:
		return nil, connect.NewError(connect.CodeUnavailable, "only the leader measures coherence, and none can be reached")
	case n.Coherence == nil || n.Coherence.At == 0:
		return nil, connect.NewError(connect.CodeUnavailable, "the leader has not measured coherence yet")
	case n.Coherence.Jobs < n.running && (len(n.History) == 0 || n.at.Sub(n.History[0].At) < hearingAll):
		// Jobs report as they begin to compute, so the first to be heard would seem to be in step.
		return nil, connect.NewError(connect.CodeUnavailable, "the leader is new, and has not heard from all the jobs yet")
	}
	c := n.Coherence
	return &pb.GetCoherenceResponse{
		AgeS: n.age(c.At), Jobs: uint32(c.Jobs), RhythmicJobs: uint32(c.Rhythmic), UnitW: float64(c.Unit),
		Orders: uint32(c.Orders), DelayedS: c.Delayed.Seconds(),
		Cohorts: each(c.Cohorts, func(c scatter.Cohort) *pb.Cohort {
			return &pb.Cohort{
				PeriodS: c.Period.Seconds(), Cycles: uint32(c.Cycles), Jobs: uint32(c.Jobs), SwingW: float64(c.Swing), RippleW: float64(c.Ripple),
				Order: c.Order[:], Chance: c.Chance, Locked: c.Locked, Scattering: c.Scattering, Wheel: c.Wheel[:],
			}
		}),
		Spectrum: &pb.Spectrum{
			StepHz: c.Spectrum.Step, AmplitudeW: c.Spectrum.Amplitude, ChanceW: c.Spectrum.Chance,
			Lines: each(c.Spectrum.Lines, func(l scatter.Line) *pb.Line {
				return &pb.Line{PeriodS: l.Period.Seconds(), AmplitudeW: float64(l.Amplitude), ChanceW: float64(l.Chance)}
			}),
		},
		Loops: each(c.Loops, func(l scatter.Loop) *pb.Loop {
			return &pb.Loop{
				Name: l.Name, LagS: l.Lag.Seconds(), PeriodS: l.Period.Seconds(), AttractiveS: each(l.Attractive[:], time.Duration.Seconds),
				LagSource: string(l.Source), Corrected: l.Corrected, Compensated: l.Corrected > 0.5, BackedOff: l.BackedOff,
			}
		}),
	}, nil
}

func (s *service) SetCap(ctx context.Context, q *pb.SetCapRequest) (*pb.SetCapResponse, error) {
	if err := (number{"cap_w", &q.CapW, 1, state.NoCap}).check(); err != nil {
		return nil, err
	}
	if err := (number{"surge.seconds", new(q.GetSurge().GetSeconds()), 0.001, site.MaxSurgeDuration.Seconds()}).check(); err != nil {
		return nil, err
	}
	order := &state.SetCap{Watts: site.Watts(q.GetCapW()), Surge: translate.Surge(q.GetSurge()), Reason: q.GetReason(), Key: q.GetIdempotencyKey()}
	order.LowerOnly, order.Sheds = callerOf(ctx).turn.bare, true
	if q.Feeder != nil {
		if q.GetFeeder() >= lease.MaxFeeders {
			return nil, invalid("feeder: %d is not under %d", q.GetFeeder(), lease.MaxFeeders)
		}
		order.Feeder = new(site.FeederID(q.GetFeeder()))
	}
	result, err := s.propose(ctx, state.Command{SetCap: order})
	if err != nil {
		return nil, err
	}
	s.forgetLatest()
	response := &pb.SetCapResponse{SurgeRemoved: translate.SurgeMessage(result.SurgeRemoved)}
	if now, err := s.latest(ctx); err == nil && len(now.State.CapsUnderFloors()) > 0 {
		shedding := s.awaitCurtailments(ctx, func(c *state.Curtailment) bool { return c.ID == 0 && c.Scope == order.Scope() })
		if len(shedding) > 0 {
			response.Shedding = shedding[0]
			return response, nil
		}
	}
	if now, err := s.latest(ctx); err == nil && order.Feeder == nil && now.State.Unaccounted() {
		response.BindsNoKnownNode = now.State.Book().Ordered() == order.Watts && now.State.LastCapBindsNone()
	}
	if response.GetBindsNoKnownNode() {
		return response, nil
	}
	response.InForce = s.until(ctx, capPatience, func(now snapshot) bool {
		book, tallies := now.State.Book(), now.State.Feeders()
		keeps := func(limit state.Cap) bool { return now.State.Bound(limit).IfOrdered(order.Watts).InForce() } // a later order may have replaced it
		if order.Feeder == nil {
			response.Nodes = uint32(now.State.Total().Nodes)
			return keeps(state.WholeSite) && book.SurgeInForce().Within(order.Surge)
		}
		id := int(*order.Feeder)
		if id < len(tallies) {
			response.Nodes = uint32(tallies[id].Nodes)
		}
		page := &book.Feeders[id]
		return order.Watts == 0 || keeps(state.Cap(id)) && page.SurgeInForce().Within(order.Surge)
	})
	if response.GetInForce() {
		response.SilentFloorsW = s.takenOnTrust(ctx, q.Feeder)
	}
	return response, nil
}

func (s *service) ListCapChanges(ctx context.Context, q *pb.ListCapChangesRequest) (*pb.ListCapChangesResponse, error) {
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	return &pb.ListCapChangesResponse{Freshness: v.freshness, Changes: each(v.State.CapChanges(), func(c state.CapChange) *pb.CapChange {
		change := &pb.CapChange{At: date(c.At), By: c.By, FromW: float64(c.Old), ToW: float64(c.New), Reason: c.Reason, Surge: translate.SurgeMessage(c.Surge)}
		if c.Feeder != nil {
			change.Feeder = new(uint32(*c.Feeder))
		}
		return change
	})}, nil
}
