// Package guarantee is the arithmetic by which projects share a site's accelerators. The applier and the admitter both use it.
//
// A project's guarantee is what Kueue calls its nominal quota. What it holds beyond that is borrowed. A project that is
// under its guarantee reclaims accelerators by preempting borrowers. Only a preemptible job can be stopped, so the jobs
// that are not, which are called firm here, must fit the guarantee. The invariant is
//
//	What a project is guaranteed is always within its reach: no other project's firm jobs start on it,
//	and no job is preempted for another project's unless its own project is borrowing.
//
// A job that runs on another's spare node, or on watts that measured jobs had left, gives those back whatever its project holds.
//
// The jobs of projects with no guarantee, and of no project, share one common account. That is guaranteed nothing, and
// its firm jobs must fit what the guarantees leave of the site. On a site with no guarantees, no rule here has any effect.
//
// Preemptions between projects cannot go round in a loop. There are two kinds:
//
//   - A reclaim lowers the sum of what is borrowed, and the start that follows it borrows nothing.
//   - A job of a higher priority that would itself borrow leaves its victims' project at its guarantee or over.
//     So those victims cannot reclaim in turn, and their priority is too low for them to preempt it.
package guarantee

// Unlimited is a limit that no site reaches.
const Unlimited = 1 << 30

// MaxWeight is the highest weight. The lowest is 1.
const MaxWeight = 1000

// Terms are what an operator has given a project.
type Terms struct {
	// Accelerators is how many it is guaranteed.
	Accelerators int `cbor:"1,keyasint,omitempty"`
	// BorrowingLimit is how many more it may hold, or Unlimited.
	BorrowingLimit int `cbor:"2,keyasint,omitempty"`
	// Weight is its part, beside the other borrowers' weights, of what there is to borrow.
	Weight int `cbor:"3,keyasint,omitempty"`
}

// Ask is what these rules need to know of a job.
type Ask struct {
	Accelerators int
	Preemptible  bool
}

// Sum counts the accelerators of some jobs.
type Sum struct {
	All, Firm int
}

// Add counts a job, or with sign -1 takes it out.
func (s *Sum) Add(ask Ask, sign int) {
	s.All += sign * ask.Accelerators
	if !ask.Preemptible {
		s.Firm += sign * ask.Accelerators
	}
}

func (s Sum) plus(other Sum, sign int) Sum {
	return Sum{s.All + sign*other.All, s.Firm + sign*other.Firm}
}

// Use is what some jobs hold and wait for.
type Use struct {
	// Held counts the jobs that run or are stopping, and Running only those that run.
	Held, Running Sum
	// Waiting counts the queued jobs.
	Waiting Sum
}

func (u Use) plus(other Use, sign int) Use {
	return Use{u.Held.plus(other.Held, sign), u.Running.plus(other.Running, sign), u.Waiting.plus(other.Waiting, sign)}
}

// Limits are an account's terms, in the form in which they are checked.
type Limits struct {
	Guaranteed int
	// Most is the most that its jobs may hold.
	Most   Sum
	Weight int
}

// Permits reports whether a job could start if the account held nothing.
func (l Limits) Permits(ask Ask) bool { return Account{Limits: l}.Admits(ask) }

// Account is a guaranteed project's, or the common one.
type Account struct {
	// Project is empty for the common account.
	Project string
	Limits
	Use
}

// Admits reports whether the account's limits let a job start now.
func (a Account) Admits(ask Ask) bool {
	if ask.Accelerators == 0 {
		return true
	}
	fitsFirm := ask.Preemptible || a.Held.Firm+ask.Accelerators <= a.Most.Firm
	return fitsFirm && a.Held.All+ask.Accelerators <= a.Most.All
}

// Covers reports whether so many more accelerators would be within the guarantee. A job that needs them may then reclaim.
func (a Account) Covers(accelerators int) bool {
	return accelerators > 0 && a.Held.All+accelerators <= a.Guaranteed
}

// Borrowed returns how many of the running jobs' accelerators are borrowed. The firm jobs take the guarantee first,
// and are never said to borrow, even if the guarantee has since been lowered under what they hold.
func (a Account) Borrowed() int { return max(a.Running.All-max(a.Guaranteed, a.Running.Firm), 0) }

// Share orders the borrowers. The account with the lowest borrows next, and the one with the highest gives back first.
func (a Account) Share() float64 { return float64(a.Borrowed()) / float64(a.Weight) }

// Yields reports whether one of the account's preemptible jobs may be stopped for another account's job. Jobs stop whole, so
// a reclaim may take one that is only partly borrowed. A job that does not reclaim may not, and must also have the higher priority.
func (a Account) Yields(accelerators int, toReclaim bool) bool {
	if toReclaim {
		return a.Borrowed() > 0 && accelerators > 0
	}
	return a.Borrowed() >= accelerators
}

// YieldsProcessors is [Account.Yields] for a job with no accelerators. Such a job is safe from other
// accounts' jobs while its own has a guarantee and keeps within it. Stopping it changes no account.
func (a Account) YieldsProcessors() bool { return a.Guaranteed == 0 || a.Borrowed() > 0 }
