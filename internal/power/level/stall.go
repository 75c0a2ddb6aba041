package level

import "math"

// A stall is many jobs failing to start, as when shared storage hangs or a sweep takes a
// checkpoint. Those that were computing go on ending, so the draw falls at Σ swing ÷ period.
// Some jobs are always paused by chance, and a stallWatch tells the two apart.
type stallWatch struct {
	usual, spread float64 // the mean of drawing.paused, and its mean deviation

	// paused is the swing of the jobs that are paused beyond the usual, in watts.
	paused float64
	// alarm goes from 0 to 1 as the missing draw passes what chance explains, and fades slowly.
	alarm float64
	// bunched is the part of the jobs' swing that has lately been in step beyond chance, as after a stall.
	bunched float64
	// stuck is the part that has been paused ever since a stall began, beyond the part that was usual before.
	// A long stall comes to pass for the usual, and its jobs still resume together.
	stuck, before float64
	// wasStuck is the highest of that part in the last few seconds.
	wasStuck float64
}

// resuming returns the swing of the paused jobs that may all resume at once.
func (w *stallWatch) resuming(d *drawing) float64 {
	return min(max(2*w.paused, w.stuck*d.all, w.alarm*d.paused, math.Sqrt(d.pausedSquares)), d.paused)
}

// lasts reports whether many jobs are stalled. The alarm alone does not say: it goes by the budget, which a
// stall under a low cap hardly touches, and it fades as a long stall comes to pass for the usual.
func (w *stallWatch) lasts(d *drawing) bool {
	return w.alarm > troubled || max(d.part(w.paused), w.stuck) > stallPart
}

// watch takes the draw that is missing without any job's saying so, and the part of the swing that is about to end together.
func (w *stallWatch) watch(r *round, unexplained, ending float64) {
	off := r.draw.paused - w.usual
	excess := off - stallDeviations*w.spread
	memory := min(r.age/2, biasMemoryS)
	if !r.returning() { // a stall must not become the usual
		memory = mix(memory, 2*Window.Seconds(), w.alarm)
	}
	gain := weight(r.elapsed, memory)
	w.usual += min(off, r.chance()) * gain
	w.spread += (min(math.Abs(off), r.chance()/stallDeviations) - w.spread) * gain
	w.paused = max(excess, 0)
	w.alarm = clamp((w.paused+unexplained)/max(stallPart*r.width, stallAlone*r.many()*r.chanceDip(), 1), w.alarm*(1-weight(r.elapsed, alarmMemoryS)), 1)
	w.bunched = max(w.bunched*(1-weight(r.elapsed, bunchedMemoryS)), w.alarm*r.draw.part(w.paused), ending-r.draw.part(r.chance()))
	if w.stuck == 0 {
		w.before = r.draw.part(w.usual)
	}
	if beyond := max(r.draw.part(r.draw.paused)-w.before, 0); w.alarm == 1 && !r.returning() {
		w.stuck = beyond
	} else {
		w.stuck = min(w.stuck, beyond)
	}
	w.wasStuck = max(w.wasStuck*(1-weight(r.elapsed, alarmMemoryS)), w.stuck)
	if w.alarm < 0.01 {
		w.alarm = 0
	}
}
