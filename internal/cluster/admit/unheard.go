package admit

import (
	"cmp"
	"fmt"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A silent node keeps its allocation, with a job or without. So the jobs on the nodes that are heard have
//
//	cap − floors − the silent nodes' allocations
//
// and a job starts only if all their needs fit that. Package allocator takes the rest of the silent nodes' peaks out of the
// loans, but never out of those needs. A named limit does withhold the peaks, and so they count where its slices alone are too small.
// With four nodes that each need 3.2 kW, under a cap of 8 kW above their floors:
//
//	all are heard                    two jobs run
//	an idle node is silent           it keeps 2 kW, so the second job waits
//	it is declared to be off         the second job starts
//
// The state cannot know who is silent, so the applier does not check this again.

// unheard sums up the silent nodes under each cap that is over them.
type unheard struct {
	// kept is what is kept for them above their floors, and beyondNeeds that less what their tasks need.
	// Both are nil once they are out of date, as they also are with another version of the lease book.
	kept, beyondNeeds state.Load
	version           uint64
	first             string // a node's name
}

// silent returns the sums, which it renews if need be.
func (a *Admitter) silent() *unheard {
	u, book := &a.unheard, a.state.Book()
	if u.kept != nil && u.version == book.Version {
		return u
	}
	*u = unheard{kept: state.Load{}, beyondNeeds: state.Load{}, version: book.Version}
	for _, id := range a.Down() {
		node := a.state.Node(id)
		if node == nil || !a.state.Covered(node) {
			continue
		}
		need := a.state.NodeNeed(node)
		for _, limit := range a.state.CapsOver(node) {
			kept := a.keptFor(node, limit)
			u.kept[limit] += kept
			if kept > need {
				u.beyondNeeds[limit] += kept - need
				u.first = cmp.Or(u.first, node.Name)
			}
		}
	}
	return u
}

// KeptForSilent returns what each cap keeps for silent nodes, beyond what the state counts for their tasks.
func (a *Admitter) KeptForSilent() state.Load { return a.silent().beyondNeeds }

// keptFor returns what one cap keeps for a silent node above its floor.
func (a *Admitter) keptFor(node *state.Node, limit state.Cap) site.Watts {
	switch pool, named := limit.Pool(); {
	case named && a.state.PoolBinds(pool):
		return node.Weight()
	case named || node.Stopped:
		return 0
	}
	return a.state.Book().Feeders[node.Feeder].MostOf(node.Weight(), node.ProtectedWatts())
}

// whenEmpty is [state.State.WhenEmpty] beside the silent nodes.
func (a *Admitter) whenEmpty(lots []state.Lot) state.Supply {
	supply, withheld := a.state.WhenEmpty(lots), a.silent().kept
	supply.Site -= withheld[state.WholeSite]
	for id := range supply.Feeders {
		supply.Feeders[id] -= withheld[state.Cap(id)]
	}
	return supply
}

// besideSilent ends a sentence about too few watts, if some are kept for silent nodes.
func (a *Admitter) besideSilent() string {
	name := a.silent().first
	if name == "" {
		return ""
	}
	return fmt.Sprintf(", while watts are kept for silent nodes such as %s (if they are powered off, say so with `splay nodes down`)", name)
}
