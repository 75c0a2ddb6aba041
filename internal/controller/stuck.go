package controller

import (
	"fmt"
	"time"

	"splay/internal/site"
	"splay/internal/state"
	"splay/internal/wire"
)

const (
	// A job may be hung once it has drawn little for hungAfter, plus hungCycles of its longest cycle.
	hungAfter  = 5 * time.Minute
	hungCycles = 3
	// A job draws little if it is in the lowest 1/quietDivisor of the range that its rhythm had, and under
	// heldDown of its limit. Over that it may only be throttled.
	quietDivisor = 4
	heldDown     = 0.9
	// A job is stuck once a node of its has been silent, or it has outstayed its grace period, for this long.
	stuckAfter = time.Minute
)

// pulse follows a job that has shown a rhythm.
type pulse struct {
	quietUnder site.Watts
	patience   time.Duration
	busy, last site.Time // the latest report of work, and the latest of any kind
}

func (l *leader) takePulse(r *wire.Report) {
	p, known := l.pulses[r.Job]
	if r.At <= p.last || !known && (!r.Rhythm.Known || !placed(l.state.Job(r.Job))) {
		return
	}
	p.last = r.At
	if !known || r.Draw > p.quietUnder || r.Limit > 0 && float64(r.Draw) >= heldDown*float64(r.Limit) {
		p.busy = r.At
		if m := &r.Rhythm; m.Known {
			p.quietUnder, p.patience = m.Rest+(m.High-m.Rest)/quietDivisor, hungAfter+hungCycles*(m.Compute+m.Exchange+m.Pause)
		}
	}
	l.pulses[r.Job] = p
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
	for _, node := range l.silentWithTasks() {
		for _, task := range node.Assignment.Tasks {
			if l.now.Sub(l.silence.since[node.ID]) >= stuckAfter {
				silent[task.Job] = true
			}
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
	l.countStuck(now)
	if asides, returns := l.admitter.Asides(now); len(asides)+len(returns) > 0 {
		l.post(&state.Command{Asides: asides[:min(len(asides), maxBatch)], Returns: returns[:min(len(returns), maxBatch)]})
	}
}
