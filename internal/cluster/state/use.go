package state

import (
	"math"
	"time"

	"splay/internal/base/site"
)

// useHalfLife is how fast past use fades.
const useHalfLife = 24 * time.Hour

// Use is how many accelerators a user has lately held. It orders the queue. The applier decides
// nothing by it, so it does no harm that two kinds of processor may round it differently.
type Use struct {
	// Mean is the mean number held up to At, each instant weighted by 2^(−age/useHalfLife).
	Mean float64   `cbor:"1,keyasint"`
	At   site.Time `cbor:"2,keyasint" clock:"moves"`
}

// Charged returns the use once a user who holds held accelerators has taken more at a given time, or given
// them back if that is negative. Charges may come in any order.
func (u Use) Charged(held, more int, at site.Time) Use {
	weight := math.Exp2(-at.Sub(u.At).Abs().Seconds() / useHalfLife.Seconds())
	if at > u.At {
		return Use{weight*u.Mean + (1-weight)*float64(held), at}
	}
	return Use{u.Mean + (1-weight)*float64(more), u.At}
}

// withAttempt returns the use with an attempt added that has ended.
func (u Use) withAttempt(accelerators int, from, to site.Time) Use {
	return u.Charged(0, accelerators, from).Charged(accelerators, -accelerators, max(from, to))
}

// HeldUntil returns how far to charge for a job that was placed until it took its present state, at the given time.
func (j *Job) HeldUntil(changed site.Time) site.Time {
	if j.State.Placed() || j.TasksEnded == 0 {
		return changed
	}
	return j.TasksEnded
}

// chargeAttempt enters a placed job's attempt, which ends at the given time, in its user's record.
func (s *State) chargeAttempt(at site.Time, job *Job) {
	if s.version >= V2 {
		user := s.User(job.User)
		user.Use = user.Use.withAttempt(job.Accelerators, job.Started, at)
		s.users.Set(user.Name, user)
	}
}

// PastUse returns each user's use in the attempts that have ended.
func (s *State) PastUse() map[string]Use {
	if s.version < V2 {
		return s.useFromEvents()
	}
	uses := map[string]Use{}
	for user := range s.Users("") {
		uses[user.Name] = user.Use
	}
	return uses
}
