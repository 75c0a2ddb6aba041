package analyze

import "time"

const (
	// mostLooks bounds how many instants the logs are compared at.
	mostLooks = 600
	// sensorRefresh is just under the time in which a GPU's sensor changes.
	sensorRefresh = 95 * time.Millisecond
	// A log whose fresh readings are over longestGap apart is refused. Jobs' cycles last from a second to a minute,
	// so whatever rhythm it showed would be a beat between theirs and the logger's.
	longestGap = 12 * time.Second
	// Logging has stopped if no reading comes for leastBreak, and for breakReadings times the usual gap.
	leastBreak    = 5 * time.Second
	breakReadings = 10

	// outlierShare of the readings at each end are left out of a GPU's range.
	outlierShare = 0.01
	// leastSwing is the smallest range of draw, as a part of its top, that counts as a swing.
	leastSwing = 0.04
	// slowestRise is the longest that a sensor takes to show the start of a job.
	slowestRise = 2 * time.Second
	// idleSteps is how many levels a job may pass through as it starts or stops.
	idleSteps = 3

	// Two cycles are alike if their lengths, and those of their compute phases,
	// differ by at most max(tolerance × period, toleranceReadings × the time between readings).
	tolerance         = 0.15
	toleranceReadings = 1.5
	// A rhythm takes leastCycles alike in a row, of leastReadings each. Such rows must
	// cover leastSteady of the time at work, and their two phases must account for
	// leastExplained of the variance in them.
	leastCycles    = 4
	leastReadings  = 7
	leastSteady    = 0.25
	leastExplained = 0.4
	// The mean deviation of n cycles is at most deviationPerCycle × n × period.
	deviationPerCycle = 0.007

	// Two GPUs with a rhythm are of one job if their phases start within togetherShare
	// of a period. Without one, their draws must have leastCorrelation.
	togetherShare    = 0.05
	leastCorrelation = 0.85

	// mostLags bounds how many cycles two logs are compared at.
	mostLags = 64
	// leastTelling is the fewest jobs in step that the cohorts' test can tell from chance.
	leastTelling = 7
	// A cohort with an order parameter of closeOrder is as good as in step, whether or not chance could explain it.
	closeOrder = 0.8
	// Such a cohort withholds the verdict by itself if it has leastSuspect jobs.
	leastSuspect = 4
	// If lockedShare of the rows with a rhythm start together, they are taken for a lock and not for one job.
	lockedShare = 0.6

	// longestLine is the longest period that a minute's spectrum resolves.
	longestLine = 20 * time.Second
)

// thresholds are the heights in a GPU's range at which compute may be told from
// exchange. The middle is right unless checkpoints or spikes stretch the range.
var thresholds = []float64{0.5, 0.75, 0.25, 0.9}

const (
	// Readings up to quickGap apart follow any rhythm. In those over SlowGap apart, a [Workload] looks for none.
	quickGap, SlowGap = 300 * time.Millisecond, 2500 * time.Millisecond
	// A workload is of the busiest busyWindow of the logs, or of busyReadings if those take longer, up to longestBusy.
	// Over a longer time, the hours in which a GPU has no job would pass for its job's pauses.
	busyWindow   = 5 * time.Minute
	busyReadings = 60
	longestBusy  = 30 * time.Minute
	// A GPU with fewer than leastLevelReadings in that time is left out.
	leastLevelReadings = 4
	// A job's draw is told in levelCount levels, and its compute phase in shapeParts parts.
	levelCount, shapeParts = 20, 16
	// A rhythm describes a job only if the mean draw while it is kept is within this of the whole mean.
	unexplained = 0.05
	// mostProfiled bounds the GPUs that are examined, and mostCorrelated the jobs with no rhythm that are compared in pairs.
	mostProfiled, mostCorrelated = 4096, 600
)
