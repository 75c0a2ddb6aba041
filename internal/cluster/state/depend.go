package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
)

// The invariant: no job starts before each of its dependencies is met, and one that can no longer be met ends the job.
// A job can depend only on jobs that exist, and so on lower ids, which rules out a cycle.
//
// A submission's dependencies are split into single jobs and whole arrays, and those that are undecided are stored as
// [Job.Awaits]. So a job's end concerns only its own id and its array's, however many ranges users have named.
// Those that it decides become ripe, and ripen.go passes them on to their jobs.
//
// The index and the ripe set follow from the jobs' records alone, so a controller that has loaded a snapshot goes on alike.
// No outcome is forgotten while any dependency is ripe. So a forgotten member of an awaited array had not failed, or that does not matter.

const (
	// MaxDependencies bounds those that a job names, and the jobs and arrays among them that it has to wait for.
	MaxDependencies = 1000
	// maxNamed bounds the jobs in all of a submission's ranges, and maxAwaits what its jobs wait for together.
	maxNamed, maxAwaits = 4 * MaxArray, 4 * MaxArray
	// awaitBytes is what one of Job.Awaits takes in memory, with its index.
	awaitBytes = 64
)

// Condition is what a dependency asks of the jobs that it names.
type Condition uint8

// The conditions, which are Slurm's afterok, afterany and afternotok.
const (
	AllDone   Condition = iota // each is done
	AllEnded                   // each has finished, in any way
	AnyUndone                  // one has failed or been cancelled
)

// Dependency is a condition on the jobs from First to Last. In a [Spec], a Last of 0 names the one job, or all of the array that it begins.
type Dependency struct {
	_           struct{} `cbor:",toarray"`
	First, Last site.JobID
	On          Condition
}

func (d Dependency) compare(other Dependency) int {
	return cmp.Or(cmp.Compare(d.First, other.First), cmp.Compare(d.Last, other.Last), cmp.Compare(d.On, other.On))
}

// Jobs names the jobs of a dependency that is awaited.
func (d Dependency) Jobs() string {
	if d.Last > d.First {
		return fmt.Sprintf("array %d", d.First)
	}
	return fmt.Sprintf("job %d", d.First)
}

// await is one job's wait for one dependency.
type await struct {
	Dependency
	// user is the job's, so that users can take turns. It is empty before format 6, when they did not.
	user string
	job  site.JobID
}

// ripeness says that some of a user's jobs await a dependency that is decided.
type ripeness struct {
	user string
	Dependency
	// broken says that it can never be met.
	broken bool
}

// dependents indexes the queued jobs' Awaits. A dependency is ripe for all the users who await it, or for none.
type dependents struct {
	awaits *btree.BTreeG[await]
	ripe   *btree.BTreeG[ripeness]
}

func newDependents() dependents {
	options := btree.Options{NoLocks: true}
	return dependents{btree.NewBTreeGOptions(await.less, options), btree.NewBTreeGOptions(ripeness.less, options)}
}

func (a await) less(b await) bool {
	switch {
	case a.Dependency != b.Dependency:
		return a.compare(b.Dependency) < 0
	case a.user != b.user:
		return a.user < b.user
	}
	return a.job < b.job
}

func (a ripeness) less(b ripeness) bool {
	if a.user != b.user {
		return a.user < b.user
	}
	return a.compare(b.Dependency) < 0
}

func (d dependents) clone() dependents { return dependents{d.awaits.Copy(), d.ripe.Copy()} }

// from returns the first await that is not before the given one, or the zero await.
func (d dependents) from(pivot await) (found await) {
	d.awaits.Ascend(pivot, func(a await) bool { found = a; return false })
	return found
}

// firstJob returns the oldest of a user's jobs that await a dependency, or 0.
func (d dependents) firstJob(on Dependency, user string) site.JobID {
	if a := d.from(await{on, user, 0}); a.Dependency == on && a.user == user {
		return a.job
	}
	return 0
}

// Ripe reports whether some job has yet to learn of a dependency's outcome.
func (s *State) Ripe() bool { return s.dependents.ripe.Len() > 0 }

