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
	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/base/wiringfile"
)

// tiers are the levels of the wiring. Each feeder is a row with one bus, which has two racks.
var tiers = [...]string{"substation", "row", "bus", "rack"}

// wiringOrder is one wiring file. Each is acknowledged before the next is sent.
type wiringOrder struct {
	Limits []limit
	Tries  change
}

// limit is one named limit, with all the nodes beneath it. Every file has the same limits in the same order.
type limit struct {
	Name  string
	Depth int
	Watts float64
	Nodes []int
}

// changeWiring draws a new file every few seconds, and removes the wiring when the load ends.
func (r *run) changeWiring(ctx, loading context.Context) {
	for r.orderWiring(ctx, drawWiring(r.nodes)); pause(loading, 2*time.Second+rand.N(2*time.Second)); {
		r.orderWiring(ctx, drawWiring(r.nodes))
	}
	r.orderWiring(ctx, nil)
}

// drawWiring puts each node in either rack of its feeder, and lets any level be the one that binds.
func drawWiring(nodes int) []limit {
	limits := []limit{{Name: tiers[0], Depth: 1}}
	for feeder := range feeders {
		first := len(limits)
		for i, depth := range [...]int{2, 3, 4, 4} {
			limits = append(limits, limit{Name: fmt.Sprint(tiers[depth-1], "-", feeder, "-", i), Depth: depth})
		}
		for node := feeder; node < nodes; node += feeders {
			for _, i := range [...]int{0, first, first + 1, first + 2 + rand.N(2)} {
				limits[i].Nodes = append(limits[i].Nodes, node)
			}
		}
	}
	for i := range limits {
		limits[i].Watts = math.Ceil(float64(max(len(limits[i].Nodes), 1)) * (floorW + gpusPerNode*leastW + ampleW*math.Pow(rand.Float64(), 2)))
	}
	// Feeder 0 is given caps of its own, and its row's hard limit must refuse none of them.
	limits[1].Watts = max(limits[1].Watts, 2*ampleW*float64(len(limits[1].Nodes)))
	return limits
}

func (r *run) orderWiring(ctx context.Context, limits []limit) {
	order := &wiringOrder{Limits: limits}
	r.Wirings = append(r.Wirings, order)
	var tree wiring.Tree
	var rows site.FeederID
	for _, l := range limits {
		// Its rating is no lower than any cap's, so that those are still put to the test.
		next := wiring.Limit{Name: l.Name, Depth: l.Depth, Hard: site.Watts(l.Watts), Surge: site.Surge{Ratio: site.MaxSurgeRatio, Duration: time.Hour}}
		if l.Depth == 2 {
			next.Feeder, rows = new(rows), rows+1
		}
		for i := 0; l.Depth == len(tiers) && i < len(l.Nodes); i++ {
			next.Nodes = append(next.Nodes, nodeName(l.Nodes[i]))
		}
		tree.Limits = append(tree.Limits, next)
	}
	request := &pb.SetWiringRequest{File: wiringfile.Format(&tree), IdempotencyKey: fmt.Sprint("check-wiring-", len(r.Wirings))}
	r.insist(ctx, r.operator, &order.Tries, func(ctx context.Context, c *client.Client, t *try) error {
		answer, err := c.SetWiring(ctx, request)
		t.InForce = answer.GetInForce()
		return err
	})
}

// bounds returns what the limits are held to at an instant. A file counts from when it is sent until a later
// one is in force. Under several, a limit has the highest of their caps, over the nodes that all put beneath it.
func (r *record) bounds(at instant) (bounds []limit) {
	for _, order := range r.Wirings {
		effect, possible := order.Tries.effect()
		switch ack := order.Tries.ack(); {
		case !possible || effect.From > at:
		case ack.InForce && ack.Until < at || order.Limits == nil:
			bounds = slices.Clone(order.Limits)
		default:
			for i, b := range bounds {
				next := order.Limits[i]
				bounds[i].Watts = max(b.Watts, next.Watts)
				bounds[i].Nodes = slices.DeleteFunc(slices.Clone(b.Nodes), func(node int) bool { return !slices.Contains(next.Nodes, node) })
			}
		}
	}
	return bounds
}

// checkWiring sums the nodes' own records beneath each limit, at every change of a grant and whenever a file comes into force.
func checkWiring(r *record, v *verdict) {
	var steps []step
	for node := range r.Holds {
		steps = append(steps, r.steps(node)...)
	}
	for _, order := range r.Wirings {
		effect, _ := order.Tries.effect()
		steps = append(steps, step{effect.From, noNode, 0}, step{order.Tries.ack().Until + 1, noNode, 0})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	var (
		sums    int
		closest [len(tiers)]float64
		bounds  []limit
		held    = map[int]float64{}
	)
	for i, s := range steps {
		if held[s.node] = s.watts; s.node == noNode {
			bounds = r.bounds(s.at)
		}
		if i+1 < len(steps) && steps[i+1].at == s.at {
			continue
		}
		for _, b := range bounds {
			total := floorW * float64(len(b.Nodes))
			for _, node := range b.Nodes {
				total += held[node]
			}
			if sums, closest[b.Depth-1] = sums+1, max(closest[b.Depth-1], total/b.Watts); total > b.Watts {
				v.breach("at %v the nodes %v beneath %s held %.0f W under a cap of %.0f W", s.at, b.Nodes, b.Name, total, b.Watts)
			}
		}
	}
	v.saw("%d sums of grants under %d wirings; the highest were %.1f%% of a substation's cap, %.1f%% of a row's, %.1f%% of a bus's and %.1f%% of a rack's",
		sums, len(r.Wirings), 100*closest[0], 100*closest[1], 100*closest[2], 100*closest[3])
}
