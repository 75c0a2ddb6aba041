package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/cluster/shed"
	"splay/internal/cluster/state"
	"splay/internal/daemon/openadr"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
)

func scopeOf(feeder *uint32, limit string) (curtail.Scope, error) {
	switch {
	case feeder == nil:
		return curtail.Scope{Limit: limit}, nil
	case limit != "":
		return curtail.Scope{}, invalid("feeder and limit: give at most one")
	case *feeder >= lease.MaxFeeders:
		return curtail.Scope{}, invalid("feeder: %d is not under %d", *feeder, lease.MaxFeeders)
	}
	return curtail.OnFeeder(site.FeederID(*feeder)), nil
}

// siteTime undoes date.
func siteTime(field string, t *timestamppb.Timestamp) (site.Time, error) {
	if t == nil {
		return 0, nil
	}
	if at := t.AsTime(); !t.IsValid() || at.Year() < 1971 || at.Year() > 2200 {
		return 0, invalid("%s: it is not a date between 1971 and 2200", field)
	}
	return site.Time(t.AsTime().UnixNano()), nil
}

func intervalOf(q *pb.CurtailRequest) (state.Interval, error) {
	by, byErr := siteTime("by", q.GetBy())
	until, untilErr := siteTime("until", q.GetUntil())
	interval := state.Interval{Watts: site.Watts(q.GetCapW()), By: by, In: pb.Duration(q.GetInS()), Until: until, For: pb.Duration(q.GetForS())}
	return interval, cmp.Or(byErr, untilErr, number{"cap_w", &q.CapW, 1, state.NoCap}.check(), number{"ramp_s", &q.RampS, 0, state.MaxRamp.Seconds()}.check(),
		number{"in_s", &q.InS, 0.001, year}.check(), number{"for_s", &q.ForS, 0.001, year}.check())
}

func curtailOf(q *pb.CurtailRequest) (*state.Curtail, error) {
	interval, err := intervalOf(q)
	switch {
	case err != nil:
		return nil, err
	case q.GetOpenadrEvent() == "":
		return &state.Curtail{Intervals: []state.Interval{interval}, Key: q.GetIdempotencyKey()}, nil
	case interval != state.Interval{} || q.GetIdempotencyKey() != "":
		return nil, invalid("openadr_event: it gives the cap, the times and the key, so leave those out")
	}
	order, err := openadr.Order([]byte(q.GetOpenadrEvent()))
	if err != nil {
		return nil, invalid("openadr_event: %v", err)
	}
	return order, nil
}

func (s *service) Curtail(ctx context.Context, q *pb.CurtailRequest) (*pb.CurtailResponse, error) {
	order, err := curtailOf(q)
	if err != nil {
		return nil, err
	}
	order.Ramp, order.Reason, order.Operator = pb.Duration(q.GetRampS()), cmp.Or(q.GetReason(), order.Reason), callerOf(ctx).Role == auth.Operator
	order.Scope, err = scopeOf(q.Feeder, q.GetLimit())
	if err != nil {
		return nil, err
	}
	status, err := s.status(ctx)
	if err != nil {
		return nil, err
	}
	if err := coverSkew(order, -status.Clocks.DateAhead); err != nil {
		return nil, err
	}
	result, err := s.propose(ctx, state.Command{Curtail: order})
	if err != nil {
		return nil, err
	}
	orderer := state.Orderer{Name: callerOf(ctx).Name, Operator: order.Operator}
	ours := func(c *state.Curtailment) bool {
		return c.Digest == result.Order && (c.Orderer == orderer || order.Revision != 0) // anybody may have given an event
	}
	list := s.awaitCurtailments(ctx, ours)
	if slices.ContainsFunc(list, func(c *pb.Curtailment) bool { return c.GetInS() > 0 }) {
		if !s.awaitTelling(ctx) {
			return nil, connect.Errorf(connect.CodeDeadlineExceeded, "the order is stored, but the nodes may not have learnt of it; give it again")
		}
		list = s.awaitCurtailments(ctx, ours)
	}
	return &pb.CurtailResponse{Curtailments: list, Duplicate: result.Duplicate, ClockSkewS: order.Skew.Seconds()}, nil
}

// awaitTelling waits until every node that has a lease has renewed it, and so has learnt of the curtailments that are stored. It reports
// whether the controllers still run then. The nodes meet those through any outage that begins later.
func (s *service) awaitTelling(ctx context.Context) bool {
	resume := taskOf(ctx).Pause()
	wait.For(ctx, lease.Term)
	resume()
	_, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	return err == nil
}

