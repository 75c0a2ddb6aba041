package admit

import (
	"fmt"
	"math"
	"strings"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// Why says why a queued job is waiting.
func (a *Admitter) Why(now site.Time, job *state.Job) string {
	if own := a.whyIneligible(now, job); own != "" {
		return own
	}
	if own := a.whyItself(now, job); own != "" {
		return own
	}
	f := &a.front
	if f.obstacle == none || !a.queue.ready(f.entry) {
		return "starting: its turn is being worked out"
	}
	if own, next := a.behind[job.ID]; next && f.id != job.ID {
		return own.topic + ": it " + own.text
	}
	topic, text := a.explain(now)
	switch {
	case f.id == job.ID:
		return topic + ": it " + text
	case f.guaranteed() && !a.entry(job).guaranteed():
		return fmt.Sprintf("guarantee: %s, and job %d is within its own; that %s", a.entry(job).beyondGuarantee(), f.id, text)
	case f.senior:
		return fmt.Sprintf("queue: job %d has waited longest; that %s", f.id, text)
	case f.priority > job.Priority:
		return fmt.Sprintf("priority: job %d has a higher one; that %s", f.id, text)
	}
	return fmt.Sprintf("queue: job %d is ahead; that %s", f.id, text)
}

// WhyAtFirst is [Admitter.Why] for a leader that has not yet had the time to hear from every node.
func (a *Admitter) WhyAtFirst(now site.Time, job *state.Job) string {
	why := a.Why(now, job)
	if a.pool.alive < a.state.Total().Nodes && why == a.whyNever(job) {
		return "starting: a new leader has yet to hear from some nodes"
	}
	return why
}

// whyItself says what would keep a job waiting even if nobody else's were queued, or returns "".
func (a *Admitter) whyItself(now site.Time, job *state.Job) string {
	e := a.entry(job)
	size, u := e.size, e.user
	next, _ := e.lane.jobs.Min()
	_, deferred := a.deferral(now, job)
	switch t, failed := backoff(job); {
	case a.state.InDoubt(job):
		return a.whyInDoubt()
	case a.whyRestarting(now, job) != "":
		return a.whyRestarting(now, job)
	case a.whyNever(job) != "":
		return a.whyNever(job)
	case a.uncovers(a.entry(job), job.Demand()):
		return a.whyUncovers(job.Demand())
	case a.whyHeld(job) != "":
		return a.whyHeld(job)
	case failed && now < t.at && job.PrologFailures > 0:
		return fmt.Sprintf("back-off: a prolog has failed for it %d times in a row, and it is tried again in %v", job.PrologFailures, roundUp(t.at.Sub(now)))
	case failed && now < t.at:
		return fmt.Sprintf("back-off: it %s, and is tried again in %v", job.Reason, roundUp(t.at.Sub(now)))
	case a.whyBarred(job) != "":
		return a.whyBarred(job)
	case deferred != "":
		return deferred
	case !u.affords(size):
		return fmt.Sprintf("quota: it needs %d accelerators, and user %s holds %d of the %d allowed", size, u.name, u.held, u.quota)
	case size > 0 && !u.affords(next.size) && job.ID != a.front.id:
		return fmt.Sprintf("quota: job %d is ahead; that needs %d accelerators, and user %s holds %d of the %d allowed", next.id, next.size, u.name, u.held, u.quota)
	}
	return a.whyLimited(e)
}

// whyInDoubt says why a job that a restore has left in doubt waits.
func (a *Admitter) whyInDoubt() string {
	return fmt.Sprintf("restore: a later attempt may still be running on node %s, which has yet to check in or to stop its tasks from after the backup; "+
		"if it is powered off, remove it", a.state.FirstUnsettled().Name)
}

// whyNever says why a job could not start even if every other ended, or returns "". A page
// of reasons asks that of many jobs with one demand, so the answers are kept until anything changes.
func (a *Admitter) whyNever(job *state.Job) string {
	d := job.Demand()
	text, known := a.never[d]
	if known {
		return text
	}
	size, options, excluded := d.Accelerators, a.pool.options(a.state, d), idsIn(a.state, d.Exclude)
	switch {
	case size > a.pool.total.capacity:
		text = fmt.Sprintf("nodes: it needs %d accelerators, and those that are heard from and not drained have %d in service", size, a.pool.total.capacity)
	case !a.pool.couldHold(size, options, excluded):
		text = "nodes: " + a.whyNoNodes(job)
		if a.lacksOnlyLoans(d, excluded) {
			text = fmt.Sprintf("power: the nodes that it needs are on a feeder that rests (see `splay status`), where an equal share is under %.0f%% of peak", 100*a.state.Least())
		}
	case !a.couldPower(d, options, excluded) || a.unpoweredThere(d):
		text = "power: " + a.whyNoWatts(d)
	}
	if a.never == nil {
		a.never = map[state.Demand]string{}
	}
	a.never[d] = text
	return text
}

func (a *Admitter) whyNoWatts(d state.Demand) string {
	if refusal := a.state.NeverFits(d); refusal != nil {
		return "it" + strings.TrimPrefix(refusal.Reason, "the job")
	}
	where := "on the nodes that are heard from and not drained"
	if len(a.state.Lowerings()) > 0 {
		where = "during the curtailment"
	}
	return fmt.Sprintf("it needs %d accelerators, and the caps cannot power them at %.0f%% of peak %s%s", d.Accelerators, 100*a.state.LevelFor(d), where, a.besideFailed()+a.besideSilent()+a.withinCorridor())
}

// whyNoNodes says why the nodes that are up could not take a job even if they were empty.
func (a *Admitter) whyNoNodes(job *state.Job) string {
	listed, unknown := a.state.NodesIn(job.NodeList)
	if unknown != "" {
		return fmt.Sprintf("node %s of its nodelist has been removed", unknown)
	}
	for _, node := range listed {
		if !a.pool.nodes.at(node.ID).usable() {
			return fmt.Sprintf("node %s of its nodelist is drained or not heard from", node.Name)
		}
	}
	text := fmt.Sprintf("too few of those that are heard from and not drained have the model and the number in service for its %d accelerators", job.Accelerators)
	if job.Accelerators == 0 {
		text = fmt.Sprintf("too few of those that are heard from and not drained have %v", job.Request())
	} else if job.Request() != (state.Resources{}) {
		text += fmt.Sprintf(", with %v", job.Request())
	}
	if job.Segment > 0 {
		text += fmt.Sprintf(", in segments of %d nodes that share one %v", job.Segment, job.Within)
	} else if job.Within != state.NoTier {
		text += fmt.Sprintf(", in one %v", job.Within)
	}
	if job.NodeList != "" {
		text += ", with its nodelist"
	}
	if job.Exclude != "" {
		text += ", apart from those that it excludes"
	}
	return text
}

// besideFailed ends a sentence about too few watts, if accelerators that are out of service have some.
func (a *Admitter) besideFailed() string {
	first, found := a.failing.Min()
	if !found {
		return ""
	}
	return fmt.Sprintf(", beside the %v kept for accelerators that are out of service, as on node %s (reset them, or power it off and say so with `splay nodes down`)",
		a.state.FailedWatts(), a.state.Node(first).Name)
}

func roundUp(d time.Duration) time.Duration {
	return (max(d, 1) + time.Second - 1).Truncate(time.Second)
}

// SetBallastWait takes about how much longer the ramp will keep jobs back while ballast comes down, or 0 if it does not.
func (a *Admitter) SetBallastWait(wait time.Duration) { a.ballastWait = wait }

// explain says what is in the front job's way.
func (a *Admitter) explain(now site.Time) (topic, text string) {
	f := &a.front
	switch f.obstacle {
	case fragments:
		return "placement", fmt.Sprintf("needs %d accelerators, and the %d that are free are scattered over too many nodes", f.size, a.pool.total.free)
	case ramp:
		if a.ballastWait > 0 {
			return "ramp", fmt.Sprintf("has room, but waits about %.0f min for the ballast that replaced ended jobs to come down; "+
				"an operator can end the wait with `splay swing set`, or drop the draw at once with `splay swing ballast off`", math.Ceil(a.ballastWait.Minutes()))
		}
		return "ramp", "has room, but starting it now would raise the site's draw faster than the swing budget allows (see `splay swing`)"
	case watts:
		topic = "power"
		text = fmt.Sprintf("would leave too few watts under the site's cap, a feeder's or a named limit for every job to compute at %.0f%% of peak%s",
			100*a.state.Least(), a.besideFailed()+a.besideSilent()+a.withinCorridor())
		if a.state.Job(f.id).Protected {
			text += "; as it is protected, it needs its peak, and cannot start on watts that measured jobs may want back"
		} else if a.state.Total().Saved > 0 && !a.state.MayBorrow(a.state.Job(f.id)) {
			text += "; only a preemptible job can start on watts that measured jobs may want back"
		}
	default:
		topic, text = f.lack.topic, f.lack.text
	}
	switch {
	case f.thenPreempts:
		text += fmt.Sprintf("; by the running jobs' time limits it can preempt the rest of those in its way within %v", roundUp(f.due.Sub(now)))
	case f.due != 0 && a.hasPreempted(f.entry):
		text += fmt.Sprintf("; the jobs that it preempted end within %v", roundUp(f.due.Sub(now)))
	case f.due != 0:
		text += fmt.Sprintf("; by the running jobs' time limits it has room within %v", roundUp(f.due.Sub(now)))
	case f.awaitsLike:
		text += fmt.Sprintf("; it has room when one job as large as itself ends, so smaller ones may pass it for its first %v", awaitLikeFor)
	case f.stalled(now):
		text += "; no room has come free for a long time, so other jobs are passing it"
	case f.lendFrom != 0 && f.lendFrom.Sub(now) < firstPatience/2: // on a busy site some job ends long before that
		text += fmt.Sprintf("; if no running job ends within %v, other jobs begin to pass it", roundUp(f.lendFrom.Sub(now)))
	}
	return topic, text
}

// Blocked returns how long room has been kept for a job without any time limit to say when it will fit.
func (a *Admitter) Blocked(now site.Time) time.Duration {
	if f := &a.front; f.due == 0 && f.obstacle != none && a.queue.ready(f.entry) {
		return max(0, now.Sub(f.since))
	}
	return 0
}
