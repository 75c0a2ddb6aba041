package agent

import "time"

// Edges.
const (
	// usualPrice is the speed that a unit of level is taken to buy until the feeder says.
	usualPrice = 0.25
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

// A job that is delayed beside ballast keeps at most quickCeiling of its usual limit if its cycle
// is quickCycle or less, so that a lock is over in seconds. Slow jobs take many seconds at any
// limit, and ballast must cover them meanwhile, so from slowCycle on they keep slowCeiling.
const (
	quickCeiling, quickCycle = 0.6, 3 * time.Second
	slowCeiling, slowCycle   = 0.85, 18 * time.Second
)

// highestNoise is by how many deviations of a reading the highest draw that was seen is taken to be too high.
const highestNoise = 1.5

// Jobs that were running before the node's lease began take turns to show their swing.
const (
	probeFrom  = 12 * time.Second // of the lease
	probeTurn  = time.Second
	probeTurns = 24
)

// delaySpread is the time over which jobs begin the delays that they were ordered together,
// so that the watts that they leave can be taken up as fast.
const delaySpread = 1500 * time.Millisecond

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
	// trustedCycles is after how many cycles a job's speed curve is believed in full.
	trustedCycles = 12.0
	// Cycles are timed in lapBins bins of the limit, over the last lapMemory of each. One that
	// is longLap times as long as the others is left out, and one alone may be off by lapDoubt.
	lapBins, lapMemory = 20, 8
	longLap            = 1.3
	lapDoubt           = 0.035
	// leastGain × (1 − x) is the least slope that a speed curve is believed to have at a part x of its need.
	leastGain = 0.8
	// mostFilled is the part of a job's swing that its own ballast may fill while its limits follow its edges.
	mostFilled = 0.5
	// sensorSpread is the most, as a factor, that one card's reading is taken to differ from its draw by.
	sensorSpread = 1.12
	// leastBurn is by how much a least draw must exceed an exchange's draw to be worth its writes.
	leastBurn = 0.1
	// ownLeastStep is the part of peak by which a large job's own least draw must be off to be written again.
	ownLeastStep = 0.02
	// lateAfter is by how many standard deviations a start is missed before the job counts as late.
	lateAfter = 3
	// standAfter is the same for a least draw that is written ahead.
	standAfter = 2
	// resumeFor is how long a job that resumes after a stall keeps to Offer.Resume.
	resumeFor = 300 * time.Millisecond
	// standFor is how long a node stands in for a job that is late, beyond a round trip.
	standFor = 200 * time.Millisecond
)
