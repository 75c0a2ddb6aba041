package wire

import (
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/level"
)

// Telemetry is what an allocator tells the leader of one feeder, ten times a
// second. It may be seconds old on arrival, so nothing is throttled on it.
type Telemetry struct {
	From   site.ControllerID
	Feeder site.FeederID
	At     site.Time

	Nodes   int        // nodes that this allocator is serving
	Draw    site.Watts // the sum of their measured draws
	Granted site.Watts // the sum of their grants, floors included
	Level   level.Summary

	// Reports and Meters are those that arrived since the last Telemetry.
	Reports []Report
	Meters  []Meter

	// Corridor is nil unless this allocator keeps the feeder's.
	Corridor *corridor.Status

	// Racks and Bindings come once a second, in as many datagrams as they take.
	Racks    []RackLoad
	Bindings []level.Binding
}

// Steering is the leader's slow advice to every allocator, once a second.
type Steering struct {
	Feeders []level.Steering // by feeder
	// Minute is for the next leader, so that it can give the swing of a whole minute. The oldest comes first.
	Minute []Second
	// Contract is nil until the cluster's format is 3.
	Contract *corridor.Contract
}

// Second sums up the leader's samples of the site in one second, or in less if nodes came or went.
type Second struct {
	At        site.Time
	Nodes     int
	Low, High site.Watts // of the draw
	// Peak is the running jobs', of which ballast would replace so much. CapsMoved is what steps of
	// caps add to the allowance, beside those in CapSteps.
	Peak, Replaced, CapsMoved site.Watts
	// These are as in level.Summary.
	Squares, Spans, StartSquares float64
	// Started says that a job did, and Returning that power was.
	Started, Returning bool
	// Joules is the energy drawn over the cap, less what has since been left unused. Only the latest Second has it.
	Joules int64
	// Undrawn is the part of Peak that is as in level.Summary, and Ended is what the jobs that ended had drawn.
	Undrawn, Ended site.Watts
	// Steepest is the greatest change of the draw within any second that ended in this one.
	Steepest site.Watts
	// Over is the most that was drawn over the cap, and Debt the most that Joules was, both as parts of the cap.
	Over, Debt float64
	// CapSteps leaves out those that the steps of later seconds cover.
	CapSteps []CapStep
	// Budget is the swing's, at its widest.
	Budget site.Watts
	// NodePeak is the most that any one node could draw.
	NodePeak site.Watts
	// Caps are those that the leader last saw, numbered as in CapStep, with 0 for none. Only the latest Second has them.
	Caps []site.Watts
	// ThreeU says that the operator had set no budget.
	ThreeU bool
	// Turnover is the change in level.Summary.Turnover.
	Turnover site.Watts
}

// CapStep is a change of one cap, up or down, as far as it holds jobs down.
type CapStep struct {
	Cap       int // 0 for the site's, or a feeder's id plus 1
	Low, High site.Watts
}
