package level

import "time"

// The feeder's clock.
const (
	// replan is how old an offer may be. Planning visits every claim, so this
	// bounds the work for each node and second, whatever the rate of requests.
	replan = 10 * time.Millisecond
	// arrival is how long it takes all of a feeder's nodes to reach a new allocator.
	arrival = 150 * time.Millisecond
	// silence is how long a node may go without asking before it is forgotten.
	silence = 350 * time.Millisecond
)

// What a claim may add to the level, as parts of peak.
const (
	// mostBonus is for priority. Speed falls slowly over the top fifth of the
	// range, so that much costs the site little.
	mostBonus = 0.2
	// MostShift is for the work that a watt buys, and bounds Claim.Probe too.
	MostShift = 0.45
	// probeBonus lifts a claim to its peak from any level at which jobs are admitted.
	probeBonus = 0.6
)

// The pool.
const (
	// reserveUse is the part of the pool's mean reserve that the level does not count on.
	reserveUse = 0.2
	// lendMargin is the part of the share that is lent to nobody.
	lendMargin = 0.05
	// creditUse is the part of a node's credit that the level counts on, since
	// the credit shrinks between two requests while the node is in debt.
	creditUse = 0.85
)

// Striped jobs.
const (
	// wideEarly is how much sooner room is made for a striped job. It asks for much
	// at once, and one node that finds the pool short holds up all the others.
	wideEarly = 40 * time.Millisecond
	// wideLeeway is how far a striped job's level may be from its feeder's. It
	// shrinks to nothing as such jobs come to hold half of the feeder's watts.
	wideLeeway = 0.15
)

// Writes. All follow from Demand.Writing, which is w seconds here.
const (
	// freeWriting is the w under which writes are too cheap to count.
	freeWriting = 0.002
	// The level follows the draw target with a time constant of targetSmoothing × w,
	// and rises toward its other bounds with one of riseSmoothing × w.
	targetSmoothing = 60
	riseSmoothing   = 15
	// slowestShaving is the w from which the wobble is not shaved.
	slowestShaving = 0.005
	// mostSmoothingS bounds both.
	mostSmoothingS = 4.0
	// Limits move in steps of finestStep + stepGrowth × w of peak, up to coarsestStep.
	finestStep   = 0.006
	stepGrowth   = 0.6
	coarsestStep = 0.04
)

// leastStep is the finest step of a least draw, as a part of peak.
const leastStep = 0.02

// idleFrom is the least draw, as a part of peak, from which accelerators with no job burn too.
const idleFrom = 0.4

// The draw target.
const (
	// biasMemoryS is how slowly the forecast is corrected by the sensors. It is longer
	// than most cycles, so that the correction cannot attract their phases.
	biasMemoryS = 8
	// shavingCost is the mean draw, as a part of peak, that is given up to shave the
	// peaks off the wobble, and shavingDepth bounds it in mean absolute deviations.
	shavingCost  = 0.005
	shavingDepth = 0.7
	// shavingMemoryS is the time constant with which the target finds that height.
	shavingMemoryS = 6
	// wobbleMemoryS is the time constant of the draw's trend, and calmMemoryS that with which its spread may grow.
	wobbleMemoryS = 5
	calmMemoryS   = 20
	// Under a rating the target is leastDeviations of the site's draw under the cap,
	// or up to mostDeviations if that is no more than cheapMargin of the cap.
	leastDeviations = 3.0
	mostDeviations  = 5
	cheapMargin     = 0.007
)

// The band.
const (
	// riseUse and fallUse are the parts of the swing budget that the top and the bottom
	// go by. The rest is for what the sensors miss. Limits act before ballast does.
	riseUse = 0.8
	fallUse = 0.8
	// Feeders seldom miss a fall together, so fallUse nears sharedFallUse as a feeder's part shrinks.
	sharedFallUse = 0.92
	// Stalled jobs may resume at up to resumeUse of it, to leave gapMargin times the
	// gap between ballast and the limits above the bottom.
	resumeUse = 0.97
	gapMargin = 1.3
	// steepestRise is the part of the budget by which the top may rise in a second.
	steepestRise = 0.125
	// surpriseMemoryS is for how long an error of the forecast is expected again.
	surpriseMemoryS = 30
	// together is the part of an unforeseen rise that is expected to come back as a fall.
	together = 0.7
	// releaseS is the time constant with which a least draw is let down.
	releaseS = 0.3
	// stallMargin allows for the jobs that are found to be late only later than most.
	stallMargin = 1.1
	// endingAhead is how much sooner than its time ballast is ready for a fall that is foreseen.
	endingAhead = 200 * time.Millisecond
	// staggerS smooths the measured draw. The nodes report at different moments, so an edge and
	// the answer to it show as a spike that the feed never had.
	staggerS = 0.1
	// repeatUse is the part of the worst recent surprise that is provided for where edges are known.
	// It seldom comes when the forecast is lowest, and fallUse leaves room for it too.
	repeatUse = 0.9
	// startTakes is how long after its task is assigned a job may be starting.
	startTakes = 300 * time.Millisecond
	// probeOverS is how long after that its probe is over, and the level has had time to follow.
	probeOverS = 2
	// stalledPart is the part of the budget that paused jobs may add at once when they resume.
	stalledPart = 0.3
	// deepestFall is the part of an operator's budget by which one job may fall.
	deepestFall = 0.6
)

const (
	// recovery is how long a node's power takes to return after it had no lease,
	// and how long a raised cap takes to be used.
	recovery = 26 * time.Second
	// recoveryRate is how fast the draw rises then, in parts of peak a second.
	recoveryRate = 0.031
	// standInMemoryS is for how long nodes stand in after it was last found necessary.
	standInMemoryS = 20
)

// The price of a watt.
const (
	// priceEvery is how often the jobs' shifts are moved.
	priceEvery = 500 * time.Millisecond
	// shiftGain is how far a shift moves in a second, in parts of peak, for each
	// unit by which the job's speed per watt differs from the feeder's.
	shiftGain = 0.08
	// A job's speed per watt is taken to fall by shiftDoubt + priceDoubt × price for each unit of
	// shift, beyond what was learnt. A curve that looks straight would have no bound otherwise.
	shiftDoubt = 0.1
	priceDoubt = 1.2
	// meanMemoryS is the time constant of the level's mean.
	meanMemoryS = 4.0
)
