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
	// Multiples of the golden ratio spread consecutive ids evenly over two turns.
	offset := float64(uint64(job)*0x9e3779b97f4a7c15>>40) / (1 << 24) * float64(2*length)
	p, turn := &e.probe, (int64(now)+int64(offset))/int64(length)
	if turn == p.turn {
		return
	}
	p.turn, p.by = turn, 0
	c := e.witness()
	if c.known() && c.work.slopeDoubt > sureSlope && p.turns < probeTurns && c.work.level < e.need()-probeSize/2 {
		p.turns++
		p.by = probeSize * float64(turn&1*2-1)
	}
}
