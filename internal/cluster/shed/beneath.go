package shed

import (
	"iter"

	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

// Hundreds of scopes may be curtailed on a site of 100,000 nodes. So a plan goes through the site
// once, to sort it by scope, and the work for each scope then grows only with what is beneath it.

// scoped is what lies beneath one scope.
type scoped struct {
	silent []*state.Node
	// latestProtected is the highest Since of its protected tasks.
	latestProtected uint64
	// candidates are the jobs that may be shed or are sure to end, each with its pieces there.
	candidates []victim
}

// scopes has those of a plan.
type scopes struct {
	state  *state.State
	all    map[curtail.Scope]*scoped
	byCap  []*scoped // nil for a [state.Cap] that is of none
	sorted bool      // the candidates have been found
	// looks counts the nodes and the pieces of jobs that have been looked at.
	looks int
}

func newScopes(s *state.State, world World, wanted []curtail.Scope) *scopes {
	pools := len(s.Tree().Pools)
	index := &scopes{state: s, all: map[curtail.Scope]*scoped{}, byCap: make([]*scoped, state.PoolCap(pools))}
	for _, scope := range wanted {
		beneath := &scoped{}
		index.all[scope] = beneath
		if scope.OnFeeder && scope.Feeder < state.MaxFeeders {
			index.byCap[scope.Feeder] = beneath
		}
	}
	index.byCap[state.WholeSite] = index.all[curtail.Scope{}]
	for pool := range pools {
		limit := state.PoolCap(pool)
		index.byCap[limit] = index.all[curtail.Scope{Limit: s.LimitName(limit)}]
	}
	if len(wanted) > 0 {
		index.sortSilent(world)
		index.sortProtected()
	}
	return index
}

// over yields the scopes that a node is beneath.
func (x *scopes) over(node *state.Node) iter.Seq[*scoped] {
	return func(yield func(*scoped) bool) {
		x.looks++
		visit := func(limit state.Cap) bool { return x.byCap[limit] == nil || yield(x.byCap[limit]) }
		more := visit(state.WholeSite) && visit(state.Cap(node.Feeder))
		for _, pool := range x.state.PoolsOf(node) {
			more = more && visit(state.PoolCap(pool))
		}
	}
}

func (x *scopes) sortSilent(world World) {
	for _, id := range world.Silent {
		if node := x.state.Node(id); node != nil {
			for beneath := range x.over(node) {
				beneath.silent = append(beneath.silent, node)
			}
		}
	}
}

func (x *scopes) sortProtected() {
	if x.state.Total().Shielded == 0 {
		return
	}
	for node := range x.state.Nodes(0) {
		for i := range node.Assignment.Tasks {
			task := &node.Assignment.Tasks[i]
			if !task.Protected {
				continue
			}
			for beneath := range x.over(node) {
				beneath.latestProtected = max(beneath.latestProtected, task.Since)
			}
		}
	}
}

// candidates returns those beneath one of the plan's scopes.
func (p *Plan) candidates(scope curtail.Scope) []victim {
	if !p.scopes.sorted {
		p.scopes.sorted = true
		for job := range p.state.Jobs(state.Running, state.Stopping) {
			if v, may := p.candidate(job); may {
				p.scopes.enter(v)
			}
		}
	}
	return p.scopes.all[scope].candidates
}

// enter gives each scope its pieces of a candidate.
func (x *scopes) enter(v victim) {
	pieces := v.pieces
	v.pieces = nil
	for _, piece := range pieces {
		for beneath := range x.over(piece.node) {
			if len(beneath.candidates) == 0 || beneath.candidates[len(beneath.candidates)-1].Job != v.Job {
				beneath.candidates = append(beneath.candidates, v)
			}
			last := &beneath.candidates[len(beneath.candidates)-1]
			last.pieces = append(last.pieces, piece)
		}
	}
}
