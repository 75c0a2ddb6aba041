package main

import (
	"cmp"
	"slices"
	"time"
)

// late allows for the time that a signal takes to reach a task, and for the task's own tick.
const late = 3 * tick

// An attempt is the stints of one start of a job.
type attempt struct {
	job    *submission
	number int
	stints []stint
	span            // from its first command's start until the last sign of life
	upset  instant  // when a rank was first warned, told to stop or gone, or never if all finished untroubled
	next   *attempt // the one that next began a command, or nil
}

// attempts returns all of the record's, job by job and in order.
func (r *record) attempts() (all []*attempt) {
	stints := groupBy(r.Stints, func(s stint) string { return s.Key })
	for _, job := range r.Submissions {
		var last *attempt
		for _, s := range slices.SortedFunc(slices.Values(stints[job.Key]), func(a, b stint) int { return cmp.Compare(a.Attempt, b.Attempt) }) {
			if last == nil || last.number != s.Attempt {
				a := &attempt{job: job, number: s.Attempt, span: s.span, upset: never}
				if last != nil {
					last.next = a
				}
				all, last = append(all, a), a
			}
			last.stints = append(last.stints, s)
			last.span = span{min(last.From, s.From), max(last.Until, s.Until)}
			last.upset = min(last.upset, cmp.Or(s.Warned, never), cmp.Or(s.Told, never))
			if !s.Finished {
				last.upset = min(last.upset, s.Until)
			}
		}
	}
	return all
}

// mayBeOn reports whether the attempt had a node. Where a rank never began, it may have had any.
func (a *attempt) mayBeOn(node int) bool {
	return len(a.stints) < a.stints[0].Ranks || slices.ContainsFunc(a.stints, func(s stint) bool { return s.Node == node })
}

func (a *attempt) crashed() bool {
	return slices.ContainsFunc(a.stints, func(s stint) bool { return s.Crashed })
}

// sentBy reports whether a change may have taken effect by an instant.
func (c change) sentBy(at instant) bool {
	effect, possible := c.effect()
	return possible && effect.From <= at
}

// checkCards requires that no two tasks have one accelerator at once.
func checkCards(r *record, v *verdict) {
	for i, a := range r.Stints {
		for _, b := range r.Stints[:i] {
			shared := slices.ContainsFunc(a.Cards, func(card string) bool { return slices.Contains(b.Cards, card) })
			if a.Node == b.Node && shared && a.overlaps(b.span) {
				v.breach("%s in %v and %s in %v shared an accelerator of %s", a.Key, a.span, b.Key, b.span, nodeName(a.Node))
			}
		}
	}
	v.saw("%d tasks, by the accelerators that each was given", len(r.Stints))
}

// checkStops requires a cause for the end of every attempt. No fault of the controllers is one, and
// nor is a node's loss of only its controllers or only its witnesses, or a short restart of its agent.
func checkStops(r *record, v *verdict) {
	attempts := r.attempts()
	var survived, witnessed int
	for _, a := range attempts {
		if a.upset != never && !r.mayStop(a) {
			v.breach("attempt %d of %s (job %d), which began at %v, was stopped for no cause at %v", a.number, a.job.Key, a.job.Submit.ack().Job, a.From, a.upset)
		}
		for _, f := range r.Faults {
			if f.Outage && f.within(a.span) {
				survived++
				if a.job.Terms.Witnessed && f.length() > witnessSpan {
					witnessed++
				}
			}
		}
	}
	v.saw("%d attempts; %d times one ran through an outage, %d of them with witnesses and for over their span", len(attempts), survived, witnessed)
}

// mayStop reports whether something that the documents name can have ended an attempt when it was first upset.
func (r *record) mayStop(a *attempt) bool {
	at, terms := a.upset+late, a.job.Terms
	first := slices.MinFunc(a.stints, func(x, y stint) int { return cmp.Compare(cmp.Or(x.Told, never), cmp.Or(y.Told, never)) })
	// A command that ends between its warning and its SIGTERM never learns the cause.
	endedInNotice := first.Told == 0 && slices.ContainsFunc(a.stints, func(s stint) bool { return s.Warned != 0 })
	requeued := first.Cause == "requeued" && a.job.Requeue.sentBy(at)
	yielded := terms.Preemptible && !terms.Guaranteed && (first.Cause == "preempted" || first.Cause == "shed" || endedInNotice)
	timedOut := terms.Limit > 0 && at+late-a.From >= terms.Limit-grace-notice
	if a.crashed() || a.job.Cancel.sentBy(at) || requeued || yielded || timedOut {
		return true
	}
	// The news of a lost task may come only when its node is back, or a silence may be judged just as it ends.
	return slices.ContainsFunc(r.Silences, func(s silence) bool {
		fatal := s.PoweredOff || terms.Witnessed && s.length() > witnessSpan/3
		return fatal && a.mayBeOn(s.Node) && s.overlaps(span{a.upset - witnessSpan, at})
	})
}

