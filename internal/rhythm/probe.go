package rhythm

import (
	"time"

	"splay/internal/site"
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
	const length = probeTurn * time.Second
	p, turn := &e.probe, int64(now.Add(stagger(job, 2*length)))/int64(length)
	if turn == p.turn {
		return
	}
	p.turn, p.by = turn, 0
	// Some of a gang's nodes may have its rhythm before others do, and the lowest limit rules.
	c := e.witness()
	timed := c.known() || e.nodes > 1 && e.last.at > probeTurn
	limited := c.work.level < e.need()-probeSize/2
	if !c.known() {
		limited = e.levels.need == 0 && e.levels.high() < (1-probeSize)*float64(e.hw.Peak)
	}
	if timed && limited && c.work.slopeDoubt > sureSlope && (p.turns < probeTurns || turn%probeRest == 0) {
		p.turns++
		p.by = probeSize * float64(turn&1*2-1)
	}
}
