package admit

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A queued job is unstartable while it could not start even if every other job ended, for a cause that its user did not choose:
// nodes are silent, drained or out of service, their peaks take the watts, a feeder cannot lend, a corridor is too narrow,
// a curtailment or a restore holds it, or its prologs have failed too often. The invariant of this file is
//
//	No job stays unstartable for longer than its patience. It then fails, with the cause and the way out as its reason.
//
// Much of that mends by itself or in working hours, so the patience outlasts a weekend. It is far longer while the whole site is
// in trouble, since every job is then unstartable and none of them is at fault:
//
//	Friday 18:00     one node of four dies, and a job for all four is noted a few minutes later
//	Monday 18:10     it fails, unless the node has come back
//	or, Friday       three nodes of four are cut off; nothing fails for two weeks, nor for ten minutes after they begin to return

const (
	// Patience is how long a job may be unstartable. PatienceInAnOutage stands for it while the site is in an outage.
	Patience           = 3 * 24 * time.Hour
	PatienceInAnOutage = 14 * 24 * time.Hour
	// noteAfter is how long a job must have been queued before it is judged, so that a short outage writes nothing to the log.
	// A leader also fails no job until it has led for so long, and shortens the patience only so long after an outage.
	noteAfter = 10 * time.Minute
	// The queue is walked every walkEvery at most. One call looks at up to walkJobs jobs, and works out up to walkDemands reasons.
	walkEvery             = time.Minute
	walkJobs, walkDemands = 256, 4
)

// walk is a leader's pass over the queue in search of unstartable jobs.
type walk struct {
	// after is the last job that was looked at, or 0 between two passes. ended is when the last pass did.
	after site.JobID
	ended site.Time
	// began is when this leader first walked, and outage is when it last saw the site in one.
	began, outage site.Time
}

// Unstartable walks on through the queue, and returns what the state should be told. Call it about ten times a second.
func (a *Admitter) Unstartable(now site.Time) (judged state.JudgeUnstartable) {
	w := &a.walk
	w.began = cmp.Or(w.began, now)
	if w.after == 0 && now.Sub(w.ended).Abs() < walkEvery {
		return judged
	}
	patience := a.patience(now)
	reasons, looked := map[request]string{}, 0
	for job := range a.state.QueuedAfter(w.after) {
		if looked == walkJobs || len(reasons) == walkDemands {
			return judged
		}
		looked++
		w.after = job.ID
		why := a.whyUnstartable(now, job, reasons)
		switch {
		case why == "" && job.Unstartable != 0:
			judged.Ended = append(judged.Ended, job.ID)
		case why == "":
		case job.Unstartable == 0 || job.Unstartable > now: // The clock may have been set back.
			judged.Began = append(judged.Began, job.ID)
		case now.Sub(job.Unstartable) >= patience && now.Sub(w.began).Abs() >= noteAfter:
			reason := fmt.Sprintf("could not start for %d days: %s", patience/(24*time.Hour), withWayOut(why))
			judged.Refused = append(judged.Refused, state.RefusedJob{Job: job.ID, Reason: reason})
		}
	}
	w.after, w.ended = 0, now
	return judged
}

// patience returns how long a job may have been unstartable by now.
func (a *Admitter) patience(now site.Time) time.Duration {
	w := &a.walk
	if a.inOutage(now) {
		w.outage = now
	}
	if now.Sub(w.outage).Abs() < noteAfter {
		return PatienceInAnOutage
	}
	return Patience
}

// inOutage reports whether the site has a curtailment that is not over, or has more than a third of its nodes and more than one silent or drained.
func (a *Admitter) inOutage(now site.Time) bool {
	nodes := a.state.Total().Nodes
	out := nodes - a.pool.alive
	a.drained.Scan(func(id site.NodeID) bool {
		if a.Alive(id) {
			out++
		}
		return true
	})
	return out > max(nodes/3, 1) || a.state.Curtailed(now)
}

// whyUnstartable says why a queued job is unstartable, or returns "". It keeps in reasons what it has worked out for jobs like this one.
func (a *Admitter) whyUnstartable(now site.Time, job *state.Job, reasons map[request]string) string {
	scriptsFailed := job.PrologFailures >= state.MaxPrologFailures || job.OutOfEpilogLosses()
	heldForScripts := job.Held == state.HeldByUser && scriptsFailed && !job.HeldByHand
	switch {
	case job.Unstartable == 0 && now.Sub(job.Since()).Abs() < noteAfter:
		return ""
	case heldForScripts:
		return "held: its prologs or epilogs kept failing, and nobody released it"
	case job.Withheld() || a.untilBegin(now, job) > 0:
		return ""
	case a.state.InDoubt(job):
		return a.whyInDoubt()
	case a.whyHeld(job) != "":
		return a.whyHeld(job)
	}
	why, known := reasons[a.requestOf(job)]
	if !known {
		why = a.whyNever(job)
		if why == "" {
			why = a.whyBarred(job)
		}
		reasons[a.requestOf(job)] = why
	}
	if why == "" && a.uncovers(a.entry(job), job.Demand()) {
		return a.whyUncovers(job.Demand())
	}
	return why
}

// withWayOut adds to the reason for a wait what would let the job start when it is submitted again.
func withWayOut(why string) string {
	topic, cause, _ := strings.Cut(why, ": ")
	wayOut := map[string]string{
		"nodes":   "bring back the nodes that `splay nodes` shows as out of use, or ask for less",
		"power":   "mend what `splay status` shows, lower the least level, or ask for less",
		"restore": "start that node's agent or remove the node",
		"held":    "mend what `splay logs` shows",
	}[topic]
	return fmt.Sprintf("%s; %s, and submit it again", cause, wayOut)
}
