package level

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/power/nodemeter"
)

// Demand is what a node could use, now and in the next moments.
type Demand struct {
	Claims []Claim `wire:"1"` // one for each task
	// Falling is held for limits that are on their way down, and Excess for
	// accelerators that disobey theirs. The claims can use neither.
	Falling site.Watts `wire:"2"`
	Excess  site.Watts `wire:"3"`
	// Lead is the usual time from an offer's leaving the allocator to its taking effect.
	Lead time.Duration `wire:"4"`
	// Leased is how long the node has had a lease without a break; 0 if it has none.
	Leased time.Duration `wire:"5"`
	// Line, Level, Wide and Rest are those of the node's latest offer, or 0 after a
	// lapse. An allocator that takes over starts from them.
	Line  float32 `wire:"6"`
	Level float32 `wire:"7"`
	Wide  float32 `wire:"8"`
	Rest  float32 `wire:"9"`

	// Cover is how far the node's limits may exceed its grant.
	Cover Cover `wire:"10"`
	// Linger is how long a lowered limit stays charged after it has usually acted.
	Linger time.Duration `wire:"11"`
	// Writing is how long it takes the node to write all of its accelerators once.
	Writing time.Duration `wire:"12"`
	// Ballast is the part of the node's measured draw that does no work.
	Ballast site.Watts `wire:"13"`
	// IdleLimit is the limit that accelerators with no job need for their ballast.
	IdleLimit site.Watts `wire:"15"`
	// Fill is that of the node's latest offer, like Line.
	Fill float32 `wire:"16"`
	// Kept counts the accelerators with no job that burn more than Offer.Least, because they stand in
	// for a large job that has just ended. Under Offer.Held it counts all that have no job. KeptDraw is the sum of their least draws.
	Kept     int        `wire:"18"`
	KeptDraw site.Watts `wire:"19"`
	// FromAllocation says that the node was on its allocation when its lease began, and not at its floor.
	FromAllocation bool `wire:"20"`
	// Meter is the word of the node's own meter. Every other figure of its draw counts the whole stated base.
	Meter nodemeter.Report `wire:"21"`
	// Paced says that what the node gains with its lease counts against the swing budget, even from its floor.
	// Only a site that a lab has just set up is without it.
	Paced bool `wire:"465"`
}

