package wire

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/level"
)

// Telemetry is what an allocator tells the leader of one feeder, ten times a
// second. It may be seconds old on arrival, so nothing is throttled on it.
type Telemetry struct {
	From   site.ControllerID `wire:"1"`
	Feeder site.FeederID     `wire:"2"`
	At     site.Time         `wire:"3"`

	Nodes   int           `wire:"4"` // nodes that this allocator is serving
	Draw    site.Watts    `wire:"5"` // the sum of their measured draws
	Granted site.Watts    `wire:"6"` // the sum of their grants, floors included
	Level   level.Summary `wire:"7"`

	// Reports and Meters are those that arrived since the last Telemetry.
	Reports []Report `wire:"8"`
	Meters  []Meter  `wire:"9"`
	// Lapsed are nodes that say that their leases have just lapsed. Each is named a few times for one lapse.
	Lapsed []site.NodeID `wire:"350"`

	// Corridor is nil unless this allocator keeps the feeder's.
	Corridor *corridor.Status `wire:"10"`

	// Racks and Bindings come once a second, in as many datagrams as they take.
	Racks    []RackLoad      `wire:"11"`
	Bindings []level.Binding `wire:"12"`
	// Surveyed has the times of the Racks' samples.
	Surveyed []site.Time `wire:"420"`

	// Correction is what has been added to Draw to bring it within the corridor, or up to date with a cut.
	Correction site.Watts `wire:"421"`
	Unread     Unread     `wire:"422"`
	// DrawAge is how long before At the nodes drew Draw less the Correction. It is 0 unless they stand.
	DrawAge time.Duration `wire:"423"`
}

// Unread is the part of a sum of draws that no sensor gave, as in [Request.Unread].
type Unread struct {
	Nodes   int        `wire:"1"` // that have such accelerators
	Assumed site.Watts `wire:"2"` // what the sum counts for those
	Peak    site.Watts `wire:"3"` // the most that they can draw
}

// Plus returns the sum of two.
func (u Unread) Plus(other Unread) Unread {
	return Unread{u.Nodes + other.Nodes, u.Assumed + other.Assumed, u.Peak + other.Peak}
}

// Steering is the leader's slow advice to every allocator, once a second.
type Steering struct {
	Feeders []level.Steering `wire:"1"` // by feeder
	// Minute is for the next leader, so that it can give the swing of a whole minute. The oldest comes first.
	Minute []Second `wire:"2"`
	// Contract is nil until the cluster's format is 3.
	Contract *corridor.Contract `wire:"3"`
}

// Second sums up the leader's samples of the site in one second, or in less if nodes came or went.
type Second struct {
	At    site.Time  `wire:"1"`
	Nodes int        `wire:"2"`
	Low   site.Watts `wire:"3"`
	High  site.Watts `wire:"4"` // of the draw
	// Peak is the running jobs', of which ballast would replace so much. CapsMoved is what steps of
	// caps add to the allowance, beside those in CapSteps.
	Peak      site.Watts `wire:"5"`
	Replaced  site.Watts `wire:"6"`
	CapsMoved site.Watts `wire:"7"`
	// These are as in level.Summary.
	Squares      float64 `wire:"8"`
	Spans        float64 `wire:"9"`
	StartSquares float64 `wire:"10"`
	// Started says that a job did, and Returning that power was.
	Started   bool `wire:"11"`
	Returning bool `wire:"12"`
	// Joules is the energy drawn over the cap, less what has since been left unused. Only the latest Second has it.
	Joules int64 `wire:"13"`
	// Undrawn is the part of Peak that is as in level.Summary, and Ended is what the jobs that ended had drawn.
	Undrawn site.Watts `wire:"14"`
	Ended   site.Watts `wire:"15"`
	// Steepest is the greatest change of the draw within any second that ended in this one.
	Steepest site.Watts `wire:"16"`
	// Over is the most that was drawn over the cap, and Debt the most that Joules was, both as parts of the cap.
	Over float64 `wire:"17"`
	Debt float64 `wire:"18"`
	// CapSteps leaves out those that the steps of later seconds cover.
	CapSteps []CapStep `wire:"19"`
	// Budget is the swing's, at its widest.
	Budget site.Watts `wire:"20"`
	// NodePeak is the most that any one node could draw.
	NodePeak site.Watts `wire:"21"`
	// Caps are those that the leader last saw, numbered as in CapStep, with 0 for none. Only the latest Second has them.
	Caps []site.Watts `wire:"22"`
	// ThreeU says that the operator had set no budget.
	ThreeU bool `wire:"23"`
	// Turnover is the change in level.Summary.Turnover.
	Turnover site.Watts `wire:"24"`
}

// CapStep is a change of one cap, up or down, as far as it holds jobs down.
type CapStep struct {
	Cap  int        `wire:"1"` // 0 for the site's, or a feeder's id plus 1
	Low  site.Watts `wire:"2"`
	High site.Watts `wire:"3"`
}
