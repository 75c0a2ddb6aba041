package level

// dips watches for falls through the bottom of the band on a feeder that has no ballast to fill them. Nothing can
// prevent the first, and the band lets the jobs resume after it. If they recur, limits alone can still keep
// the budget: the band remembers how deep they go, and holds the jobs' compute down to within its width of that.
type dips struct {
	// since is the seconds since the draw was last that low, or 0 if it never was.
	since float64
	// recurFor is for how many more seconds they are expected to recur.
	recurFor float64
}

// watch takes the draw, and how low it must be for a dip.
func (d *dips) watch(r *round, draw, deep float64) {
	if d.recurFor -= r.elapsed; d.since > 0 {
		d.since += r.elapsed
	}
	unfilled := !r.Ballast || r.draw.burnable < r.draw.all/2
	if !unfilled || draw >= deep || r.returning() || r.draw.delayed > r.width/2 {
		return
	}
	// Quicker dips are those of a lock that scattering breaks sooner than the draw could rise again.
	if d.since > quickestDipsS && d.since < slowestDipsS {
		d.recurFor = slowestDipsS
	}
	d.since = r.elapsed
}

func (d *dips) recur() bool { return d.recurFor > 0 }