// Offer tells a node how to split its grant among its jobs.
type Offer struct {
	// Level is for those who compute. Rest, never higher, is for the others:
	// when watts are plentiful they keep them, and a wrong prediction is free.
	Level float32 `wire:"1"`
	Rest  float32 `wire:"2"`
	// Wide replaces Level for jobs whose summed peak is over WideFrom, if that is not 0.
	Wide     float32    `wire:"3"`
	WideFrom site.Watts `wire:"4"`
	// Line is the feeder's draw target, as a part of the running accelerators' peak.
	Line float32 `wire:"5"`
	// Steepest is the most by which a whole job should change its limits at once;
	// 0 if any amount will do.
	Steepest site.Watts `wire:"6"`
	// Free is as in Steering.
	Free bool `wire:"7"`

	// Spare is the part of its relief that a node should leave unused, because the
	// feeder has the watts to cover that much of its limits outright.
	Spare float32 `wire:"8"`
	// Step is the size of the steps in which limits follow the level.
	Step float32 `wire:"9"`
	// Mean is the level's mean over some seconds, and Static the level that every
	// accelerator could have at once.
	Mean   float32 `wire:"10"`
	Static float32 `wire:"11"`
	// Price is the speed that a unit of level buys at the margin; 0 if unknown.
	Price float32 `wire:"12"`
	// Shifts has the shift of each of the node's jobs.
	Shifts []Shift `wire:"13"`

	// Least is the least draw of every accelerator that has no job, as a part of its peak.
	Least float32 `wire:"14"`
	// Deepest, if not 0, is the most by which the draw may fall when one job rests or ends.
	Deepest site.Watts `wire:"18"`
	// Strict applies Deepest even to a rest that is foreseen. A ramp has then left the budget no room for a fill that comes late.
	Strict bool `wire:"4900"`
	// Fill is the part of its swing that every job burns while it rests.
	Fill float32 `wire:"19"`
	// Readiness says how soon a node burns the draw of a job that is late to compute. At 0 it
	// leaves that to Fill, and at 1 it does so as soon as the start's error allows.
	Readiness float32 `wire:"20"`
	// Cushion, times a job's StandInFall, is a standing fill of its own. The quickest jobs are the cheapest to make ready.
	Cushion float32 `wire:"21"`
	// Bridge says that the fall from jobs that end counts against the budget.
	Bridge bool `wire:"22"`
	// Deferred is the part of the jobs that must wait before they serve a delay: see Claim.HasTurn.
	Deferred float32 `wire:"24"`
	// Room is how far the site's mean draw may fall before ballast has to hold it. It is 0 if it is not known,
	// and under an operator's budget, where Deepest bounds a job's fall.
	Room site.Watts `wire:"25"`
	// Glide is by how much a second a node that is left on its allocation may let its jobs' mean draw fall,
	// as a part of their peak. It is 0 if nothing need be burnt for that.
	Glide float32 `wire:"26"`
	// Braced asks every job to keep a least draw just under its exchange's, so that ending takes it no lower than resting does.
	Braced bool `wire:"27"`
	// Held asks each accelerator with no job to keep the least draw that it has, in place of Least.
	Held bool `wire:"28"`
	// Ebb is the part of what it burns by which that falls in a second. If it is negative, it rises by that part of the way to its peak.
	Ebb float32 `wire:"29"`
	// Unqueued says that no job waits and that the budget shrinks with each end. The fall to an ended job's least draw
	// then stands, since a rise from there would count against the smaller budget.
	Unqueued bool `wire:"30"`
	// EbbBeneath is Ebb for Claim.Beneath, which never rises.
	EbbBeneath float32 `wire:"31"`
	// Ladder is the part of the jobs that are lifted above the others, so that they show their swings: see ladder.go.
	Ladder float32 `wire:"32"`
	// LeastRoom is as Room, but for the lowest draw of the last minute or so.
	LeastRoom site.Watts `wire:"34"`
}

// Shift is what one job adds to the level, for the work that a watt buys it.
type Shift struct {
	Job site.JobID `wire:"1"`
	By  float32    `wire:"2"`
}

// Books is what the allocator knows of a node as its request is served.
type Books struct {
	Held site.Watts // what the node holds above its floor, after what this request handed back
	Pool site.Watts // what may be given to it
	// Share is the most that the feeder's nodes should hold together above their floors.
	// It falls as soon as a lower share is ordered, before the ledger enforces that.
	Share site.Watts
	// Deficit is how much less than at present they must hold, since a cover lacks that much.
	Deficit site.Watts
	// Spared is the part of Share that nodes lend from under their floors, and that so adds nothing to what the feeder may draw.
	Spared site.Watts
	// Spare is the part of Spared that is this node's.
	Spare site.Watts
	Draw  site.Watts // what the node has measured, base included
	// Ceiling, unless it is 0, is the level of the nodes' allocations while the feeder rests on them.
	// Every accelerator may then have that limit whatever its node holds, and none may have more.
	Ceiling float64
	Limits  Limits
	// Sealed says that a corridor has given all of the node's accelerators their limits.
	Sealed bool
	// Heartbeat is how much longer than usual the feeder's nodes may go without asking.
	Heartbeat time.Duration

	// Common is nil unless the feeder pools its watts with others. Imported is what its nodes hold of theirs, less what
	// those hold of its own. Importable is what more the node could get, and MostImports is all that its cap has room for.
	Common                            *Common
	Imported, Importable, MostImports site.Watts
}

