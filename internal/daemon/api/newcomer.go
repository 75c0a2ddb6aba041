package api

import (
	"context"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
	"splay/internal/power/lease"
)

// turnAway answers the repeated enrolment of a new node whose floor cannot be covered beside the watts that failed
// accelerators hold, by feeder. It takes the node off the list, where it would wait for ever with every later one behind it.
//
// Those watts show in full only once a recount has lowered every other limit, so no first try can be judged.
// Only the leader knows them, so it is asked to answer.
//
// It also answers a new machine that asks for the name of a forgotten node.
func (s *service) turnAway(ctx context.Context, q *pb.EnrolRequest, proof string, stuck []site.Watts) (_ *pb.EnrolResponse, answered bool, _ error) {
	now, err := s.latest(ctx)
	if err != nil {
		return nil, true, err
	}
	node := now.State.NodeByName(q.GetName())
	if err := s.keepName(ctx, node); err != nil {
		return nil, true, err
	}
	if node == nil || node.Proof != proof || now.State.Covered(node) || callerOf(ctx).Role == auth.Node {
		return nil, false, nil
	}
	if leader, elsewhere := s.leaderElsewhere(ctx); elsewhere && now.State.Total().OutOfService > 0 {
		response, err := relay(forward(ctx, s, leader, pb.SplayClient.Enrol, q))
		return response, true, err
	}
	held := crowdsOut(now.State.Book(), node.Feeder, stuck)
	if held == 0 {
		return nil, false, nil
	}
	if _, err := outcome(s.commit(ctx, state.Command{RemoveNode: &state.RemoveNode{Node: node.ID}})); err != nil {
		return nil, true, err
	}
	s.forgetLatest()
	return nil, true, connect.Errorf(connect.CodeFailedPrecondition,
		"the caps have no room for the floor of %s, %s %v; reset those, which `splay nodes` lists, or raise the cap", node.Name, translate.CrowdedOut, held)
}

// crowdsOut returns the stuck watts under the feeder's cap or the site's, if they and the floors pass it, or else 0.
func crowdsOut(book *lease.Book, feeder site.FeederID, stuck []site.Watts) site.Watts {
	if f := &book.Feeders[feeder]; int(feeder) < len(stuck) && f.Cap != 0 && f.Floors+stuck[feeder] > f.Cap {
		return stuck[feeder]
	}
	var total site.Watts
	for _, held := range stuck {
		total += held
	}
	if book.Floors()+total > book.Cap {
		return total
	}
	return 0
}
