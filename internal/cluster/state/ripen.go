package state

import "splay/internal/base/site"

// One job's end can decide a dependency of 800,000 others, and each of those can await 1,000. So the jobs are told
// a part at a time, and the invariant is
//
//	A command does a bounded part of that work, and no user's part waits for another user's backlog.
//
// A command serves only the users for whom it has itself ripened something, so that everybody else's cost nothing.
// The leader sends [Command.Ripen] while any work is left, and that serves all users in turn:
//
//	job 4 fails    "ok:4" is ripe for ada, with 50,000 jobs, and for bob, with one
//	same command   about a thousand of ada's are cancelled, and bob's is too
//	later ones     the rest of ada's, in Ripen commands alone
//
// Work is counted, and never timed, since every controller must stop at the same job.

const (
	// tellEffort is the effort of changing one job. Each of its Awaits adds 1, which stands for about a microsecond.
	tellEffort = 8
	// ripenTurn is the effort after which the next user has a turn.
	ripenTurn = 1024
	// ripenEffort is the effort after which a command stops, and ripenBacklogEffort the same for a [Command.Ripen].
	ripenEffort        = 9 * ripenTurn
	ripenBacklogEffort = 24 * ripenTurn
	// ripenAtOnce is how many awaits every command passed on up to format 5.
	ripenAtOnce = 1000
)

// ripen tells some of the jobs that await a decided dependency.
func (s *State) ripen(c *Command) {
	switch {
	case s.version < V6:
		s.ripenFormat5(c.At)
	case c.Ripen:
		s.ripenBacklog(c.At)
	default:
		s.ripenOwn(c.At)
	}
	if !s.Ripe() {
		s.head.RipenedLast = ""
	}
}

// ripenOwn gives turns to the users for whom this command has ripened something.
func (s *State) ripenOwn(at site.Time) {
	for i, spent := 0, 0; i < len(s.changes.ripenedFor) && spent < ripenEffort; i++ {
		user := s.changes.ripenedFor[i]
		spent += s.tellSome(at, user)
		if _, more := s.ripeFor(user); more {
			s.changes.ripenedFor = append(s.changes.ripenedFor, user)
		}
	}
}

// ripenBacklog gives turns to all the users who have something ripe, in the order of their names, from where it last stopped.
func (s *State) ripenBacklog(at site.Time) {
	for spent := 0; s.Ripe() && spent < ripenBacklogEffort; {
		next, some := s.ripeFrom(s.head.RipenedLast + "\x00")
		if !some {
			next, _ = s.dependents.ripe.Min()
		}
		s.head.RipenedLast = next.user
		spent += s.tellSome(at, next.user)
	}
}

// ripeFrom returns the first that is ripe for a user, or else for one whose name is later.
func (s *State) ripeFrom(user string) (first ripeness, some bool) {
	s.dependents.ripe.Ascend(ripeness{user: user}, func(r ripeness) bool {
		first, some = r, true
		return false
	})
	return first, some
}

// ripeFor returns the first that is ripe for a user.
func (s *State) ripeFor(user string) (ripeness, bool) {
	first, some := s.ripeFrom(user)
	return first, some && first.user == user
}

// tellSome is one turn of a user's. It returns the effort.
func (s *State) tellSome(at site.Time, user string) (spent int) {
	for spent < ripenTurn {
		r, some := s.ripeFor(user)
		if !some {
			break
		}
		job := s.Job(s.dependents.firstJob(r.Dependency, user))
		spent += tellEffort + len(job.Awaits)
		s.tell(at, job, job.Awaits)
	}
	return spent
}

// tell passes on to a job those of some of its Awaits that are ripe. One that is broken ends the job.
func (s *State) tell(at site.Time, job *Job, among []Dependency) {
	next := *job
	var met []Dependency
	for _, d := range among {
		r, ripe := s.dependents.ripe.Get(ripeness{user: s.awaiter(job), Dependency: d})
		if r.broken {
			_, why := s.judge(d)
			s.stop(at, &next, Cancelled, "dependency: "+why)
			s.settle(at, job, &next)
			return
		}
		if ripe {
			met = append(met, d)
		}
	}
	next.Awaits = unmet(job.Awaits, met)
	s.indexAwaits(job, met, -1)
	s.putJob(job, &next)
}

// unmet returns a new list of dependencies that lacks some, which are in the same order. It is nil if none is left.
func unmet(all, some []Dependency) (rest []Dependency) {
	if len(some) < len(all) {
		rest = make([]Dependency, 0, len(all)-len(some))
	}
	for _, d := range all {
		if len(some) > 0 && d == some[0] {
			some = some[1:]
		} else {
			rest = append(rest, d)
		}
	}
	return rest
}

// ripenFormat5 passes on one await at a time, the lowest first, whoever sent the command.
func (s *State) ripenFormat5(at site.Time) {
	for range ripenAtOnce {
		r, some := s.dependents.ripe.Min()
		if !some {
			return
		}
		s.tell(at, s.Job(s.dependents.firstJob(r.Dependency, "")), []Dependency{r.Dependency})
	}
}