// Summary is an allocator's account of one feeder.
type Summary struct {
	Level float64 `wire:"1"` // the mean limit of a computing accelerator, as a part of its peak
	// Want is the share, above the floors, that would let every job compute at
	// full speed, averaged over some seconds. Shares follow it.
	Want site.Watts `wire:"2"`

	// Line is the draw target, and Expected is what the jobs are predicted to draw.
	Line     site.Watts `wire:"3"`
	Expected site.Watts `wire:"4"`
	// Returning is how far the draw may rise outside the swing budget, because power
	// is coming back to nodes that are not Demand.Paced.
	Returning site.Watts `wire:"5"`
	// Running is the summed peak of the accelerators that have a job.
	Running site.Watts `wire:"6"`
	// Swings is the sum of the jobs' swings as far as they were seen, and
	// Squares the sum of their squares. Spans is the same with each swing taken
	// as from floor to peak. StartSquares is what the budget goes by as jobs start: Spans while
	// few have shown a swing, and then Squares or a small least. A job counts by the part of it that is on this feeder.
	Swings       site.Watts `wire:"7"`
	Squares      float64    `wire:"8"`
	Spans        float64    `wire:"9"`
	StartSquares float64    `wire:"10"`
	// Lag is the mean Demand.Lead, plus half a renewal.
	Lag time.Duration `wire:"11"`
	// Fixed is the part of the draw that no level changes: base draw and idle accelerators.
	Fixed site.Watts `wire:"12"`

	// Lowest and Highest are the extremes of the last minute's draw, or 0 if it is not known yet.
	// Under an operator's budget, Lowest is less by what the nodes' bases may have risen unseen since.
	Lowest  site.Watts `wire:"13"`
	Highest site.Watts `wire:"14"`
	// Ballast is the part of the draw that is being burnt.
	Ballast site.Watts `wire:"15"`
	// Offered is Offer.Mean.
	Offered float64 `wire:"16"`
	// Relief is by how much the limits may exceed the grants now, on the strength of the surge rating.
	Relief site.Watts `wire:"17"`

	// Deviation is the draw less its trend, and Reach is the largest of late, either way.
	Deviation site.Watts `wire:"18"`
	Reach     site.Watts `wire:"19"`
	// Apart is as in the latest Steering. A new leader starts from it.
	Apart float64 `wire:"20"`

	Bound   Bound   `wire:"21"`
	Burning Burning `wire:"22"`
	// Unready is by how much a stall of every job would take the draw out of the band.
	Unready site.Watts `wire:"23"`
	// Dip is how far the jobs' own draw is under its mean.
	Dip site.Watts `wire:"24"`
	// Jobs counts the jobs, each by the part of it that is on this feeder, and ShownJobs those that have shown a swing.
	Jobs      float64 `wire:"25"`
	ShownJobs float64 `wire:"26"`
	// Undrawn is the part of Running that is the claims' Undrawn.
	Undrawn site.Watts `wire:"27"`
	// Turnover is what the jobs that this allocator has seen start came to draw over idle in their first minute,
	// less what those that it has seen end drew in their last. It is in watts, and only its changes mean anything.
	Turnover float64 `wire:"28"`
	// Unused is how much of their stated bases the nodes' own meters show them not to draw. The other figures include it.
	Unused  site.Watts `wire:"29"`
	Forgone Forgone    `wire:"30"`
	// BaseMoved is the sum of the changes that the nodes' own meters have shown in their bases. Only its changes mean anything.
	BaseMoved site.Watts `wire:"31"`
	// Unmetered counts the nodes that have a base, and no meter that follows it.
	Unmetered int `wire:"32"`
	// Swinging says that some job on the feeder swings by more than its sensors' noise.
	Swinging bool `wire:"33"`
	// PlainlySwinging says that one swings by more than a steady job can seem to, as its limit rises.
	PlainlySwinging bool `wire:"44"`
	// Held is the ballast that holds the fall from ended jobs under the default budget.
	Held site.Watts `wire:"1200"`
	// Afforded is the mean draw that the grants would allow with no swing budget, Held included.
	Afforded site.Watts `wire:"1203"`
}

// Bound names what holds a feeder's level down.
type Bound uint8

