package nodemeter

import (
	"math"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

const (
	// A meter is called late once it has given no datable answer for lateAfter windows, and frozen
	// once it has repeated itself for frozenAfter. It earns nothing from the first of either.
	lateAfter, frozenAfter = 4, 15
	// distrustFor is how long a meter earns nothing after an impossible reading.
	distrustFor = time.Minute
	// cardBias is the part by which the cards' sensors may be wrong together, beside their stated error,
	// and leastBase the part of its stated base that any running node draws. They only tell an impossible reading.
	cardBias, leastBase = 0.05, 0.1
	// memory is the time over which the rate of refunds and the unused base are averaged, if that is at least fewestWindows.
	memory        = 20 * time.Second
	fewestWindows = 8
	// baseMemory is the time over which Report.Base is averaged. It follows the base once fewestWindows have counted.
	baseMemory = 2 * time.Second
	// longestBreak is how many windows may be missing from a run. After more, a new run is cheaper.
	longestBreak = 4
)

// Audit compares one node's meter with what the node is charged.
type Audit struct {
	meter   device.Meter
	hw      *site.Hardware
	history history
	refunds refunds
	blind   mono.Time // as last told to Blind

	// last is the latest answer, and shown says when the meter can have begun to show its watts.
	last  device.MeterReading
	shown period
	fresh bool // those watts have yet to be counted
	slid  bool // they replaced others that never were
	// end is where in history the last window to be counted is taken to have ended, or 0.
	end  mono.Time
	took time.Duration // the poll that brought its reading

	// These are when the meter last answered in time, and when a reading last counted.
	answered, counted mono.Time
	fault             State // TooLow or TooHigh, until faultEnds
	faultEnds         mono.Time

	// unusedW and meanW are the means of the stated draw less the reading, and of the reading.
	unusedW, meanW float64
	// baseW is Report.Base, and readings is how many have gone into it since the meter was last late or wrong.
	baseW    float64
	readings int

	// highestW is the most that the cards have drawn in a window since the latest reading appeared.
	highestW float64
}

type period struct{ from, until mono.Time }

// New returns an Audit that has proved nothing.
func New(now mono.Time, meter device.Meter, hw *site.Hardware) *Audit {
	return &Audit{meter: meter, hw: hw, history: history{{at: now}}, refunds: refunds{since: now}, answered: now, counted: now}
}

// Next returns by when Look must be called again.
func (a *Audit) Next(now mono.Time) mono.Time { return now.Add(a.meter.PollEvery()) }

// Use takes what the node has used since the last call.
func (a *Audit) Use(now mono.Time, used Energy) {
	elapsed := now.Sub(a.history[len(a.history)-1].at)
	a.history.add(now, used, now.Add(-a.meter.Lag-(longestBreak+4)*a.meter.Every))
	kept := math.Exp(-elapsed.Seconds() / a.memoryS())
	a.refunds.age(elapsed, kept)
	state := a.state(now)
	if state != Sound {
		a.unusedW, a.meanW = kept*a.unusedW, kept*a.meanW
	}
	// An idle node may be too steady for its reading to change. That is still the base from which its next job rises.
	if state == Frozen && a.readings < fewestWindows {
		a.followBase(a.history.in(a.meter.Every, now))
	}
	if state != Sound && state != Frozen {
		a.readings = 0
	}
}

func (a *Audit) memoryS() float64 { return max(memory, fewestWindows*a.meter.Every).Seconds() }

// Blind says that the cards' draw was not known until now. No reading counts that their sensors could not have contradicted.
func (a *Audit) Blind(now mono.Time) { a.blind = now }

// Look reads the meter. It follows Use at the same instant. roomJ is what the bucket lacks to be full.
func (a *Audit) Look(now mono.Time, roomJ float64) {
	if r := a.meter.Latest(now); r.Answered > a.last.Answered {
		// If the answers are further apart than a window, one may have come and gone unseen.
		datable := r.Answered.Sub(a.last.Asked) <= a.meter.Every
		if datable {
			a.answered = now
		}
		if r.Watts != a.last.Watts {
			a.slid = a.slid || a.fresh
			a.shown, a.fresh = period{a.last.Asked, r.Answered}, datable
			a.highestW = 0
		}
		a.last = r
		a.vet(now, 0, 2*float64(a.hw.NodePeak()))
		a.vetRepeat(now)
	}
	// A meter whose window slides has a new reading at every poll. Only those that are a window apart count.
	if !a.fresh || a.endOf(a.last.Answered) < a.end.Add(a.meter.Every) {
		return
	}
	a.fresh, a.counted = false, now
	possible := period{a.shown.from.Add(-a.meter.Lag), a.shown.until.Add(a.sensorAge())}
	breakJ := a.place(possible)
	a.slid, a.took = false, a.last.Answered.Sub(a.last.Asked)
	if possible.from.Add(-a.meter.Every) < max(a.blind, a.history[0].at) {
		a.Forfeit(now)
		return
	}
	least, most := a.history.extremes(a.meter.Every, possible.from, possible.until, func(e Energy) float64 { return e.Stated })
	windowS, base := a.meter.Every.Seconds(), float64(a.hw.Base)
	a.vet(now, least/windowS-base, most/windowS-base)
	if now >= a.faultEnds {
		a.count(possible, breakJ, roomJ)
	}
}

// vetRepeat judges a reading that does not change. A frozen meter was right once, so this one is too high only if it has been so ever since it appeared.
func (a *Audit) vetRepeat(now mono.Time) {
	from := a.last.Asked.Add(-a.meter.Lag - a.meter.Every)
	if from.Add(-a.meter.Every) < max(a.blind, a.history[0].at) {
		return
	}
	_, most := a.history.extremes(a.meter.Every, from, now, func(e Energy) float64 { return e.Stated })
	a.highestW = max(a.highestW, most/a.meter.Every.Seconds()-float64(a.hw.Base))
	if a.repeats(now) {
		a.vet(now, 0, a.highestW)
	}
}

func (a *Audit) repeats(now mono.Time) bool {
	return now.Sub(a.counted) > frozenAfter*max(a.meter.Every, time.Second)
}

// readEvery is the longest between two readings of a card.
const readEvery = 100 * time.Millisecond

// sensorAge returns by how much the history can be behind the true draw.
func (a *Audit) sensorAge() time.Duration { return a.hw.SensorLag + a.hw.SensorAverage + readEvery }

// endOf returns where in the history a window most likely ended, if its reading appeared at an instant.
func (a *Audit) endOf(shown mono.Time) mono.Time {
	return shown.Add(min(a.hw.SensorLag+a.hw.SensorAverage/2-a.meter.Lag, 0))
}

// place moves end to the new reading's window, which ended within possible. It returns the most by which
// that can have raised the error of the run, which is 0 if the window follows straight on the last.
func (a *Audit) place(possible period) (breakJ float64) {
	every := a.meter.Every
	likely := a.endOf(a.shown.from.Add(a.shown.until.Sub(a.shown.from) / 2))
	missed := max(likely.Sub(a.end)-every, 0).Round(every)
	if missed > longestBreak*every {
		a.end = a.endOf(a.shown.from)
		return math.Inf(1)
	}
	if missed > 0 { // The windows that were missed may have been the costliest that they can have been.
		_, most := a.history.extremes(missed, possible.from.Add(-every), possible.until.Add(-every), func(e Energy) float64 { return e.Charged })
		breakJ = max(most-a.history.in(missed, a.end.Add(missed)).Charged, 0)
	}
	// The meter's clock is not this one, so its windows drift.
	next := a.end.Add(missed + every)
	a.end = min(max(next, a.endOf(a.shown.from)), a.shown.until)
	var unsure time.Duration
	if a.slid { // Such a window ends when it is asked for, which is known only to within the poll.
		a.end, unsure = likely, a.took+a.last.Answered.Sub(a.last.Asked)
	}
	return breakJ + (a.end.Sub(next).Abs()+unsure).Seconds()*a.rangeW()
}

// rangeW returns the most by which the charge can differ between two instants.
func (a *Audit) rangeW() float64 { return float64(a.hw.NodePeak() - a.hw.Base) }

// vet distrusts the meter unless its latest reading fits cards that read from leastW to mostW.
func (a *Audit) vet(now mono.Time, leastW, mostW float64) {
	wrong, base := cardBias+a.hw.SensorError, float64(a.hw.Base)
	switch watts := a.last.Watts; {
	case math.IsNaN(watts) || watts/(1-a.meter.Error) <= leastW/(1+wrong)+leastBase*base:
		a.fault = TooLow
	case (watts/(1+a.meter.Error)-base)*(1-wrong) > mostW:
		a.fault = TooHigh
	default:
		return
	}
	a.faultEnds = now.Add(distrustFor)
	a.Forfeit(now)
}

// margin is the part that is added to every reading beside the stated error. It outweighs the meter's rounding.
const margin = 0.002

// count enters a reading that has been placed and vetted.
func (a *Audit) count(possible period, breakJ, roomJ float64) {
	windowS, begin := a.meter.Every.Seconds(), a.end.Add(-a.meter.Every)
	used, weight := a.history.in(a.meter.Every, a.end), windowS/a.memoryS()
	a.unusedW += (used.Stated/windowS - a.last.Watts - a.unusedW) * weight
	a.meanW += (a.last.Watts - a.meanW) * weight
	a.followBase(used)
	if begin < a.refunds.since {
		return
	}
	overchargedJ := used.Charged - a.most(a.last.Watts)*windowS
	a.refunds.earnedW += overchargedJ / a.memoryS()
	a.refunds.withheldJ = possible.until.Sub(possible.from).Seconds() * a.rangeW()
	a.refunds.prove(-breakJ, roomJ)
	a.refunds.prove(overchargedJ, roomJ-a.history.deepestDebt(begin))
}

// followBase takes what the node used in the latest reading's window.
func (a *Audit) followBase(used Energy) {
	watts := a.last.Watts - used.Stated/a.meter.Every.Seconds() + float64(a.hw.Base)
	a.readings++
	weight := max(a.meter.Every.Seconds()/(a.meter.Every+baseMemory).Seconds(), 1/float64(a.readings))
	a.baseW += (watts - a.baseW) * weight
}

// most returns the highest true draw behind a reading.
func (a *Audit) most(watts float64) float64 { return watts * (1 + margin) / (1 - a.meter.Error) }

func (a *Audit) state(now mono.Time) State {
	switch {
	case now.Sub(a.answered) > lateAfter*max(a.meter.Every, time.Second):
		return Late
	case now < a.faultEnds:
		return a.fault
	case a.repeats(now):
		return Frozen
	case a.end == 0:
		return Starting
	}
	return Sound
}

// Report returns what the node says of its meter.
func (a *Audit) Report(now mono.Time) Report {
	unused := min(max(site.Watts(a.unusedW), 0), a.hw.Base)
	return Report{
		State: a.state(now), Unused: unused, Doubt: min(site.Watts(a.most(a.meanW)-a.meanW), unused),
		Base: site.Watts(a.baseW), Follows: a.readings >= fewestWindows,
	}
}
