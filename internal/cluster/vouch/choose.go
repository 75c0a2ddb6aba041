package vouch

import (
	"math/rand/v2"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

const (
	// A panel has fullPanel witnesses, and so outlives two. A site that lacks so many nodes gets smallPanel.
	fullPanel  = 5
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
	for node := range s.Nodes(0) {
		if node.Witness && node.Open() && heard(node.ID) {
			ids = append(ids, node.ID)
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
		panel := choosePanel(s, ranks, sample(random, candidates))
		if panel == nil {
			return nil
		}
		panels = append(panels, panel)
	}
	return panels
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

func choosePanel(s *state.State, ranks []state.Piece, drawn []site.NodeID) (panel state.Panel) {
	left := weigh(s, ranks, drawn)
	size := fullPanel
	if len(left) < fullPanel {
		size = smallPanel
	}
	if len(left) < size {
		return nil
	}
	for range size {
		best := slices.MinFunc(left, func(a, b candidate) int { return a.cost - b.cost })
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
