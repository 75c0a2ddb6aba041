package level

import "time"

// The feeder's clock.
const (
	// replan is how old an offer may be. Planning visits every claim, so this
	// bounds the work for each node and second, whatever the rate of requests.
	replan = 10 * time.Millisecond
	// arrival is how long it takes all of a feeder's nodes to reach a new allocator.
	arrival = 150 * time.Millisecond
	// rejoinTakes is how long after its lease began a node that was on its allocation follows the offers, and its readings show that.
	rejoinTakes = 1300 * time.Millisecond
	// adviceTakes is how long an allocator that has just started waits for the leader's advice.
	adviceTakes = time.Second
	// memoryLasts is for how long another allocator's Memory is worth going on from.
	memoryLasts = 10 * time.Second
	// silence is how long a node may go without asking before it is forgotten.
	silence = 350 * time.Millisecond
)

// What a claim may add to the level, as parts of peak.
const (
	// mostBonus is for priority, and a priority of halfBonusAt has half of it. Small ones are mostly meant for the queue.
	mostBonus, halfBonusAt = 0.2, 10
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
	riseSmoothing   = 10
	// slowestShaving is the w from which the wobble is not shaved.
	slowestShaving = 0.005
	// mostSmoothingS bounds both.
	mostSmoothingS = 4.0
	// Limits move in steps of finestStep + stepGrowth × w of peak, up to coarsestStep.
	finestStep   = 0.006
	stepGrowth   = 0.6
	coarsestStep = 0.04
)

// The draw target.
const (
	// biasMemoryS is how slowly the forecast is corrected by the sensors. It is longer
	// than most cycles, so that the correction cannot attract their phases.
	biasMemoryS = 8
	// stalledBiasS is how quickly that correction goes while all jobs are stalled.
	stalledBiasS = 0.3
	// shavingCost is the mean draw, as a part of peak, that is given up to shave the
	// peaks off the wobble, and shavingDepth bounds it in mean absolute deviations.
	shavingCost  = 0.005
	shavingDepth = 0.7
	// widestShaved is the deviation, as a part of peak, from which a wobble is not shaved.
	widestShaved = 0.007
	// That is widestSlackShaved where the grants afford a level of over slackLevel.
	widestSlackShaved, slackLevel = 0.02, 0.95
	// slackLag is the longest that an offer and a reading may take for that.
	slackLag = 200 * time.Millisecond
	// shavingMemoryS is the time constant with which the target finds that height.
	shavingMemoryS = 6
)

// The band. Parts are of the feeder's part of the swing budget.
const (
	// bandUse is the part that the band takes, less quickMargin for each period that an answer
	// takes. The rest is for what the sensors miss.
	bandUse, quickMargin = 0.84, 0.15
	// rampMargin is the part of a ramp's fall by which the band is narrower. A ramp keeps the draw on the band's bottom,
	// so every dip that comes by chance is then under that.
	rampMargin = 0.15
	// averageMargin is left as well where the sensors give a second's mean, which hides much of the wobble.
	averageMargin = 0.2
	// unwatchedDip is how far under its mean the draw of scattered jobs goes in a minute with no feedback.
	unwatchedDip = 0.45
	// outsideUse is the most by which a draw is remembered as having been outside the band.
	outsideUse = 0.1
	// anchorReach is how far above the anchor the top may be. It falls to burningReach as the fill rises to burningFill.
	anchorReach  = 0.55
	burningReach = 0.3
	burningFill  = 0.2
	// lostUse is how far out of the band a draw has broken the budget for certain. Such
	// draws are left out of the history until lostMemoryS after the last.
	lostUse     = 1.3
	lostMemoryS = 8
	// The bottom is given up for releasedS after a cut, which is a fall of the share by cutFrom of the limit at once.
	releasedS, cutFrom = 4, 0.04
	// A band that holds the jobs down is filled to climbFrom under its top, and no higher than anchorDepth under the anchor.
	climbFrom   = 0.5
	anchorDepth = 0.6
	// widestApart bounds the wobble that other feeders are taken to cancel, in the feeder's own U.
	widestApart = 2.5
	// From fewFeeders to manyFeeders, a feeder comes to let its draw dip by aloneDepth of its own U under its mean over aloneMemoryS.
	fewFeeders, manyFeeders = 4.0, 10.0
	aloneDepth              = 2.2
	aloneMemoryS            = 40
	// As the jobs that have shown a swing go from fewShown to mostShown of all, the budget for starts comes to go by those swings.
	fewShown, mostShown = 0.3, 0.5
	// faintestSwing is the least part of the way from floor to peak by which jobs are taken to swing
	// as others start. A site of jobs that hardly swing would otherwise never fill.
	faintestSwing = 0.1
	// slackFrom is the part of what the jobs could use from which more of the cap makes no difference to them.
	slackFrom = 1.1
	// A dip goes deepDip under the anchor. Dips recur if they are from quickestDipsS to slowestDipsS apart.
	deepDip                     = 1.2
	quickestDipsS, slowestDipsS = 8, 90
	// steepestRise is the part by which the top may rise in a second.
	steepestRise = 0.15
	// startTakes is how long after its task is assigned a job may be starting.
	startTakes = 300 * time.Millisecond
	// probeOverS is how long after that its probe is over, and the level has had time to follow.
	probeOverS = 2
)