func (s *Spec) checkDependencies() *Refusal {
	if len(s.After) > MaxDependencies {
		return refuse(Invalid, "after: names %d jobs or ranges; the limit is %d", len(s.After), MaxDependencies)
	}
	for _, d := range s.After {
		switch {
		case d.On > AnyUndone:
			return refuse(Invalid, "after: %d is no condition", d.On)
		case d.First == 0 || d.Last != 0 && d.Last < d.First:
			return refuse(Invalid, "after: %d-%d is no range of jobs", d.First, d.Last)
		}
	}
	return nil
}

// firstIn returns a job of the dependency that is in one of some states, or 0.
func (s *State) firstIn(d Dependency, states ...JobState) (id site.JobID) {
	for _, state := range states {
		s.listed.Ascend(listKey{"", state, d.First}, func(key listKey) bool {
			if key.user == "" && key.state == state && key.id <= d.Last {
				id = key.id
			}
			return false
		})
		if id != 0 {
			break
		}
	}
	return id
}

// judge reports whether a dependency is decided, and if so why it can never be met, or "" if it has been.
func (s *State) judge(d Dependency) (decided bool, broken string) {
	undone, unfinished := s.firstIn(d, Failed, Cancelled), s.firstIn(d, Queued, Running, Stopping)
	switch {
	case undone != 0 && d.On == AllDone && s.Job(undone).State == Failed:
		return true, fmt.Sprintf("job %d failed", undone)
	case undone != 0 && d.On == AllDone:
		return true, fmt.Sprintf("job %d was cancelled", undone)
	case undone != 0 && d.On == AnyUndone:
		return true, ""
	case unfinished == 0 && d.On == AnyUndone:
		return true, d.Jobs() + " did not fail"
	}
	return unfinished == 0, ""
}

// awaitsOf returns what each job of a submission has to wait for.
func (s *State) awaitsOf(c *Submit) (awaits []Dependency, _ *Refusal) {
	named := site.JobID(0)
	for _, d := range c.Spec.After {
		if d.Last == 0 {
			d.Last = s.endOfArray(d.First)
		}
		named += min(d.Last-d.First, maxNamed) + 1
		if named > maxNamed {
			return nil, refuse(Invalid, "after: names more than %d jobs", maxNamed)
		}
		s.changes.effort += int(d.Last-d.First) + 1
		parts, refusal := s.split(d)
		if refusal != nil {
			return nil, refusal
		}
		for _, part := range parts {
			decided, broken := s.judge(part)
			if broken != "" {
				// A script that submits a pipeline must get the same outcome whether or not the first step has ended by now.
				return []Dependency{part}, nil
			}
			if !decided {
				awaits = append(awaits, part)
			}
		}
	}
	slices.SortFunc(awaits, Dependency.compare)
	awaits = slices.Compact(awaits)
	if len(awaits) > MaxDependencies || len(awaits)*c.count() > maxAwaits {
		return nil, refuse(Invalid, "after: a job can wait for %d jobs or whole arrays, and an array's jobs for %d together; each of these would wait for %d",
			MaxDependencies, maxAwaits, len(awaits))
	}
	return awaits, contradiction(awaits)
}

// contradiction refuses dependencies that ask for a failure among jobs that must all be done.
func contradiction(awaits []Dependency) *Refusal {
	for _, fail := range awaits {
		covers := func(d Dependency) bool { return d.On == AllDone && d.First <= fail.First && fail.Last <= d.Last }
		if fail.On == AnyUndone && slices.ContainsFunc(awaits, covers) {
			return refuse(Invalid, "after: %s cannot both succeed and fail", fail.Jobs())
		}
	}
	return nil
}

// split returns a dependency on each whole array in a range, and on each other job.
func (s *State) split(d Dependency) (parts []Dependency, _ *Refusal) {
	for id := d.First; id <= d.Last; id++ {
		job := s.Job(id)
		switch {
		case s.Forgotten(id) && !s.PassedOver(id) && d.On == AllEnded:
			if !s.beginsArray(id) {
				continue
			}
		case s.Forgotten(id):
			return nil, refuse(NotFound, "after: %s", s.WhyForgotten(id).Reason)
		case job == nil:
			return nil, refuse(NotFound, "after: there is no job %d; a job can depend only on those that were submitted before it", id)
		case job.Adopted() && d.On != AllEnded:
			return nil, refuse(Invalid, "after: splay did not start job %d, and cannot tell whether it succeeds", id)
		case len(parts) > 0 && id <= parts[len(parts)-1].Last:
			continue
		}
		part := Dependency{First: id, Last: s.endOfArray(id), On: d.On}
		if part.Last > d.Last {
			part.Last = id
		}
		parts = append(parts, part)
	}
	return parts, nil
}