// awaitCurtailments describes some curtailments, after waiting a few seconds for the caps to follow those that hold now.
// They are stored by then, so a failure to look only leaves the answer empty.
func (s *service) awaitCurtailments(ctx context.Context, picks func(*state.Curtailment) bool) (list []*pb.Curtailment) {
	s.forgetLatest()
	n, err := s.news(ctx)
	if err != nil {
		return nil
	}
	type name struct { // a cap under the floors has no id
		id    uint64
		scope curtail.Scope
	}
	var picked []name
	s.until(ctx, capPatience, func(now snapshot) bool {
		picked = picked[:0]
		followed := true
		for _, c := range slices.Concat(now.State.CapsUnderFloors(), now.State.Curtailments()) {
			if picks(&c) {
				picked = append(picked, name{c.ID, c.Scope})
				followed = followed && (!c.Course.Holds(max(n.at, c.Ordered)) || shed.Followed(n.at, now.State, &c))
			}
		}
		return followed
	})
	all, _ := s.ListCurtailments(ctx, &pb.ListCurtailmentsRequest{All: true})
	return slices.DeleteFunc(all.GetCurtailments(), func(c *pb.Curtailment) bool {
		of, _ := scopeOf(c.Feeder, c.GetLimit())
		return !slices.Contains(picked, name{c.GetId(), of})
	})
}

func (s *service) EndCurtailment(ctx context.Context, q *pb.EndCurtailmentRequest) (*pb.EndCurtailmentResponse, error) {
	order := &state.EndCurtailment{ID: q.GetId(), Operator: callerOf(ctx).Role == auth.Operator}
	if _, err := s.propose(ctx, state.Command{EndCurtailment: order}); err != nil {
		return nil, err
	}
	list := s.awaitCurtailments(ctx, func(c *state.Curtailment) bool { return c.ID == order.ID })
	return &pb.EndCurtailmentResponse{Curtailment: append(list, nil)[0]}, nil
}

func (s *service) ListCurtailments(ctx context.Context, q *pb.ListCurtailmentsRequest) (*pb.ListCurtailmentsResponse, error) {
	asked := time.Now()
	return byLeader(ctx, s, pb.SplayClient.ListCurtailments, q, q.GetConsistency(), func(v view, n news) (*pb.ListCurtailmentsResponse, error) {
		// If only the leader is missing, the orders were read during this call. The rest is the worst case, which has no age.
		if v.freshness.GetStale() && !v.Stale {
			v.freshness.AgeS = new(time.Since(asked).Seconds())
		}
		response := &pb.ListCurtailmentsResponse{Freshness: v.freshness}
		for _, c := range v.State.Curtailments() {
			if q.GetAll() && c.Course.Over(n.at) {
				response.Curtailments = append(response.Curtailments, curtailmentOf(&c, n.at))
			}
		}
		n.world = n.worstWorld(v.State)
		response.Curtailments = append(response.Curtailments, n.curtailments(v.State)...)
		return response, nil
	})
}

// worstWorld returns the leader's. Any other controller must take every node to be silent, or it would promise too much.
// Those still stop the jobs that they have been told to.
func (n news) worstWorld(replicated *state.State) shed.World {
	if n.leading {
		return n.world
	}
	world := shed.World{Returning: true}
	for node := range replicated.Nodes(0) {
		world.Silent = append(world.Silent, node.ID)
	}
	return world
}

// curtailments describes those that are not over, and the caps that are under their floors.
func (n news) curtailments(replicated *state.State) []*pb.Curtailment {
	if !shed.Needed(n.at, replicated) {
		return nil
	}
	plan, draw := shed.New(n.at, replicated, n.world), n.draws(replicated)
	tree := sync.OnceValue(func() *loadedTree { return loadTree(replicated, n.wiring) })
	return each(slices.DeleteFunc(plan.Outlooks, func(o shed.Outlook) bool { return o.Course.Over(n.at) }), func(o shed.Outlook) *pb.Curtailment {
		m := curtailmentOf(&o.Curtailment, n.at)
		m.ShedJobs, m.ShortW, m.ProtectedCutW = uint32(o.Jobs), float64(o.Short), float64(o.ProtectedCut())
		m.DrawW, m.SilentNodes = draw(o.Scope), uint32(plan.Silent(o.Scope))
		m.UntestedW = float64(o.Untested())
		m.AwaitsStore = o.Course.Holds(n.at) && shed.AwaitsStore(replicated, &o.Curtailment)
		// Under the floors no grant proves it, so the leader must hear every node, and their readings must agree.
		m.Met = plan.Proved(&o) || plan.Reckoned(&o) && n.leading && m.DrawW != nil && max(m.GetDrawW(), drawAfterLoss(tree, o.Scope)) <= m.GetCapW()*(1+readingsError)
		m.DrawW = n.shownDraw(o.Scope, m.DrawW) // What a store gives is soon used up, so it meets nothing.
		return m
	})
}

// drawAfterLoss returns what the measured draws would put on a redundant limit after its worst stated loss, or 0 for any other scope.
func drawAfterLoss(tree func() *loadedTree, scope curtail.Scope) float64 {
	if scope.Limit == "" {
		return 0
	}
	t := tree()
	limit, _ := t.Find(scope.Limit)
	switch {
	case !t.Redundant(limit):
		return 0
	case t.news.Tree == nil:
		return state.NoCap
	}
	own := t.measured(t.drawn)
	inPool := func(pool int) (watts site.Watts) {
		for _, member := range t.Pools[pool].Members {
			watts += own(member)
		}
		return max(watts-t.State.Under(state.PoolCap(pool)).Asleep, 0)
	}
	var worst site.Watts
	for _, bearing := range t.Bearings(limit) {
		worst = max(worst, bearing.Sum(inPool))
	}
	return float64(worst + t.State.OtherLoad(limit) - t.Other(limit))
}

