package site

import "time"

// Slowdown is how much longer a job has run than it would have with no limit, by cause.
type Slowdown struct {
	// Caps is what it gave up to keep the site or a part of it under a cap.
	Caps time.Duration `cbor:"1,keyasint,omitempty"`
	// Swing is what it gave up to keep the site's draw steady, and Offsets to keep out of step with other jobs.
	Swing   time.Duration `cbor:"2,keyasint,omitempty"`
	Offsets time.Duration `cbor:"3,keyasint,omitempty"`
	// Outages is what it lost while a node had no lease.
	Outages time.Duration `cbor:"4,keyasint,omitempty"`
	// Other is what it lost while nothing held its feeder down, as before its draw had been learnt.
	Other time.Duration `cbor:"5,keyasint,omitempty"`
	// Doubt is the standard deviation of the total, which is an estimate. It is 0 if that is not known.
	Doubt time.Duration `cbor:"1300,keyasint,omitempty" since:"5"`
}

// Total adds up the causes.
func (s Slowdown) Total() time.Duration { return s.Caps + s.Swing + s.Offsets + s.Outages + s.Other }

// Plus adds two slowdowns.
func (s Slowdown) Plus(more Slowdown) Slowdown {
	return Slowdown{s.Caps + more.Caps, s.Swing + more.Swing, s.Offsets + more.Offsets, s.Outages + more.Outages, s.Other + more.Other, s.Doubt + more.Doubt}
}

// rangeDeviations is how many standard deviations to each side a loss's range takes in.
// In simulation, three held the truth for 97% of jobs and two for 88%: see journal/what-the-cap-cost.md.
const rangeDeviations = 3

// Range returns the least and the most that the job is likely to have lost in all.
func (s Slowdown) Range() (least, most time.Duration) {
	return max(s.Total()-rangeDeviations*s.Doubt, 0), s.Total() + rangeDeviations*s.Doubt
}
