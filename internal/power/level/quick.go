package level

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
)

// quickLevel returns the lowest level to which the band may take very quick jobs in this round. Their last cycles
// say nothing of the next in a stall, a start or a return of power. An operator's budget has no margin to wait in.
func (f *Feeder) quickLevel(r *round) float64 {
	b := &f.band
	steady := f.calm() > 0 && !f.stall.lasts(&r.draw) && !r.returning() && b.sinceStart > probeOverS
	peak := max(b.back(0).high, b.back(1).high)
	if !steady || r.Limit > 0 || r.draw.quickness() <= tooQuick || peak >= b.top {
		return lowest
	}
	return min(f.envelope.level, 1) - quickSink*r.elapsed
}
