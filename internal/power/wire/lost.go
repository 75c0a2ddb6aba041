package wire

import "time"

// Lost is how much longer a task has taken than it would have with no limit, as its node estimates.
type Lost struct {
	// Leased and Unleased are what its limits cost while the node had a lease, and while it had none.
	Leased   time.Duration `wire:"1"`
	Unleased time.Duration `wire:"2"`
	// Offsets is the delay that it was given on purpose, to keep it out of step with others.
	Offsets time.Duration `wire:"3"`
}

// Total adds up the causes.
func (l Lost) Total() time.Duration { return l.Leased + l.Unleased + l.Offsets }

// Plus adds two counts.
func (l Lost) Plus(more Lost) Lost {
	return Lost{l.Leased + more.Leased, l.Unleased + more.Unleased, l.Offsets + more.Offsets}
}

// Since returns by how much each cause has grown from an earlier count.
func (l Lost) Since(earlier Lost) Lost {
	return Lost{max(l.Leased-earlier.Leased, 0), max(l.Unleased-earlier.Unleased, 0), max(l.Offsets-earlier.Offsets, 0)}
}
