package state

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A restored state is out of date by an unknown amount: a cap may have been cut since the
// backup, and its queued jobs may have been cancelled or run. So it holds both the power and
// the queue, and an operator ends each hold after putting that part right.

// ConfirmCap is an operator's word that the caps as ordered are right, the site's being Watts.
type ConfirmCap struct {
	Watts site.Watts `cbor:"1,keyasint"`
	// Force is the operator's word that the nodes which have not reported are at their floors.
	Force bool `cbor:"2,keyasint,omitempty" since:"2,optional"`
}

// ReleaseQueue is an operator's word that the queued jobs are still wanted.
type ReleaseQueue struct{}

// KeyID identifies the key of the cluster that the state belongs to, or is 0 if that is not known.
func (s *State) KeyID() uint64 { return s.head.KeyID }

// SetKeyID is for a cluster's first state.
func (s *State) SetKeyID(id uint64) { s.head.KeyID = id }

// Backup returns a snapshot that names the cluster's key, even if the state does not.
func (s *State) Backup(keyID uint64) []byte {
	named := *s
	named.head.KeyID = keyID
	return named.Encode()
}

// BeginEra is for a cluster's first state. Nodes that are enrolled from now on get
// credentials unlike those of any other cluster with the same key.
func (s *State) BeginEra(now site.Time) { s.head.Era = max(s.head.Era+1, uint64(now)/1000) }

// A restore passes over a random number of job ids, and of thousands of attempts, up to these.
const (
	jobsAtRandom     = 10_000_000_000_000
	attemptsAtRandom = 10_000
)

// jobsSkipped is the least that a restore adds to the last job id, and more than any cluster gives out.
const jobsSkipped = 1_000_000_000

// curtailmentsSkipped is the same for the ids of curtailments.
const curtailmentsSkipped = 1_000_000

// SkipAhead readies a backup for founding a new cluster, and begins both holds. Ids and
// versions that the old cluster gave out after the backup was made are passed over, so that
// none comes to mean two things. The backup cannot know of an earlier restore
// from it, so luck, which must be random, tells the two apart. An assignment's version must also be
// higher than any of that other restore's, so it follows the time: no cluster makes one a nanosecond.
func (s *State) SkipAhead(now site.Time, luck uint64) {
	s.raise(Newest)
	s.recordRestore(now)
	s.head.Era += luck % 1_000_000 // which counts only if the clock is behind
	s.BeginEra(now)
	first := s.head.LastJob + 1
	s.head.LastJob = max(s.head.LastJob+jobsSkipped, site.JobID(s.head.Era)) + site.JobID(luck%jobsAtRandom)
	s.head.PassedOver = append(slices.Clip(s.head.PassedOver), [2]site.JobID{first, s.head.LastJob})
	s.head.LastNode += MaxNodes
	s.head.LastCurtailment += curtailmentsSkipped * (1 + luck%attemptsAtRandom)
	s.head.Revision = max(s.head.Revision+1<<30, uint64(now))
	s.head.Origins = nil
	s.head.QueueHeld, s.head.Unwitnessed = true, false
	s.head.ProviderRestored = s.head.Provider != nil
	s.forgetOff()
	s.head.Book.SkipAhead()
	for _, node := range s.nodes.Values() {
		next := *node
		// Even a revoked node keeps its allocation, and its name may have passed to a machine that was given tasks.
		next.Unsettled, next.Unreported, next.Unreserved = true, true, false
		s.putNode(node, &next)
		s.assign(&next, spared(node.Assignment.Tasks))
	}
	for _, job := range slices.Collect(s.Jobs(Queued, Running, Stopping)) {
		next := new(*job)
		if !job.Adopted() {
			next = job.skipping(1000 * uint32(1+luck%attemptsAtRandom))
			next.assumeReleased()
			next.Prologs = false // Its node may have told the lost cluster that the command began.
			s.doubtPanels(next)
		}
		if job.State.Placed() && len(job.Command) > 0 {
			s.editTasks(job, func(task *wire.Task) { task.SkipSignals(now) })
		}
		if job.State == Running { // its curtailment may have been withdrawn
			next.Shedding = Shedding{}
		}
		s.putJob(job, next)
	}
	for _, token := range s.tokens.Values() {
		token.Restored = true
		s.tokens.Set(token.ID, token)
	}
}

// spared returns tasks without the times at which their nodes would stop them for a curtailment.
func spared(tasks []wire.Task) []wire.Task {
	tasks = slices.Clone(tasks)
	for i := range tasks {
		if !tasks[i].Stop {
			tasks[i].ShedAt, tasks[i].KillAt = 0, 0
			tasks[i].ShedSteady = 0
		}
	}
	return tasks
}

// Forgot reports whether this cluster was restored from a backup that lacks a node which was enrolled before
// the restore, or has removed that node since. No later state of the cluster can have it either.
func (s *State) Forgot(id site.NodeID, era uint64) bool {
	node := s.Node(id)
	return s.head.LastJob >= jobsSkipped && era < s.head.Era && (node == nil || !node.HasEra(era))
}

