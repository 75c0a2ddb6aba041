package level

import "time"

// QuickCycle is the cycle under which a job is quick: its rest can be over before a reading and a write have passed.
// A slower job's stand-in can be a tenth of a second out at little cost, and ordering it sooner would hold its watts for longer.
const QuickCycle = 1900 * time.Millisecond

// manyQuick reports whether enough of the swing is that of quick jobs for them to decide a stall's onset.
func (d *drawing) manyQuick() bool { return d.part(d.quick) > 0.2 }

// An offer cannot follow the edges of jobs whose cycles are hardly longer than an answer takes. A level that is lowered
// for one foreseen peak acts in the trough after it, sooner than ballast can, and it rises only slowly. That feeds itself:
//
//	0.0 s  the draw is from 400 to 430 kW under a top of 458. A peak is foreseen, and the level falls from 0.66 to 0.59
//	0.5 s  the next trough is at 361 kW. The top follows the lows, so it falls to 438, and the level to 0.54
//	1.5 s  the level is 0.44 and the draw 325 kW, though no peak ever came near the top
//
// So while the real peaks of such jobs stay under the top, the band lowers their level only slowly.

const (
	// tooQuick is the drawing.quickness from which that holds.
	tooQuick = 0.5
	// quickSink is how far the level may then fall in a second.
	quickSink = 0.03
	// slowestBunching is the least of the rates in bunchingLevel.
	slowestBunching = 0.25
)

// quickLevel returns the lowest level to which the band may take very quick jobs in this round. Their last cycles
// say nothing of the next in a stall, a start or a return of power. An operator's budget has no margin to wait in.
func (f *Feeder) quickLevel(r *round) float64 {
	b := &f.band
	steady := f.calm() > 0 && !f.stall.lasts(&r.draw) && !r.returning() && b.sinceStart > probeOverS
	peak := max(b.back(0).high, b.back(1).high)
	if !steady || r.Limit > 0 || r.draw.quickness() <= tooQuick || peak >= b.top {
		return f.bunchingLevel(r)
	}
	return min(f.envelope.level, 1) - quickSink*r.elapsed
}

// bunchingLevel returns the lowest level to which the band may go as a stall begins, where the jobs are quick enough to need stand-ins.
// The first alarm asks for a low level and a high fill at once, in case all resume together. On paper those cancel. But the
// lower limits act first, on every job that still computes and on every stand-in, just as the stall takes the draw down:
//
//	0.4 s  the alarm sounds, with a tenth of the swing paused and the draw at its mean. The level falls to 0.76
//	0.6 s  the limits act, and the draw is 2.1 U under its mean
//	0.8 s  the fill acts
//
// Jobs can resume together only as far as they have stopped. So while the draw is under the top, the level
// falls in a second by no more than the part of the swing that has stopped, or will have before an answer acts.
func (f *Feeder) bunchingLevel(r *round) float64 {
	onset := f.stall.alarm > 0 && f.stall.bunched < bunchedFrom && r.draw.manyQuick() && f.readiness.standIn > 0 && r.measured < f.band.top
	if !onset || r.Limit > 0 || r.returning() || f.band.sinceStart <= probeOverS {
		return lowest
	}
	rate := max(r.draw.part(r.draw.onset.fall+r.draw.paused), slowestBunching)
	return min(f.envelope.level, 1) - rate*r.elapsed
}
