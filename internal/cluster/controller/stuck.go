package controller

import (
	"fmt"
	"math/bits"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

const (
	// A job may be hung once it has drawn little for hungAfter, plus hungCycles of its longest cycle.
	hungAfter  = 5 * time.Minute
	hungCycles = 3
	// A job draws little if it is in the lowest 1/quietDivisor of the range that its rhythm had, and under
	// heldDown of its limit. Over that it may only be throttled.
	quietDivisor = 4
	heldDown     = 0.9
	// A job that has shown no rhythm has stalled once it has drawn little for flatRest. If it has never drawn much,
	// little is the lowest 1/idleDivisor of the range from an idle accelerator's draw to its peak.
	flatRest    = 10 * time.Second
	idleDivisor = 10
	// restSlack is added to the longest rest that a job's rhythm explains.
	restSlack = time.Second
	// A job is stuck once a node of its has been silent, or it has outstayed its grace period, for this long.
	stuckAfter = time.Minute
)

// pulse follows whether a job still computes.
type pulse struct {
	quietUnder site.Watts
	// highest is the highest mean draw in any report, of a job that has shown no rhythm.
	highest site.Watts
	// patience is 0 until it has shown a rhythm. Without one, a low draw is too weak a sign of a hang to raise an alert.
	patience time.Duration
	cycle    time.Duration // the latest that was known
	// longestRest is how long it may go without computing, even if it is delayed by a whole cycle to scatter it.
	longestRest time.Duration
	// delayRoom is the part of longestRest that is for such a delay.
	delayRoom  time.Duration
	busy, last site.Time // the latest sign of work, and the latest report
}

func (l *leader) takePulse(r *wire.Report) {
	p, known := l.pulses[r.Job]
	job := l.state.Job(r.Job)
	if r.At <= p.last || !placed(job) {
		return
	}
	p.last = r.At
	// The mean draw of a job that computes only briefly is low too, but its trail shows the work.
	computed := r.Rhythm.Known && r.Trail != 0
	if p.cycle == 0 && !r.Rhythm.Known {
		// The trail of a job with no rhythm shows work only by a change, since the last phase that was seen is taken to go on.
		computed = r.Trail != 0 && ^r.Trail != 0
		p.followFlat(r, l.rampJob(job, job.Placement[:1]).Hardware)
	}
	first := !known || p.cycle == 0 && r.Rhythm.Known
	if first || computed || r.Draw > p.quietUnder || r.Limit > 0 && float64(r.Draw) >= heldDown*float64(r.Limit) {
		p.busy = r.At
		if computed {
			p.busy = r.At.Add(-time.Duration(bits.TrailingZeros64(uint64(r.Trail))) * rhythm.TrailStep)
		}
		if m := &r.Rhythm; m.Known {
			p.cycle = m.Compute + m.Exchange
			p.delayRoom = m.Compute
			p.quietUnder, p.patience = m.Rest+(m.High-m.Rest)/quietDivisor, hungAfter+hungCycles*(m.Compute+m.Exchange+m.Pause)
			if p.longestRest = m.Compute + 2*m.Exchange + restSlack; m.Every > 0 {
				p.longestRest += m.Pause
			}
		}
	}
	l.pulses[r.Job] = p
}

// followFlat sets what counts as little for a job that has shown no rhythm, from the most that it has drawn.
func (p *pulse) followFlat(r *wire.Report, h *site.Hardware) {
	p.highest, p.longestRest = max(p.highest, r.Draw), flatRest
	p.quietUnder = h.Idle + max((p.highest-h.Idle)/quietDivisor, (h.Peak-h.Idle)/idleDivisor)
	if r.Need == 0 { // the readings cannot be believed, so none is a sign of a stall
		p.quietUnder = -1
	}
}

// stalled returns for how long a job has not computed, or 0 if its rhythm explains that.
func (p pulse) stalled() time.Duration {
	if quiet := p.last.Sub(p.busy); quiet > p.longestRest {
		return quiet
	}
	return 0
}

// overdue reports whether a job has rested for longer than it does by itself. It may yet turn out to be only delayed.
func (p pulse) overdue() bool { return p.last.Sub(p.busy) > p.longestRest-p.delayRoom }

// hung returns for how long a job's rhythm has stopped at a low draw, or 0 if that is not long enough to matter.
func (p pulse) hung() time.Duration {
	if quiet := p.last.Sub(p.busy); p.patience > 0 && quiet > p.patience {
		return quiet
	}
	return 0
}

// judgeHangs puts hangs on record, and ends those of the jobs that have asked for that.
func (l *leader) judgeHangs(stuck map[site.JobID]bool) {
	usualRest := func(id site.JobID) time.Duration { return l.pulses[id].longestRest }
	if verdict := l.hangs.Judge(l.now, l.state, usualRest, stuck); verdict != nil {
		l.post(&state.Command{JudgeHangs: verdict})
	}
}

// whyHung gives the reason of a job that is on record as hung. It also names one that has long drawn little
// where no hang can be proved, as when most jobs have stalled, since somebody should look at that too.
func (l *leader) whyHung(job *state.Job, report *wire.Report) string {
	if job.Hung != (state.Hung{}) {
		return l.state.DescribeHang(job, l.Time(l.now).Sub(job.Hung.Since))
	}
	if took := l.hangs.SlowSetUp(job.ID); took > 0 {
		return fmt.Sprintf("possibly hung: it has been setting up for %v, where an earlier attempt took %v", took.Round(time.Second), job.LongestSetUp.Round(time.Second))
	}
	if quiet := l.pulses[job.ID].hung(); quiet > 0 {
		return fmt.Sprintf("possibly hung: its rhythm stopped %v ago, and it draws only %v an accelerator", quiet.Round(time.Second), report.Draw)
	}
	return ""
}

func (l *leader) whyStalled(job *state.Job, report *wire.Report) string {
	p := l.pulses[job.ID]
	quiet := p.stalled().Round(time.Second)
	switch {
	case quiet == 0:
		return ""
	case p.cycle > 0:
		return fmt.Sprintf("stalled: it has not computed for %v, and draws only %v an accelerator; it may be waiting for storage, a checkpoint or one of its nodes",
			quiet, report.Draw)
	case p.highest > p.quietUnder:
		return fmt.Sprintf("stalled: for %v it has drawn only about %v an accelerator, where it drew %v before; it may be hung, or waiting for storage or one of its nodes",
			quiet, report.Draw, p.highest)
	}
	// A new leader does not know whether it computed earlier.
	return fmt.Sprintf("idle: for at least %v it has drawn only about %v an accelerator; it may be setting up, waiting or hung", quiet, report.Draw)
}

// whyBadCard names the first of a job's accelerators that its node has taken out of service.
func (l *leader) whyBadCard(job *state.Job) string {
	for _, piece := range job.Placement {
		node := l.state.Node(piece.Node)
		if node == nil || !node.Holds(job.ID, job.AttemptNumber) {
			continue
		}
		for card := range (piece.Slots & node.OutOfService).All {
			return fmt.Sprintf("its accelerator %d on node %s is out of service, so it may be slow or stuck; that node's agent has logged the fault", card, node.Name)
		}
	}
	return ""
}

// Stuck counts the jobs that need an operator.
type Stuck struct {
	// Silent have a task on a node that has long been silent, Stopping have outstayed
	// their grace period, and Hung have long drawn little.
	Silent, Stopping, Hung int
	// Aside counts the nodes that are set aside.
	Aside int
	// Blocked is how long room has been kept for a job with no time limit to say when it will fit.
	Blocked time.Duration
}

// onSilentNodes returns the jobs that have a task on a node which has been silent for stuckAfter.
func (l *leader) onSilentNodes() map[site.JobID]bool {
	jobs := map[site.JobID]bool{}
	for _, node := range l.silentWithTasks(0) {
		if l.silentInAll(node.ID) < stuckAfter {
			continue
		}
		for _, task := range node.Assignment.Tasks {
			jobs[task.Job] = true
		}
	}
	return jobs
}

// mayBeHung reports whether a job has drawn little for at least hungAfter, by any of the signs that [leader.whyHung] names.
func (l *leader) mayBeHung(now site.Time, job *state.Job) bool {
	longOnRecord := job.Hung != state.Hung{} && now.Sub(job.Hung.Since) >= hungAfter
	return longOnRecord || l.hangs.SlowSetUp(job.ID) > 0 || l.pulses[job.ID].hung() > 0
}

func (l *leader) countStuck(now site.Time, silent int) {
	l.stuck = Stuck{Silent: silent, Aside: l.admitter.Aside(), Blocked: l.admitter.Blocked(now)}
	for job := range l.state.Jobs(state.Stopping) {
		if now.Sub(job.Since()) >= job.GracePeriod()+stuckAfter {
			l.stuck.Stopping++
		}
	}
	for job := range l.state.Jobs(state.Running) {
		if l.mayBeHung(now, job) {
			l.stuck.Hung++
		}
	}
}

// watch does the work that keeps bad and dead nodes from holding jobs up, every watchEvery.
func (l *leader) watch(now site.Time) {
	l.freeStuck()
	l.replaceWitnesses()
	l.watchFences()
	silent := l.onSilentNodes()
	l.judgeHangs(silent)
	l.countStuck(now, len(silent))
	if asides, returns := l.admitter.Asides(now); len(asides)+len(returns) > 0 {
		l.post(&state.Command{Asides: asides[:min(len(asides), maxBatch)], Returns: returns[:min(len(returns), maxBatch)]})
	}
}
