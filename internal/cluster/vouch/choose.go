package vouch

import (
	"math/rand/v2"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

const (
	// FullPanel is how many witnesses a panel has, which so outlives two. A site that lacks so many nodes gets smallPanel.
	FullPanel  = 5
	smallPanel = 3
	// sampled is how many candidates are weighed for one panel, so that the choice costs no more on a large site.
	sampled = 64
)

// The costs of a candidate, by what could take it away together with the tasks or with another witness.
const (
	isRank              = 16
	sharesWitnessRack   = 8
	sharesRankRack      = 6
	sharesWitnessFeeder = 1
)

// Candidates returns the nodes that may be made witnesses, in order of id.
func Candidates(s *state.State, heard func(site.NodeID) bool) (ids []site.NodeID) {
	for id := range s.PossibleWitnesses() {
		if heard(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Choose returns the panels for an attempt that is about to start, or nil if there are too few candidates.
// It spreads each panel over racks and feeders, away from the ranks that the panel vouches for.
func Choose(s *state.State, start *state.Start, candidates []site.NodeID) (panels []state.Panel) {
	if len(candidates) < smallPanel {
		return nil
	}
	random := rand.New(rand.NewPCG(uint64(start.Job), uint64(start.Attempt)))
	for ranks := range slices.Chunk(start.Placement, state.RanksPerPanel) {
		panel := choosePanel(s, ranks, nil, sample(random, candidates))
		if panel == nil {
			return nil
		}
		panels = append(panels, panel)
	}
	return panels
}

// Mend returns a panel to take the place of one of a job's, of which only some witnesses are worth keeping.
// It returns nil unless the new panel could lose more witnesses than the old one still can.
func Mend(s *state.State, job *state.Job, index int, kept, candidates []site.NodeID) state.Panel {
	random := rand.New(rand.NewPCG(uint64(job.ID), uint64(job.AttemptNumber)<<32|uint64(index)))
	others := slices.DeleteFunc(sample(random, candidates), func(id site.NodeID) bool { return slices.Contains(kept, id) })
	mended := choosePanel(s, RanksOf(job.Placement, index), kept, others)
	old, _ := job.PanelOf(uint32(index * state.RanksPerPanel))
	if len(mended)-Quorum(len(mended)) <= len(kept)-Quorum(len(old)) || mended == nil {
		return nil
	}
	return mended
}

// RanksOf returns the part of a placement that one panel vouches for.
func RanksOf(placement []state.Piece, index int) []state.Piece {
	first := index * state.RanksPerPanel
	return placement[first:min(first+state.RanksPerPanel, len(placement))]
}

// sample returns some different candidates in a random order, or all of them if they are few.
func sample(random *rand.Rand, candidates []site.NodeID) []site.NodeID {
	count := min(sampled, len(candidates))
	drawn := make([]site.NodeID, count)
	// One is drawn from each equal run, since neighbours in id tend to share a rack.
	for i := range drawn {
		first, end := i*len(candidates)/count, (i+1)*len(candidates)/count
		drawn[i] = candidates[first+random.IntN(end-first)]
	}
	random.Shuffle(count, func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	return drawn
}

// candidate is a node that is being weighed. Its rack is nil on a site with no wiring.
type candidate struct {
	node *state.Node
	rack *state.Rack
	cost int
}

// choosePanel takes the kept nodes first, and then the best of the drawn ones.
func choosePanel(s *state.State, ranks []state.Piece, kept, drawn []site.NodeID) (panel state.Panel) {
	left := weigh(s, ranks, slices.Concat(kept, drawn))
	size := FullPanel
	if len(left) < FullPanel {
		size = smallPanel
	}
	if len(left) < size {
		return nil
	}
	for range size {
		best := left[0]
		if !slices.Contains(kept, best.node.ID) {
			best = slices.MinFunc(left, func(a, b candidate) int { return a.cost - b.cost })
		}
		panel = append(panel, best.node.ID)
		left = slices.DeleteFunc(left, func(c candidate) bool { return c.node == best.node })
		for i := range left {
			c := &left[i]
			if c.rack != nil && c.rack == best.rack {
				c.cost += sharesWitnessRack
			}
			if c.node.Feeder == best.node.Feeder {
				c.cost += sharesWitnessFeeder
			}
		}
	}
	return panel
}

// weigh returns the drawn nodes that still exist, with what each has in common with the ranks.
func weigh(s *state.State, ranks []state.Piece, drawn []site.NodeID) (candidates []candidate) {
	rankNodes := map[site.NodeID]bool{}
	rankRacks := map[*state.Rack]bool{}
	for _, piece := range ranks {
		rankNodes[piece.Node] = true
		if node := s.Node(piece.Node); node != nil {
			rankRacks[s.RackOf(node.Name)] = true
		}
	}
	for _, id := range drawn {
		node := s.Node(id)
		if node == nil {
			continue
		}
		c := candidate{node: node, rack: s.RackOf(node.Name)}
		if rankNodes[id] {
			c.cost += isRank
		}
		if c.rack != nil && rankRacks[c.rack] {
			c.cost += sharesRankRack
		}
		candidates = append(candidates, c)
	}
	return candidates
}
