package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/power/lease"
)

const (
	// The site clock and a wall clock agree within leastSkew. Beyond mostSkew, a date means nothing.
	leastSkew, mostSkew = 2 * time.Second, time.Hour
	// horizon bounds how far off a curtailment's start and end may be.
	horizon = 10 * year
	// siteCurtailments is how many GetSite shows.
	siteCurtailments = 100
)

// skew returns how far the site clock is ahead of this machine's wall clock.
func (s *service) skew(ctx context.Context) (time.Duration, error) {
	return look(ctx, s, func(now mono.Time, c *controller.Controller) time.Duration {
		return c.Time(now).Sub(site.Time(time.Now().UnixNano()))
	})
}

func siteTime(field string, date *timestamppb.Timestamp) (site.Time, error) {
	if date == nil {
		return 0, nil
	}
	if date.CheckValid() != nil || time.Until(date.AsTime()).Abs().Seconds() > horizon {
		return 0, invalid("%s: is not within ten years of now", field)
	}
	return site.Time(date.AsTime().UnixNano()), nil
}

func (s *service) curtailOrder(ctx context.Context, q *pb.CurtailRequest) (*state.Curtail, error) {
	start, startErr := siteTime("start", q.GetStart())
	end, endErr := siteTime("end", q.GetEnd())
	if err := cmp.Or(
		number{"cap_w", &q.CapW, 1, state.NoCap}.check(), number{"ramp_s", &q.RampS, 0, state.MaxRamp.Seconds()}.check(),
		number{"start_in_s", &q.StartInS, 0, horizon}.check(), number{"duration_s", &q.DurationS, 0.001, horizon}.check(), startErr, endErr,
	); err != nil {
		return nil, err
	}
	order := &state.Curtail{
		Watts: site.Watts(q.GetCapW()), Start: start, In: pb.Duration(q.GetStartInS()), Ramp: pb.Duration(q.GetRampS()),
		End: end, For: pb.Duration(q.GetDurationS()), Reason: q.GetReason(), Key: q.GetIdempotencyKey(), Operator: callerOf(ctx).Role == auth.Operator,
	}
	if start == 0 && end == 0 {
		return order, nil
	}
	switch skew, err := s.skew(ctx); {
	case err != nil:
		return nil, err
	case skew.Abs() > mostSkew: // Another controller's wall clock may be right.
		return nil, connect.Errorf(connect.CodeUnavailable,
			"the site's clock and controller %d's differ by %v, so a date cannot be placed; give the start as a delay and the end as a duration",
			s.ID, skew.Abs().Round(time.Second))
	case skew.Abs() > leastSkew:
		order.Skew = skew
	}
	return order, nil
}

func (s *service) Curtail(ctx context.Context, q *pb.CurtailRequest) (*pb.CurtailResponse, error) {
	order, err := s.curtailOrder(ctx, q)
	if err != nil {
		return nil, err
	}
	result, err := s.propose(ctx, state.Command{Curtail: order})
	if err != nil {
		return nil, err
	}
	response := &pb.CurtailResponse{Curtailment: &pb.Curtailment{Id: result.Curtailment}, Duplicate: result.Duplicate, ClockSkewS: order.Skew.Seconds()}
	s.forgetLatest()
	s.until(ctx, capPatience, func(now snapshot) bool {
		c, book := now.State.Curtailment(result.Curtailment), now.State.Book()
		if c == nil {
			return false
		}
		due := c.Cut.Lowest(book.Cap, now.At, 0)
		response.Curtailment, response.InForce = curtailmentOf(c, book, now.At), due != 0 && book.InForce <= book.TargetUnder(due) && book.Curb.Watts != 0
		return response.GetInForce() || now.At < c.Cut.Start.Add(-leastSkew) || now.At >= c.Cut.End
	})
	if response.GetInForce() {
		response.SilentFloorsW = s.takenOnTrust(ctx, nil)
	}
	return response, nil
}

func (s *service) EndCurtailment(ctx context.Context, q *pb.EndCurtailmentRequest) (*pb.EndCurtailmentResponse, error) {
	order := &state.EndCurtailment{ID: q.GetId(), Operator: callerOf(ctx).Role == auth.Operator}
	if _, err := s.propose(ctx, state.Command{EndCurtailment: order}); err != nil {
		return nil, err
	}
	response := &pb.EndCurtailmentResponse{Curtailment: &pb.Curtailment{Id: q.GetId()}}
	s.forgetLatest()
	if now, err := s.latest(ctx); err == nil { // it has ended whether or not it can be described
		if c := now.State.Curtailment(q.GetId()); c != nil {
			response.Curtailment = curtailmentOf(c, now.State.Book(), now.At)
		}
	}
	return response, nil
}

