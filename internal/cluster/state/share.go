package state

// The queue is shared by a dynamic threshold, in jobs and in bytes alike. A user's
// job is taken only if afterwards
//
//	held by the user ≤ shareRatio × free
//
// So one user alone may have 4/5 of the queue, a second 4/5 of the rest, and so on,
// and a user who holds little finds room after those who hold much are refused.
const (
	shareRatio = 4
	// reserveParts says that the last 1/32 of the queue is kept for operators.
	reserveParts = 32
)

// Submitter is the role in which a job is submitted.
type Submitter uint8

// The roles.
const (
	FromUser Submitter = iota + 1
	FromOperator
)

func (s *State) unfair(c *Submit) *Refusal {
	if c.From == 0 {
		return nil
	}
	return s.overShare(c, c.From == FromOperator, s.changes.extent)
}

// OverShare refuses a submission that would leave too little of the queue for others,
// or that takes a priority which its user may not. An operator may give any priority.
//
// Asking before the command is proposed keeps a flood out of the log. The applier asks again
// from V2 on. Until then the caller must bound what it has proposed and not yet seen applied.
func (s *State) OverShare(c *Submit, byOperator bool) *Refusal {
	return s.overShare(c, byOperator, extentOf(s.version >= V3))
}

func (s *State) overShare(c *Submit, byOperator bool, most extent) *Refusal {
	if c.Key != "" && s.submittedAs(c.Spec.User, c.Key) != nil {
		return nil // a repeat takes no room
	}
	if refusal := s.overPriority(&c.Spec); refusal != nil && !byOperator {
		return refusal
	}
	user, size := s.User(c.Spec.User), c.Bytes()
	freeJobs, freeBytes := most.queued-s.counts[Queued]-c.count(), most.activeBytes-s.activeBytes-size
	switch {
	case freeJobs < 0 || freeBytes < 0:
		return s.queueFull(c, most)
	case user.Queued+c.count() > shareRatio*freeJobs:
		return refuse(Full, "user %q has their share of the queue: %d jobs are waiting, and the room left is for others", user.Name, user.Queued)
	case user.ActiveBytes+size > shareRatio*freeBytes:
		return refuse(Full, "user %q has their share of the queue: their jobs' commands, env and labels take %d KiB, and the room left is for others",
			user.Name, user.ActiveBytes>>10)
	case !byOperator && (freeJobs < most.queued/reserveParts || freeBytes < most.activeBytes/reserveParts):
		return refuse(Full, "the queue is full, but for the part that is kept for operators")
	}
	return nil
}

// Bytes returns the room that the submission takes of [MaxActiveBytes].
func (c *Submit) Bytes() int { return c.count() * c.Spec.bytes() }
