package sense

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// median is that of the latest few durations.
type median struct {
	latest [timings]time.Duration
	count  int
	value  time.Duration
}

func (m *median) add(d time.Duration) {
	m.latest[m.count%timings] = d
	m.count++
	all := m.latest
	sorted := all[:min(m.count, timings)]
	slices.Sort(sorted)
	m.value = (sorted[len(sorted)/2] + sorted[(len(sorted)-1)/2]) / 2
}

// stopwatch times a change of a task's limit, from the order until the draw is
// half way to the new limit. That works only if the limit is what moves the draw.
type stopwatch struct {
	limit site.Watts
	// raised and lowered are when every earlier change of that kind will have shown.
	raised, lowered mono.Time

	// The latest sample.
	at    mono.Time
	watts float64

	ordered  mono.Time // 0 while nothing is being timed
	from, to float64   // the draw before the change, and the one expected after it
	crossed  mono.Time // when it got half way; 0 until then

	// A raise that was ordered while the job rested can be timed only if it is so late
	// that the job is seen held at the old limit. That is behind, or 0 if there is none.
	behind      float64
	behindSince mono.Time
}

// order takes the task's limit.
func (s *stopwatch) order(limits *Limits, n *Node) {
	was, limit := float64(s.limit), float64(limits.Job)
	s.limit = limits.Job
	if math.Abs(limit/was-1) < leastStep/3 {
		return
	}
	// Only an earlier change in the same direction could be mistaken for this one.
	// A raise, though, is timed from a limit that bites, and so waits for any.
	rises := limit > was
	settled := s.at >= s.lowered && (!rises || s.at >= s.raised)
	// What has been learnt cannot say when that is, or one early timing would let in the next.
	if shown := limits.Ordered.Add(n.hw.Actuation + n.hw.SensorLag + n.hw.SensorAverage); rises {
		s.raised = shown
	} else {
		s.lowered = shown
	}
	if !rises {
		s.behind = 0
	} else if s.behind == 0 && s.watts <= 0.9*was {
		s.behind, s.behindSince = was, limits.Ordered
	}
	if rises && s.ordered != 0 && s.to < s.from {
		return
	}
	s.ordered, s.crossed = 0, 0
	s.from, s.to = s.watts, limit
	if biting := s.watts > 0.9*was; biting {
		s.to *= s.watts / was
	} else if rises {
		return
	}
	least := max(leastStep, 5*n.hw.SensorNoise) * s.from
	if settled && s.from > limits.Quiet && n.hw.SensorAverage < slowAverage && (s.to-s.from)*math.Copysign(1, limit-was) > least {
		s.ordered = limits.Ordered
	}
}

// catchUp begins to time an overdue raise, if the job is at work under the old limit.
func (s *stopwatch) catchUp(at mono.Time, watts float64, n *Node) {
	if s.behind == 0 || watts <= 0.9*s.behind || at.Sub(s.behindSince) <= n.up.value+n.hw.Actuation {
		return
	}
	if watts < 1.1*s.behind && float64(s.limit) > overdueStep*s.behind {
		s.ordered, s.crossed, s.from, s.to = s.behindSince, 0, watts, overdueStep*watts
	}
	s.behind = 0
}

// take takes a sample of the draw, and the instant at which its sensors were refreshed.
func (s *stopwatch) take(at mono.Time, watts, quiet float64, n *Node) {
	s.catchUp(at, watts, n)
	last := max(s.at, s.ordered)
	if s.at, s.watts = at, watts; s.ordered == 0 || at <= s.ordered {
		return
	}
	hw := n.hw
	patience := 2*(hw.Actuation+hw.SensorLag+hw.SensorAverage) + lateReading
	if s.to > s.from && (s.ordered == s.behindSince || n.up.value > patience) { // Actuation bounds only a lower limit
		patience = max(patience, slowestRaise)
	}
	switch {
	case watts < max(0.92*min(s.from, s.to), quiet) || at.Sub(s.ordered) > patience:
		s.ordered = 0 // the job has moved on, or had no use for the higher limit
	case (watts-s.from)/(s.to-s.from) < 0.5:
		s.crossed = 0
	case s.crossed == 0:
		s.crossed = last.Add(at.Sub(last) / 2)
	case at.Sub(s.crossed) > hw.SensorAverage:
		delays := &n.down
		if s.to > s.from {
			delays = &n.up
		}
		delays.add(max(s.crossed.Sub(s.ordered)-hw.SensorAverage/2, 0))
		s.ordered = 0
	}
}
