package admit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A node that fails every job at once is always free, and so would draw in the whole queue. But
// one user's broken sweep looks just the same. So at first only that user's jobs keep off the node. It
// is set aside for everybody once it has failed a second user too, or what failed there has worked elsewhere.

// streak is a run of jobs that failed quickly on one node, with no success there between them.
type streak struct {
	count       int
	first, last site.Time  // the start of the first, and the latest failure
	job         *state.Job // the latest
	confirmed   bool       // the jobs are not at fault
}

// suspects follows the nodes that fail jobs.
type suspects struct {
	streaks map[site.NodeID]*streak
	losing  map[site.NodeID]*streak // of jobs that were lost, which are no streaks until there are enough
	due     map[site.NodeID]bool    // to be set aside
	aside   map[site.NodeID]bool
}

// followAttempt takes the end of an attempt. Only the time for which its commands ran counts, and not that of its nodes' scripts.
func (a *Admitter) followAttempt(at site.Time, old, job *state.Job) {
	ended := cmp.Or(job.TasksEnded, at)
	if old.State == state.Stopping {
		ended = min(ended, old.Since())
	}
	neverRan := old.CalledOff() || job.PrologFailed
	quick := neverRan || ended.Sub(job.RunningFrom()) < state.QuickFailure
	switch {
	case a.lostQuickly(job): // however late that is heard, it is no success of its nodes'
	case job.ImageFault == "" && (job.State == state.Done || !quick):
		a.followSuccess(job)
		a.followGoodPull(job)
	case slices.Equal(old.FailedOn, job.FailedOn):
	case slices.ContainsFunc(job.FailedOn, func(id site.NodeID) bool { return id != job.FailedOn[0] }): // it fails anywhere
	case job.ImageFault != "":
		a.followFailedPull(at, job, job.FailedOn[0])
	default:
		a.followFailure(at, job, job.FailedOn[0])
	}
}

func (a *Admitter) followSuccess(job *state.Job) {
	s, u := &a.suspects, a.entry(job).user
	if len(s.streaks)+len(s.losing) == 0 {
		return
	}
	for _, piece := range job.Placement {
		if run := s.streaks[piece.Node]; run != nil && job.Started >= run.first {
			a.clear(piece.Node)
		}
		if run := s.losing[piece.Node]; run != nil && job.Started >= run.first {
			delete(s.losing, piece.Node)
		}
	}
	for _, id := range slices.Concat(job.FailedOn, slices.Collect(maps.Keys(u.avoid))) {
		run := s.streaks[id]
		if run != nil && !run.confirmed && (slices.Contains(job.FailedOn, id) || alike(job, run.job)) {
			run.confirmed = true
			a.accuse(id)
		}
	}
}

// alike reports whether two of a user's jobs run the same program in the same way.
func alike(a, b *state.Job) bool {
	sameFiles := a.ImageDigest == b.ImageDigest && slices.Equal(a.Mounts, b.Mounts)
	return a.Array != 0 && a.Array == b.Array || slices.Equal(a.Command, b.Command) && maps.Equal(a.Env, b.Env) && sameFiles
}

func (a *Admitter) clear(id site.NodeID) {
	if run := a.suspects.streaks[id]; run != nil {
		delete(a.entry(run.job).user.avoid, id)
	}
	delete(a.suspects.streaks, id)
	delete(a.suspects.due, id)
}

// broken reports whether a job that has just ended on a node cannot continue a streak there.
func (a *Admitter) broken(at site.Time, run *streak, job *state.Job, id site.NodeID) bool {
	return run == nil || at.Sub(run.last) > state.Probation || a.outlived(at, job, id, run.first)
}

func (a *Admitter) followFailure(at site.Time, job *state.Job, id site.NodeID) {
	s := &a.suspects
	run := s.streaks[id]
	if a.broken(at, run, job, id) {
		a.clear(id)
		run = &streak{first: job.Started, job: job}
		s.streaks[id] = run
	}
	run.confirmed = run.confirmed || run.job.User != job.User
	run.count, run.last, run.job = run.count+1, at, job
	a.accuse(id)
	if run.count >= suspectAfter {
		a.keepOff(at, a.entry(job).user, id)
	}
}

