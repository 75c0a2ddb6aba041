package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// wholeNodes is the size, in nodes, up to which a job keeps its size in a smaller site.
const wholeNodes = 4

// resize returns a steady site with another number of nodes, on which each kind of job and of node has the
// same share. The caller sets the cap.
//
// A larger site has more jobs. A smaller one has fewer of the small jobs, but keeps the large ones and shrinks
// them: three jobs that each take a tenth of the site still do, since that is what makes them hard to cap.
func resize(from *scenario.Scenario, nodes int) *scenario.Scenario {
	s := *from
	if nodes == from.Site.Nodes {
		return &s
	}
	factor := float64(nodes) / float64(from.Site.Nodes)
	s.Site.Nodes = nodes
	s.Kinds = resizeKinds(from.Kinds, factor, nodes)
	s.Groups = resizeGroups(from, factor)

	// A limit on the swing stays as tight, beside the swing that chance gives.
	tightness := unitRatio(&s, from)
	s.Site.SwingW = math.Ceil(s.Site.SwingW * tightness)
	s.Site.Grid = slices.Clone(s.Site.Grid)
	for i := range s.Site.Grid {
		limit := &s.Site.Grid[i]
		limit.SwingW, limit.AmplitudeW = math.Ceil(limit.SwingW*tightness), math.Ceil(limit.AmplitudeW*tightness)
	}
	return &s
}

func resizeKinds(from []scenario.Kind, factor float64, nodes int) (kinds []scenario.Kind) {
	left := nodes - 1 // the first kind keeps a node
	for _, k := range from {
		k.Nodes = min(round(float64(k.Nodes)*factor), left)
		left -= k.Nodes
		if k.Nodes > 0 {
			kinds = append(kinds, k)
		}
	}
	return kinds
}

// resizeGroups carries each group's rounding over to the next, from the largest jobs down. So the errors do not add up,
// and of a thousand groups of one job each, an evenly spread few are kept.
func resizeGroups(from *scenario.Scenario, factor float64) (groups []scenario.Group) {
	perNode := from.Site.AcceleratorsPerNode
	sorted := slices.Clone(from.Groups)
	slices.SortStableFunc(sorted, func(a, b scenario.Group) int { return cmp.Compare(b.Accelerators, a.Accelerators) })
	left := max(round(float64(busy(from))*factor), 1)
	add := func(g scenario.Group, count, size int) {
		g.Name, g.Count, g.Accelerators = fmt.Sprint("group-", len(groups)), count, size
		groups = append(groups, g)
		left -= count * size
	}
	owed := 0.0
	for _, g := range sorted {
		owed += float64(g.Count*g.Accelerators) * factor
		size := min(g.Accelerators, max(round(float64(g.Accelerators)*factor/float64(perNode)), wholeNodes)*perNode)
		ahead := float64(min(size, wholeNodes*perNode)) / 2 // the most by which a count is rounded up
		count := min(int((owed+ahead)/float64(size)), left/size)
		if count > 0 {
			add(g, count, size)
			owed -= float64(count * size)
		}
		// What a large job leaves over would swamp the small ones that follow.
		rest := min(int(owed)/perNode*perNode, left)
		if rest >= wholeNodes*perNode {
			add(g, 1, rest)
			owed -= float64(rest)
		}
	}
	if left > 0 {
		add(sorted[len(sorted)-1], 1, left)
	}
	return groups
}

func round(x float64) int { return int(math.Round(x)) }

// busy returns how many accelerators of a steady site have a job.
func busy(s *scenario.Scenario) (accelerators int) {
	for _, g := range s.Groups {
		accelerators += g.Count * g.Accelerators
	}
	return accelerators
}

// unitRatio returns one steady site's U over another's. Where no job swings, it goes by their sizes.
func unitRatio(s, other *scenario.Scenario) float64 {
	if unit(s) == 0 || unit(other) == 0 {
		return math.Sqrt(float64(s.Site.Nodes) / float64(other.Site.Nodes))
	}
	return unit(s) / unit(other)
}

func unit(s *scenario.Scenario) float64 {
	squares := 0.0
	for _, g := range s.Groups {
		squares += float64(g.Count) * g.SwingW() * g.SwingW()
	}
	return site.Unit(squares)
}
