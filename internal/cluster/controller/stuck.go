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
	// restSlack is added to the longest rest that a job's rhythm explains.
	restSlack = time.Second
	// A job is stuck once a node of its has been silent, or it has outstayed its grace period, for this long.
	stuckAfter = time.Minute
)

// pulse follows a job that has shown a rhythm.
type pulse struct {
	quietUnder site.Watts
	patience   time.Duration
	cycle      time.Duration // the latest that was known
	// longestRest is how long it may go without computing, even if it is delayed by a whole cycle to scatter it.
	longestRest time.Duration
	busy, last  site.Time // the latest sign of work, and the latest report
}

func (l *leader) takePulse(r *wire.Report) {
	p, known := l.pulses[r.Job]
	if r.At <= p.last || !known && (!r.Rhythm.Known || !placed(l.state.Job(r.Job))) {
		return
	}
	p.last = r.At
	// The mean draw of a job that computes only briefly is low too, but its trail shows the work.
	computed := r.Rhythm.Known && r.Trail != 0
	if !known || computed || r.Draw > p.quietUnder || r.Limit > 0 && float64(r.Draw) >= heldDown*float64(r.Limit) {
		p.busy = r.At
		if computed {
			p.busy = r.At.Add(-time.Duration(bits.TrailingZeros64(uint64(r.Trail))) * rhythm.TrailStep)
		}
		if m := &r.Rhythm; m.Known {
			p.cycle = m.Compute + m.Exchange
			p.quietUnder, p.patience = m.Rest+(m.High-m.Rest)/quietDivisor, hungAfter+hungCycles*(m.Compute+m.Exchange+m.Pause)
			if p.longestRest = m.Compute + 2*m.Exchange + restSlack; m.Every > 0 {
				p.longestRest += m.Pause
			}
		}
	}
	l.pulses[r.Job] = p
}

// stalled returns for how long a job has not computed, or 0 if its rhythm explains that.
func (p pulse) stalled() time.Duration {
	if quiet := p.last.Sub(p.busy); quiet > p.longestRest {
		return quiet
	}
	return 0
}

// hung returns for how long a job's rhythm has stopped at a low draw, or 0 if that is not long enough to matter.
func (p pulse) hung() time.Duration {
	if quiet := p.last.Sub(p.busy); quiet > p.patience {
		return quiet
	}
	return 0
}

func (l *leader) whyHung(job *state.Job, report *wire.Report) string {
	if quiet := l.pulses[job.ID].hung(); quiet > 0 {
		return fmt.Sprintf("possibly hung: its rhythm stopped %v ago, and it draws only %v an accelerator", quiet.Round(time.Second), report.Draw)
	}
	return ""
}

func (l *leader) whyStalled(job *state.Job, report *wire.Report) string {
	if quiet := l.pulses[job.ID].stalled(); quiet > 0 {
		return fmt.Sprintf("stalled: it has not computed for %v, and draws only %v an accelerator; it may be waiting for storage, a checkpoint or one of its nodes",
			quiet.Round(time.Second), report.Draw)
	}
	return ""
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
	// their grace period, and Hung have lost their rhythm at a low draw.
	Silent, Stopping, Hung int
	// Aside counts the nodes that are set aside.
	Aside int
	// Blocked is how long room has been kept for a job with no time limit to say when it will fit.
	Blocked time.Duration
}

func (l *leader) countStuck(now site.Time) {
	l.stuck = Stuck{Aside: l.admitter.Aside(), Blocked: l.admitter.Blocked(now)}
	silent := map[site.JobID]bool{}
	for _, node := range l.silentWithTasks(stuckAfter) {
		for _, task := range node.Assignment.Tasks {
			silent[task.Job] = true
		}
	}
	l.stuck.Silent = len(silent)
	for job := range l.state.Jobs(state.Stopping) {
		if now.Sub(job.Since()) >= job.GracePeriod()+stuckAfter {
			l.stuck.Stopping++
		}
	}
	for _, p := range l.pulses {
		if p.hung() > 0 {
			l.stuck.Hung++
		}
	}
}

// watch does the work that keeps bad and dead nodes from holding jobs up, every watchEvery.
func (l *leader) watch(now site.Time) {
	l.requeueSilent()
	l.watchFences()
	l.countStuck(now)
	if asides, returns := l.admitter.Asides(now); len(asides)+len(returns) > 0 {
		l.post(&state.Command{Asides: asides[:min(len(asides), maxBatch)], Returns: returns[:min(len(returns), maxBatch)]})
	}
}
