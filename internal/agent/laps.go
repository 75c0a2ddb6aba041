package agent

import (
	"math"

	"splay/internal/mono"
)

// laps times a job's whole cycles, by the limit under which they ran. It assumes
// nothing of the speed curve, and so catches one that was learnt wrongly.
type laps struct {
	byLimit [lapBins]struct{ seconds, level, count float64 }
	count   int // of the cycles begun

	// The cycle under way.
	began, counted mono.Time
	level, seconds float64 // the integral of the limit while it computes, and that time
	spoilt         bool    // it was delayed on purpose
}

// run counts the time up to now, in which the job was computing at a level, or not.
func (l *laps) run(now mono.Time, computing, delayed bool, level float64) {
	if elapsed := now.Sub(l.counted).Seconds(); computing {
		l.level, l.seconds = l.level+level*elapsed, l.seconds+elapsed
	}
	l.counted, l.spoilt = now, l.spoilt || delayed
}

// begin ends a cycle at the start of the next.
func (l *laps) begin(start mono.Time) {
	if seconds := start.Sub(l.began).Seconds(); l.count > 0 && !l.spoilt && l.seconds > 0 {
		level := l.level / l.seconds
		// A cycle with a long pause in it, or one whose start was missed, is far longer than the others.
		bin := &l.byLimit[min(int(level*lapBins), lapBins-1)]
		if seconds < bin.seconds/longLap {
			bin.count = 0
		}
		if bin.count == 0 || seconds < bin.seconds*longLap {
			bin.count = min(bin.count+1, lapMemory)
			bin.seconds += (seconds - bin.seconds) / bin.count
			bin.level += (level - bin.level) / bin.count
		}
	}
	l.count++
	l.began, l.level, l.seconds, l.spoilt = start, 0, 0, false
}

// leastSlope returns a lower bound on the part of its speed that the job gains for
// a unit of level. A concave curve is no steeper on the way up than where that begins.
func (l *laps) leastSlope(level float64) (slope float64) {
	at := min(int(level*lapBins), lapBins-1)
	for at < lapBins-1 && l.byLimit[at].count < 2 {
		at++
	}
	low := l.byLimit[at]
	for _, high := range l.byLimit[at+1:] {
		if high.count > 0 && low.count > 0 {
			doubt := lapDoubt * math.Sqrt(1/low.count+1/high.count)
			slope = max(slope, (1-high.seconds/low.seconds-doubt)/(high.level-low.level))
		}
	}
	return slope
}
