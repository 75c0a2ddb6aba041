package nvml

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/site"
)

const (
	// pollEvery is a quarter of the time between a card's new readings, so that a job's edges are dated well.
	pollEvery = 25 * time.Millisecond
	// idleEvery is the whole of that time. A card with no job has no edges, and each call takes its lock in the driver.
	idleEvery = 100 * time.Millisecond
	// countEvery is how often a card is asked for its count of energy.
	countEvery = 250 * time.Millisecond
	// staleAfter is the age at which a reading counts as none.
	staleAfter = 300 * time.Millisecond
)

// Polled holds each card's latest reading and count of energy.
type Polled struct {
	cards []polledCard
	used  atomic.Uint64 // a site.Slots
}

type polledCard struct {
	reading atomic.Pointer[timedReading]
	count   atomic.Pointer[timedCount]
}

type timedCount struct {
	millijoules int64
	asked       time.Time
}

type timedReading struct {
	device.Reading
	asked time.Time
}

// Poll reads each card on a goroutine of its own until ctx ends, and returns sensors that answer
// at once with the latest. A card that hangs reads as NaN. used is as in [Polled.Use].
func Poll(ctx context.Context, node Node, used site.Slots) *Polled {
	p := &Polled{cards: make([]polledCard, node.Count())}
	p.Use(used)
	for i := range p.cards {
		go p.poll(ctx, node, i)
	}
	return p
}

// Use says which cards have a job. The others are read slowly, and never as limited.
func (p *Polled) Use(slots site.Slots) { p.used.Store(uint64(slots)) }

func (p *Polled) poll(ctx context.Context, node Node, accelerator int) {
	card := &p.cards[accelerator]
	for ctx.Err() == nil {
		latest, gap := &timedReading{asked: time.Now()}, pollEvery
		if p.used.Load()&(1<<accelerator) != 0 {
			latest.Reading = node.Read(accelerator)
		} else {
			latest.Watts, gap = node.Watts(accelerator), idleEvery
		}
		card.reading.Store(latest)
		// The count is read in the last round before it would be older than countEvery.
		if last := card.count.Load(); last == nil || latest.asked.Sub(last.asked)+gap > countEvery {
			card.count.Store(&timedCount{node.Millijoules(accelerator), latest.asked})
		}
		time.Sleep(time.Until(latest.asked.Add(gap)))
	}
}

// Read implements [device.Sensors].
func (p *Polled) Read(accelerator int) device.Reading {
	if latest := p.cards[accelerator].reading.Load(); latest != nil && time.Since(latest.asked) < staleAfter {
		return latest.Reading
	}
	return device.Reading{Watts: math.NaN()}
}

// Millijoules implements [device.Counters].
func (p *Polled) Millijoules(accelerator int) int64 {
	if latest := p.cards[accelerator].count.Load(); latest != nil && time.Since(latest.asked) < device.CounterAge {
		return latest.millijoules
	}
	return 0
}