// Delays. Those that are served at once may withhold turnsRoom of the watts between the bottom and the highest draw that
// the feeder can reach. That is at least fewestTurns of its part of the budget, and at most mostTurns of it, because jobs
// that are in step drop to their floors together, a moment before the others can be raised.
const turnsRoom, fewestTurns, mostTurns = 0.5, 0.5, 1.3

// The measurements.
const (
	// wobbleMemoryS is the time constant of the draw's trend.
	wobbleMemoryS = 5
	// An error of the forecast that chance explains is expected again for surpriseMemoryS,
	// and a larger one for surpriseCycles of the jobs whose edges are not known.
	surpriseMemoryS, surpriseCycles = 30, 4
	// troubled is the fill, or the stall's alarm, from which a feeder is not calm at all.
	troubled = 0.5
	// edgeSlackS is by how much an edge may be off without surprise.
	edgeSlackS = 0.06
	// together is the part of an unforeseen rise that is expected to come back as a fall.
	together = 0.7
	// staggerS smooths the measured draw, since the nodes report at different moments.
	staggerS = 0.1
	// quickBlur is the part of the wobble that readings miss, for each period that an answer takes.
	quickBlur = 0.6
)

// Ballast.
const (
	// fillStep is the step in which a job's least draw follows the fill.
	fillStep = 0.05
	// The fill is let down with a time constant of releaseS + releaseSmoothing × Demand.Writing.
	releaseS, releaseSmoothing = 0.3, 3
	// unfilledChance is the part of the forecast's usual error that is left to the band's margin, and not filled ahead.
	unfilledChance = 0.7
	// togetherRiseS is the time constant with which the level rises while all jobs rest together.
	togetherRiseS = 1.3
	// onsetRate is how far the level may fall in a second as a stall begins.
	onsetRate = 0.7
	// A stall's bunch fades over bunchedMemoryS, and its onset is over once it is bunchedFrom of the swing.
	bunchedMemoryS, bunchedFrom = 10, 0.4
	// resumeMargin is the part of the budget that is kept under the top while all jobs are stalled.
	resumeMargin = 0.12
	// For firstRestS after a start, idle accelerators hold the draw firstRestMargin of the budget above the bottom.
	firstRestS, firstRestMargin = 6, 0.15
	// sharedFallMargin is the same while jobs end on a site of many feeders.
	sharedFallMargin = 0.15
	// sharedDip is how much more is kept there for the dips of the jobs that are left, in the site's U.
	sharedDip = 0.8
	// endFall is how far, in U, the draw would fall at once if every job ended while others wait. The rest of the band is for the wobble.
	endFall = 2.3
	// Jobs that are braced stay so until their fall is under unbracedUnder of the budget, since each change costs a write.
	unbracedUnder = 0.7
	// deepestFall is the part of an operator's budget by which one job may fall. A ramp may leave it as little as leastFall.
	deepestFall, leastFall = 0.7, 0.15
	// readinessCost is the part of the draw that may be burnt against a stall that has not
	// begun, unless Steering.Ready is set.
	readinessCost = 0.007
	// Up to spareCost of that is spent on leaving nothing to chance, nor to the band's margin.
	spareCost = 0.7
	// A cushion fades away over the last cushionFade of that cost.
	cushionFade = 0.3
	// mostCushions bounds Offer.Cushion, and mostCushion the fill that it gives one job.
	mostCushions = 10
	mostCushion  = 0.75
	// standInMargin is the part of the budget that standing in keeps between a stall and the bottom.
	standInMargin = 0.2
	// A stall begins where the paused jobs' swing is stallDeviations mean deviations above its
	// mean. It is certain once it has gone on by stallPart of the budget, and by stallAlone of
	// round.chanceDip. Its alarm fades over alarmMemoryS.
	stallDeviations = 4
	stallPart       = 0.25
	stallAlone      = 0.16
	alarmMemoryS    = 3
)

const (
	// recovery is how long a node's power takes to return after it had no lease.
	recovery = 26 * time.Second
	// recoveryRate is how fast the draw rises then, in parts of peak a second.
	recoveryRate = 0.031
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
	shiftDoubt = 0.05
	priceDoubt = 0.6
	// That grows by splitDoubt times the part of the job that is on other feeders.
	splitDoubt = 8
	// mostYielded is the most speed that a job gives up to the others, against its own under a static cap.
	mostYielded = 0.03
	// mostLag is how much slower than the feeder's mean job one may be, and still give up watts.
	mostLag = 0.06
	// Jobs are of one kind if the logarithms of their exchanges' draws fall in one step of kindWidth.
	// They are taken to be alike by that part, and kindDoubt is how sure they must be together to count by half.
	kindWidth = 0.25
	alike     = 0.9
	kindDoubt = 0.5
	// meanMemoryS is the time constant of the level's mean.
	meanMemoryS = 4.0
)