// keepOff has a user's jobs avoid a node for a while.
func (a *Admitter) keepOff(at site.Time, u *user, id site.NodeID) {
	maps.DeleteFunc(u.avoid, func(other site.NodeID, until site.Time) bool { return until <= at || a.suspects.aside[other] })
	if u.avoid == nil || len(u.avoid) >= min(a.mostSuspects(), maxAvoided) && u.avoid[id] == 0 {
		u.avoid = map[site.NodeID]site.Time{}
	}
	u.avoid[id] = at.Add(avoidFor)
}

// outlived reports whether a job that started on the node since a given time has run far longer than one that has just failed.
func (a *Admitter) outlived(at site.Time, failed *state.Job, id site.NodeID, since site.Time) bool {
	node := a.state.Node(id)
	if node == nil {
		return false
	}
	for _, task := range node.Assignment.Tasks {
		if job := a.state.Job(task.Job); job.State == state.Running && job.Started >= since && at.Sub(job.Started) > 2*at.Sub(failed.Started)+turnaround {
			return true
		}
	}
	return false
}

// accuse makes a node due to be set aside if it has failed enough jobs. One that
// is closed already cannot be set aside, and would only use up another's place.
func (a *Admitter) accuse(id site.NodeID) {
	run, node := a.suspects.streaks[id], a.state.Node(id)
	if run.confirmed && run.count >= suspectAfter && node != nil && node.Open() {
		a.suspects.due[id] = true
	}
}

func (s *suspects) followNode(node *state.Node) {
	if node.Aside.Until != 0 && !node.Removed {
		s.aside[node.ID] = true
	} else {
		delete(s.aside, node.ID)
	}
	if !node.Open() {
		delete(s.due, node.ID)
	}
}

func (a *Admitter) mostSuspects() int { return max(1, a.state.Total().Nodes/suspectDivisor) }

// avoided returns the nodes that a job keeps off beside those that it excludes, which are none if it could never run without them.
func (a *Admitter) avoided(now site.Time, job *state.Job, options []option, excluded []site.NodeID) (nodes []site.NodeID) {
	for id, until := range a.entry(job).user.avoid {
		if now < until && until.Sub(now) <= 2*avoidFor {
			nodes = append(nodes, id)
		}
	}
	if job.PullsElsewhere { // a second failure on the same node would be its last
		nodes = append(nodes, job.FailedOn...)
	}
	if len(job.FailedOn) > 0 && now.Sub(job.Since()).Abs() < avoidFor {
		nodes = append(nodes, job.FailedOn...)
		// A retry is too dear to spend on a node whose last job failed too.
		if len(a.suspects.streaks) <= min(a.mostSuspects(), maxAvoided) {
			nodes = slices.AppendSeq(nodes, maps.Keys(a.suspects.streaks))
		}
	}
	slices.Sort(nodes)
	nodes = slices.DeleteFunc(slices.Compact(nodes), func(id site.NodeID) bool { return !a.pool.known(id) || slices.Contains(excluded, id) })
	if len(nodes) == 0 || !a.couldRun(job.Demand(), options, slices.Concat(excluded, nodes)) {
		return nil
	}
	return nodes
}

// Aside returns how many nodes are set aside, for everybody or for some users.
func (a *Admitter) Aside() int { return len(a.suspects.aside) + len(a.bars) }

// Asides returns the nodes to set aside, and those whose time aside is over.
func (a *Admitter) Asides(now site.Time) (asides []state.SetAside, returns []site.NodeID) {
	s := &a.suspects
	for _, id := range slices.Sorted(maps.Keys(s.due)) {
		if len(s.aside)+len(asides) < a.mostSuspects() && a.state.Total().Nodes > 1 {
			run := s.streaks[id]
			asides = append(asides, state.SetAside{Node: id, Reason: fmt.Sprintf("%d jobs in a row failed on it at once, the last being job %d", run.count, run.job.ID)})
		}
	}
	for _, id := range slices.Concat(slices.Sorted(maps.Keys(s.aside)), slices.Sorted(maps.Keys(a.bars))) {
		if a.state.Node(id).DueBack(now) {
			returns = append(returns, id)
		}
	}
	maps.DeleteFunc(s.streaks, func(id site.NodeID, run *streak) bool { return now.Sub(run.last).Abs() > state.Probation && !s.due[id] })
	a.forgetFailedPulls(now)
	return asides, returns
}
