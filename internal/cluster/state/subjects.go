package state

import (
	"slices"
	"strings"
)

// reach is what a command has to do with the marks. Commands that cannot undo each other must share no subject.
type reach struct {
	// own are what it changes. It marks them, and a later mark on one rules it out.
	own []string
	// heeded rule it out in the same way, but it does not mark them.
	heeded []string
	// marked are marked for other commands to heed. They neither rule it out nor show it to be a repeat.
	marked []string
}

// These begin subjects.
const (
	holding    = "holds of "    // a user's jobs: one for each user bounds the marks, as one for each job would not
	reporting  = "source "      // a limit's name
	ending     = "curtailment " // an order's key
	defaulting = "default to "  // a project's name
)

// NeedsTicket reports whether a late copy of a caller's command could undo a later change. Each can, but for those named here.
func (c *Command) NeedsTicket(v Version) bool {
	switch {
	case c.Submit != nil: // it makes a job that no other change can have named
	case c.Cancel != nil, c.RevokeToken != nil: // nothing is the opposite of these
	case c.Claim != nil, c.Pulled != nil, c.Progress != nil, c.OpenSession != nil: // they name an attempt, which only moves forward
	case c.RenewSignIn != nil: // it names the renewal that it follows
	case c.Stop != nil: // it names a run of the agent, and a later run takes it back
	case v < V4 && (c.Sources != nil || c.Curtail != nil || c.EndCurtailment != nil): // format 3 has no subjects for these
	default:
		return true
	}
	return false
}

// MayUndo reports whether a command could undo anything, if all that is known of its age is that it was sent after this many tickets.
func (s *State) MayUndo(c *Command, after uint64) bool {
	if !c.NeedsTicket(s.version) {
		return false
	}
	// No mark is left by a submission, by a restore, or by what the leader does to the members.
	picksJobs := c.Hold != nil || len(c.Cancels) > 0
	endsHold := c.ConfirmCap != nil && s.head.Book.Held
	return picksJobs || endsHold || c.Member != 0 || s.Overtaken(c, after) != nil
}

// reachOf adds what format 4 has brought to [State.subjects].
func (s *State) reachOf(c *Command) reach {
	own, other := s.subjects(c)
	r := reach{own: own, heeded: []string{other}}
	switch {
	case s.version < V4:
	case c.Hold != nil:
		return reach{own: s.holdSubjects(c)}
	case c.SetProvider != nil:
		return reach{own: []string{"provider"}}
	case c.FreeNames != nil:
		return c.FreeNames.reach()
	case c.UpdateJob != nil:
		return c.UpdateJob.reach(s)
	case c.SetPrivacy != nil:
		return reach{own: []string{"privacy"}}
	case c.SetSecret != nil:
		return c.SetSecret.reach()
	case c.Sources != nil:
		return s.sourcesReach(c.Sources)
	case c.Curtail != nil:
		return c.Curtail.reach()
	case c.EndCurtailment != nil:
		return s.endReach(c.EndCurtailment)
	case c.SetQuota != nil && c.SetQuota.Reset:
		r.own = partsOf("quota "+c.SetQuota.User, true, true, true, true)
	case c.SetDefaultProject != nil:
		r.marked = []string{defaulting + c.SetDefaultProject.Project}
	case c.SetProject != nil && c.SetProject.mayDropDefaults():
		r.heeded = []string{defaulting + c.SetProject.Name}
	}
	return r
}

// holdSubjects names every user whose jobs a [Hold] may touch.
func (s *State) holdSubjects(c *Command) (subjects []string) {
	if !c.Hold.Operator {
		return []string{holding + c.By}
	}
	for i := range c.Hold.Last - c.Hold.First + 1 {
		if job := s.Job(c.Hold.First + i); job != nil {
			subjects = append(subjects, holding+job.User)
		}
	}
	slices.Sort(subjects)
	return slices.Compact(subjects)
}

// sourcesReach lets reports that agree pass each other. One that changes nothing still rules out an earlier one that would.
func (s *State) sourcesReach(c *Sources) (r reach) {
	for i, name := range slices.Concat(c.Down, c.Sound) {
		r.marked = append(r.marked, reporting+name)
		_, isDown := slices.BinarySearch(s.head.Division.Down, name)
		if saidDown := i < len(c.Down); saidDown != isDown {
			r.heeded = append(r.heeded, reporting+name)
		}
	}
	return r
}

// reach orders a revision against an end. Their numbers order revisions among themselves, and an order without one replaces none.
func (c *Curtail) reach() reach {
	switch {
	case len(c.Intervals) == 0:
		return reach{marked: []string{ending + c.Key}}
	case c.Revision != 0:
		return reach{heeded: []string{ending + c.Key}}
	}
	return reach{}
}

func (s *State) endReach(c *EndCurtailment) reach {
	for i := range s.head.Curtailments {
		if known := &s.head.Curtailments[i]; known.ID == c.ID && known.Key != "" {
			return reach{marked: []string{ending + known.Key}}
		}
	}
	return reach{}
}

// forgetEnds drops the marks of the curtailments that are no longer kept.
func (s *State) forgetEnds() {
	kept := map[string]bool{}
	for i := range s.head.Curtailments {
		kept[s.head.Curtailments[i].Key] = true
	}
	var old []string
	s.marks.Ascend(ending, func(subject string, _ mark) bool {
		key, isEnd := strings.CutPrefix(subject, ending)
		if isEnd && !kept[key] {
			old = append(old, subject)
		}
		return isEnd
	})
	for _, subject := range old {
		s.marks.Delete(subject)
	}
}

func (c *SetProject) mayDropDefaults() bool {
	return c.Delete || len(c.Remove) > 0 || c.Everyone != nil && !*c.Everyone
}

// sparingLaterJobs returns the command with any [Hold] narrowed to the jobs that there were when it drew its ticket.
func (c *Command) sparingLaterJobs() (*Command, *Refusal) {
	if c.Hold == nil || c.Hold.Last <= c.Ticket.LastJob {
		return c, nil
	}
	if c.Hold.First > c.Ticket.LastJob {
		return nil, refuse(NotFound, "there is no job %d", c.Hold.First)
	}
	narrowed, hold := *c, *c.Hold
	hold.Last = c.Ticket.LastJob
	narrowed.Hold = &hold
	return &narrowed, nil
}
