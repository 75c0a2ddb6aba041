package scatter

import (
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/rhythm"
)

const (
	// mostCycles is the longest pattern of pauses that is scattered as one
	// rhythm. Rarer pauses are a rhythm of their own, beside the cycle's.
	mostCycles = 8
	// mostWatched is for how many times its length a lone pause is kept in view.
	mostWatched = 48

	// A job's credit bounds what a planner that is misled, or not obeyed, can
	// cost it. It is at most mostCredit cycles, and is earned at creditRate of the time.
	mostCredit = 3.0
	creditRate = 0.02
	// overrun is what a delay is charged at, since a job can lose more time than it was ordered to.
	overrun = 1.3

	// briskMemory is the seconds over which a job that has slowed changes cohort.
	briskMemory = 120
	keptCycles  = 10
)

// job is what the planner knows of one running job.
type job struct {
	id       site.JobID
	feeder   site.FeederID // of its first node
	size     float64
	model    rhythm.Model
	reported site.Time // when model was made; 0 if never
	first    site.Time // of its first report
	// blindness is the share of its latest reports that had no rhythm.
	blindness float64
	// resumed is when its last long pause ended, as first reported: later delays move model.Start.
	// It is 0 if none is reported. step is how many cycles have passed since, as last reported.
	resumed site.Time
	step    int
	// stalled says that this pause was a stall, and so that model leaves out the pattern which the node sees in it.
	stalled bool
	// predicted reports that its first node sets its limit ahead of its edges.
	predicted bool
	// watched reports that it is measured, and given no order.
	watched bool

	// brisk is the cycle at the best speed of late. A lock, or a squeeze, slows
	// twins unequally for a while, and by this they still find each other.
	// It is kept as it is for some cycles after a lock has been taken in hand.
	brisk     float64
	keptUntil site.Time

	offset rhythm.Offset // the latest ordered
	flying bool          // model does not reflect it yet
	booked booking       // a delay that waits for its turn to be ordered
	cures  float64       // the ripple that these are for
	// deferred is when its feeder last made it wait for its turn to serve a delay.
	deferred site.Time

	spent   float64   // seconds of credit, as of spentAt
	spentAt site.Time // zero if none ever was
	alarms  [2]alarm  // of its cycle's cohort, and of its rare pauses'
	// inherited reports that spent was worked out from an earlier leader's orders, before the job's cycle was known.
	inherited bool
}

// alarm is when a cohort was first found wanting, and its ripple then. The zero alarm is none.
type alarm struct {
	at     site.Time
	ripple float64
}

// booking is a planned delay. The zero booking is none.
type booking struct {
	delay time.Duration
	due   site.Time
	// excess is how far its cohort computes above its mean, in watts. It is 0 if the delay does not wait for the pace.
	excess float64
	abrupt bool // it does not wait for a start of compute
	blind  bool // it was planned without the job's rhythm
}

func (j *job) cycle() time.Duration { return j.model.Compute + j.model.Exchange }

func (j *job) swing() float64 { return j.size * float64(j.model.High-j.model.Low) }

// pace takes the cycle of a new model, which comes so long after the last.
func (j *job) pace(elapsed time.Duration) {
	cycle := j.cycle().Seconds()
	if j.reported < j.keptUntil {
		return
	}
	if j.brisk == 0 || cycle < j.brisk || cycle > 2*j.brisk {
		j.brisk = cycle
	}
	j.brisk += (cycle - j.brisk) * min(elapsed.Seconds()/briskMemory, 1)
}

// owed returns the seconds of credit that the job has spent and not yet earned again.
func (j *job) owed(now site.Time) float64 {
	return max(j.spent-creditRate*max(now.Sub(j.spentAt).Seconds(), 0), 0)
}

// credit returns the delay that the job can still be given, in its cycles.
func (j *job) credit(now site.Time) float64 { return mostCredit - j.owed(now)/j.cycle().Seconds() }

func (j *job) spend(now site.Time, cycles float64) {
	j.spent, j.spentAt = j.owed(now)+cycles*j.cycle().Seconds(), now
}

// afford shortens the wave's delay to its job's credit. It takes whole cycles off, so that
// the job keeps its place in the cycle and gives up only some of the distance between pauses.
func (w *wave) afford(now site.Time, period float64) {
	cycles, credit := w.delay*period/w.cycle, w.job.credit(now)
	switch {
	case cycles <= credit:
	case credit >= 1:
		w.delay = math.Mod(cycles, math.Floor(credit)) * w.cycle / period
	default:
		w.delay = 0
	}
}

// overdue reports whether an order should long have shown in a report made at
// at, even where the floor is too high to slow a job much: it was lost.
func (j *job) overdue(at site.Time) bool {
	o := &j.offset
	return at > max(o.From, j.deferred).Add(5*o.Delay+3*j.cycle()+j.model.Pause+2*time.Second)
}

