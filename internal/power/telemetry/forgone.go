package telemetry

// Forgone returns how much more work the running jobs would do under a modest rating, and
// if nothing held their limits down for the swing's sake. Both are parts of the work that they do now.
func (p *Picture) Forgone() (rating, swing float64) {
	var work float64
	for i := range p.Feeders {
		f := p.Feeders[i].forgone
		work, rating, swing = work+float64(f.Work), rating+float64(f.Rating), swing+float64(f.Swing)
	}
	if work == 0 {
		return 0, 0
	}
	return rating / work, swing / work
}
