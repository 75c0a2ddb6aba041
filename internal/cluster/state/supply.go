package state

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

// A Lot is a number of nodes that are alike in all that the caps care about.
type Lot struct {
	Feeder site.FeederID
	Model  string
	// Size is the accelerators that a node offers, and Each the watts that one needs above its floor.
	Size  int
	Each  site.Watts
	Nodes int
	// Required is how many of the nodes an even gang must take.
	Required int
}

// Cheaper orders lots by their watts, and then by falling size. It ties only lots that differ in nothing but their number of nodes.
func Cheaper(a, b Lot) int {
	return cmp.Or(cmp.Compare(a.Each, b.Each), cmp.Compare(b.Size, a.Size), cmp.Compare(a.Feeder, b.Feeder), cmp.Compare(a.Model, b.Model))
}

// Supply is some accelerators, and the watts that the caps leave for them. Whether watts keep a job from ever starting is
// always asked of a Supply: of every node to refuse it, of the nodes that are up to park it, and of what is free to place it.
type Supply struct {
	Lots    []Lot // in the order of Cheaper
	Site    site.Watts
	Feeders []site.Watts // by id
}

// Part is a job's accelerators on one node of the lot that has this index.
type Part struct{ Lot, Count int }

// Pack returns the way to place a job that needs the fewest watts, the largest parts first, or nil if the caps allow none.
// The job may use every lot. It may be split if the layout is zero.
func (s Supply) Pack(size int, layout Layout) []Part {
	if layout.Nodes == 0 {
		parts, short := s.fill(size)
		if short > 0 {
			return nil
		}
		return largestFirst(parts)
	}
	// Where the parts differ by one, nodes that can take the larger leave most choice, and others may be cheaper.
	parts := s.share(s.pick(layout, layout.Each, size/layout.Nodes), size, layout)
	if parts == nil && size%layout.Nodes != 0 {
		parts = s.share(s.pick(layout, layout.Each-1, size/layout.Nodes), size, layout)
	}
	return largestFirst(parts)
}

func largestFirst(parts []Part) []Part {
	slices.SortStableFunc(parts, func(a, b Part) int { return cmp.Compare(b.Count, a.Count) })
	return parts
}

// afford returns how many of count accelerators the watts can power, at each.
func afford(watts, each site.Watts, count int) int {
	switch {
	case watts < 0:
		return 0
	case each == 0:
		return count
	}
	return int(min(watts/each, site.Watts(count)))
}

// fill takes up to size accelerators, the cheapest first, and returns by how many it came short.
func (s Supply) fill(size int) (parts []Part, short int) {
	left, feeders := s.Site, slices.Clone(s.Feeders)
	for i, lot := range s.Lots {
		count := afford(min(left, feeders[lot.Feeder]), lot.Each, min(size, lot.Nodes*lot.Size))
		left -= site.Watts(count) * lot.Each
		feeders[lot.Feeder] -= site.Watts(count) * lot.Each
		for size -= count; count > 0; count -= lot.Size {
			parts = append(parts, Part{i, min(count, lot.Size)})
		}
	}
	return parts, size
}

// pick returns how many nodes of each lot an even gang takes, or nil. It takes the cheapest whose feeders can power wanted
// accelerators on each. If those are too few, it adds nodes where least on each still fit, and most watts are left over.
func (s Supply) pick(layout Layout, wanted, least int) []int {
	taken, need := make([]int, len(s.Lots)), layout.Nodes
	perCard := make([]site.Watts, len(s.Feeders)) // the watts of one accelerator on each node taken
	left := func(lot Lot, count int) site.Watts {
		return s.Feeders[lot.Feeder] - site.Watts(count)*perCard[lot.Feeder]
	}
	take := func(i, nodes int) {
		taken[i] += nodes
		need -= nodes
		perCard[s.Lots[i].Feeder] += site.Watts(nodes) * s.Lots[i].Each
	}
	for i, lot := range s.Lots {
		take(i, lot.Required)
		if lot.Required > 0 && left(lot, least) < 0 {
			return nil
		}
	}
	for i, lot := range s.Lots {
		if lot.Size >= layout.Each {
			take(i, afford(left(lot, wanted), site.Watts(wanted)*lot.Each, min(need, lot.Nodes-lot.Required)))
		}
	}
	for need > 0 {
		best := -1
		for i, lot := range s.Lots {
			if lot.Size >= layout.Each && taken[i] < lot.Nodes && left(lot, least) >= site.Watts(least)*lot.Each &&
				(best < 0 || left(lot, wanted) > left(s.Lots[best], wanted)) {
				best = i
			}
		}
		if best < 0 {
			return nil
		}
		take(best, 1)
	}
	return taken
}

