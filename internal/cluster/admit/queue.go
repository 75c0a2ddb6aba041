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
	adopted     bool // which is never in the queue, and counts toward no guarantee
	user        *user
	lane        *lane
}

// turn is a job's claim to the next start.
type turn struct {
	entry
	use float64
	// guaranteed and share are those of its team when the turn was made. They are left out within a subqueue.
	guaranteed bool
	share      float64
}

// queue orders the waiting jobs in three ways. Every operation takes time logarithmic in its length.
//
// The jobs stand in lanes, one for each user in each subqueue. A lane puts its first job forward in its subqueue, and a
// subqueue puts the fairest of those forward here. Neither does so while a quota or a project's limit holds that job
// back, so the jobs behind it cannot starve it. A site with no guarantees has one subqueue, and one lane for each user.
type queue struct {
	users  map[string]*user
	turns  *btree.BTreeG[turn]  // each subqueue's fairest
	elders *btree.BTreeG[entry] // each subqueue's oldest
	bySize sizeIndex

	// teams are the projects that have a guarantee, and common has all other jobs.
	teams  map[string]*team
	common *team
	// founded counts the teams that a new guarantee has made.
	founded int
	// raised are the teams whose lowest is set.
	raised []*team

	suspended []*user
	// batching and unranked are as in [queue.batch].
	batching bool
	unranked []*user
	// visits counts the lanes and the users that have been gone through whole, at about a microsecond each.
	visits int
	// split are the users for whom [user.isSplit] holds.
	split map[*user]bool
}

func older(a, b entry) bool { return a.id < b.id }

func sooner(a, b entry) bool {
	return a.priority > b.priority || a.priority == b.priority && a.id < b.id
}

func smaller(a, b entry) bool { return a.size < b.size || a.size == b.size && sooner(a, b) }

// fairness puts first the job that is within its project's guarantee, then the higher priority, then the
// project that borrows less for its weight, then the user who uses less, and then the older job.
func fairness(a, b turn) int {
	switch { // cmp.Or would work out every part, in the queue's hottest code
	case a.guaranteed != b.guaranteed || a.priority != b.priority:
		return cmp.Compare(standingOf(b.guaranteed, b.priority), standingOf(a.guaranteed, a.priority))
	case a.share != b.share:
		return cmp.Compare(a.share, b.share)
	case a.use != b.use:
		return cmp.Compare(a.use, b.use)
	}
	return cmp.Compare(a.id, b.id)
}

func fairer(a, b turn) bool { return fairness(a, b) < 0 }

func newTree[T any](less func(a, b T) bool) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}

func newQueue(s *state.State) queue {
	q := queue{users: map[string]*user{}, turns: newTree(fairer), elders: newTree(older), bySize: sizeIndex{newTree(smaller)}, teams: map[string]*team{}}
	q.common, q.split = newTeam(s.Account("")), map[*user]bool{}
	for project := range s.Projects("") {
		if project.Guarantee != nil {
			q.teams[project.Name] = newTeam(s.Account(project.Name))
		}
	}
	return q
}

func (q *queue) user(s *state.State, name string) *user {
	if q.users[name] == nil {
		q.users[name] = &user{name: name, quota: s.Allowance(name).Accelerators, lanes: map[*subqueue]*lane{}, queuedOf: map[string]int{}}
	}
	return q.users[name]
}

func (q *queue) entry(s *state.State, job *state.Job) entry {
	u := q.user(s, job.User)
	return entry{job.ID, job.Accelerators, job.Priority, job.Preemptible, job.Adopted(), u, u.laneIn(q.subqueueOf(job))}
}

func (q *queue) add(e entry) {
	if !e.preemptible { // one that came to the front by age alone would be preempted at once
		e.lane.byAge.Set(e)
	}
	if e.size == 0 {
		e.lane.bareJobs.Set(e)
	}
	if e.team().Project != "" {
		e.lane.subqueue.bySize.Set(e)
	}
	e.lane.bySize.Set(e)
	q.bySize.Set(e)
	e.lane.jobs.Set(e)
	q.rankBeside(e)
}

func (q *queue) remove(e entry) {
	q.bySize.Delete(e)
	e.lane.subqueue.bySize.Delete(e)
	e.lane.bySize.Delete(e)
	e.lane.byAge.Delete(e)
	e.lane.jobs.Delete(e)
	e.lane.bareJobs.Delete(e)
	q.rankBeside(e)
}

