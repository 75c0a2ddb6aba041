package rhythm

import (
	"time"

	"splay/internal/base/site"
)

// probe moves a job's limit up and down until the slope of its speed curve is known.
type probe struct {
	turn  int64 // counted on the site clock
	turns int   // in which it has probed
	by    float64
}

// Keep tells the estimator the job and the site time. Probes go by those, so the
// nodes of a gang move together, and different jobs do not.
func (e *Estimator) Keep(job site.JobID, now site.Time) {
	c, length := e.witness(), probeTurn*time.Second
	// A phase in which the sign changed would show only the mean limit.
	for length.Seconds() < min(0.8*c.period(), longestTurn) {
		length *= 2
	}
	p, turn := &e.probe, int64(now.Add(stagger(job, 2*length)))/int64(length)
	if turn == p.turn || c.known() && c.phase == computing && !c.obscured {
		return
	}
	p.turn, p.by = turn, 0
	// Some of a gang's nodes may have its rhythm before others do, and the lowest limit rules.
	timed := c.known() || e.levels.rest > 0 && e.last.at > 2*probeTurn
	limited := c.work.aim() < float64(e.Appetite())/float64(e.hw.Peak)-probeSize/2
	if timed && limited && c.work.slope.variance > sureSlope*sureSlope && (p.turns < probeTurns || turn%probeRest == 0) {
		p.turns++
		p.by = probeSize * float64(turn&1*2-1)
	}
}
