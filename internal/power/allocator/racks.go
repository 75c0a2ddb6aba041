package allocator

import (
	"slices"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
	"splay/internal/power/wiring"
)

// This file tells the leader what the racks draw. It sends every sample, and not each rack's extremes:
// racks peak at different moments, so the sum of their highs would show a limit above them as over when it never was.

// rackLoads has a feeder's samples since they were last sent.
type rackLoads struct {
	surveyed []site.Time
	loads    []wire.RackLoad
	places   map[uint32]int // in loads, by rack
}

// takeDoubts keeps, within bounds, the parts of a node's draw that it may not be drawing.
func (n *node) takeDoubts(request *wire.Request) {
	hw := &n.Hardware
	n.unused, n.unread = request.Demand.Meter.Unused, wire.Unread{}
	confine(&n.unused, 0, hw.Base)
	if cards := min(request.Unread, hw.Accelerators); cards > 0 {
		n.unread = wire.Unread{Nodes: 1, Assumed: request.Assumed, Peak: site.Watts(cards) * hw.Cost(hw.Peak)}
		confine(&n.unread.Assumed, 0, n.draw)
		// The node guesses those from their neighbours, which it lowers to make up for any that are stuck.
		stuck := max(min(n.stuck, n.unread.Peak-n.unread.Assumed), 0)
		n.unread.Assumed += stuck
		n.draw += stuck
	}
}

// unproven returns the node's part of [wire.RackLoad.Unproven]. Its stated base is the most that it
// draws at work, so with no meter the part that goes with its free accelerators proves nothing.
func (n *node) unproven() site.Watts {
	if n.unused > 0 {
		return n.unused + n.unread.Assumed
	}
	free := n.Hardware.Accelerators
	for i := range n.Assignment.Tasks {
		free -= n.Assignment.Tasks[i].Slots.Count()
	}
	return n.Hardware.Base*site.Watts(max(free, 0))/site.Watts(n.Hardware.Accelerators) + n.unread.Assumed
}

// sample adds one to each rack that has had a node served.
func (r *rackLoads) sample(now mono.Time, at site.Time, nodes []*node) {
	r.surveyed = append(r.surveyed, at)
	for i, load := range r.loads {
		r.loads[i] = wire.RackLoad{Node: load.Node, Samples: append(load.Samples, wire.RackSample{})}
	}
	if r.places == nil {
		r.places = map[uint32]int{}
	}
	for _, n := range nodes {
		if !n.served(now) {
			continue
		}
		place, known := r.places[n.Rack]
		if !known {
			place = len(r.loads)
			r.places[n.Rack] = place
			r.loads = append(r.loads, wire.RackLoad{Node: n.ID, Samples: make([]wire.RackSample, len(r.surveyed))})
		}
		rack := &r.loads[place]
		rack.Nodes++
		rack.Draw += n.draw
		rack.Unproven += min(n.unproven(), n.draw)
		rack.Granted += n.floor + max(n.held(), n.pledge.taken)
		last := &rack.Samples[len(rack.Samples)-1]
		*last = wire.RackSample{Nodes: rack.Nodes, Draw: rack.Draw, Unused: last.Unused + n.unused, Unread: last.Unread.Plus(n.unread)}
	}
}

// repeat adds to each rack its last sample again.
func (r *rackLoads) repeat(at site.Time) {
	r.surveyed = append(r.surveyed, at)
	for i := range r.loads {
		samples := r.loads[i].Samples
		r.loads[i].Samples = append(samples, samples[len(samples)-1])
	}
}

// sendLoads samples a feeder's racks. In the feeder's turn, which comes once a second, it sends the leader those samples, and which of its pools hold jobs back.
// A calm feeder's racks are summed up once in that second.
func (h *Host) sendLoads(now mono.Time, f *feeder, telemetry *wire.Telemetry) {
	const turns = roundsPerSecond / roundsPerReport
	if h.voucher.Book().Wiring.Changed == 0 || h.role.Leader == 0 || !f.ledger.Primary() {
		f.racks = rackLoads{}
		return
	}
	if f.calm(now) && len(f.racks.surveyed) > 0 {
		f.racks.repeat(telemetry.At)
	} else {
		f.racks.sample(now, telemetry.At, f.nodes)
	}
	nextReport := (h.round + roundsPerReport - 1) / roundsPerReport
	if (nextReport+uint64(f.id))%turns != 0 {
		return
	}
	telemetry.Reports, telemetry.Meters, telemetry.Surveyed = nil, nil, f.racks.surveyed
	for telemetry.Racks = range slices.Chunk(f.racks.loads, perMessage) {
		h.ports.Telemetry(h.role.Leader, telemetry)
	}
	telemetry.Racks, telemetry.Surveyed, f.racks = nil, nil, rackLoads{}
	for telemetry.Bindings = range slices.Chunk(h.bindings(now, f), perMessage) {
		h.ports.Telemetry(h.role.Leader, telemetry)
	}
}

// bindings returns the feeder's pools that hold jobs back. The leveller names those that could not carry its offers, which
// no sealed node follows. A corridor may keep the jobs far under them, so there a pool counts only if a node has nearly all of its slice.
func (h *Host) bindings(now mono.Time, f *feeder) []level.Binding {
	bindings := f.level.Bindings()
	if !h.sealed() {
		return bindings
	}
	reached := map[wiring.PoolID]bool{}
	for _, n := range f.nodes {
		for _, slice := range n.outlet.Slices {
			if n.served(now) && n.floor+n.held() >= slice.Firm-slice.Firm/20 {
				reached[slice.Pool] = true
			}
		}
	}
	return slices.DeleteFunc(bindings, func(b level.Binding) bool { return !reached[b.Pool] })
}
