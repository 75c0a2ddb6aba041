package agent

import (
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/sense"
	"splay/internal/power/wire"
	"splay/test/openbug"
)

// alike are sensors that all give one reading.
type alike device.Reading

func (s alike) Read(int) device.Reading { return device.Reading(s) }

// seenInABusyWait has a gang work under limits of 600 W, and be in a checkpoint as a cut lowers those to 415 W.
// It reports whether the cards count as seen once they draw 380 W, with no flag.
func seenInABusyWait(t *testing.T, throttled bool) bool {
	t.Helper()
	a := &Agent{hw: site.Hardware{Accelerators: 2, Peak: 700, Floor: 229, Idle: 70}, burner: newBurner(2)}
	a.sensors.cards = sense.NewNode(&a.hw)
	a.witness.flags.work = true
	a.tasks = []task{{Task: wire.Task{Job: 1, Nodes: 2, Slots: 0b11}}}
	job, now := &a.tasks[0], mono.Time(0).Add(time.Second)
	draw := func(limit site.Watts, reading alike) (unseen site.Watts) {
		a.order.Limits, job.limit = []site.Watts{limit, limit}, limit
		for range 10 {
			now = now.Add(100 * time.Millisecond)
			job.cards.Read(now, a.sensors.cards, reading, job.Slots, sense.Limits{Job: limit, Cards: a.order.Limits})
			job.read, job.watts = now, job.cards.Watts
			unseen = a.unseen()
		}
		return unseen
	}
	draw(600, alike{Watts: 590, Limited: throttled})
	draw(600, alike{Watts: 100})
	a.witness.follow(now, &wire.Reply{CutWaits: true})
	if draw(415, alike{Watts: 100}) == 0 {
		t.Fatal("the cards are seen in the checkpoint")
	}
	return draw(415, alike{Watts: 380}) == 0
}

func TestABusyWaitIsNoWorkOnANodeThatWasThrottled(t *testing.T) {
	if seenInABusyWait(t, true) {
		t.Error("the cards are seen, though work would have throttled them")
	}
}

func TestABusyWaitIsNoWorkOnANodeThatKeptAnothersPace(t *testing.T) {
	openbug.Expect(t, "a gang's faster rank cannot tell a busy wait from work", seenInABusyWait(t, false), "its cards are seen")
}
