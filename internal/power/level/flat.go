package level

// While few jobs have shown a swing, the budget for starts takes each to swing from floor to peak. That cannot be so of jobs
// that go on drawing all that their limits allow, since their exchanges are above those limits. Each start would still lift
// them by that budget, and they would show how gently they swing only after the rise. So once most jobs have lain flat
// for a while, all are taken to swing by a part of the way from their limits to their peaks.

const (
	// A job lies flat if it has shown no swing, and rests at over flatFrom of a limit that is under flatFrom of its peak.
	flatFrom = 0.9
	// After flatForS, most jobs would have had an exchange.
	flatForS = 15
	// flatSwing is that part of the way.
	flatSwing = 1.0 / 3
)

// flat has the sums of the jobs that lie flat, as in fleet.
type flat struct{ squares, spans float64 }

func (f *flat) add(b *bid) {
	limit, peak := float64(b.limit), float64(b.hw.Peak)
	if b.Swing > 0 || float64(b.RestDraw) < flatFrom*limit || limit > flatFrom*peak {
		return
	}
	size, span, swing := float64(b.Accelerators*b.Size), peak-float64(b.hw.Floor), flatSwing*(peak-limit)
	f.squares += size * swing * swing
	f.spans += size * span * span
}

// flatWatch follows for how many seconds most jobs have lain flat, and keeps fleet.assumed.
type flatWatch struct{ seconds, part float64 }

// follow returns fleet.assumed. A start disturbs the limits for a moment, so that outlasts the evidence by as long as it took to gather.
func (w *flatWatch) follow(f *fleet, elapsed float64) float64 {
	if f.flat.spans <= f.spans/2 {
		w.seconds -= elapsed
		if w.seconds <= 0 {
			*w = flatWatch{}
		}
		return w.part
	}
	w.seconds = min(w.seconds+elapsed, flatForS)
	if w.seconds == flatForS {
		w.part = max(f.flat.squares/f.flat.spans, faintestSwing*faintestSwing)
	}
	return w.part
}
