package agent

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A replacedLeast is a least draw that an accelerator had, and when another was ordered.
type replacedLeast struct {
	watts site.Watts
	at    mono.Time
}

// likelyLeasts returns sense.Ballast.Likely, which is valid until the next call. With writes
// that take 60 ms under a bound of 150 ms, and a sensor that lags by 100 ms:
//
//	  0 ms  the job is seen to start, and its stand-in is cleared
//	160 ms  the readings are likely to be the job's own
//	450 ms  they are sure to be, and burner.shown falls
//
// A new least draw is likely from the moment of its order. A node whose limits never
// bite cannot time its writes, and would bill its jobs for ballast that came early.
func (a *Agent) likelyLeasts(now mono.Time) [][]float64 {
	b := &a.burner
	for slot := range b.cards {
		c, likely := &b.cards[slot], b.likely[slot][:0]
		if now < c.fades || now < c.replaced[0].at.Add(a.usual.Up+a.sensing()) {
			likely = append(likely, float64(b.least[slot]))
			for _, old := range c.replaced {
				if now < old.at.Add(a.usual.Down+a.sensing()) || old.watts < b.least[slot] && now < old.at.Add(a.usual.Up+a.sensing()) {
					likely = append(likely, float64(old.watts))
				}
			}
		}
		b.likely[slot] = likely
	}
	return b.likely
}

// mistaken returns the part of the ballast in Agent.burning that is more likely the jobs' own draw.
func (a *Agent) mistaken(now mono.Time) (watts site.Watts) {
	if now >= a.burner.active {
		return 0
	}
	for i := range a.tasks {
		if t := &a.tasks[i]; !t.ended {
			watts += site.Watts(t.cards.Mistaken)
		}
	}
	return watts
}
