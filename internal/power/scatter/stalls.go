package scatter

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/rhythm"
)

// To one node, two stalls of about one length look like a job's own checkpoints, and it reports a pause every
// so many cycles. Only the leader can tell them apart. A stall catches each job at its own time and releases all
// at once, whereas pauses of the jobs' own making end at least as far apart as they begin:
//
//	         a stall                    checkpoints
//	job 1    ███░░░░░░░░░░███           ███░░░░░░░░█████
//	job 2    █████░░░░░░░░███           █████░░░░░░░░███
//	job 3    ███████░░░░░░███           ███████░░░░░░░░█
//
// No delay can move a job out of the next stall, so stalls are neither scattered nor shown as a rhythm.

// leastStagger is the part of a cycle by which the beginnings of recurring pauses must differ for them to
// pass for stalls. Under that, jobs that are tightly in step could do so by the error of the measurement.
const leastStagger = 0.08

// notePause takes a job's next model, and notes when a long pause that is new in it ended.
func (j *job) notePause(next *rhythm.Model) {
	switch {
	case !next.Known: // what is known of the last pause stands
	case next.Pause == 0:
		j.resumed, j.stalled = 0, false
	case j.resumed == 0 || next.Step < j.step:
		// The second is for an older node, and is right only until the job is delayed.
		j.resumed, j.stalled = cmp.Or(next.Resumed, next.Start.Add(-time.Duration(next.Step)*(next.Compute+next.Exchange))), false
	}
	if next.Known {
		j.step = next.Step
	}
}

// dropPauses leaves only the ordinary cycle in the job's model.
func (j *job) dropPauses() { j.model.Every, j.model.Pause, j.model.Step, j.model.Watched = 0, 0, 0, 0 }

// dropStalls takes the pattern of pauses from the jobs of each cohort that has only stalled, and reports whether there was one.
func (p *Planner) dropStalls(cohorts []*cohort) (dropped bool) {
	for _, c := range cohorts {
		if c.waves[0].job.model.Every == 0 || !c.waves[0].rare && c.waves[0].pulses == 1 {
			continue
		}
		// A cohort is of the jobs that counted as many cycles between the two stalls, so it may hold only some that were
		// caught at nearly one instant. Its own times then show nothing, but it was released with all the others.
		if c.stalled() {
			p.released = max(p.released, c.resumed())
		} else if c.resumed().Sub(p.released).Abs().Seconds() > leastStagger*c.waves[0].job.cycle().Seconds() {
			continue
		}
		for _, w := range c.waves {
			w.job.stalled = true
			w.job.dropPauses()
		}
		dropped = true
	}
	return dropped
}

// stalled reports whether the last long pause of the cohort's jobs was a stall.
func (c *cohort) stalled() bool {
	var begins, ends []site.Time
	for _, w := range c.waves {
		begins, ends = append(begins, w.job.resumed.Add(-w.job.model.Pause)), append(ends, w.job.resumed)
	}
	stagger := interquartile(begins)
	if first := c.waves[0]; !first.guessed() && stagger.Seconds() < leastStagger*first.job.cycle().Seconds() {
		return false
	}
	return 2*interquartile(ends) < stagger
}

// resumed returns when the last long pause of the cohort's median job ended.
func (c *cohort) resumed() site.Time {
	var ends []site.Time
	for _, w := range c.waves {
		ends = append(ends, w.job.resumed)
	}
	slices.Sort(ends)
	return ends[len(ends)/2]
}

func interquartile(times []site.Time) time.Duration {
	slices.Sort(times)
	return times[len(times)*3/4].Sub(times[len(times)/4])
}
