package agent

import "time"

// Edges.
const (
	// usualPrice is the speed that a unit of level is taken to buy until the feeder says.
	usualPrice = 0.25
	// Under lowPrice a rest must be longer to be worth its watts, and longest from lowestPrice.
	lowPrice, lowestPrice = 0.15, 0.015
	// laterBy is how many standard deviations longer a limit stays after an end than it
	// comes before a start. An end that a lowered limit puts off only gets later.
	laterBy = 0.2
	// shortestRest is the shortest time for which any job's watts are worth handing back.
	shortestRest = 20 * time.Millisecond
	// It is longer by heldRisk times the time beyond harmlessHold for which a sensor holds a reading.
	heldRisk, harmlessHold = 4, 150 * time.Millisecond
	// tread is the time between the steps of a job too large to take two.
	tread = 70 * time.Millisecond
	// lastTread is how much longer such a job keeps its lowest step.
	lastTread = 40 * time.Millisecond
	// gangMargin is added to both margins for each doubling of a gang, which
	// waits for the latest of its members and stops with the earliest.
	gangMargin = 3 * time.Millisecond
)

// writeShare is the part of its time that a node may spend on the writes that follow edges.
const writeShare = 0.07

// Gangs.
const (
	// gangGap is how far above an exchange's draw a gang's member rests. If it
	// is late to raise its limit, the others can then see that they are computing.
	gangGap = 1.2
	// gangRoom is how far above what it is seen to need a gang's member keeps its
	// limit. What it draws may be only what a slower member allows, and members who
	// all believed that would hold each other down for good.
	gangRoom = 1.08
)

// Readings stand in for a forecast while they are quick, and count for nothing
// once the loop through them is slow: a throttle that lags pulls jobs into step.
const (
	quickLoop = 200 * time.Millisecond
	slowLoop  = 500 * time.Millisecond
)

// clip is the part of peak that a job may draw under sensors that average.
const clip = 0.97

// highestNoise is by how many deviations of a reading the highest draw that was seen is taken to be too high.
const highestNoise = 1.5

// filledLimit is the part of a limit from which a job's draw may have been held down by it.
const filledLimit = 0.9

// Jobs that were running before the node's lease began take turns to show their swing.
const (
	probeFrom  = 12 * time.Second // of the lease
	probeTurn  = time.Second
	probeTurns = 24
)

// widestProbe is the most, in Offer.Steepest, by which a new job's limits may range for it to be probed
// at once. The others are lowered and raised again a moment apart from it, which makes a spike and a dip.
const widestProbe = 3

// cycleSkew is how many times more slowly a cycle that is timed by crossings rises than it falls.
const cycleSkew = 4

// Nothing that an agent learns or plans can make it spin: it reads a change of limit no
// sooner than soonestReading after ordering it, and rests for leastRest if a task is due already.
const (
	soonestReading = 10 * time.Millisecond
	leastRest      = time.Millisecond
)

// unguardedAfter is how long an order goes unanswered before the node counts as floored.
// The agent's driver has floored it by then.
const unguardedAfter = 250 * time.Millisecond

// Requests.
const (
	// maxRetries bounds the extra requests that one job's shortage may cause.
	maxRetries = 8
	// worthHurrying is the part of a node's peak that is worth a request of its
	// own to hand back. Less goes back with the next renewal.
	worthHurrying = 0.01
)

const (
	// valueEvery is how often a job's speed per watt is worked out again, and
	// valueSpan is the part of peak, to each side of its limit, over which it is taken.
	valueEvery = time.Second
	valueSpan  = 0.04
	// caution is how far a job that knows nothing of its speed curve allows for its being straight.
	caution = 0.2
	// A job's duty is taken to be usualDuty under a limit of faintFrom times its exchange's draw, and what
	// it is seen to be from faintSpan more. With no known rhythm it is at least leastUnknownDuty.
	usualDuty, leastUnknownDuty = 0.75, 0.6
	faintFrom, faintSpan        = 1.05, 0.15
)

// Ballast.
const (
	// leastStep is the part of peak by which a least draw must be off to be written again.
	leastStep = 0.02
	// A job keeps a least draw ready for its end if its Claim.EndFall is over readyToEnd of its swing. No more than ten jobs can be that large.
	readyToEnd = 0.7
	// While it computes, that least draw follows [level.Offer.LeastRoom] in steps of endStep of peak.
	endStep = 0.1
	// Under an operator's budget, a job's end is large if its draw is over largeEnd of Offer.Deepest.
	largeEnd = 0.3
	// keptFades is how long a large job's accelerators take to hand its draw over to the other idle ones.
	// An operator's budget does not shrink meanwhile, so there it is keptFadesSlowly, and a late node makes a smaller dip.
	keptFades, keptFadesSlowly = 3 * time.Second, 9 * time.Second
	// freeLeast is the part of an exchange's draw up to which a least draw burns nothing, noise included.
	freeLeast = 0.9
	// pauseStep is the part of peak by which a paused job's least draw is let down at a time.
	pauseStep = 0.12
	// freeWitnessFrom is the number of a task's accelerators from which its witness never stands in.
	freeWitnessFrom = 8
	// A job is late once its start is missed by lateAfter standard deviations. A least draw
	// that is written ahead acts standAfter of them after the start, at the soonest.
	lateAfter, standAfter = 3, 1
	// earliestEnd is the part of its cycle by which a compute phase may end sooner than foreseen. A long
	// cycle is known from few repeats, and a sweep in step is wrong by the same time in every job.
	earliestEnd = 0.05
	// standFor is how long a node stands in after the allocator's answer should have acted.
	standFor = 100 * time.Millisecond
	// standWrites is the part of its time that a node may spend on writing least draws ahead.
	standWrites = 0.2
	// A job's opening draw is the mean of openingMemory samples from the first openingFor of its compute phases.
	openingMemory, openingFor = 8, 300 * time.Millisecond
	// openingUse is how far a stall is taken to lose only that draw, and not the phase's mean.
	openingUse = 0.6
	// It rises openingSkew times more slowly than it falls.
	openingSkew = 3
)

// stagingTakes is how long Config.Staged lasts.
const stagingTakes = 30 * time.Second