// ready reports whether a job is queued, and within its user's quota and its project's limits.
func (q *queue) ready(e entry) bool {
	return q.has(e) && e.withinLimits() && e.team().holderOf(e).id == 0 && e.user.competes()
}

func (q *queue) has(e entry) bool {
	if e.id == 0 {
		return false
	}
	_, found := e.lane.jobs.Get(e)
	return found
}

// charge adds a job's accelerators to what its user and its team hold from a given time, or with sign -1 takes them off.
func (q *queue) charge(e entry, sign int, at site.Time) {
	e.user.charge(sign*e.size, at)
	if !e.adopted {
		e.team().Held.Add(e.ask(), sign)
	}
	q.rankBeside(e)
}

// rankBeside ranks a job's lane, and its user's others if a quota could hold those back. A user may
// have a lane in a thousand projects, and without a quota they learn of any new use at the next renewal.
func (q *queue) rankBeside(e entry) {
	switch u := e.user; {
	case u.quota == state.NoQuota:
		q.rankLane(e.lane)
	case q.batching:
		q.rankLane(e.lane)
		if !u.unranked {
			u.unranked = true
			q.unranked = append(q.unranked, u)
		}
	default:
		q.rank(u)
	}
}

// batch begins many changes among which no job is chosen. A user's other lanes are then ranked once, by end, and not at each change.
func (q *queue) batch() (end func()) {
	q.batching = true
	return func() {
		q.batching = false
		for _, u := range q.unranked {
			u.unranked = false
			q.rank(u)
		}
		q.unranked = q.unranked[:0]
	}
}

// renew brings the users' recent use up to date.
func (q *queue) renew(now site.Time) {
	for _, lead := range q.turns.Items() {
		for _, t := range lead.lane.subqueue.turns.Items() {
			t.user.charge(0, now)
			q.rankLane(t.lane)
		}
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
	q.visits += len(u.lanes)
	u.findAhead()
	if u.isSplit() {
		q.split[u] = true
	} else {
		delete(q.split, u)
	}
	for _, l := range u.lanes {
		q.rankLane(l)
	}
}

func (q *queue) rankLane(l *lane) {
	var next turn
	if first, waiting := l.competing().Min(); waiting && l.user.competes() {
		next = turn{entry: first, use: l.user.use()}
	}
	elder, _ := l.byAge.Min()
	if !l.user.affords(elder.size) || !l.user.competes() {
		elder = entry{}
	}
	replace(l.subqueue.turns, &l.turn, next)
	replace(l.subqueue.elders, &l.elder, elder)
	if len(q.teams) == 0 {
		q.rankSubqueue(l.subqueue)
	} else {
		q.rankTeam(l.subqueue.team)
	}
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

// first returns the first few jobs of each lane, the fairest first. Each subqueue has an equal part of them.
func (q *queue) first() (first []turn) {
	part := max(1, lookDepth/max(1, q.turns.Len()))
	q.turns.Scan(func(lead turn) bool {
		turns := lead.lane.subqueue.turns
		depth, full := max(1, part/turns.Len()), len(first)+part
		if head, _ := turns.Min(); head.id != lead.id {
			first = append(first, lead)
		}
		turns.Scan(func(t turn) bool {
			end := len(first) + depth
			t.lane.competing().Scan(func(e entry) bool {
				first = append(first, e.turnAt(t.use))
				return len(first) < end
			})
			return len(first) < full
		})
		return len(first) < lookDepth
	})
	slices.SortFunc(first, fairness)
	return slices.CompactFunc(first, func(a, b turn) bool { return a.id == b.id })
}

// maxSizes bounds how many sizes of job one search looks at.
const maxSizes = 64

// largest returns the first job of the largest size up to most that has one of
// at least the given priority.
func (q *queue) largest(bySize sizeIndex, most int, priority int32) entry {
	for range maxSizes {
		var last entry
		bySize.Descend(entry{size: most + 1, priority: math.MaxInt32}, func(e entry) bool {
			last = e
			return false
		})
		if last.id == 0 {
			break
		}
		if first := bySize.firstFrom(last.size); first.priority >= priority && q.ready(first) {
			return first
		}
		most = last.size - 1
	}
	return entry{}
}

// sizeIndex holds jobs in the order of [smaller].
type sizeIndex struct{ *btree.BTreeG[entry] }

// firstFrom returns the first job of the smallest size that is at least size.
func (bySize sizeIndex) firstFrom(size int) (first entry) {
	bySize.Ascend(entry{size: size, priority: math.MaxInt32}, func(e entry) bool {
		first = e
		return false
	})
	return first
}
