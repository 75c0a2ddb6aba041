package wiring

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
)

// fourMakesThree has four sources of 600 kW, and a rack of ten nodes on each pair of them.
func fourMakesThree(t *testing.T, overload float64, down ...string) *Tree {
	var elements []Element
	var losses []Loss
	for a := range 4 {
		source := Element{Name: fmt.Sprint("ups", a), Supply: Supply{Hard: 600_000}}
		if overload > 1 {
			source.Overload = site.Surge{Ratio: overload, Duration: 10 * time.Second}
		}
		elements, losses = append(elements, source), append(losses, Loss{source.Name})
		for b := range a {
			cords := []Cord{{To: source.Name}, {To: fmt.Sprint("ups", b)}}
			elements = append(elements, Element{Name: fmt.Sprint("rack", a, b), Supply: Supply{Cords: cords}, Nodes: 10, NodePeak: 65_536})
		}
	}
	tree, wrong := New(elements, losses, down)
	if wrong != nil {
		t.Fatal(wrong)
	}
	return tree
}

func TestTheReserveIsAsMuchAsTheOverloadAllows(t *testing.T) {
	for _, c := range []struct {
		overload    float64
		down        []string
		firm, sound site.Watts
		lasts       time.Duration
	}{
		{0, nil, 30_000, 30_000, 0},
		{1.1, nil, 30_000, 33_000, 5 * time.Second},
		{1.4, nil, 30_000, 40_000, 5 * time.Second},
		{1.4, []string{"ups0"}, 30_000, 30_000, 0},
		{1.4, []string{"ups0", "ups1"}, 24_000, 24_000, 0},
	} {
		tree := fourMakesThree(t, c.overload, c.down...)
		shares := tree.Divide(nil, nil, make(Fixed, len(tree.Elements)))
		firm, sound := tree.Ceiling(len(tree.Elements)-1, shares)
		if lasts := tree.ReportLasts(shares); firm != c.firm || sound != c.sound || lasts != c.lasts {
			t.Errorf("%+v: the ceilings are %v and %v, and a report lasts %v", c, firm, sound, lasts)
		}
	}
}

// carry is a plain model of a tree. It adds a load to all that carry it, and reports whether it has power.
func carry(tree *Tree, lost []int, i int, watts float64, carried []float64) bool {
	e := &tree.Elements[i]
	live, weights := map[int]float64{}, 0.0
	for _, cord := range e.Cords {
		if to, _ := tree.Find(cord.To); carry(tree, lost, to, 0, carried) {
			live[to], weights = float64(cord.Weight), weights+float64(cord.Weight)
		}
	}
	from, _ := tree.Find(e.From)
	if slices.Contains(lost, i) || len(e.Cords) > 0 && len(live) == 0 || e.From != "" && !carry(tree, lost, from, watts, carried) {
		return false
	}
	carried[i] += watts
	for to, weight := range live {
		if weights == 0 {
			carry(tree, lost, to, watts/float64(len(live)), carried)
		} else {
			carry(tree, lost, to, watts*weight/weights, carried)
		}
	}
	return true
}

func drawTree(t *testing.T, random *rand.Rand) *Tree {
	const limits, racks = 7, 6
	var elements []Element
	var losses []Loss
	for i := range limits + racks {
		e := Element{Name: fmt.Sprint("e", i), Supply: Supply{Hard: site.Watts(20_000 + random.IntN(100_000)), Other: site.Watts(random.IntN(2) * 700)}}
		for _, to := range random.Perm(min(i, limits))[:min(i, random.IntN(4))] {
			e.Cords = append(e.Cords, Cord{fmt.Sprint("e", to), uint32(random.IntN(4))})
		}
		if len(e.Cords) == 1 {
			e.From, e.Cords = e.Cords[0].To, nil
		}
		if i >= limits {
			e.Nodes, e.NodePeak, e.Feeder = 1+random.IntN(5), site.Watts(5000+random.IntN(20_000)), site.FeederID(random.IntN(2))
		} else if random.IntN(2) == 0 {
			losses = append(losses, Loss{e.Name, fmt.Sprint("e", random.IntN(i+1))})
		}
		elements = append(elements, e)
	}
	tree, wrong := New(elements, losses, nil)
	if wrong != nil {
		t.Fatal(wrong)
	}
	return tree
}

// Each pool gives all of its slices to one of its racks, which must change no sum.
func TestSlicesFillEachLimitAndFitItAfterAnyLoss(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		tree := drawTree(t, random)
		for limit, share := range tree.Divide(nil, nil, make(Fixed, len(tree.Elements))) {
			loads := make([]site.Watts, len(tree.Elements))
			for _, at := range tree.places[limit].own {
				members := tree.Pools[at].Members
				taker := members[random.IntN(len(members))]
				for _, i := range members {
					loads[taker] += site.Watts(tree.Elements[i].Nodes) * share.Firm.Of(tree.Elements[i].NodePeak)
				}
			}
			worst := 0.0
			for _, lost := range append(slices.Clone(tree.Losses), nil) {
				carried := make([]float64, len(loads))
				for i, watts := range loads {
					carry(tree, lost, i, float64(watts+tree.Elements[i].Other), carried)
				}
				worst = max(worst, carried[limit])
			}
			if hard := float64(share.Cap); worst > hard+1e-6 || share.Firm < Whole && worst < hard-40 {
				t.Fatalf("seed %d: %s carries %.1f W at the worst, with %+v", seed, tree.Elements[limit].Title(), worst, share)
			}
		}
	}
}

func TestANodeThatIsOverItsSliceCostsItsNeighbours(t *testing.T) {
	tree, _ := New([]Element{{Name: "rack", Supply: Supply{Hard: 20_000}, Nodes: 4, NodePeak: 8192}}, nil, nil)
	fixed := make(Fixed, 1)
	for _, watts := range []site.Watts{8000, 3000, 3000} {
		fixed.Add(0, watts)
	}
	shares := tree.Divide(nil, nil, fixed)
	if ceiling, _ := tree.Ceiling(0, shares); ceiling != 4000 || shares[0].Least != 14_000 {
		t.Errorf("the ceiling is %v, with %+v", ceiling, shares[0])
	}
}
