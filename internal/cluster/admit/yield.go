package admit

import (
	"math/bits"
	"time"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A failed prolog closes its node to the job's user for a time. If the fault is the job's, and the user has more such
// jobs than there are nodes, one of them would take each node as it came back, and the user's later jobs would never
// be tried. But the fault may be the nodes', so such a job must keep its turn for all the others. So it yields only
// the troubled nodes, and only while its user is barred from some, and for a moment after they come back.

// troubled follows the nodes that have been set aside, for anybody, since a task last succeeded on them.
type troubled struct {
	nodes    btree.Set[site.NodeID]
	returned site.Time // when one last came back
	// needed says whether a demand cannot do without them. It is kept until anything changes.
	needed map[state.Demand]bool
}

func (t *troubled) follow(node *state.Node) {
	if node.Aside.For == 0 || node.Removed {
		t.nodes.Delete(node.ID)
		return
	}
	t.nodes.Insert(node.ID)
	t.returned = max(t.returned, node.Aside.Returned)
}

// yields reports whether a queued job leaves the troubled nodes to its user's other jobs for now.
func (a *Admitter) yields(now site.Time, job *state.Job) bool {
	if job.PrologFailures < 2 || a.state.User(job.User).Queued < 2 {
		return false
	}
	u := a.entry(job).user
	headStart := time.Duration(bits.Len(uint(job.PrologFailures))) * lookEvery // so those that have failed least go first
	return u.barred.Len() > 0 || now.Sub(u.unbarred).Abs() < state.Probation && now.Sub(a.troubled.returned).Abs() < headStart
}

// yieldsItsTurn reports whether a job yields, and has no use for its place in the queue meanwhile.
func (a *Admitter) yieldsItsTurn(now site.Time, job *state.Job) bool {
	if !a.yields(now, job) {
		return false
	}
	e := a.entry(job)
	next, some := e.lane.jobs.Min()
	return some && sooner(next, e) || a.needsTroubled(job.Demand())
}

func (a *Admitter) needsTroubled(d state.Demand) bool {
	needed, known := a.troubled.needed[d]
	if !known {
		needed = !a.couldRun(d, a.pool.options(a.state, d), withOthers(idsIn(a.state, d.Exclude), &a.troubled.nodes))
		a.troubled.needed[d] = needed
	}
	return needed
}
