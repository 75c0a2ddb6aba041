package controller

import (
	"errors"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
)

// When every controller has restarted, the site clock starts again from one
// machine's wall clock, and nobody can tell a long outage from a clock that is
// wrong. So time limits count only the time that a controller saw pass: a larger step
// of the site clock than this, in either direction, is skipped. A command's supervisor keeps its limit meanwhile.
//
// While a job runs, the log shows the time at least every energyEvery, which is well under this.
const longestStep = state.LongestStep

type deadline struct {
	at      site.Time
	overrun state.Overrun

	// These are used before V2: see [leader.witness].
	asked   bool
	witness site.NodeID
	from    mono.Time // when any report of the witness's would have come
}

func (a deadline) less(b deadline) bool {
	return a.at < b.at || a.at == b.at && a.overrun.Job < b.overrun.Job
}

func (l *leader) deadlineOf(job *state.Job) deadline {
	return deadline{at: job.CountedFrom().Add(l.waited[job.ID] + job.WarnAfter()), overrun: state.Overrun{Job: job.ID, Attempt: job.Attempt}}
}

// excuseWait has a time limit count from now if a node that is heard again is the first to learn of the job.
// From V2 on, the node's claim does that.
func (l *leader) excuseWait(node *state.Node) {
	if l.state.Version() >= state.V2 {
		return
	}
	for _, task := range node.Assignment.Tasks {
		job := l.state.Job(task.Job)
		wait := l.Time(l.now).Sub(job.CountedFrom())
		mayKnow := func(piece state.Piece) bool { return !l.silence.covers(piece.Node, l.now, wait) }
		if job.TimeLimit > 0 && job.State == state.Running && wait > 0 && !slices.ContainsFunc(job.Placement, mayKnow) {
			l.deadlines.Delete(l.deadlineOf(job))
			l.waited[job.ID] = wait
			l.deadlines.Set(l.deadlineOf(job))
		}
	}
}

// ledTime is what a controller knows of the site time under the latest leader.
type ledTime struct {
	logged site.Time  // the last that the log shows
	clock  site.Clock // that leader's, if live
	live   bool       // this process has run under a leader, or as one
}

// read takes the time from a command.
func (t *ledTime) read(command *state.Command) {
	if command.BearsSiteTime() {
		t.logged = command.At
	}
}

func (t *ledTime) keep(clock site.Clock) { t.clock, t.live = clock, true }

// at returns the time that the site clock is known to have reached, had it not stepped.
func (t *ledTime) at(now mono.Time) site.Time {
	if t.live {
		return t.clock.Site(now)
	}
	return t.logged
}

// followClock has the time limits skip any large step of the site clock, and any step across a restart of every controller.
func (l *leader) followClock() {
	step, restarted := l.Time(l.now).Sub(l.led.at(l.now)), !l.led.live && l.state.Version() >= state.V2
	if (step.Abs() > longestStep || restarted && step != 0) && l.deadlines.Len() > 0 {
		l.skip(step)
	}
	l.led.keep(l.clock)
}

func (l *leader) skip(step time.Duration) {
	l.skipping++
	l.enqueue(&proposal{command: state.Command{Skip: step}, duty: true, deadline: mono.Never, done: func(_ state.Result, err error) {
		// With no deadline, it fails in the lead only if Raft never took it.
		if l.skipping--; err != nil && !errors.Is(err, ErrOutdated) && l.lead == l {
			l.skip(step)
		}
	}})
}

func (l *leader) stopOverruns(now site.Time) {
	if l.followClock(); l.skipping > 0 {
		return
	}
	var overruns []state.Overrun
	var unproven []deadline
	l.deadlines.Scan(func(d deadline) bool {
		switch {
		case d.at > now:
			return false
		case l.awaitsClaim(now, l.state.Job(d.overrun.Job)):
		case l.state.Version() >= state.V2 || l.now >= d.from && l.holds(d.witness, d.overrun):
			overruns = append(overruns, d.overrun)
		case !d.asked && l.now >= d.from:
			unproven = append(unproven, d)
		}
		return len(overruns) < maxBatch
	})
	if len(overruns) > 0 {
		l.post(&state.Command{Overruns: overruns})
	}
	for len(unproven) > 0 {
		unproven = l.witness(unproven)
	}
}

// claimPatience outlasts a node's tries to get a task's command.
const claimPatience = time.Minute

// awaitsClaim reports whether no command of a job has begun, and its nodes may yet say that they cannot start one.
// That costs the job nothing and sets the node aside, which a stop for a short time limit would forestall.
func (l *leader) awaitsClaim(now site.Time, job *state.Job) bool {
	return l.state.Version() >= state.V2 && len(job.Command) > 0 && now.Sub(job.CountedFrom()) < claimPatience && !l.state.MayHaveBegun(job)
}

func (l *leader) holds(id site.NodeID, attempt state.Overrun) bool {
	node := l.state.Node(id)
	return node != nil && node.Holds(attempt.Job, attempt.Attempt)
}

// reportPatience is long enough for a node that is heard to have repeated a report that was lost.
const reportPatience = 500 * time.Millisecond

// witness looks for a node that still runs each overdue job, and returns the deadlines that did not fit in one read.
// Before V2 the order to stop decides the outcome, and a node that is unheard may have finished in time.
func (l *leader) witness(due []deadline) (rest []deadline) {
	var nodes []site.NodeID
	var counts []int // of nodes, by deadline
	for _, d := range due {
		before := len(nodes)
		for _, piece := range l.state.Job(d.overrun.Job).Placement {
			if len(nodes)-before < allocator.MaxRead && l.holds(piece.Node, d.overrun) {
				nodes = append(nodes, piece.Node)
			}
		}
		if len(nodes) > allocator.MaxRead {
			nodes = nodes[:before]
			break
		}
		d.asked, counts = true, append(counts, len(nodes)-before)
		l.deadlines.Set(d)
	}
	l.Grants(l.now, nodes, false, func(answer allocator.Answer) {
		grants := answer.Grants
		for i, count := range counts {
			own := grants[:min(count, len(grants))]
			grants = grants[len(own):]
			d, stands := l.deadlines.Get(due[i])
			if !stands {
				continue
			}
			d.asked, d.witness = false, 0
			if heard := slices.IndexFunc(own, func(g allocator.NodeGrant) bool { return !g.Stale }); heard >= 0 {
				d.witness, d.from = own[heard].Node, l.now.Add(reportPatience)
			}
			l.deadlines.Set(d)
		}
	})
	return due[len(counts):]
}
