package state

import "time"

// LongestGuestGrace is the longest grace period of a job that may run on another's spare.
const LongestGuestGrace = 30 * time.Second

// MayUseSpares reports whether the job may run on other jobs' spares, which it must leave when they are needed.
func (s *Spec) MayUseSpares() bool { return s.Preemptible && s.GracePeriod() <= LongestGuestGrace }

func (s *Spec) checkSpares() *Refusal {
	switch {
	case s.Spares < 0:
		return refuse(Invalid, "spares: %d is negative", s.Spares)
	case s.Spares > 0 && s.Accelerators == 0:
		return refuse(Invalid, "spares: a job with no accelerators can have none")
	case s.Spares > s.Accelerators || s.Nodes > 0 && s.Spares > s.Nodes:
		return refuse(Invalid, "spares: %d nodes are more than the job itself has", s.Spares)
	}
	return nil
}
