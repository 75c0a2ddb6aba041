package calibrate

import (
	"errors"
	"sync"
	"time"

	"splay/internal/base/site"
)

const (
	// writeTrials is how often the node's limits are written in each way. The quickest counts, since a busy machine only adds time.
	writeTrials = 4
	// leastGain is the least time that writing side by side must save. In turn, an urgent write never waits in the driver behind others.
	leastGain = 20 * time.Millisecond
)

// Writing is how long it takes to write every limit of the node in each way. It is zero if they were not compared.
type Writing struct{ InTurn, SideBySide time.Duration }

// Parallel reports whether writing side by side is clearly quicker. It is not where the driver has one lock for all cards.
func (w Writing) Parallel() bool {
	return w.SideBySide <= w.InTurn/2 && w.InTurn-w.SideBySide >= leastGain
}

// compareWrites times both ways of writing, on an idle node.
func (b *Bench) compareWrites() (Writing, error) {
	inTurn, err := b.timeWrites(false)
	if err != nil {
		return Writing{}, err
	}
	sideBySide, err := b.timeWrites(true)
	return Writing{inTurn, sideBySide}, err
}

func (b *Bench) timeWrites(parallel bool) (time.Duration, error) {
	cards := make([]response, b.Hardware.Accelerators)
	limits := [...]site.Watts{b.Hardware.Floor, b.Hardware.Peak} // a driver may skip a write that changes nothing
	quickest := time.Hour
	for n := range writeTrials {
		begun := b.Now()
		if err := b.writeAll(cards, b.Limits.SetLimit, limits[n%2], parallel, func() {}); err != nil {
			return 0, err
		}
		quickest = min(quickest, b.Now()-begun)
		if err := b.Sleep(0); err != nil {
			return 0, err
		}
	}
	return quickest, nil
}

// writeAll writes one value to every card, and records how each write blocked. It calls between whenever no write is under way.
func (b *Bench) writeAll(cards []response, write func(int, site.Watts) error, watts site.Watts, parallel bool, between func()) error {
	errs := make([]error, len(cards))
	timed := func(i int, begun time.Duration) {
		errs[i] = write(i, watts)
		cards[i].returned = b.Now()
		cards[i].blocked = cards[i].returned - begun
	}
	if parallel {
		var writes sync.WaitGroup
		begun := b.Now()
		for i := range cards {
			writes.Go(func() { timed(i, begun) })
		}
		writes.Wait()
		between()
		return errors.Join(errs...)
	}
	for i := range cards {
		timed(i, b.Now())
		if errs[i] != nil {
			return errs[i]
		}
		between()
	}
	return nil
}
