package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "splay/api/splayv1"
	"splay/client"
)

// The wiring has five levels: a hall, three UPSs with a bus each, rows of three nodes with cords
// to two buses, and racks of two. It must survive the loss of any UPS.
var tiers = [...]string{"hall", "ups", "bus", "row", "rack"}

const sources, rowNodes = 3, 3

// wiringOrder is one wiring. Each is acknowledged before the next is sent, and all have the same limits in the same order.
type wiringOrder struct {
	Limits []limit
	Tries  change
	// InForce is when a read showed every limit to hold, or 0 if none did.
	InForce instant
}

// limit is one named limit.
type limit struct {
	Name  string
	Tier  int
	Watts float64
	// Weights has, for each UPS that may be lost, the part of each node's load that the limit would then carry.
	Weights [sources][]float64
}

// worst returns the most that the limit would carry after any loss, which is no less than with none.
func (l *limit) worst(watts func(node int) float64) (most float64) {
	for _, weights := range l.Weights {
		var sum float64
		for node, weight := range weights {
			sum += weight * watts(node)
		}
		most = max(most, sum)
	}
	return most
}

func busesOf(node int) []int { return []int{node / rowNodes % sources, (node/rowNodes + 1) % sources} }

// drawWiring returns a wiring in which any level may be the one that binds.
func drawWiring(nodes int) (limits []limit, request *pb.SetWiringRequest) {
	request = &pb.SetWiringRequest{}
	add := func(tier, n int, supply *pb.Supply, weight func(node, lost int) float64) string {
		l := limit{Name: fmt.Sprint(tiers[tier], n), Tier: tier}
		for lost := range sources {
			for node := range nodes {
				l.Weights[lost] = append(l.Weights[lost], weight(node, lost))
			}
		}
		each := floorW + gpusPerNode*leastW + 10 + ampleW*rand.Float64()
		l.Watts = math.Ceil(max(l.worst(func(int) float64 { return each }), 1))
		// Its rating is no lower than any cap's, so that those are still put to the test.
		supply.HardW, supply.Surge = l.Watts, &pb.Surge{Ratio: 2, Seconds: 60}
		limits, request.Limits = append(limits, l), append(request.Limits, &pb.NamedLimit{Name: l.Name, Supply: supply})
		return l.Name
	}
	over := func(first, end int) func(node, lost int) float64 {
		return func(node, _ int) float64 {
			if first <= node && node < end {
				return 1
			}
			return 0
		}
	}

	hall := add(0, 0, &pb.Supply{}, over(0, nodes))
	for source := range sources {
		weight := func(node, lost int) float64 {
			live := slices.DeleteFunc(busesOf(node), func(bus int) bool { return bus == lost })
			if !slices.Contains(live, source) {
				return 0
			}
			return 1 / float64(len(live))
		}
		ups := add(1, source, &pb.Supply{From: hall}, weight)
		add(2, source, &pb.Supply{From: ups}, weight)
		request.Survive = append(request.Survive, &pb.Loss{Limits: []string{ups}})
	}
	var row, rack string
	for node := range nodes {
		if node%rowNodes == 0 {
			cords := []*pb.Cord{{To: fmt.Sprint("bus", busesOf(node)[0])}, {To: fmt.Sprint("bus", busesOf(node)[1])}}
			row = add(3, node, &pb.Supply{Cords: cords}, over(node, node+rowNodes))
		}
		if node%rowNodes%2 == 0 {
			rack = add(4, node, &pb.Supply{From: row}, over(node, min(node+2, node-node%rowNodes+rowNodes)))
		}
		request.Racks = append(request.Racks, &pb.Rack{
			Name: nodeName(node), Nodes: nodeName(node), Feeder: uint32(node % feeders), NodePeakW: 2 * ampleW, Supply: &pb.Supply{From: rack},
		})
	}
	return limits, request
}

// changeWiring applies a new wiring every few seconds, and removes it when the load ends.
func (r *run) changeWiring(ctx, loading context.Context) {
	for more := true; more; more = pause(loading, 2*time.Second+rand.N(3*time.Second)) {
		limits, request := drawWiring(r.nodes)
		order := r.orderWiring(ctx, limits, request)
		for order.InForce == 0 && pause(loading, 50*time.Millisecond) {
			if r.holds(ctx, limits) {
				order.InForce = r.now()
			}
		}
	}
	r.orderWiring(ctx, nil, &pb.SetWiringRequest{})
}

func (r *run) orderWiring(ctx context.Context, limits []limit, request *pb.SetWiringRequest) *wiringOrder {
	order := &wiringOrder{Limits: limits}
	r.Wirings = append(r.Wirings, order)
	r.insist(ctx, r.operator, &order.Tries, func(ctx context.Context, c *client.Client, _ *try) error {
		_, err := c.SetWiring(ctx, request)
		return err
	})
	return order
}

// holds reports whether the cluster says that all of some limits are in force.
func (r *run) holds(ctx context.Context, limits []limit) bool {
	answer, _ := r.operator[0].GetWiring(ctx, &pb.GetWiringRequest{Consistency: pb.Consistency_CONSISTENCY_STRICT}) // with none, they are not
	inForce := map[string]float64{}
	for _, status := range answer.GetLimits() {
		inForce[status.GetName()] = status.GetInForceW()
	}
	return !slices.ContainsFunc(limits, func(l limit) bool { return inForce[l.Name] != l.Watts })
}

// bounds returns what the limits are held to at an instant. A wiring counts from when it is sent until a later one is in force.
func (r *record) bounds(at instant) (bounds []limit) {
	for _, order := range r.Wirings {
		switch effect, possible := order.Tries.effect(); {
		case !possible || effect.From > at:
		case order.InForce != 0 && order.InForce <= at || order.Limits == nil:
			bounds = slices.Clone(order.Limits)
		default:
			for i := range bounds {
				bounds[i].Watts = max(bounds[i].Watts, order.Limits[i].Watts)
			}
		}
	}
	return bounds
}

// checkWiring sums the nodes' own records beneath each limit, at every change of a grant and whenever a wiring comes into force.
func checkWiring(r *record, v *verdict) {
	var steps []step
	for node := range r.Holds {
		steps = append(steps, r.steps(node)...)
	}
	for _, order := range r.Wirings {
		effect, _ := order.Tries.effect()
		steps = append(steps, step{effect.From, noNode, 0}, step{order.InForce, noNode, 0})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	var (
		sums    int
		closest [len(tiers)]float64
		bounds  []limit
		held    = map[int]float64{}
	)
	for _, s := range steps {
		held[s.node] = s.watts
		if s.node == noNode {
			bounds = r.bounds(s.at)
		}
		for _, b := range bounds {
			total := b.worst(func(node int) float64 { return floorW + held[node] })
			sums, closest[b.Tier] = sums+1, max(closest[b.Tier], 100*total/b.Watts)
			if total > b.Watts {
				v.breach("at %v a loss could have left %.0f W on %s, which can carry %.0f W", s.at, total, b.Name, b.Watts)
			}
		}
	}
	v.saw("%d sums of grants under %d wirings; the highest on %v were %.1f percent", sums, len(r.Wirings), tiers, closest)
}
