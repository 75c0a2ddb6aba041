package rhythm

// Levels. Draws are parts of another draw, and times are in seconds.
const (
	// leastSwing is the smallest fall that is taken for an exchange: under it there
	// are no watts worth handing back.
	leastSwing = 0.06
	// A draw is that of an idle accelerator up to idleUnder times the configured one.
	idleUnder = 1.25
	// nearLimit is the part of what a limit allows from which a draw may be the limit's doing.
	nearLimit = 0.93
	// atLimit is the part from which it surely is.
	atLimit = 0.99
	// needRoom is how far above its need a job's limit lies, beside the sensor's noise.
	needRoom = 0.015
	// gangNearLimit is nearLimit for the limit of another node of the gang, which may be lower.
	gangNearLimit = 0.8
	// firstReach is the draw for each watt of a limit that bites, until more has been seen.
	firstReach = 0.9
	// leastWindow is the shortest time over which the highest draw is remembered.
	leastWindow = 6
	// levelMemory is the time constant of the histogram of draws.
	levelMemory = 60
	// rarePause is after how many exchanges a far longer one is a pause, such as a
	// checkpoint. One that comes sooner may be the true exchange, after micro-batches.
	rarePause = 9
	// So is one that comes after more than longestCycle.
	longestCycle = 50
	// betterLevel is how many times as good a lower level must be to become the exchange's, and
	// betterHigherLevel a higher one. Within one slow cycle each level has its turn to look best.
	betterLevel, betterHigherLevel = 1.3, 1.5
	// slowAverage is the averaging from which a sensor may never show an exchange's level.
	slowAverage = 0.15
)

// Edges, in seconds.
const (
	// longestDip is the longest that a dip between micro-batches is taken to last,
	// until the exchange's length is known.
	longestDip = 0.3
	// A burst of draw in a quiet phase is no compute phase if it is shorter than longestBlip,
	// and than blipPart of the usual one, or of the quiet if none is known. That holds mostBlips times in a row.
	longestBlip, blipPart, mostBlips = 0.8, 0.1, 4
	// longestQuiet is how long a job may pause unexpectedly and still be thought to have its rhythm.
	longestQuiet = 120
	// longestGap between samples, past which an edge may have been missed.
	longestGap = 2
	// Gaps between readings: near an edge, while none can be predicted, and otherwise.
	denseGap, searchGap, sparseGap = 0.007, 0.045, 0.1
	// fewestReadings is how many a compute phase gets, if that leaves them searchGap apart.
	fewestReadings = 6
)

// Lengths of phases. Deviations are relative.
const (
	// Confidence rises by one with each phase that fits, and faster from below 0. It falls
	// by three with each compute phase that does not. The rhythm is known while it is positive.
	mostConfidence, leastConfidence = 6, -6
	// firstJitter is assumed until the jitter has been measured, over jitterMemory phases.
	firstJitter, jitterMemory = 0.025, 24
	// mostJitter is the deviation past which edges are not worth predicting, and
	// mostBlur the same for the error with which a phase is measured.
	mostJitter, mostBlur = 0.12, 0.15
	// mostMisread is the logarithm of the factor by which an obscured phase may be off, and still be believed.
	mostMisread = 0.3
	// wander is how far a phase's true mean may move in a cycle, in jitters.
	wander = 0.06
	// paceMemory and lengthMemory are how many phases the usual speed, and an
	// exchange's length, are averaged over.
	paceMemory, lengthMemory = 2, 32
)

// The speed curve. Limits are parts of peak, and slopes are speed for each such part.
const (
	// misfit is the error in slope that is left by the best of the candidate curves.
	misfit = 0.08
	// limitError is the error in the limit under which a phase is thought to have run.
	limitError = 0.02
	// The candidates' shapes stay within these.
	leastPower = 1.2
	mostPower  = 6.0
	mostStatic = 0.25
	mostLinear = 0.3
	// The evidence begins as priorPhases phases with an error of priorJitter each. One phase
	// adds at most mostSquare times the jitter's variance, and is forgotten over curveMemory more.
	priorPhases = 3
	priorJitter = 0.02
	mostSquare  = 8
	curveMemory = 200
	// A candidate whose log-likelihood is ruledOut behind the best is left out.
	ruledOut = 7
	// A curve is flat from appetiteBias above the highest draw, give or take appetiteError. It
	// takes sureAppetiteS seconds with room to spare until a higher one is mostAppetiteDoubt less likely.
	appetiteBias, appetiteError, sureAppetiteS, mostAppetiteDoubt = 0.03, 0.05, 2, 4
	// A probe adds ±probeSize to the limit while the slope's deviation is over sureSlope. It changes
	// sign every probeTurn seconds, doubled to about the job's period or to longestTurn. After
	// probeTurns turns it takes only one in probeRest.
	probeSize              = 0.07
	probeTurn, longestTurn = 5, 40
	probeTurns             = 4
	probeRest              = 27
	sureSlope              = 0.09
)
