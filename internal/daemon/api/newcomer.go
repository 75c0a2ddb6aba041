package api

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
	"splay/internal/power/bounds"
	"splay/internal/power/lease"
)

// turnAway answers the repeated enrolment of a new node whose floor cannot be covered beside the watts that failed
// accelerators hold, by feeder. It takes the node off the list, where it would wait for ever with every later one behind it.
//
// Those watts show in full only once a recount has lowered every other limit, so no first try can be judged.
// Only the leader knows them, so it is asked to answer.
//
// An enrolled node that asks again for the shadow is only told so. Its agent puts its mode back, if its limits are still splay's.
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
	enrolled := callerOf(ctx).Role == auth.Node
	if node == nil || node.Proof != proof || now.State.Covered(node) || enrolled && !repeatsShadow(q, node) {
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
	if enrolled {
		return nil, true, connect.Errorf(connect.CodeDeadlineExceeded,
			"the caps have no room for the peak of %s, %s %v; reset those, which `splay nodes` lists, or raise the cap", node.Name, translate.CrowdedOut, held)
	}
	if _, err := outcome(s.commit(ctx, state.Command{RemoveNode: &state.RemoveNode{Node: node.ID}})); err != nil {
		return nil, true, err
	}
	s.forgetLatest()
	return nil, true, connect.Errorf(connect.CodeFailedPrecondition,
		"the caps have no room for the floor of %s, %s %v; reset those, which `splay nodes` lists, or raise the cap", node.Name, translate.CrowdedOut, held)
}

// repeatsShadow reports whether an agent asks for the shadow, and says nothing that the state lacks.
func repeatsShadow(q *pb.EnrolRequest, node *state.Node) bool {
	return site.Mode(q.GetMode()) == site.Shadow && node.Mode == site.Shadow && !q.GetByCommand() && q.GetSettledIn() == 0 &&
		translate.Hardware(q.GetHardware()) == node.Hardware && q.GetForeignGpus() == node.Foreign && slices.Equal(q.GetOutOfService(), indexes(node.OutOfService))
}

// crowdsOut returns the stuck watts under the feeder's cap or the site's, if they and the floors pass it, or else 0.
// It goes by the caps as they were ordered: a curtailment ends, so the node can wait for that.
func crowdsOut(book *lease.Book, feeder site.FeederID, stuck []site.Watts) site.Watts {
	if int(feeder) < len(stuck) && stuck[feeder] > book.FeederBound(feeder).Room(bounds.AtFloors) {
		return stuck[feeder]
	}
	var total site.Watts
	for _, held := range stuck {
		total += held
	}
	if total > book.SiteBounds().KeptBy(bounds.Recounts).Room(bounds.AtFloors) {
		return total
	}
	return 0
}

// whyFloorless says what a node's floor is waiting for.
func (s *service) whyFloorless(ctx context.Context) string {
	if now, err := s.latest(ctx); err == nil && now.State.Unaccounted() {
		return "machines that have not reported since the restore may have the watts for its floor, until `splay cap confirm`"
	}
	return "other nodes have yet to hand back the watts for its floor"
}