// readingsError is the part by which a sum of readings may pass a bound that the true draw keeps.
const readingsError = 0.02

// draws returns what gives the measured draw beneath any scope, or nil if that is not known.
func (n news) draws(replicated *state.State) func(curtail.Scope) *float64 {
	limits := sync.OnceValue(func() []*pb.LimitStatus { return loadTree(replicated, n.wiring).statuses() })
	return func(scope curtail.Scope) *float64 {
		if scope.Limit == "" {
			return awake(n.drawBeneath(scope), replicated.Asleep(scope))
		}
		at, _ := replicated.Tree().Find(scope.Limit)
		limit := limits()[at]
		if meter := limit.GetMeter(); meter.GetStanding() == pb.MeterStanding_METER_STANDING_TRUSTED {
			return meter.ReadingW
		}
		return awake(limit.DrawW, replicated.Asleep(scope))
	}
}

// awake returns the nodes' own sum of their draws, if there is one, less the parts of their stated bases that idle nodes do not draw.
func awake(draw *float64, asleep site.Watts) *float64 {
	if draw == nil {
		return nil
	}
	return new(max(*draw-float64(asleep), 0))
}

// drawBeneath returns the measured draw of the site or a feeder, or nil if that is not known.
func (n news) drawBeneath(scope curtail.Scope) *float64 {
	var draw site.Watts
	heard := false
	for id := range n.Feeders {
		if f := &n.Feeders[id]; f.At != 0 && (scope == curtail.Scope{} || scope == curtail.OnFeeder(site.FeederID(id))) {
			draw, heard = draw+f.Draw, true
		}
	}
	if !heard {
		return nil
	}
	return new(float64(draw))
}

func curtailmentOf(c *state.Curtailment, now site.Time) *pb.Curtailment {
	course := &c.Course
	m := &pb.Curtailment{
		Id: c.ID, Limit: c.Scope.Limit, CapW: float64(course.Watts), By: date(course.By), DownS: course.Down.Seconds(), UpS: course.Up.Seconds(),
		OrderedBy: c.Orderer.Name, Reason: c.Reason, IdempotencyKey: c.Key, EndedBy: c.EndedBy,
	}
	if c.Scope.OnFeeder {
		m.Feeder = new(uint32(c.Scope.Feeder))
	}
	if course.Until != curtail.Forever {
		m.Until = date(course.Until)
	}
	now = max(now, c.Ordered) // another controller may have dated it
	if c.ID != 0 {
		m.InS = course.By.Sub(now).Seconds()
	}
	switch {
	case course.Over(now):
		m.State = pb.CurtailmentState_CURTAILMENT_STATE_OVER
	case now >= course.Until:
		m.State = pb.CurtailmentState_CURTAILMENT_STATE_RISING
	case now >= course.By:
		m.State = pb.CurtailmentState_CURTAILMENT_STATE_HOLDING
	case now >= course.Begins():
		m.State = pb.CurtailmentState_CURTAILMENT_STATE_FALLING
	default:
		m.State = pb.CurtailmentState_CURTAILMENT_STATE_SCHEDULED
	}
	return m
}

func (s *service) GetFlex(ctx context.Context, q *pb.GetFlexRequest) (*pb.GetFlexResponse, error) {
	scope, err := scopeOf(q.Feeder, q.GetLimit())
	if err != nil {
		return nil, err
	}
	return byLeader(ctx, s, pb.SplayClient.GetFlex, q, q.GetConsistency(), func(v view, n news) (*pb.GetFlexResponse, error) {
		if refusal := v.State.CheckScope(scope); refusal != nil {
			return nil, answer(refusal)
		}
		flex := each(shed.Reaches(v.State, n.worstWorld(v.State), scope, time.Second, time.Minute, 10*time.Minute), func(r shed.Reach) *pb.Flex {
			return &pb.Flex{WithinS: r.Within.Seconds(), SparingW: float64(r.Sparing), LowestW: float64(r.Lowest), Jobs: uint32(r.Jobs)}
		})
		return &pb.GetFlexResponse{Freshness: v.freshness, DrawW: n.shownDraw(scope, n.draws(v.State)(scope)), Flex: flex}, nil
	})
}

func curtailmentMetrics(m series, list []*pb.Curtailment) {
	var unmet, short float64
	for _, c := range list {
		short = max(short, c.GetShortW())
		if c.GetState() == pb.CurtailmentState_CURTAILMENT_STATE_HOLDING && !c.GetMet() {
			unmet++
		}
	}
	m.gauge("curtailments", "Curtailments that are not over, and caps that are under their floors.", float64(len(list)))
	m.gauge("curtailments_unmet", "Those that hold now, and are not known to be met.", unmet)
	m.gauge("curtailment_short_watts", "The most by which any of them may be missed when all has been shed that may be.", short)
}
