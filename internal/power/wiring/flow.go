package wiring

import "slices"

// weight is the part of a load that a limit carries, in steps of 1/all. Up to 16 equal cords, and any percentage, divide it exactly.
type weight = int64

const all weight = 3_603_600

// flow follows loads up a Tree in which some limits are lost.
type flow struct {
	*Tree
	lost  []int // in order
	known map[int][]weight
}

func (t *Tree) flow(lost []int) *flow { return &flow{t, lost, map[int][]weight{}} }

// of returns an element's weight on each of [Tree.Above], rounded up, or nil if it has no power.
func (f *flow) of(i int) []weight {
	weights, known := f.known[i]
	if !known {
		weights = f.follow(i)
	}
	if f.Elements[i].Nodes == 0 { // nothing lies beneath a rack
		f.known[i] = weights
	}
	return weights
}

func (f *flow) follow(i int) []weight {
	p, cords := &f.places[i], f.Elements[i].Cords
	var live, stated weight
	for k, to := range p.cords {
		if f.of(to) != nil {
			live++
			stated += weight(cords[k].Weight)
		}
	}
	_, lost := slices.BinarySearch(f.lost, i)
	if lost || p.from >= 0 && f.of(p.from) == nil || len(cords) > 0 && live == 0 {
		return nil
	}

	weights := make([]weight, len(p.above))
	weights[slices.Index(p.above, i)] = all
	send := func(to int, share, of weight) {
		for k, w := range f.of(to) {
			at := slices.Index(p.above, f.places[to].above[k])
			// A load that comes both by From and by the cords is still one load.
			weights[at] = min(weights[at]+(w*share+of-1)/of, all)
		}
	}
	if p.from >= 0 {
		send(p.from, 1, 1)
	}
	for k, to := range p.cords {
		if stated == 0 {
			send(to, 1, live)
		} else {
			send(to, weight(cords[k].Weight), stated)
		}
	}
	return weights
}