func (s *service) ListCurtailments(ctx context.Context, q *pb.ListCurtailmentsRequest) (*pb.ListCurtailmentsResponse, error) {
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	return &pb.ListCurtailmentsResponse{Freshness: v.freshness, Curtailments: curtailmentsOf(v.State, v.At, q.GetAll())}, nil
}

func curtailmentsOf(replicated *state.State, now site.Time, all bool) []*pb.Curtailment {
	list := slices.DeleteFunc(slices.Clone(replicated.Curtailments()), func(c state.Curtailment) bool { return !all && c.Cut.Over(now) })
	slices.SortStableFunc(list, func(a, b state.Curtailment) int { return cmp.Compare(a.Cut.Start, b.Cut.Start) })
	return each(list, func(c state.Curtailment) *pb.Curtailment { return curtailmentOf(&c, replicated.Book(), now) })
}

func curtailmentOf(c *state.Curtailment, book *lease.Book, now site.Time) *pb.Curtailment {
	cut := &c.Cut
	m := &pb.Curtailment{
		Id: c.ID, CapW: float64(cut.Watts), Start: date(cut.Start), StartsInS: cut.Start.Sub(now).Round(time.Millisecond).Seconds(), RampS: cut.Ramp.Seconds(),
		UnshedW: float64(book.Unshed(cut.Watts)), Reason: c.Reason, By: c.By.Name, Ordered: date(c.Ordered), EndedBy: c.EndedBy,
	}
	if cut.End != lease.Forever {
		m.End = date(cut.End)
	}
	switch {
	case cut.Over(now):
		m.State, m.UnshedW = pb.CurtailmentState_CURTAILMENT_STATE_OVER, 0
	case now >= cut.End:
		m.State = pb.CurtailmentState_CURTAILMENT_STATE_RISING
	case now >= cut.Start.Add(cut.Ramp):
		m.State = pb.CurtailmentState_CURTAILMENT_STATE_HOLDING
	case now >= cut.Start:
		m.State = pb.CurtailmentState_CURTAILMENT_STATE_FALLING
	default:
		m.State = pb.CurtailmentState_CURTAILMENT_STATE_SCHEDULED
	}
	return m
}

// lowering says what curtailments and other load leave of the site's cap.
func (n news) lowering(replicated *state.State, response *pb.GetSiteResponse) {
	book, list := replicated.Book(), curtailmentsOf(replicated, n.at, false)
	response.TargetW, response.CurtailedW = float64(book.Target()%state.NoCap), float64(book.Curb.Watts)
	response.UnshedW, response.Curtailments = float64(book.Unshed(book.Curb.Watts)), list[:min(len(list), siteCurtailments)]
	response.Meter = meterOf(replicated, n.Meter, n.at)
}

func (m series) lowering(site *pb.GetSiteResponse, n news, replicated *state.State) {
	if site.GetTargetW() > 0 {
		m.gauge("cap_target_watts", "What curtailments and other load leave the nodes of the cap, but no less than their floors.", site.GetTargetW())
	}
	m.gauge("unshed_watts", "By how much the floors and the other load exceed the cap or a curtailment.", site.GetUnshedW())
	// This is by the clock and not by the Book, so it shows a curtailment that the leader has failed to act on.
	if _, due := replicated.Curtailing(n.at, 0); due > 0 {
		m.gauge("curtailment_watts", "The lowest curtailment at present.", float64(due))
		m.gauge("curtailment_behind_watts", "By how much the cap in force is over what that leaves the nodes.",
			float64(max(replicated.Book().InForce-replicated.Book().TargetUnder(due), 0)))
	}
	scheduled := slices.DeleteFunc(slices.Clone(site.GetCurtailments()), func(c *pb.Curtailment) bool { return c.GetStartsInS() <= 0 })
	if len(scheduled) > 0 {
		m.gauge("curtailment_next_seconds", "Time until the next curtailment begins.", scheduled[0].GetStartsInS())
	}
	m.meter(site.GetMeter())
}