// PassedOver reports whether a restore passed over a job id. If there was such a job, it came after the backup.
func (s *State) PassedOver(id site.JobID) bool {
	return slices.ContainsFunc(s.head.PassedOver, func(ids [2]site.JobID) bool { return ids[0] <= id && id <= ids[1] })
}

// WhyForgotten says what became of a job that is [State.Forgotten].
func (s *State) WhyForgotten(id site.JobID) *Refusal {
	if s.PassedOver(id) {
		return refuse(NotFound, "job %d is not in the backup that this cluster was restored from; if there was such a job, it is lost, and may not have finished", id)
	}
	return refuse(NotFound, "job %d ended too long ago to be remembered", id)
}

// QueueHeld reports whether no job may start. The hold on the power is the Book's.
func (s *State) QueueHeld() bool { return s.head.QueueHeld }

// Unvetted reports whether a token came from the backup or from a sign-in by the backup's provider, and the holds
// still stand. Its rights may have been withdrawn since, so it must not be the one to end them.
func (s *State) Unvetted(id string) bool {
	token, _ := s.tokens.Get(id)
	return (token.Restored || token.Session != nil) && s.head.QueueHeld
}

func (s *State) confirmCap(at site.Time, by string, c *ConfirmCap) Result {
	book, watts := &s.head.Book, c.Watts
	switch {
	case max(watts-book.Ordered(), book.Ordered()-watts) > book.Ordered()/10_000: // a cap is printed to five digits
		return refused(Conflict, "the site's cap is %v, not %v; if that is wrong, change it first with `splay cap set`", book.Ordered(), watts)
	case !book.Held:
		return Result{Duplicate: true}
	}
	if node := s.firstNode(func(node *Node) bool { return node.Unreserved }); node != nil {
		return refused(Conflict, "node %q has gone into the shadow since the backup, and the caps have no room for its peak; raise them, or change its mode", node.Name)
	}
	if s.version >= V4 {
		// A forced confirmation takes the nodes that have not reported to be at their floors, but each must be beneath its limits when it returns.
		judged := func(node *Node) bool { return !c.Force || node.hasReported() || s.RackOf(node.Name) == nil }
		if refusal := first(s.uncovered(s.wired, judged), s.strandedOrder(at)); refusal != nil {
			return Result{Refusal: refusal}
		}
	}
	if !c.Force {
		if refusal := s.reserveMargins(); refusal != nil {
			return Result{Refusal: refusal}
		}
	}
	book.Confirm()
	s.recordCapChange(CapChange{At: at, By: by, Old: book.Ordered(), New: book.Ordered(), Surge: book.Standing().Rated, Reason: "confirmed after a restore"})
	return Result{}
}

// hurries reports whether an order may need the watts of sealed nodes that are still coming down after a restore, or lets those fall at once.
func (s *State) hurries(c *Command) bool {
	switch {
	case !s.head.Book.Unhurried:
		return false
	case c.SetCap != nil: // the nodes may have more than the backup's cap
		return c.SetCap.Watts != 0
	case c.SetWiring != nil:
		return !s.HasWiring(c.SetWiring)
	case c.Sources != nil:
		return slices.ContainsFunc(c.Sources.Down, func(name string) bool { return !slices.Contains(s.head.Division.Down, name) })
	case c.SetSwing != nil:
		return c.SetSwing.Sealing != nil && *c.SetSwing.Sealing == SealNever || c.SetSwing.Ballast != nil && !*c.SetSwing.Ballast
	case c.ConfirmCap != nil:
		return c.ConfirmCap.Force
	case c.ReleaseQueue != nil: // from then on, a node that has not reported may be fenced
		return true
	}
	rises := func(m Metered) bool {
		limit, known := s.wired.Find(m.Name)
		return known && m.Stated+m.Excess > s.OtherLoad(limit)
	}
	return c.Curtail != nil || c.SetOutageCap != nil || len(c.LowerLimits) > 0 || slices.ContainsFunc(c.Metered, rises)
}

// Descending reports whether the nodes that have not reported may only be coming down in steps after a restore.
func (s *State) Descending() bool { return s.head.Book.Unhurried && s.head.Contract.Sealed }

// ifDescending ends a refusal that names nodes which have not reported, if those may only be coming down.
func (s *State) ifDescending() string {
	if !s.Descending() {
		return ""
	}
	return "; a sealed site's busy nodes report only once they have come down within its limits, so first wait for that, or run `splay swing seal off`"
}

func (s *State) releaseQueue() Result {
	if s.head.Book.Held {
		return refused(Conflict, "the cap decides which jobs may start, so confirm it first with `splay cap confirm`")
	}
	was := s.head.QueueHeld
	s.head.QueueHeld = false
	return Result{Duplicate: !was}
}
