package api

import (
	"context"
	"fmt"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/translate"
)

// limitPatience is how long a change of the named limits waits for them to hold. It allows for a second round, after silent nodes have missed the first.
const limitPatience = 6 * time.Second

// requestLimit returns the most bytes that a call's request may have. Only an operator's token gets as far as sending a wiring.
func requestLimit(procedure string) int {
	switch procedure {
	case pb.SplaySetWiringProcedure:
		return 2 * state.MaxWiringBytes
	case pb.SplayReserveProcedure:
		return maxReserveBytes
	}
	return MaxRequestBytes
}

func (s *service) SetWiring(ctx context.Context, q *pb.SetWiringRequest) (*pb.SetWiringResponse, error) {
	if err := translate.CheckStore(q.GetStore()); err != nil {
		return nil, invalid("store: %v", err)
	}
	wiring := translate.Wiring(q)
	if wrong := wiring.Check(); wrong != nil {
		return nil, invalid("%v", wrong)
	}
	response := &pb.SetWiringResponse{}
	for _, rack := range wiring.Racks {
		response.Nodes += uint32(len(rack.Listed()))
	}
	if q.GetDryRun() {
		return response, s.tryWiring(ctx, wiring)
	}
	if _, err := s.propose(ctx, state.Command{SetWiring: wiring}); err != nil {
		return nil, err
	}
	response.Pending = s.awaitLimits(ctx, "", func(now *state.State) bool { return now.HasWiring(wiring) })
	return response, nil
}

// trial returns a copy of the present state to try a change on, and the time that the change would have.
func (s *service) trial(ctx context.Context) (*state.State, site.Time, error) {
	if _, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT); err != nil {
		return nil, 0, err
	}
	type present struct {
		state *state.State
		at    site.Time
	}
	got, err := look(ctx, s, func(now mono.Time, c *controller.Controller) present { return present{c.State().Clone(), c.Time(now)} })
	return got.state, got.at, err
}

// tryWiring applies a wiring to a copy of the state.
func (s *service) tryWiring(ctx context.Context, wiring *state.Wiring) error {
	trial, at, err := s.trial(ctx)
	if err != nil {
		return err
	}
	command := state.Command{At: at, SetWiring: wiring}
	if command.Needs() > trial.Version() {
		return answer(controller.ErrOutdated)
	}
	_, err = outcome(state.Result{Refusal: refusalOf(trial, command)}, nil)
	return err
}

func (s *service) SetLimit(ctx context.Context, q *pb.SetLimitRequest) (*pb.SetLimitResponse, error) {
	if err := (number{"cap_w", &q.CapW, 1, state.NoCap}).check(); err != nil {
		return nil, err
	}
	order := state.LimitCap{Name: q.GetName(), Cause: state.ByOperator, Watts: site.Watts(q.GetCapW())}
	if _, err := s.propose(ctx, state.Command{LowerLimits: []state.LimitCap{order}}); err != nil {
		return nil, err
	}
	if order.Watts == 0 {
		return &pb.SetLimitResponse{}, nil
	}
	stands := func(now *state.State) bool {
		limit, known := now.Limit(order.Name)
		element, _ := now.Tree().Find(order.Name)
		return known && (limit.Cap <= order.Watts || now.Unloaded()(element))
	}
	return &pb.SetLimitResponse{Pending: s.awaitLimits(ctx, order.Name, stands)}, nil
}

// awaitLimits waits for a named limit to hold, or with no name for all. It returns why one is not known to, or "".
// What holds may be a later order's, so stands must say that the caller's own is kept by it.
func (s *service) awaitLimits(ctx context.Context, name string, stands func(*state.State) bool) string {
	const unconfirmed = "the nodes have yet to confirm their ceilings"
	s.forgetLatest()
	why := unconfirmed
	s.until(ctx, limitPatience, func(now snapshot) bool {
		if now.State.Unaccounted() && len(now.State.Division().Shares) > 0 {
			why = "some machine has not reported since the restore, and may draw anything until `splay cap confirm` has reserved its peak"
			return true
		}
		tree, division, fitting := now.State.Tree(), now.State.Division(), now.State.Book().Wiring.Fitting()
		if now.State.MakesRoom() && name == "" {
			why = "the sealed site's ceilings are coming down in steps for the nodes that have not enrolled, so switch none of those on yet"
			return false
		}
		if fitting && name == "" {
			why = unconfirmed
			return false
		}
		for i, share := range division.Shares {
			limit := &tree.Elements[i]
			if now.State.Confirmed(i) == share.Cap || name != "" && limit.Name != name {
				continue
			}
			if division.InForce[i] == share.Cap {
				why = fmt.Sprintf("jobs beneath %s are resting, and their accelerators have yet to be seen to obey it", limit.Title())
				return false
			}
			if !fitting {
				why = fmt.Sprintf("%s may still carry %v, which is its nodes' floors, its other load and what silent nodes have", limit.Title(), division.InForce[i])
			}
			return !fitting
		}
		why = ""
		if !stands(now.State) {
			why = "a later order has replaced it"
		} else if node := now.State.CrowdsListed(name); node != nil {
			why = fmt.Sprintf("nodes such as %q may still draw the watts of those that have not enrolled, so switch none of those on yet", node.Name)
		}
		return true
	})
	return why
}

// absentNodeOf describes a record that stands in for a machine whose hardware is not known.
func absentNodeOf(node *state.Node) *pb.Node {
	reserved := "is reserved"
	if node.Margin == 0 { // the cap has yet to be confirmed, or that was forced
		reserved = "has not been reserved"
	}
	m := &pb.Node{Id: uint32(node.ID), Name: node.Name, Feeder: uint32(node.Feeder), FloorW: float64(node.Reserved())}
	m.Reason = fmt.Sprintf("restore: the wiring lists it and the backup does not; its peak of %v %s, and the backup's jobs wait for it; "+
		"stop its agent, delete its node.json and start the agent with a new enrol token, or remove it if it is off", node.Hardware.NodePeak(), reserved)
	if node.Revoked {
		m.State = pb.NodeState_NODE_STATE_REVOKED
	}
	return m
}