// share divides an even gang among the nodes taken of each lot, with the larger parts on the cheapest. It returns nil if a cap forbids it.
func (s Supply) share(taken []int, size int, layout Layout) (parts []Part) {
	least, larger := size/layout.Nodes, size%layout.Nodes
	left, feeders := s.Site, slices.Clone(s.Feeders)
	spend := func(lot Lot, count int) {
		left -= site.Watts(count) * lot.Each
		feeders[lot.Feeder] -= site.Watts(count) * lot.Each
	}
	for i, nodes := range taken {
		spend(s.Lots[i], nodes*least)
	}
	for i, nodes := range taken {
		lot := s.Lots[i]
		more := afford(feeders[lot.Feeder], lot.Each, min(larger, nodes))
		spend(lot, more)
		larger -= more
		parts = append(parts, slices.Repeat([]Part{{i, least + 1}}, more)...)
		parts = append(parts, slices.Repeat([]Part{{i, least}}, nodes-more)...)
	}
	if larger > 0 || left < 0 {
		return nil
	}
	return parts
}

// stocked is a lot of the site's, and the mode of its nodes.
type stocked struct {
	Lot
	mode site.Mode
}

func (s *State) lotOf(node *Node) stocked {
	return stocked{Lot{Feeder: node.Feeder, Model: node.ModelName(), Size: node.Hardware.Accelerators, Each: s.LeastWatts(&node.Hardware)}, node.Mode}
}

// countLot enters a node in s.lots, or with sign -1 takes it out.
func (s *State) countLot(node *Node, sign int) {
	if node.Absent {
		return
	}
	lot := s.lotOf(node)
	i, found := slices.BinarySearchFunc(s.lots, lot, func(a, b stocked) int { return cmp.Or(Cheaper(a.Lot, b.Lot), cmp.Compare(a.mode, b.mode)) })
	if !found {
		s.lots = slices.Insert(s.lots, i, lot)
	}
	if s.lots[i].Nodes += sign; s.lots[i].Nodes == 0 {
		s.lots = slices.Delete(s.lots, i, i+1)
	}
}

// whenEmptyAndSound returns the lots with the watts that the caps would leave them if no job ran and no accelerator had failed.
func (s *State) whenEmptyAndSound(lots []Lot) Supply { return s.supplyFor(bounds.ForJobs, lots) }

// supplyFor returns the lots with the room that the site's cap and each feeder's has for a question.
func (s *State) supplyFor(q bounds.Question, lots []Lot) Supply {
	supply := Supply{Lots: lots, Site: s.RoomUnder(WholeSite, q), Feeders: make([]site.Watts, len(s.feeders))}
	for id := range s.feeders {
		supply.Feeders[id] = s.RoomUnder(Cap(id), q)
	}
	return supply
}

// supply returns, as on an empty site, the nodes of the models that suit which take jobs from the queue.
func (s *State) supply(suits func(model string) bool) Supply {
	var lots []Lot
	for _, lot := range s.lots {
		if lot.mode == site.Schedule && suits(lot.Model) {
			lots = append(lots, lot.Lot)
		}
	}
	return s.whenEmptyAndSound(lots)
}

// binds reports whether the watts of an empty site are too few for every accelerator under some cap to compute at the least level.
func (s *State) binds(empty Supply) bool {
	for id, watts := range empty.Feeders {
		if watts < s.feeders[id].LeastFull {
			return true
		}
	}
	return empty.Site < s.total.LeastFull
}

// unpowerable refuses a job for which the site has the nodes, if the caps could not power it on any of them even with no other job.
func (s *State) unpowerable(d Demand) *Refusal {
	if !s.binds(s.whenEmptyAndSound(nil)) {
		return nil
	}
	if _, short := s.supply(d.Allows).fill(d.Accelerators); short > 0 {
		return s.tooFewWatts(d.Accelerators, d.Accelerators-short)
	}
	if d.Shape != Even || slices.ContainsFunc(s.Layouts(d), func(layout Layout) bool {
		return s.supply(func(model string) bool { return model == layout.Model }).Pack(d.Accelerators, layout) != nil
	}) {
		return nil
	}
	return refuse(NeverFits, "the job needs %d accelerators of one model in equal parts, and the caps cannot power them so at %.0f%% of peak "+
		"even with no other job; --split takes any", d.Accelerators, 100*s.head.Least)
}

func (s *State) tooFewWatts(size, most int) *Refusal {
	return refuse(NeverFits, "the job needs %d accelerators, and the caps can power %d at %.0f%% of peak even with no other job", size, most, 100*s.head.Least)
}
