package api

import (
	"context"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/lease"
)

func outageOf(book *lease.Book, counters *allocator.Counters) *pb.Outage {
	return &pb.Outage{
		DrawW: float64(book.OutageDraw()), CapW: float64(book.OutageCap), ExposedW: float64(counters.Exposed), RestingFeeders: uint32(counters.Resting),
		UncoverableW: float64(counters.Uncoverable), ExposedBeneathLimitsW: float64(counters.BeneathLimits), GivenWayW: float64(counters.GivenWay),
	}
}

func outageMetrics(m series, outage *pb.Outage) {
	m.gauge("outage_draw_watts", "The most that the site may draw while no node has a lease.", outage.GetDrawW())
	if outage.GetCapW() > 0 {
		m.gauge("outage_cap_watts", "The operator's bound on what the site may draw while no node has a lease.", outage.GetCapW())
	}
	m.gauge("silent_exposed_watts", "What silent nodes would draw over a cap if their accelerators ignored their limits.", outage.GetExposedW())
	m.gauge("silent_exposed_beneath_limits_watts", "The most that they would then draw over any one named limit.", outage.GetExposedBeneathLimitsW())
	m.gauge("silent_given_way_watts", "What the other nodes have given up for the peaks of a few dead nodes.", outage.GetGivenWayW())
	m.gauge("feeders_resting", "Feeders whose nodes are left on their allocations.", float64(outage.GetRestingFeeders()))
}

func (s *service) SetOutageCap(ctx context.Context, q *pb.SetOutageCapRequest) (*pb.SetOutageCapResponse, error) {
	if err := (number{"cap_w", &q.CapW, 1, state.NoCap}).check(); err != nil {
		return nil, err
	}
	order := &state.SetOutageCap{Watts: site.Watts(q.GetCapW())}
	if _, err := s.propose(ctx, state.Command{SetOutageCap: order}); err != nil {
		return nil, err
	}
	s.forgetLatest()
	response := &pb.SetOutageCapResponse{}
	response.InForce = s.until(ctx, capPatience, func(now snapshot) bool {
		response.DrawW = float64(now.State.Book().OutageDraw())
		return now.State.OutageBound().IfOrdered(order.Watts).InForce()
	})
	return response, nil
}

func (s *service) DeclareOff(ctx context.Context, q *pb.DeclareOffRequest) (*pb.DeclareOffResponse, error) {
	if !q.GetPoweredOff() {
		return nil, invalid("powered_off: must be true, since the node's allocation goes to the others")
	}
	v, node, err := s.node(ctx, pb.Consistency_CONSISTENCY_STRICT, q.GetNode())
	if err != nil {
		return nil, err
	}
	if err := s.confirmOff(ctx, v.Members, node, q.GetDeadControllers()); err != nil {
		return nil, err
	}
	_, err = s.propose(ctx, state.Command{Down: &state.Down{Node: node.ID, LockedOut: q.GetLockedOut()}})
	return &pb.DeclareOffResponse{}, err
}

func (s *service) DeclareStopped(ctx context.Context, q *pb.DeclareStoppedRequest) (*pb.DeclareStoppedResponse, error) {
	_, err := s.propose(ctx, state.Command{Stop: &state.Stop{Node: callerOf(ctx).Node, Boot: q.GetBoot()}})
	return &pb.DeclareStoppedResponse{}, err
}
