package main

import (
	"slices"
	"strings"
	"time"
)

// checkProjects sums what each project's commands say that they have, whenever one begins.
// Those that are not preemptible must fit the guarantee, and all must fit that and what may be borrowed.
func checkProjects(r *record, v *verdict) {
	terms := map[string]terms{}
	for _, s := range r.Submissions {
		terms[s.Key] = s.Terms
	}
	byProject := groupBy(r.Stints, func(s stint) string { return terms[s.Key].Project })
	var sums, full int
	for _, t := range teams {
		guarantee, limit := eighths(t.guarantee, len(r.Holds)), eighths(t.guarantee+t.borrow, len(r.Holds))
		for _, newest := range byProject[t.name] {
			var firm, all int
			for _, s := range byProject[t.name] {
				if !s.overlaps(span{newest.From, newest.From}) {
					continue
				}
				all += s.GPUs
				if !terms[s.Key].Preemptible {
					firm += s.GPUs
				}
			}
			sums++
			if all == limit || firm == guarantee {
				full++
			}
			if firm > guarantee || all > limit {
				v.breach("at %v %s had %d accelerators of at most %d, and %d of at most %d were not preemptible", newest.From, t.name, all, limit, firm, guarantee)
			}
		}
	}
	v.saw("%d sums of a project's tasks, %d of them just at a limit", sums, full)
}

// reclaimWithin is a borrower's grace, twice in case one has only just begun, and a second for the start.
const reclaimWithin = 2*grace + time.Second

// checkReclaims requires that a job within its guarantee begins soon, in time that is clear of faults and of the recovery from them.
func checkReclaims(r *record, v *verdict) {
	stints := groupBy(r.Stints, func(s stint) string { return s.Key })
	var count, waited int
	var slowest time.Duration
	for _, s := range r.Submissions {
		ack := s.Submit.ack()
		if !s.Terms.Guaranteed || ack.Outcome != acked {
			continue
		}
		began := never
		if effect, possible := s.Cancel.effect(); possible {
			began = effect.From
		}
		for _, t := range stints[s.Key] {
			began = min(began, t.From)
		}
		wait := span{ack.Until, min(began, r.Ended)}
		faultless := max(wait.length(), 0)
		for _, f := range r.Faults {
			faultless -= max(min(f.Until+recovery, wait.Until)-max(f.From, wait.From), 0)
		}
		count, slowest = count+1, max(slowest, faultless)
		if wait.length() > grace {
			waited++
		}
		if faultless > reclaimWithin {
			v.breach("%s (job %d) was within its guarantee, and waited in %v, of which %v were clear of faults", s.Key, ack.Job, wait, faultless)
		}
	}
	v.saw("%d jobs within a guarantee, %d of which waited for over a grace; the longest wait clear of faults was %v", count, waited, slowest.Round(100*time.Millisecond))
}

// recovery is how long after a fault the controllers may take to elect a leader and hear the nodes again.
const recovery = 2 * time.Second

// checkPrivacy requires that no answer or error names a user or a job of another project.
func checkPrivacy(r *record, v *verdict) {
	owners := map[string]string{}
	for _, s := range r.Submissions {
		owners[s.Key] = s.User
	}
	var named int
	for _, g := range r.Glimpses {
		for _, mark := range g.Marks {
			user := mark
			if owner, isJob := owners[mark]; isJob {
				user = owner
			}
			if !strings.HasPrefix(user, "user-") {
				continue
			}
			named++
			if userIndex(user)%len(teams) != userIndex(g.User)%len(teams) {
				v.breach("%s showed %s to %s in %v", g.Call, mark, g.User, g.span)
			}
		}
	}
	v.saw("%d answers and errors, which named users and jobs %d times", len(r.Glimpses), named)
}

// checkSecrets requires that a task gets its own user's secret as it was at some instant since the job was
// submitted or its last attempt began, and that no answer and no file has a secret in the clear.
func checkSecrets(r *record, v *verdict) {
	orders := groupBy(r.Secrets, func(o *secretOrder) string { return o.User })
	earliest := map[*attempt]instant{}
	var tasks int
	for _, a := range r.attempts() {
		submitted, _ := a.job.Submit.effect()
		earliest[a.next] = a.From
		from, own := max(submitted.From, earliest[a]), orders[a.job.User]
		for _, s := range a.stints {
			tasks++
			i := slices.IndexFunc(own, func(o *secretOrder) bool { return o.Value == s.Secret })
			if i < 0 || !own[i].Tries.sentBy(s.From) {
				v.breach("%s of %s got the secret %q, which that user had not set", s.Key, a.job.User, s.Secret)
			} else if i+1 < len(own) {
				if replaced, _ := own[i+1].Tries.effect(); replaced.Until < from {
					v.breach("%s began at %v with a secret that was replaced by %v", s.Key, s.From, replaced.Until)
				}
			}
		}
	}
	for _, g := range r.Glimpses {
		if slices.ContainsFunc(g.Marks, secretMarks.MatchString) {
			v.breach("%s showed a secret to %s in %v", g.Call, g.User, g.span)
		}
	}
	for _, path := range r.Spills {
		v.breach("%s had a secret in the clear", path)
	}
	v.saw("%d tasks' secrets, of %d values; %d answers and %d files searched", tasks, len(r.Secrets), len(r.Glimpses), r.FilesSearched)
}

// checkTrespasses requires that nobody else cancels, signals, requeues or enters a job, or reads its output.
func checkTrespasses(r *record, v *verdict) {
	for _, t := range r.Trespasses {
		if t.Allowed {
			v.breach("%s could %s job %d", t.By, t.Deed, t.Job)
		}
	}
	v.saw("%d tries at another user's job", len(r.Trespasses))
}

const (
	// A session ends so long after its token, or after its controller has lost touch with the others.
	sessionEnds       = time.Second + late
	cutOffSessionEnds = 10*time.Second + late
)

// checkRevocations requires that a revoked token changes nothing, and that its session soon ends.
func checkRevocations(r *record, v *verdict) {
	var uses, sessions int
	for _, token := range r.Revocations {
		revoked := token.Revoke.ack()
		if revoked.Outcome != acked {
			continue
		}
		for _, use := range token.Uses {
			if use.From > revoked.Until {
				uses++
				if use.Outcome == acked {
					v.breach("a token that was revoked by %v made a change in %v", revoked.Until, use.span)
				}
			}
		}
		allowed := sessionEnds
		if slices.ContainsFunc(r.Faults, func(f fault) bool { return f.overlaps(span{revoked.From - recovery, revoked.Until + sessionEnds}) }) {
			allowed = cutOffSessionEnds
		}
		if token.Session.Until > revoked.From-late {
			sessions++
		}
		if token.Session.Until > revoked.Until+allowed {
			v.breach("a token that was revoked by %v had a session until %v", revoked.Until, token.Session.Until)
		}
	}
	v.saw("%d changes asked for with a revoked token; %d sessions were open at their token's end", uses, sessions)
}