// startAfter predicts the first start of compute after t.
func (j *job) startAfter(t site.Time) site.Time {
	m, cycle := &j.model, j.cycle()
	if m.Every == 0 {
		return m.Start.Add(max(t.Sub(m.Start), 0).Truncate(cycle) + cycle)
	}
	long := time.Duration(m.Every)*cycle + m.Pause
	first := m.Start.Add(-time.Duration(m.Step) * cycle)
	first = first.Add(max(t.Sub(first), 0).Truncate(long))
	if next := t.Sub(first).Truncate(cycle) + cycle; next < long-m.Pause {
		return first.Add(next)
	}
	return first.Add(long)
}

// wave is one periodic part of a job's draw: so many pulses, and then quiet
// until the period is over. Times are in seconds.
type wave struct {
	job    *job
	swing  float64
	period float64
	age    float64 // since a period began

	pulses       int
	cycle, pulse float64 // from one pulse to the next, and the length of each
	rare         bool    // the wave is that of rare pauses

	cell  int     // its kind and period, for grouping
	phase float64 // the part of a period since one began, set by its cohort
	delay float64 // the part of a period that a plan would have it fall back
}

// appendWaves appends the job's waves as of now.
func (j *job) appendWaves(waves []wave, now site.Time) []wave {
	m := &j.model
	cycle, pause := j.cycle().Seconds(), m.Pause.Seconds()
	w := wave{job: j, swing: j.swing(), period: cycle, age: now.Sub(m.Start).Seconds(), pulses: 1, cycle: cycle, pulse: m.Compute.Seconds()}
	long, longAge := float64(m.Every)*cycle+pause, w.age+float64(m.Step)*cycle
	switch {
	case m.Every > mostCycles:
		// From its last compute phase on, the job's phase is what the pause will leave.
		w.age -= pause * math.Floor((longAge+pause+cycle)/long)
		w.swing = j.size * float64(m.High-m.Rest)
		waves = append(waves, j.pauses(long, longAge))
	case m.Watched > 0:
		// Until a second pause tells the period, the time watched stands in for it.
		w.swing = j.size * float64(m.High-m.Rest)
		if watched := min(m.Watched.Seconds(), mostWatched*pause); watched > longAge {
			waves = append(waves, j.pauses(watched, longAge))
		}
	case m.Every > 0:
		w.period, w.age, w.pulses = long, longAge, m.Every
	}
	if w.swing <= 0 {
		return waves
	}
	return append(waves, w)
}

// pauses returns the wave of the job's rare pauses, the last of which ended age ago.
func (j *job) pauses(period, age float64) wave {
	m := &j.model
	mean := float64(m.Rest) + float64(m.High-m.Rest)*m.Compute.Seconds()/j.cycle().Seconds()
	return wave{
		job: j, swing: j.size * (mean - float64(m.Low)), period: period, age: age,
		pulses: 1, cycle: period, pulse: period - m.Pause.Seconds(), rare: true,
	}
}

// guessed reports whether the wave is of rare pauses whose period is not known.
func (w *wave) guessed() bool { return w.rare && w.job.model.Every == 0 }

func (w *wave) duty() float64 { return float64(w.pulses) * w.pulse / w.period }

// lull is the length of the quiet that ends the period.
func (w *wave) lull() float64 { return w.period - float64(w.pulses-1)*w.cycle - w.pulse }

// unreported is the longest that a jump in the wave's phase goes unreported.
func (w *wave) unreported() time.Duration {
	m := &w.job.model
	switch {
	case w.pulses > 1:
		return seconds(w.period)
	case m.Compute > rhythm.LongCompute:
		return max(m.Compute, m.Exchange) * 11 / 10
	}
	return w.job.cycle() * 11 / 10
}

func (w *wave) alarm() *alarm {
	if w.rare {
		return &w.job.alarms[1]
	}
	return &w.job.alarms[0]
}

// plausible reports whether a model, which a node may have got wrong in any
// way, is fit to compute with.
func plausible(m *rhythm.Model, at site.Time) bool {
	const longest = time.Hour
	return m.Compute >= 10*time.Millisecond && m.Compute < longest && m.Exchange > 0 && m.Exchange < longest &&
		m.Pause >= 0 && m.Pause < longest && m.Every >= 0 && m.Every < 100_000 &&
		m.Step >= 0 && (m.Step < m.Every || m.Every == 0) && (m.Watched == 0 || m.Every == 0 && m.Pause > 0) && m.Start > at.Add(-2*longest) && m.Start < at.Add(longest) &&
		m.Low >= 0 && m.Low <= m.Rest && m.Rest <= m.High && m.Low < m.High
}
