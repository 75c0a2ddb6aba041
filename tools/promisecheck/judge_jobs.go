package main

import (
	"slices"

	pb "splay/api/splayv1"
)

const (
	absent    = pb.JobState_JOB_STATE_UNSPECIFIED
	queued    = pb.JobState_JOB_STATE_QUEUED
	running   = pb.JobState_JOB_STATE_RUNNING
	stopping  = pb.JobState_JOB_STATE_STOPPING
	done      = pb.JobState_JOB_STATE_DONE
	failed    = pb.JobState_JOB_STATE_FAILED
	cancelled = pb.JobState_JOB_STATE_CANCELLED
)

func groupBy[K comparable, V any](values []V, key func(V) K) map[K][]V {
	groups := map[K][]V{}
	for _, value := range values {
		groups[key(value)] = append(groups[key(value)], value)
	}
	return groups
}

// checkKept compares what users were told with the final listing.
func checkKept(r *record, v *verdict) {
	if v.untested = r.Unlisted; v.untested {
		return
	}
	final := groupBy(r.Final, func(j finalJob) string { return j.Key })
	var acks, refusals, doubts int
	for _, s := range r.Submissions {
		jobs, ack := final[s.Key], s.Submit.ack()
		delete(final, s.Key)
		if slices.ContainsFunc(s.Submit, func(t try) bool { return t.Outcome == unknown }) {
			doubts++
		}
		switch _, possible := s.Submit.effect(); {
		case len(jobs) > 1:
			v.breach("%s made %d jobs", s.Key, len(jobs))
		case !possible:
			if refusals++; len(jobs) > 0 {
				v.breach("%s was refused (%s), yet is job %d", s.Key, s.Submit[0].Error, jobs[0].ID)
			}
		case ack.Outcome != acked:
			if s.GPUs <= len(r.Holds)*gpusPerNode {
				v.breach("%s never got an answer: %s", s.Key, s.Submit[len(s.Submit)-1].Error)
			}
		case len(jobs) == 0:
			v.breach("%s was acknowledged as job %d at %v, and is lost", s.Key, ack.Job, ack.Until)
		default:
			acks++
			j := jobs[0]
			if j.User != s.User || j.GPUs != s.GPUs || slices.ContainsFunc(s.Submit, func(t try) bool { return t.Outcome == acked && t.Job != j.ID }) {
				v.breach("%s ended up as %+v, which is not what its user sent or was told", s.Key, j)
			}
		}
	}
	for key := range final {
		v.breach("nobody submitted %q", key)
	}
	v.saw("%d jobs acknowledged, %d refused; %d had an unknown outcome on the way", acks, refusals, doubts)
}

// checkRan requires every job to end for a known cause, and compares that with what its command says.
func checkRan(r *record, v *verdict) {
	if v.untested = r.Unlisted; v.untested {
		return
	}
	submissions := groupBy(r.Submissions, func(s *submission) string { return s.Key })
	tasks := groupBy(r.Tasks, func(t task) string { return t.Key })
	count := map[pb.JobState]int{}
	for _, j := range r.Final {
		count[j.State]++
		if len(submissions[j.Key]) == 0 {
			continue // checkKept reports it
		}
		s := submissions[j.Key][0]
		_, mayBeCancelled := s.Cancel.effect()
		switch {
		case !ended(j.State):
			v.breach("job %d is still %v: %s", j.ID, j.State, j.Reason)
		case j.State == cancelled && !mayBeCancelled:
			v.breach("job %d is cancelled, and nobody asked for that", j.ID)
		case j.State == failed && (j.Reason == "" || j.Attempt < 2):
			// No command here fails. A job may only run out of attempts, as its agents are killed.
			v.breach("job %d failed at attempt %d: %q", j.ID, j.Attempt, j.Reason)
		case j.State == done && s.Command:
			for rank := range max(j.Nodes, 1) {
				if !slices.ContainsFunc(tasks[j.Key], func(t task) bool { return t.Rank == rank && t.Attempt == int(j.Attempt) && t.Finished }) {
					v.breach("job %d is done, but its rank %d never finished", j.ID, rank)
				}
			}
		}
	}
	for key, runs := range tasks {
		for i, a := range runs {
			for _, b := range runs[:i] {
				if a.Attempt == b.Attempt && a.Rank == b.Rank || a.Attempt != b.Attempt && a.overlaps(b.span) {
					v.breach("%s ran twice: attempt %d in %v, and attempt %d in %v", key, b.Attempt, b.span, a.Attempt, a.span)
				}
			}
		}
	}
	fenced := groupBy(r.Faults, func(f fault) string { return f.What })[fencedFault]
	v.saw("%d jobs done, %d cancelled, %d failed; %d preemptions, %d nodes fenced; %d tasks traced by their own commands",
		count[done], count[cancelled], count[failed], r.Preemptions, len(fenced), len(r.Tasks))
}
