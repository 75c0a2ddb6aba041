package sense

import "time"

// Screening.
const (
	// mostDraw is the highest believable reading, as a part of peak. Real cards
	// have been seen at 1.3 times their limit for a moment.
	mostDraw = 1.4
	// A card's doubt rises by doubtStep with each bad reading, up to mostDoubt, and
	// falls by 1 with each good one. Over doubtStep, none of its readings count.
	doubtStep, mostDoubt = 8, 24
	// A sensor is frozen once it has repeated itself for frozenFactor times as long
	// as it lately has. That length starts at firstRepeat, and stays within the other two.
	frozenFactor                         = 3
	firstRepeat, leastRepeat, mostRepeat = 350 * time.Millisecond, 120 * time.Millisecond, 1500 * time.Millisecond
	// reconfirm is how soon a reading that has not changed counts as a new one.
	reconfirm = 150 * time.Millisecond
	// closePoll is the longest gap between reads from which the refresh is measured.
	closePoll = 60 * time.Millisecond
)

// Obedience.
const (
	// mostBias is the part by which one card's sensor may read too high, beside
	// Hardware.SensorError, without the card being blamed.
	mostBias = 0.05
	// restPart is the part of its limit under which a card is taken to be resting.
	restPart = 0.8
	// lateReading is allowed on top of the configured actuation, lag and averaging.
	lateReading = 100 * time.Millisecond
	// A card is disobedient from its second offence within blameFor, or once one has
	// lasted for longOffence, until it has gone for blameFor without any.
	blameFor    = time.Minute
	longOffence = time.Second
	// Once its offences add up to habitual, it counts as overdrawing between them too.
	habitual = 5 * time.Second
	// Once they add up to longOffence, it counts at its highest draw until a limit has held it lower for heldLong in all,
	// or it has worked within its limit for deafFor. A draw of nearDraw times another is about that other.
	heldLong, deafFor = time.Second, 10 * time.Minute
	nearDraw          = 0.9
)

// The throttle flag.
const (
	// A card is throttled once the log-likelihood ratio of its flags reaches
	// throttledAt. The ratio stops at mostEvidence.
	throttledAt, mostEvidence = 7, 11
	// A flag is clean if it errs less often than this.
	cleanMissed, cleanFalse = 0.03, 0.003
)

// Timing of writes.
const (
	// leastStep is the smallest change of limit that is timed, as a part of the limit.
	leastStep = 0.07
	// overdueStep is the least factor by which an overdue raise must lift the limit to be timed.
	overdueStep = 1.3
	// slowestRaise is the longest that a raise is waited for.
	slowestRaise = 2 * time.Second
	// timings is how many of the latest are kept in each direction.
	timings = 9
	// timingGap is the time between reads while a change is being timed.
	timingGap = 25 * time.Millisecond
	// slowAverage is the averaging past which a sensor cannot time a change.
	slowAverage = 150 * time.Millisecond
)

// Evening out a gang.
const (
	// usualBias is the standard deviation of the sensors' gains, until some are measured.
	usualBias = 0.017
	// provenAt is how many samples at its limit show what a card needs.
	provenAt = 5
	// firstGuess is how many samples it waits for such proof before it guesses.
	firstGuess = 30
	// venture is how far under its limit an unproven card is guessed to be, at least.
	venture = 0.015
	// reweighAbove is the least change of a weight that is worth a write, and
	// reweighGap the least time between two such writes.
	reweighAbove = 0.006
	reweighGap   = time.Second
	// mostWeight bounds how far a weight is from 1.
	mostWeight = 0.2
)
