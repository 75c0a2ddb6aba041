package agent

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/sense"
)

// Shown is what a task has shown of its swing, on one accelerator. It goes from each agent to the next, since
// a job that is stalled shows a new agent only one level. That would pass for all that the job ever draws, so
// nothing would be burnt in its place, and no room would be kept for it to resume.
type Shown struct {
	Job                  site.JobID
	Attempt              uint32
	Highest, Rest, Swing site.Watts
	// Duty is the share of its time that it spent computing, when its rhythm was last known. It is 0 if that never was.
	Duty float64
	// Most is its highest reading. A job that has shown no Rest has nothing else to recall.
	Most float64
	Work Work
	// Watched is when an agent first read it. A set-up that was timed from a later agent's start would seem
	// short, and the next attempt would be ended as hung for taking just as long.
	Watched mono.Time
}

// Shown returns what the running tasks have shown, for the next agent's Config.
func (a *Agent) Shown() (shown []Shown) {
	if a.running == 0 {
		return a.shown
	}
	for i := range a.tasks {
		if t := &a.tasks[i]; (t.rest > 0 || t.most > 0) && !t.ended {
			shown = append(shown, Shown{t.Job, t.Attempt, t.highest, t.rest, a.demand.Claims[i].Swing, t.duty, t.most, t.lull.known(), t.lull.first})
		}
	}
	return shown
}

// recall gives a new task what it showed the last agent.
func (a *Agent) recall(now mono.Time, t *task, claim *level.Claim) {
	if i := slices.IndexFunc(a.shown, func(s Shown) bool { return s.Job == t.Job && s.Attempt == t.Attempt }); i >= 0 {
		s := &a.shown[i]
		t.most = s.Most
		t.lull.recall(s.Work)
		t.lull.first = s.Watched
		if s.Rest == 0 {
			return
		}
		t.highest, t.rest, claim.Swing, t.duty = s.Highest, s.Rest, s.Swing, s.Duty
		t.recalled, t.dormant = s.Duty > 0, now
	}
}

const (
	// dormantGap is the time between the readings of a dormant task.
	dormantGap = 20 * time.Millisecond
	// restShows is how long a new agent may take to give a task a limit under which its rest can be told from its work.
	restShows = 5 * time.Second
)

// doubts reports whether a sample would teach a young rhythm a deeper rest than the last agent knew. A reading can show a
// low limit for a moment longer than is thought. In a short record, one such moment outweighs all of a gentle job's exchanges.
func (t *task) doubts(now mono.Time, sample sense.Sample, hw *site.Hardware) bool {
	return now < t.trustsRest && sense.Distinct(sample.Watts, hw) < float64(min(t.rest, max(t.limit, t.higher)))
}

// wakes reports whether a sample ends a task's dormancy. Until then its rhythm is told nothing, since that would learn the rest for the job's need.
func (t *task) wakes(now mono.Time, sample sense.Sample, hw *site.Hardware) bool {
	// A gentle job's work is not distinct from its rest. But ballast sets no throttle flag, and draws no more than its least draw.
	halfway := float64(t.rest+t.highest) / 2
	gentle := sample.Watts > max(halfway, sample.Least)*(1+2*hw.SensorNoise) || sample.Throttled && sample.Watts > halfway
	return gentle || sample.Watts > sense.Distinct(max(float64(t.rest), sample.Least), hw) || !t.resting && now.Sub(t.dormant) > restShows
}
