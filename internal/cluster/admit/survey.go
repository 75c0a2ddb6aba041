package admit

import (
	"cmp"
	"iter"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// The pool's counts know only of accelerators. The survey indexes the same nodes by their processors and memory, and
// by the topology, so that no search looks at every node. It is brought up to date only when a search needs it, at a
// cost in proportion to the nodes that have changed. So a site with no topology and no requests pays nothing for it.
type survey struct {
	nodes   table[surveyed]
	stale   []site.NodeID
	domains map[domainKey]*domain
	shelves []*shelf
	// named holds the models of which some node has a position.
	named map[string]bool
}

// surveyed is where a node is, and how it stands in the survey.
type surveyed struct {
	position state.Position
	// block is its smallest domain: its NVLink domain, or else its leaf, or else its feeder. leaf may be nil.
	block, leaf *domain
	// group is nil unless the node is entered, with this vacancy.
	group *group
	vacancy
	stale bool
}

// A vacancy is what is free on a node.
type vacancy struct {
	free int
	left state.Resources
	id   site.NodeID
}

func tighter(a, b vacancy) int {
	if a.free != b.free {
		return a.free - b.free
	}
	if a.left != b.left {
		return cmp.Or(cmp.Compare(a.left.MilliCPUs, b.left.MilliCPUs), cmp.Compare(a.left.MemoryBytes, b.left.MemoryBytes))
	}
	return cmp.Compare(a.id, b.id)
}

// A roster holds the vacancies of some nodes, the tightest first.
type roster struct{ *btree.BTreeG[vacancy] }

func newRoster() roster { return roster{newTree(func(a, b vacancy) bool { return tighter(a, b) < 0 })} }

// fitting yields the nodes that have so many accelerators free and a request's resources, the tightest first.
// It passes over each run of nodes that lack the same thing in one step.
func (r roster) fitting(accelerators int, request state.Resources) iter.Seq[vacancy] {
	return func(yield func(vacancy) bool) {
		from, again := vacancy{free: accelerators, left: request}, true
		for again {
			again = false
			r.Ascend(from, func(v vacancy) bool {
				if v.left.Covers(request) {
					return yield(v)
				}
				from.free, from.left.MilliCPUs = v.free, max(v.left.MilliCPUs, request.MilliCPUs)
				again = true
				return false
			})
		}
	}
}

// A shelfKey tells apart the domains that are ranked separately.
type shelfKey struct {
	block  bool // they are their nodes' blocks, and not their leaves
	tier   state.Tier
	model  string
	feeder site.FeederID
}

// A domainKey has a feeder only if it has no name.
type domainKey struct {
	shelfKey
	name string
}

// A domain is the nodes of one model in an NVLink domain, on a leaf, or on a feeder.
type domain struct {
	id    int
	shelf *shelf
	leaf  *domain // of a block's first node, or nil
	first site.NodeID
	roster
	// counts is as the roster is, and ranked as the domain stands in its shelf's rankings.
	counts, ranked freeCounts
	stale          bool
}

// freeCounts[n] is how many nodes have exactly n accelerators free.
type freeCounts []int

// A standing is how many of a domain's nodes have some number of accelerators free, and how many are free in all.
type standing struct {
	room, free, id int
	domain         *domain
}

func (a standing) less(b standing) bool {
	return a.room < b.room || a.room == b.room && (a.free < b.free || a.free == b.free && a.id < b.id)
}

func (d *domain) standing(counts freeCounts, each int) standing {
	s := standing{id: d.id, domain: d}
	for free, nodes := range counts {
		s.free += free * nodes
		if free >= each {
			s.room += nodes
		}
	}
	return s
}

// A shelf is the domains of one kind whose first node is on one feeder.
type shelf struct {
	shelfKey
	domains, stale []*domain
	// rankings[n] orders them by their nodes with n accelerators free, once some job has asked for that.
	rankings []*btree.BTreeG[standing]
}

// ranking returns the shelf's domains in order of how many nodes have so many accelerators free. The survey must be up to date.
func (s *shelf) ranking(each int) *btree.BTreeG[standing] {
	for _, d := range s.stale {
		for n, ranking := range s.rankings {
			if ranking != nil {
				ranking.Delete(d.standing(d.ranked, n))
				ranking.Set(d.standing(d.counts, n))
			}
		}
		d.ranked, d.stale = append(d.ranked[:0], d.counts...), false
	}
	s.stale = s.stale[:0]
	for len(s.rankings) <= each {
		s.rankings = append(s.rankings, nil)
	}
	if s.rankings[each] == nil {
		s.rankings[each] = newTree(standing.less)
		for _, d := range s.domains {
			s.rankings[each].Set(d.standing(d.ranked, each))
		}
	}
	return s.rankings[each]
}

func (v *survey) domain(key domainKey, feeder site.FeederID, first site.NodeID) *domain {
	if d := v.domains[key]; d != nil {
		return d
	}
	d := &domain{id: len(v.domains) + 1, first: first, roster: newRoster()}
	v.domains[key] = d
	key.feeder = feeder
	for _, s := range v.shelves {
		if s.shelfKey == key.shelfKey {
			d.shelf = s
		}
	}
	if d.shelf == nil {
		d.shelf = &shelf{shelfKey: key.shelfKey}
		v.shelves = append(v.shelves, d.shelf)
	}
	d.shelf.domains = append(d.shelf.domains, d)
	return d
}

// locate finds the domains of a node of some group.
func (v *survey) locate(id site.NodeID, g *group) {
	n := v.nodes.at(id)
	block := domainKey{shelfKey: shelfKey{block: true, model: g.model, feeder: g.feeder}}
	for _, tier := range []state.Tier{state.Leaf, state.NVLink} {
		if name := n.position[tier]; name != "" {
			block = domainKey{shelfKey{block: true, tier: tier, model: g.model}, name}
		}
	}
	n.block, n.leaf = v.domain(block, g.feeder, id), nil
	if name := n.position[state.Leaf]; name != "" {
		n.leaf = v.domain(domainKey{shelfKey{tier: state.Leaf, model: g.model}, name}, g.feeder, id)
	}
	n.block.leaf = cmp.Or(n.block.leaf, n.leaf)
}

// enter puts a node's vacancy in its rosters, or with sign -1 takes it out.
func (n *surveyed) enter(sign int) {
	mark(n.group.roster.BTreeG, n.vacancy, sign)
	for _, d := range [...]*domain{n.block, n.leaf} {
		if d == nil {
			continue
		}
		mark(d.BTreeG, n.vacancy, sign)
		for len(d.counts) <= n.free {
			d.counts = append(d.counts, 0)
		}
		d.counts[n.free] += sign
		if !d.stale {
			d.stale, d.shelf.stale = true, append(d.shelf.stale, d)
		}
	}
}

// touch notes that a node may have changed.
func (v *survey) touch(id site.NodeID) {
	if n := v.nodes.at(id); !n.stale {
		n.stale, v.stale = true, append(v.stale, id)
	}
}

// resurvey brings the survey up to date.
func (p *pool) resurvey() {
	v := &p.survey
	for _, id := range v.stale {
		n, entered := p.nodes.at(id), v.nodes.at(id)
		entered.stale = false
		left := state.Resources{MilliCPUs: max(n.left.MilliCPUs, 0), MemoryBytes: max(n.left.MemoryBytes, 0)}
		g, now := n.group, vacancy{n.free.Count(), left, id}
		if !n.offered() {
			g = nil
		}
		if g == entered.group && now == entered.vacancy {
			continue
		}
		if entered.group != nil {
			entered.enter(-1)
		}
		if g != nil && g != entered.group {
			v.locate(id, g)
		}
		entered.group, entered.vacancy = g, now
		if g != nil {
			entered.enter(+1)
		}
	}
	v.stale = v.stale[:0]
}

// place takes the position of a node that is new, or whose group or position has changed.
func (v *survey) place(id site.NodeID, position state.Position, model string) {
	v.nodes.at(id).position = position
	if position != (state.Position{}) {
		v.named[model] = true
	}
	v.touch(id)
}

// rewire begins the survey again, on the state's present wiring.
func (p *pool) rewire(s *state.State) {
	p.survey = survey{domains: map[domainKey]*domain{}, named: map[string]bool{}}
	for _, g := range p.groups {
		g.roster = newRoster()
	}
	for node := range s.Nodes(0) {
		if p.known(node.ID) {
			p.survey.place(node.ID, s.Position(node), node.ModelName())
		}
	}
	p.edition++
}
