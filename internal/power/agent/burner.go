package agent

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// A burner keeps the accelerators' least draws.
type burner struct {
	least []site.Watts // by accelerator, as last ordered
	// shown is, by accelerator, the highest least draw that a reading may still show.
	shown []float64
	cards []burning
	// active is until when any reading may show ballast.
	active mono.Time
}

// burning is one accelerator's ballast.
type burning struct {
	idle bool
	// last is the draw of a job that has ended, which it burns in full until kept.
	last site.Watts
	kept mono.Time
	// large says that the job was much of U.
	large bool
	// fades is when a reading can no longer show a higher least draw than the present one.
	fades mono.Time
}

func newBurner(accelerators int) burner {
	return burner{least: make([]site.Watts, accelerators), shown: make([]float64, accelerators), cards: make([]burning, accelerators)}
}

// set gives an accelerator a least draw, and reports whether that is a change.
func (b *burner) set(now mono.Time, accelerator int, least site.Watts, hw *site.Hardware) bool {
	c, was := &b.cards[accelerator], b.least[accelerator]
	shows := now.Add(hw.Actuation + hw.SensorLag + hw.SensorAverage + 2*lease.Renewal)
	if least < was {
		c.fades = shows
	}
	if float64(least) > b.shown[accelerator] || now >= c.fades {
		b.shown[accelerator] = float64(least)
	}
	if b.least[accelerator] = least; b.shown[accelerator] > 0 {
		b.active = shows
	}
	return least != was
}

// shows reports whether a reading of any of the accelerators may show ballast.
func (b *burner) shows(slots site.Slots) bool {
	for slot := range slots.All {
		if b.shown[slot] > 0 {
			return true
		}
	}
	return false
}

// burning returns the node's ballast. Accelerators with no job are not read, and count at their least draws.
func (a *Agent) burning(now mono.Time) (inJobs, idle site.Watts) {
	if now >= a.burner.active {
		return 0, 0
	}
	for slot, c := range a.burner.cards {
		if c.idle {
			idle += max(a.burner.least[slot]-a.hw.Idle, 0)
		}
	}
	for i := range a.tasks {
		if t := &a.tasks[i]; !t.ended {
			inJobs += site.Watts(t.cards.Burnt)
		}
	}
	return inJobs, idle
}
