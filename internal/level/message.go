// Package level decides who gets a feeder's watts: one level for all who
// compute. It only proposes; package lease alone keeps the sum under the cap.
//
// A level is a power limit as a part of the accelerator's peak. The level
// offered is the lower of two: the highest that the feeder's watts cover, and
// the highest that keeps its expected draw under a slowly moving line.
package level

import (
	"time"

	"splay/internal/site"
)

// Demand is what a node could use, now and in the next moments.
type Demand struct {
	Claims []Claim // one for each task
	// Falling is held for limits that are on their way down, and Excess for
	// accelerators that disobey theirs. The claims can use neither.
	Falling, Excess site.Watts
	// Lead is the time from an offer's leaving the allocator to its taking effect.
	Lead time.Duration
	// Leased is how long the node has had a lease without a break; 0 if it has none.
	Leased time.Duration
	// Line is that of the node's latest offer, or 0 after a lapse. It is how an
	// allocator that takes over learns where the line stood.
	Line float32
	// Level, Wide and Rest are that offer's too. They stand until the new
	// allocator has heard from the other nodes.
	Level, Wide, Rest float32
}

// Offer tells a node how to split its grant among its jobs.
type Offer struct {
	// Level is for those who compute. Rest, never higher, is for the others:
	// when watts are plentiful they keep them, and a wrong prediction is free.
	Level, Rest float32
	// Wide replaces Level for jobs whose summed peak is over WideFrom, if that is not 0.
	Wide     float32
	WideFrom site.Watts
	// Line is the feeder's line, as mean draw over the running accelerators' peak.
	Line float32
	// Steepest is the most by which a whole job should change its limits at once;
	// 0 if any amount will do.
	Steepest site.Watts
	// Free is as in Steering.
	Free bool
}

// Books is what the ledger says as a request is served. All is above the floors.
type Books struct {
	Held site.Watts // what the node holds, after what this request handed back
	Pool site.Watts // what may be given to it
	// Share is the most that the feeder's nodes should hold together. It falls
	// as soon as a lower share is ordered, before the ledger enforces that.
	Share site.Watts
	// Surge is the rating that the feeder's nodes are told. It too changes with the order.
	Surge site.Surge
}

// Summary is an allocator's account of one feeder.
type Summary struct {
	Level float64 // the limit of a computing accelerator, as a part of its peak
	// Want is the share, above the floors, that would let every job compute at
	// full speed, averaged over some seconds. Shares follow it.
	Want site.Watts

	// Line is the most that the feeder is meant to draw, and Expected is what
	// its jobs are predicted to.
	Line, Expected site.Watts
	// Returning is how far the line may rise faster than steered, because power
	// is coming back after an outage or under a raised cap.
	Returning site.Watts
	// Running is the summed peak of the accelerators that have a job.
	Running site.Watts
	// Swings is the sum of the jobs' swings as far as they were seen, and
	// Squares the sum of their squares. Spans is the same with each swing taken
	// as from floor to peak, and StartSquares with the larger of the two. A job
	// counts by the part of it that is on this feeder.
	Swings                       site.Watts
	Squares, Spans, StartSquares float64
	// Lag is the mean Demand.Lead, plus half a renewal.
	Lag time.Duration
	// Fixed is the part of Line that no level changes: base draw and idle accelerators.
	Fixed site.Watts
}

// Steering is the leader's advice for one feeder. The zero Steering holds the
// line where it is.
type Steering struct {
	// Free says that the site's jobs are too few to break the swing promise even
	// in step, so that no line is needed.
	Free bool
	// The line may rise by Rise a second, and by Burst at once after a pause.
	Rise, Burst site.Watts
	// Entry is a mean draw, as a part of peak. A starting job shares the line with
	// the others, and lifts it, whatever Rise says, only to keep them all at Entry.
	Entry float64
	// Spare is how much lower than otherwise the line is to be.
	Spare site.Watts
	// Cap is the site's.
	Cap site.Watts
	// Level is the mean of the feeders' levels over some seconds; 0 if unknown.
	Level float64
	// WideFrom and Steepest are passed on in every Offer.
	WideFrom, Steepest site.Watts
}
