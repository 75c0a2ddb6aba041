package admit

import (
	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

type user struct {
	name        string
	held, quota int // accelerators
	past        state.Use
	// bare counts the user's tasks that hold no accelerator.
	bare int

	lanes map[*subqueue]*lane

	// suspended says that the user has no turn for the rest of a plan.
	suspended bool
	// unranked says that the user is among [queue.unranked].
	unranked bool

	// queuedOf counts the user's queued jobs by project. queuedApart counts those that are preemptible or
	// have no accelerators, which wait apart from the rest once the site has any guarantee.
	queuedOf    map[string]int
	queuedApart int
	sorting     sorting
	unparking   unparking

	// avoid holds the nodes on which several of the user's jobs have failed, and until when.
	avoid map[site.NodeID]site.Time
	// barred holds the nodes that are set aside for this user alone, and unbarred is when one last came back.
	barred   btree.Set[site.NodeID]
	unbarred site.Time
}

// use orders the users within a priority: the least goes first. A task with no accelerator
// counts as one while it runs, or a user with a stream of those would always be first.
func (u *user) use() float64 { return float64(u.held+u.bare) + u.past.Mean }

// competes reports whether the user's jobs have turns in the queue.
func (u *user) competes() bool { return !u.suspended && !u.sorting.due }

func (u *user) affords(accelerators int) bool {
	return accelerators == 0 || u.held+accelerators <= u.quota
}

// lane holds one user's jobs in one subqueue.
type lane struct {
	user     *user
	subqueue *subqueue
	// bareJobs are those of jobs that need no accelerator.
	jobs, bareJobs, byAge *btree.BTreeG[entry]
	bySize                sizeIndex
	// turn and elder are as they stand in the subqueue's trees of those names.
	turn  turn
	elder entry
	// ahead is the job of another lane for which the user's quota is kept from this one: see [user.findAhead].
	ahead entry
}

func (u *user) laneIn(s *subqueue) *lane {
	if u.lanes[s] == nil {
		u.lanes[s] = &lane{user: u, subqueue: s, jobs: newTree(sooner), bareJobs: newTree(sooner), byAge: newTree(older), bySize: sizeIndex{newTree(smaller)}}
	}
	return u.lanes[s]
}

// competing returns the lane's jobs that take part in the queue. While the next of them
// waits for the quota, those are only the ones that count toward none, and so cannot delay it.
func (l *lane) competing() *btree.BTreeG[entry] {
	if next, _ := l.jobs.Min(); !l.user.affords(next.size + l.user.keptFrom(next)) {
		return l.bareJobs
	}
	return l.jobs
}

// charge adds to held from a given time on. Charges may come in any order.
func (u *user) charge(accelerators int, at site.Time) {
	u.past = u.past.Charged(u.held, accelerators, at)
	u.held += accelerators
}
