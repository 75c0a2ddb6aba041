package agent

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/sense"
)

// A burner keeps the accelerators' least draws.
type burner struct {
	least []site.Watts // by accelerator, as last ordered
	// shown is, by accelerator, the highest least draw that a reading may still show.
	shown []float64
	// likely is the result of Agent.likelyLeasts.
	likely [][]sense.Likely
	// unlit is for how long after its order a higher least draw has lately been seen not to show.
	unlit time.Duration
	cards []burning
	// active is until when any reading may show ballast.
	active   mono.Time
	leftover leftover
	// held is as in level.Offer, when that was last followed at ebbed.
	held  bool
	ebbed mono.Time
}

// leftover is the least draws that a corridor has left behind. They fall by rate in each minute from since.
type leftover struct {
	least []site.Watts
	rate  site.Watts
	since mono.Time
}

// fade makes the present least draws the leftover.
func (b *burner) fade(now mono.Time, rate site.Watts) {
	b.leftover = leftover{slices.Clone(b.least), max(rate, 1), now}
}

// of returns what is left of an accelerator's.
func (l *leftover) of(now mono.Time, accelerator int, hw *site.Hardware) site.Watts {
	if l.least == nil {
		return 0
	}
	// It falls once in three seconds, or every renewal would cost a write.
	left := l.least[accelerator] - site.Watts(float64(l.rate)*now.Sub(l.since).Truncate(3*time.Second).Minutes())
	if left <= hw.Idle {
		return 0
	}
	return left
}

// burning is one accelerator's ballast.
type burning struct {
	idle bool
	// last is the draw of a job that has ended, which it burns in full until kept.
	last site.Watts
	kept mono.Time
	// keptFades is how long that then takes to go. It is 0 unless the job was large.
	keptFades time.Duration
	// held says that last stays, and moves only by the offer's Ebb. toStep is the part of a step that it may fall before it takes one.
	held   bool
	toStep float64
	// fades is when a reading can no longer show a higher least draw than the present one.
	fades mono.Time
	// replaced are its last least draws, the newest first.
	replaced [6]replacedLeast
	// stoodIn is since when it has stood in for its job, or 0.
	stoodIn mono.Time
}

func newBurner(accelerators int) burner {
	return burner{least: make([]site.Watts, accelerators), shown: make([]float64, accelerators), likely: make([][]sense.Likely, accelerators), cards: make([]burning, accelerators)}
}

// inheritBallast takes over the least draws that a sealed node's guard has kept since the last agent.
func (a *Agent) inheritBallast(now mono.Time, legacy *guard.Legacy) {
	for slot := range min(len(legacy.Least), len(legacy.Limits), a.hw.Accelerators) {
		a.burner.set(now, slot, min(legacy.Least[slot], legacy.Limits[slot]), &a.hw)
		a.seal.inherited = true
	}
}

// set gives an accelerator a least draw, and reports whether that is a change.
func (b *burner) set(now mono.Time, accelerator int, least site.Watts, hw *site.Hardware) bool {
	least = max(least, b.leftover.of(now, accelerator, hw))
	c, was := &b.cards[accelerator], b.least[accelerator]
	shows := now.Add(hw.Actuation + hw.SensorLag + hw.SensorAverage + 2*lease.Renewal)
	if least != was {
		copy(c.replaced[1:], c.replaced[:])
		c.replaced[0] = replacedLeast{watts: was, at: now}
	}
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
func (b *burner) shows(slots site.Slots) bool { return b.showsOver(slots, 0) }

// showsOver is the same for least draws of over some watts.
func (b *burner) showsOver(slots site.Slots, watts site.Watts) bool {
	for slot := range slots.All {
		if b.shown[slot] > float64(watts) {
			return true
		}
	}
	return false
}

// burning returns the node's ballast. Accelerators with no job are not read, and count at their least draws.
func (a *Agent) burning(now mono.Time) (inJobs, idle site.Watts) {
	if now >= a.burner.active && !a.sealed() {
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
			for slot := range t.Slots.All {
				if t.read == 0 && a.sealed() { // it has no reading yet, and counts as idle
					inJobs += max(a.burner.least[slot]-a.hw.Idle, 0)
				}
			}
		}
	}
	return inJobs, idle
}
