package admit

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// entry is a queued job. The zero entry is none.
type entry struct {
	id          site.JobID
	size        int
	priority    int32
	preemptible bool
	user        *user
}

// turn is a user's claim to the next start.
type turn struct {
	entry
	use float64
}

// queue orders the waiting jobs in three ways. Every operation takes time logarithmic in its length.
// A user whose next job would pass their quota has no place in turns or elders until it would not: see [user.competing].
type queue struct {
	users  map[string]*user
	turns  *btree.BTreeG[turn]
	elders *btree.BTreeG[entry] // each user's oldest
	bySize *btree.BTreeG[entry]

	suspended []*user
}

func older(a, b entry) bool { return a.id < b.id }

func sooner(a, b entry) bool {
	return a.priority > b.priority || a.priority == b.priority && a.id < b.id
}

func smaller(a, b entry) bool { return a.size < b.size || a.size == b.size && sooner(a, b) }

// fairness puts the higher priority first, then the user who uses less, then the older job.
func fairness(a, b turn) int {
	return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.use, b.use), cmp.Compare(a.id, b.id))
}

func newTree[T any](less func(a, b T) bool) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}

func newQueue() queue {
	return queue{map[string]*user{}, newTree(func(a, b turn) bool { return fairness(a, b) < 0 }), newTree(older), newTree(smaller), nil}
}

func (q *queue) user(s *state.State, name string) *user {
	if q.users[name] == nil {
		q.users[name] = &user{name: name, quota: s.Allowance(name).Accelerators, jobs: newTree(sooner), bareJobs: newTree(sooner), byAge: newTree(older)}
	}
	return q.users[name]
}

func (q *queue) entry(s *state.State, job *state.Job) entry {
	return entry{job.ID, job.Accelerators, job.Priority, job.Preemptible, q.user(s, job.User)}
}

func (q *queue) add(e entry) {
	if !e.preemptible { // one that came to the front by age alone would be preempted at once
		e.user.byAge.Set(e)
	}
	if e.size == 0 {
		e.user.bareJobs.Set(e)
	}
	q.bySize.Set(e)
	e.user.jobs.Set(e)
	q.rank(e.user)
}

func (q *queue) remove(e entry) {
	q.bySize.Delete(e)
	e.user.byAge.Delete(e)
	e.user.jobs.Delete(e)
	e.user.bareJobs.Delete(e)
	q.rank(e.user)
}

// ready reports whether a job is queued, and within its user's quota.
func (q *queue) ready(e entry) bool {
	return q.has(e) && e.user.affords(e.size) && !e.user.suspended
}

func (q *queue) has(e entry) bool {
	if e.id == 0 {
		return false
	}
	_, found := e.user.jobs.Get(e)
	return found
}

// charge adds to the accelerators that a user holds, from a given time.
func (q *queue) charge(u *user, accelerators int, at site.Time) {
	u.charge(accelerators, at)
	q.rank(u)
}

// renew brings the users' recent use up to date.
func (q *queue) renew(now site.Time) {
	for _, t := range q.turns.Items() {
		q.charge(t.user, 0, now)
	}
}

// suspend takes a user's jobs out of the running until [queue.resume].
func (q *queue) suspend(u *user) {
	u.suspended = true
	q.suspended = append(q.suspended, u)
	q.rank(u)
}

func (q *queue) resume() {
	for _, u := range q.suspended {
		u.suspended = false
		q.rank(u)
	}
	q.suspended = nil
}

func (q *queue) rank(u *user) {
	var next turn
	if first, waiting := u.competing().Min(); waiting && !u.suspended {
		next = turn{first, u.use()}
	}
	elder, _ := u.byAge.Min()
	if !u.affords(elder.size) || u.suspended {
		elder = entry{}
	}
	replace(q.turns, &u.turn, next)
	replace(q.elders, &u.elder, elder)
}

// replace swaps one item of a tree for another. The zero item is none.
func replace[T comparable](tree *btree.BTreeG[T], held *T, next T) {
	var nothing T
	if next == *held {
		return
	}
	if *held != nothing {
		tree.Delete(*held)
	}
	if *held = next; next != nothing {
		tree.Set(next)
	}
}

func (q *queue) fairest() entry {
	t, _ := q.turns.Min()
	return t.entry
}

func (q *queue) oldest() entry {
	e, _ := q.elders.Min()
	return e
}

// first returns the first few jobs of each user, the fairest first.
func (q *queue) first() (first []turn) {
	depth := max(1, lookDepth/max(1, q.turns.Len()))
	q.turns.Scan(func(t turn) bool {
		end := len(first) + depth
		t.user.competing().Scan(func(e entry) bool {
			first = append(first, turn{e, t.use})
			return len(first) < end
		})
		return len(first) < lookDepth
	})
	slices.SortFunc(first, fairness)
	return first
}

// maxSizes bounds how many sizes of job one search looks at.
const maxSizes = 64

// largest returns the first job of the largest size up to most that has one of
// at least the given priority.
func (q *queue) largest(most int, priority int32) entry {
	for range maxSizes {
		var last entry
		q.bySize.Descend(entry{size: most + 1, priority: math.MaxInt32}, func(e entry) bool {
			last = e
			return false
		})
		if last.id == 0 {
			break
		}
		if first := q.firstFrom(last.size); first.priority >= priority && q.ready(first) {
			return first
		}
		most = last.size - 1
	}
	return entry{}
}

// firstFrom returns the first job of the smallest size that is at least size.
func (q *queue) firstFrom(size int) (first entry) {
	q.bySize.Ascend(entry{size: size, priority: math.MaxInt32}, func(e entry) bool {
		first = e
		return false
	})
	return first
}
