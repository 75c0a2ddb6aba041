package level

// An outlook is the range in which the draw may lie until a later offer can act. The
// level L sets every job's limit, and the fill F sets its least draw to r + F × (c − r),
// with r and c as in drawing. So ballast only ever replaces a draw that is missing,
// and with Q = Σ n r and S = Σ n (c − r) the feeder draws
//
//	beside + Q(L) + S(L) × (F + (1 − F) × β)
//
// where β is the part of S that is computing. A higher fill narrows what β can do.
type outlook struct {
	quiet, swing, busy curve // Q, S and the expected β × S
	// beside is the draw of all else, and the forecast's bias.
	beside float64
	// β may be higher than expected by above, and lower by below.
	above, below float64
	// burst is by how much jobs that resume together may draw more than c, which is only their mean.
	burst float64
	// noise is by how much the draw may be higher than expected even if every job is expected to compute.
	noise float64
	// unburnt is by how much more the draw is under its forecast than if no job were computing, so it is ballast that is missing.
	unburnt float64
	// burnable is the highest fill, which is under 1 if some accelerators take no ballast.
	burnable float64
}

// An envelope is a level and a fill.
type envelope struct{ level, fill float64 }

// draw returns the feeder's draw in an envelope, if β is higher than expected by off.
func (o *outlook) draw(e envelope, off float64) float64 {
	swing := o.swing.watts(e.level)
	busy := clamp(o.busy.watts(e.level)+off*swing, 0, swing)
	return o.beside + o.quiet.watts(e.level) + mix(busy, swing, e.fill)
}

// fillFor returns the lowest fill with which the draw cannot fall under bottom.
func (o *outlook) fillFor(level, bottom float64) float64 {
	low := o.draw(envelope{level, 0}, -o.below)
	bottom += o.unburnt
	if low >= bottom {
		return 0
	}
	return min((bottom-low)/max(o.draw(envelope{level, 1}, 0)-low, 1), o.burnable)
}

// fillable returns the level under which no fill can hold the draw up to bottom. Jobs that all
// start together at that level take the draw no higher than bottom, so it is safe to rise to at once.
func (o *outlook) fillable(bottom float64) float64 {
	if o.burnable == 0 {
		return lowest
	}
	return highestWithin(bottom, func(level float64) float64 { return o.draw(envelope{level, 1}, 0) })
}

// levelFor returns the highest level at which the draw cannot pass the window's
// top, with the fill that its bottom needs there, and at least the given one.
func (o *outlook) levelFor(w window, leastFill float64) float64 {
	return highestWithin(w.top-o.burst, func(level float64) float64 {
		e := envelope{level, max(o.fillFor(level, w.bottom), leastFill)}
		return max(o.draw(e, o.above), o.draw(e, 0)+(1-e.fill)*o.noise)
	})
}
