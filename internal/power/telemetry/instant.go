package telemetry

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// together is how far a feeder's word may be behind the latest, and still count as of the same instant.
const together = 500 * time.Millisecond

// Instant is what the feeders' nodes were last heard to draw.
type Instant struct {
	// At is the mean of the times at which the feeders drew that, or 0 if none is heard.
	At      site.Time
	Feeders []Heard
}

// Heard is the draw of those of a feeder's nodes that are heard, as they gave it. Unused is as in Sample.
type Heard struct {
	Nodes        int
	Draw, Unused site.Watts
	Unread       wire.Unread
}

// Instant returns the latest. Unlike Sample it makes do with any part of the site, and lets no old word stand
// for a new one. So it has no nodes of a feeder whose word is old, or whose nodes two allocators may both have counted.
func (s *Site) Instant() Instant {
	var latest site.Time
	for id := range s.feeders {
		latest = max(latest, s.feeders[id].sum().At)
	}
	instant, heard := Instant{Feeders: make([]Heard, len(s.feeders))}, 0
	var behind time.Duration
	for id := range s.feeders {
		f := s.feeders[id].sum()
		if f.Draw == 0 || latest.Sub(f.At) > together || s.feeders[id].mayCountTwice() {
			continue
		}
		said := Heard{Nodes: f.Nodes, Draw: f.Draw, Unused: f.Unused}
		for i := range s.feeders[id].words {
			w := &s.feeders[id].words[i]
			said.Draw, said.Unread = said.Draw-w.correction, said.Unread.Plus(w.unread)
		}
		instant.Feeders[id] = said
		behind += latest.Sub(f.At) + s.feeders[id].main().drawAge
		heard++
	}
	if heard > 0 {
		instant.At = latest.Add(-behind / time.Duration(heard))
	}
	return instant
}

// mayCountTwice reports whether nodes are on their way from one allocator to another, and both still count some.
func (f *feeder) mayCountTwice() bool {
	serving := 0
	for i := range f.words {
		if f.words[i].nodes > 0 {
			serving++
		}
	}
	return serving > 1 && f.moving()
}

// Debt carries on the energy that was drawn over a cap, less what has since been left unused under it. Some time
// has elapsed since the last reading, and the new one stands for no more of that than bridge.
func Debt(joules float64, over site.Watts, elapsed, bridge time.Duration) float64 {
	if elapsed > max(SwingWindow, bridge) { // the nodes have most likely been at their floors
		return 0
	}
	return max(joules+float64(over)*min(max(elapsed, 0), bridge).Seconds(), 0)
}
