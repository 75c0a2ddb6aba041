package admit

import (
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// followBar takes a node whose [state.Bar] may have changed.
func (a *Admitter) followBar(node *state.Node) {
	var barred []*user
	for _, name := range node.Aside.Bar.Users() {
		if u := a.queue.user(a.state, name); !node.Removed {
			u.barred.Insert(node.ID)
			barred = append(barred, u)
		}
	}
	for _, former := range a.bars[node.ID] {
		if !slices.Contains(barred, former) {
			former.barred.Delete(node.ID)
			former.unbarred = max(former.unbarred, node.Aside.Returned)
			a.outlook = outlook{} // a parked job may have become possible
		}
	}
	a.bars[node.ID] = barred
	if barred == nil {
		delete(a.bars, node.ID)
	}
}

// withBarred returns the nodes that a job excludes, and after them the others that its user is barred from.
func (u *user) withBarred(excluded []site.NodeID) []site.NodeID {
	return withOthers(excluded, &u.barred)
}

// withOthers returns the excluded nodes, and after them the others of a set.
func withOthers(excluded []site.NodeID, set *btree.Set[site.NodeID]) []site.NodeID {
	if set.Len() == 0 {
		return excluded
	}
	others := set.Copy()
	for _, id := range excluded {
		others.Delete(id)
	}
	return slices.Concat(excluded, others.Keys())
}

// whyBarred says that a job cannot do without the nodes that its user is barred from, or returns "".
func (a *Admitter) whyBarred(job *state.Job) string {
	u, d := a.entry(job).user, job.Demand()
	id, barred := u.barred.Min()
	if !barred || a.couldRun(d, a.pool.options(a.state, d), u.withBarred(idsIn(a.state, d.Exclude))) {
		return ""
	}
	return fmt.Sprintf("nodes: prologs or epilogs keep failing for its user's jobs on nodes that it needs, such as %s (see `splay nodes`)", a.state.Node(id).Name)
}