// beginsArray reports whether a job is the first of an array. If it is forgotten, the next that is not may still say so.
func (s *State) beginsArray(first site.JobID) (begins bool) {
	s.jobs.Ascend(first, func(id site.JobID, job *Job) bool {
		begins = job.Array == first && (id == first || s.version >= V4)
		return false
	})
	return begins
}

// endOfArray returns the last job of the array that begins with a job, or else that job.
// If its end is not stored, forgotten jobs just after it may have been members, and are taken to be.
func (s *State) endOfArray(first site.JobID) site.JobID {
	if !s.beginsArray(first) {
		return first
	}
	last := min(s.head.LastJob, first+MaxArray-1)
	s.jobs.Ascend(first, func(id site.JobID, job *Job) bool {
		switch {
		case job.Array != first:
			last = min(last, id-1)
		case job.ArrayEnd != 0:
			last = job.ArrayEnd
			return false
		case s.PassedOver(id + 1):
			last = id
		}
		return id < last
	})
	return last
}

// indexAwaits enters some of a queued job's Awaits, or with sign -1 takes them out.
func (s *State) indexAwaits(job *Job, awaits []Dependency, sign int) {
	if len(awaits) == 0 {
		return
	}
	for _, d := range awaits {
		if sign > 0 {
			s.addAwait(d, job)
		} else {
			s.removeAwait(d, job)
		}
	}
	s.changes.effort += len(awaits)
	bytes := sign * awaitBytes * len(awaits)
	user := s.User(job.User)
	user.ActiveBytes += bytes
	s.activeBytes += bytes
	s.users.Set(user.Name, user)
}

// awaiter returns the [await.user] of a job.
func (s *State) awaiter(job *Job) string {
	if s.version < V6 {
		return ""
	}
	return job.User
}

func (s *State) addAwait(d Dependency, job *Job) {
	user := s.awaiter(job)
	if s.dependents.firstJob(d, user) == 0 {
		if decided, broken := s.judge(d); decided {
			s.markRipe(ripeness{user, d, broken != ""})
		}
	}
	s.dependents.awaits.Set(await{d, user, job.ID})
}

func (s *State) removeAwait(d Dependency, job *Job) {
	user := s.awaiter(job)
	s.dependents.awaits.Delete(await{d, user, job.ID})
	if s.dependents.firstJob(d, user) == 0 {
		s.dependents.ripe.Delete(ripeness{user: user, Dependency: d})
	}
}

// indexAwaitsAgain makes the index afresh, for another format.
func (s *State) indexAwaitsAgain() {
	old := s.dependents.awaits
	s.dependents = newDependents()
	old.Scan(func(a await) bool {
		s.addAwait(a.Dependency, s.Job(a.job))
		return true
	})
}

func (s *State) markRipe(r ripeness) {
	s.dependents.ripe.Set(r)
	if users := s.changes.ripenedFor; len(users) == 0 || users[len(users)-1] != r.user {
		s.changes.ripenedFor = append(users, r.user)
	}
}

// noteFinish ripens the dependencies that a job's end decides.
func (s *State) noteFinish(job *Job) {
	for _, first := range []site.JobID{job.ID, job.Array} {
		if first == 0 {
			continue
		}
		for a := s.dependents.from(await{Dependency: Dependency{First: first}}); a.First == first; {
			s.checkRipe(a)
			next := a.Dependency
			next.On++
			a = s.dependents.from(await{Dependency: next})
		}
	}
}

// checkRipe takes the first await of a dependency, and marks that ripe for all its users if it has just been decided.
func (s *State) checkRipe(first await) {
	d := first.Dependency
	if _, known := s.dependents.ripe.Get(ripeness{user: first.user, Dependency: d}); known {
		return
	}
	decided, broken := s.judge(d)
	for a := first; decided && a.Dependency == d; a = s.dependents.from(await{d, a.user, math.MaxUint64}) {
		s.markRipe(ripeness{a.user, d, broken != ""})
	}
}
