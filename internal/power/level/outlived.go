package level

import "splay/internal/base/site"

// outlivedUnder is the part of the feeder's recent U under which the jobs that are left count as having outlived the others.
const outlivedUnder = 0.25

// forgetEnded scales down what the feeder has learnt in watts, once the jobs that it was learnt of have ended. A small part of
// their forecast's error, or of their fall, can be many times the budget that is left, and would take the other jobs to their floors.
func (l *loops) forgetEnded(r *round) {
	unit := site.Unit(r.squares)
	l.recentUnit = max(mix(l.recentUnit, unit, weight(r.elapsed, drainS)), unit)
	if unit >= outlivedUnder*l.recentUnit || r.Limit > 0 || r.unleased > 0 || r.running >= l.band.running {
		return
	}
	kept := unit / l.recentUnit
	l.recentUnit = unit
	l.observer.bias *= kept
	for i := range l.observer.skew {
		l.observer.skew[i] *= kept
	}
	l.anchor.missed *= kept
	l.wobble = wobble{reach: kept * l.wobble.reach, settled: kept * l.wobble.settled}
}