// The bounds on the level.
const (
	Unbound  Bound = iota // every job has the limit that it needs
	ByGrants              // the limits must stay within the feeder's share of the cap
	ByTarget              // the draw must stay under the cap, or its peaks are being shaved
	ByBand                // the draw must not rise by more than the swing budget
)

// Burning names why a feeder burns ballast.
type Burning uint8

// The reasons for ballast.
const (
	NotBurning     Burning = iota
	ForReadiness           // jobs could stall faster than anything can answer
	ForJobsInStep          // many jobs rest at the same time
	ForStalledJobs         // many jobs have failed to start
	ForEndedJobs           // jobs have ended, and the draw may only fall by the budget
)

// Steering is the leader's advice for one feeder.
type Steering struct {
	// Free says that the jobs cannot break the swing budget even in step.
	Free bool `wire:"1"`
	// Cap is the site's.
	Cap site.Watts `wire:"6"`
	// Level is the mean of the feeders' levels over some seconds; 0 if unknown.
	Level float64 `wire:"7"`
	// WideFrom and Steepest are passed on in every Offer.
	WideFrom site.Watts `wire:"8"`
	Steepest site.Watts `wire:"9"`

	// Part is the feeder's part of the swing budget.
	Part float64 `wire:"10"`
	// Limit is the operator's swing budget for the site, or 0 if there is none.
	Limit site.Watts `wire:"11"`
	// Squares is the sum of Summary.Squares over the other feeders.
	Squares float64 `wire:"14"`
	// StartBudget is the site's budget in a minute in which a job starts, and
	// SinceStart is how long ago one last did.
	StartBudget site.Watts    `wire:"15"`
	SinceStart  time.Duration `wire:"16"`
	// Ballast says that watts may be burnt to hold the draw up.
	Ballast bool `wire:"17"`
	// Apart is the part of the feeders' wobbles that cancels in their sum.
	Apart float64 `wire:"20"`
	// Ready says that any amount of ballast may be burnt to be ready for a stall.
	Ready bool `wire:"21"`
	// Steady goes from 1 to 0 as the recent sums of the feeders' dips come to be deeper than chance makes them.
	Steady float64 `wire:"22"`
	// Waiting is the summed peak of the queued jobs. So much of the fall from jobs that end will come back.
	Waiting site.Watts `wire:"23"`
	// FeederCap is the feeder's own cap, or 0.
	FeederCap site.Watts `wire:"24"`
	// Shown is the part of the site's jobs that have shown a swing.
	Shown float64 `wire:"25"`
	// Ramping says that the caps follow a curtailment's ramp, which an operator's budget does not excuse.
	Ramping bool `wire:"26"`
	// Ramped is by how much such ramps have lowered the caps in the last Window. That much of the budget is gone.
	Ramped site.Watts `wire:"4900"`
	// Swinging says that some job on the site swings by more than its sensors' noise.
	Swinging bool `wire:"27"`
	// LastBudget is the site's last full default budget. While it is not 0, ballast holds every fall, though no job swings.
	LastBudget site.Watts `wire:"1201"`
	// Descent is by how much the feeder is to bring that ballast down in a minute, once no job swings.
	Descent site.Watts `wire:"1202"`
	// Descended is the most of the site's descent that the last minute can hold. Only the next leader reads it.
	Descended site.Watts `wire:"1410"`
}

// SteepestStep is the part of the budget that Steering.Steepest is, at the least.
const SteepestStep = 0.2

// Need returns the cap from which a feeder's jobs could use no more, given its floors and its Summary.Want.
func Need(floors, want site.Watts) site.Watts { return site.Watts(slackFrom * float64(floors+want)) }

// Budget returns the most by which a site's draw may swing in a minute: the
// operator's limit if that is not 0, or else 3 U, where U² is squares.
func Budget(limit site.Watts, squares float64) float64 {
	if limit > 0 {
		return float64(limit)
	}
	return site.SwingUnits * site.Unit(squares)
}