// checkNotices requires that SIGTERM never comes without its file, nor a foreseen one without its warning, whatever is down.
func checkNotices(r *record, v *verdict) {
	var told, foreseen, inOutages int
	for _, s := range r.Stints {
		// A signal that comes before the command has its handler is not sent.
		if s.Told == 0 || s.Told-s.From < notice+late {
			continue
		}
		told++
		switch s.Cause {
		case "none":
			v.breach("%s got SIGTERM at %v with no file of notice", s.Key, s.Told)
		case "time_limit", "preempted", "requeued", "shed":
			foreseen++
			if r.excused(span{s.Told, s.Told}, noNode) {
				inOutages++
			}
			if s.Warned == 0 || s.Told-s.Warned < min(notice, grace/2)-late {
				v.breach("rank %d of %s got SIGTERM (%s) at %v, and its warning at %v (0 is never)", s.Rank, s.Key, s.Cause, s.Told, s.Warned)
			}
		}
	}
	v.saw("%d stops; %d were due a warning, %d of them in an outage", told, foreseen, inOutages)
}

// checkRestarts requires that a gang which crashes keeps its nodes: the other ranks start where they were, and nobody has their accelerators meanwhile.
func checkRestarts(r *record, v *verdict) {
	var restarts int
	for _, a := range r.attempts() {
		if !a.crashed() || a.next == nil || a.next.number != a.number+1 {
			continue
		}
		between := span{a.upset, a.next.From}
		troubled := slices.ContainsFunc(r.Faults, func(f fault) bool {
			return f.Node != noNode && a.mayBeOn(f.Node) && f.overlaps(span{between.From - 2*time.Second, between.Until})
		})
		if troubled || a.job.Requeue.sentBy(between.Until) {
			continue
		}
		restarts++
		for _, was := range a.stints {
			for _, is := range a.next.stints {
				if is.Rank == was.Rank && !was.Crashed && is.Node != was.Node {
					v.breach("rank %d of %s moved from node %d to %d in %v", is.Rank, is.Key, was.Node, is.Node, between)
				}
			}
			for _, other := range r.Stints {
				whole := len(was.Cards) == gpusPerNode
				if whole && !was.Crashed && other.Node == was.Node && was.Until < other.From && other.From < between.Until {
					v.breach("%s began at %v on node %d, which %s had kept", other.Key, other.From, was.Node, was.Key)
				}
			}
		}
	}
	v.saw("%d restarts after a crash", restarts)
}

// checkRecovery requires that a gang with a spare starts again by itself while one of its nodes stays silent.
func checkRecovery(r *record, v *verdict) {
	var count int
	var took []time.Duration
	for _, a := range r.attempts() {
		for _, s := range r.Silences {
			underWay := a.From < s.From && s.From < a.upset
			if !a.job.Terms.Spares || s.length() < recoverySilence || !underWay || !a.mayBeOn(s.Node) || a.job.Cancel.sentBy(s.Until) {
				continue
			}
			count++
			if due := r.restartDue(s); a.next == nil || a.next.From > due {
				v.breach("%s did not start again by %v while node %d was silent in %v", a.job.Key, due, s.Node, s.span)
			} else {
				took = append(took, (a.next.From - s.From).Round(100*time.Millisecond))
			}
		}
	}
	v.saw("%d long silences under a gang with a spare; the restarts took %v", count, took)
}

// restartDue returns by when a gang with a spare must have left a silent node. A new leader counts from its election.
func (r *record) restartDue(s silence) instant {
	from := s.From
	for _, killed := range r.KillsInSilence {
		if killed <= s.Until {
			from = max(from, killed)
		}
	}
	return min(s.Until, from+restartTime)
}
