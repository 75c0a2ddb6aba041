package api

import (
	"context"
	"fmt"
	"math"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

func (s *service) SetWiring(ctx context.Context, q *pb.SetWiringRequest) (*pb.SetWiringResponse, error) {
	wiring := &state.Wiring{}
	for _, rack := range q.GetRacks() {
		if err := (number{"node_peak_w", &rack.NodePeakW, 1, state.MaxNodePeak}).check(); err != nil {
			return nil, err
		}
		if rack.GetFeeder() >= state.MaxFeeders {
			return nil, invalid("feeder: %d is not under %d", rack.GetFeeder(), state.MaxFeeders)
		}
		wiring.Racks = append(wiring.Racks, state.Rack{
			Name: rack.GetName(), Nodes: rack.GetNodes(), Feeder: site.FeederID(rack.GetFeeder()), NodePeak: site.Watts(math.Round(rack.GetNodePeakW())),
			NVLink: rack.GetNvlink(), Leaf: rack.GetLeaf(),
		})
	}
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
	defer s.forgetLatest()
	_, err := s.propose(ctx, state.Command{SetWiring: wiring})
	return response, err
}

// tryWiring applies a wiring to a copy of the state.
func (s *service) tryWiring(ctx context.Context, wiring *state.Wiring) error {
	if _, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT); err != nil {
		return err
	}
	trial, err := look(ctx, s, func(_ mono.Time, c *controller.Controller) *state.State { return c.State().Clone() })
	if err != nil {
		return err
	}
	command := state.Command{SetWiring: wiring}
	if command.Needs() > trial.Version() {
		return answer(controller.ErrOutdated)
	}
	_, err = outcome(state.Result{Refusal: refusalOf(trial, command)}, nil)
	return err
}

func (s *service) GetWiring(ctx context.Context, q *pb.GetWiringRequest) (*pb.GetWiringResponse, error) {
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	response := &pb.GetWiringResponse{Freshness: v.freshness}
	for _, rack := range v.State.Wiring().Racks {
		status := &pb.RackStatus{Rack: &pb.Rack{Name: rack.Name, Nodes: rack.Nodes, Feeder: uint32(rack.Feeder), NodePeakW: float64(rack.NodePeak), Nvlink: rack.NVLink, Leaf: rack.Leaf}}
		for _, name := range rack.Listed() {
			status.Listed++
			if node := v.State.NodeByName(name); node != nil && !node.Absent {
				status.Enrolled++
			}
		}
		response.Racks = append(response.Racks, status)
	}
	return response, nil
}

// absentNodeOf describes a record that stands in for a machine whose hardware is not known.
func absentNodeOf(node *state.Node) *pb.Node {
	reserved := "is reserved"
	if node.Margin == 0 { // the cap has yet to be confirmed, or that was forced
		reserved = "has not been reserved"
	}
	m := &pb.Node{Id: uint32(node.ID), Name: node.Name, Feeder: uint32(node.Feeder), FloorW: float64(node.Reserved())}
	m.Reason = fmt.Sprintf("restore: the wiring lists it and the backup does not; its peak of %v %s, and the backup's jobs wait for it; "+
		"delete its node.json and start its agent with a new enrol token, or remove it if it is off", node.Hardware.NodePeak(), reserved)
	if node.Revoked {
		m.State = pb.NodeState_NODE_STATE_REVOKED
	}
	return m
}
