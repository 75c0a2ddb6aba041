package agent

import (
	"cmp"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/sense"
)

// Where a least draw is near the limit, all of a reading may be taken for ballast, and the job is hidden. Only the throttle flags then
// tell a job that is held back from one that rests. Without flags its limit would sink to the floor, and it would stay hidden there.
// So such a job keeps the need that it was last seen to have. One that had stopped would then burn for ever, so each is shown in its turn:
// its least draws come down just far enough, for just long enough that the old need is forgotten.

const (
	// A job is hidden once it has not been seen to use its limit for hiddenAfter. A high least draw hides most jobs in each of their rests.
	hiddenAfter = (appetiteSteps - 2) * appetiteStep
	showEvery   = 5 * time.Minute
	showFor     = (appetiteSteps + 2) * appetiteStep
	// A node's flags work if they have marked flagsSeen readings at a limit, and one in flagsRarest of all those.
	flagsSeen, flagsRarest = 10, 10
)

// flagRecord counts a node's readings at a limit, and those of them that were flagged.
type flagRecord struct {
	readings, flagged int
	work              bool
}

func (f *flagRecord) note(throttled bool) {
	f.readings++
	if throttled {
		f.flagged++
	}
	f.work = f.work || f.flagged >= max(flagsSeen, f.readings/flagsRarest)
}

// missing reports whether flags that worked would have shown that by now.
func (f *flagRecord) missing() bool { return !f.work && f.readings >= flagsSeen*flagsRarest }

// remembered returns the need of a hidden job. One that has been so from its first reading is taken to be held back.
func (ap *appetite) remembered(limit site.Watts) (need site.Watts) {
	for _, step := range ap.steps {
		need = max(need, step.Most)
	}
	return cmp.Or(need, site.Watts(triedWith*float64(limit)))
}

// shows returns [corridor.Use.Shows]. A gang's nodes take their turn together, by the site's clock, and other jobs' turns are spread evenly.
func (t *task) shows(now mono.Time, at site.Time, hw *site.Hardware) site.Watts {
	const stride = showEvery * 618 / 1000
	turn := (at.Sub(0) + time.Duration(t.Job%1000)*stride) % showEvery
	if t.appetite.hidden <= t.appetite.shown || turn >= showFor || now.Sub(t.appetite.hidden) > showEvery {
		return 0
	}
	return site.Watts(heldBack * heldBack * float64(t.limit) / sense.Distinct(1, hw))
}
