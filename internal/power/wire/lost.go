package wire

import "time"

// Lost is how much longer a task has taken than it would have with no limit, as its node estimates.
type Lost struct {
	// Leased and Unleased are what its limits cost while the node had a lease, and while it had none.
	Leased   time.Duration `wire:"1"`
	Unleased time.Duration `wire:"2"`
	// Offsets is the delay that it was given on purpose, to keep it out of step with others.
	Offsets time.Duration `wire:"3"`
	// Doubt is the standard deviation of Leased, which is an estimate. It is 0 from an agent that does not know it.
	Doubt time.Duration `wire:"4"`
}

// Total adds up the causes.
func (l Lost) Total() time.Duration { return l.Leased + l.Unleased + l.Offsets }

// Plus adds two counts.
func (l Lost) Plus(more Lost) Lost {
	return Lost{l.Leased + more.Leased, l.Unleased + more.Unleased, l.Offsets + more.Offsets, l.Doubt + more.Doubt}
}

// Since returns by how much each cause has grown from an earlier count.
func (l Lost) Since(earlier Lost) Lost {
	return Lost{max(l.Leased-earlier.Leased, 0), max(l.Unleased-earlier.Unleased, 0), max(l.Offsets-earlier.Offsets, 0), max(l.Doubt-earlier.Doubt, 0)}
}
