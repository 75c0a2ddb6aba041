package translate

import (
	"math"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wiring"
)

// WiringMessage describes a wiring.
func WiringMessage(w *state.Wiring) *pb.SetWiringRequest {
	m := &pb.SetWiringRequest{Survive: LossMessages(w.Survive), Store: StoreMessage(w)}
	for i := range w.Racks {
		m.Racks = append(m.Racks, RackMessage(&w.Racks[i]))
	}
	for _, limit := range w.Limits {
		m.Limits = append(m.Limits, &pb.NamedLimit{Name: limit.Name, Supply: SupplyMessage(&limit.Supply)})
	}
	return m
}

// LossMessages describes some losses.
func LossMessages(losses []wiring.Loss) (messages []*pb.Loss) {
	for _, loss := range losses {
		messages = append(messages, &pb.Loss{Limits: loss})
	}
	return messages
}

// RackMessage describes a rack.
func RackMessage(r *state.Rack) *pb.Rack {
	return &pb.Rack{
		Name: r.Name, Nodes: r.Nodes, Feeder: uint32(r.Feeder), NodePeakW: float64(r.NodePeak), Nvlink: r.NVLink, Leaf: r.Leaf, Supply: SupplyMessage(&r.Supply),
	}
}

// SupplyMessage describes a supply.
func SupplyMessage(s *wiring.Supply) *pb.Supply {
	m := &pb.Supply{HardW: float64(s.Hard), OtherW: float64(s.Other), Surge: SurgeMessage(s.Surge), Overload: SurgeMessage(s.Overload), From: s.From}
	m.MeterS, m.OtherLeastW = s.Meter.Seconds(), float64(s.OtherLeast)
	for _, cord := range s.Cords {
		m.Cords = append(m.Cords, &pb.Cord{To: cord.To, Weight: cord.Weight})
	}
	return m
}

// Wiring is the inverse of [WiringMessage]. A number that is out of range stays so, for [state.Wiring.Check] to refuse.
func Wiring(m *pb.SetWiringRequest) *state.Wiring {
	w := &state.Wiring{}
	w.Store, w.StoreLink = store(m.GetStore())
	for _, r := range m.GetRacks() {
		w.Racks = append(w.Racks, state.Rack{
			Name: r.GetName(), Nodes: r.GetNodes(), Feeder: site.FeederID(min(r.GetFeeder(), math.MaxUint16)), NodePeak: wholeWatts(r.GetNodePeakW()),
			NVLink: r.GetNvlink(), Leaf: r.GetLeaf(), Supply: supply(r.GetSupply()),
		})
	}
	for _, limit := range m.GetLimits() {
		w.Limits = append(w.Limits, wiring.Limit{Name: limit.GetName(), Supply: supply(limit.GetSupply())})
	}
	for _, loss := range m.GetSurvive() {
		w.Survive = append(w.Survive, loss.GetLimits())
	}
	return w
}

func supply(m *pb.Supply) wiring.Supply {
	s := wiring.Supply{Hard: wholeWatts(m.GetHardW()), Other: wholeWatts(m.GetOtherW()), Surge: Surge(m.GetSurge()), Overload: Surge(m.GetOverload()), From: m.GetFrom()}
	s.Meter, s.OtherLeast = pb.Duration(m.GetMeterS()).Round(time.Microsecond), wholeWatts(m.GetOtherLeastW())
	for _, cord := range m.GetCords() {
		s.Cords = append(s.Cords, wiring.Cord{To: cord.GetTo(), Weight: cord.GetWeight()})
	}
	return s
}

// wholeWatts rounds watts. It makes 0, which stands for none, of nothing but 0.
func wholeWatts(watts float64) site.Watts {
	switch {
	case watts == 0:
		return 0
	case watts > 0:
		return site.Watts(min(max(math.Round(watts), 1), state.NoCap))
	}
	return -1
}
