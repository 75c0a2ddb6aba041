package filler

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	instant = 250 * time.Microsecond // of the model
	turn    = 2 * time.Millisecond
	idleW   = 100.0
)

// sharedCard models a card that gives its job and the filler turns. Its sensor shows a mean over 25 ms, anew every 100 ms.
type sharedCard struct {
	fillerW float64

	mu      sync.Mutex
	reading float64
	kernel  *launched // nil between launches
	starts  []time.Time

	// These belong to the goroutine that runs the job.
	fillersTurn bool
	turnLeft    time.Duration
	clock       time.Duration
	window      float64
}

// launched is burn.ptx on the card.
type launched struct {
	duty            float64
	begun, lastLook time.Duration // 0 until its first turn
	ended           chan struct{}
}

func (c *sharedCard) Prepare()              {}
func (c *sharedCard) Open() (Kernel, error) { return c, nil }
func (c *sharedCard) Close()                {}

func (c *sharedCard) Burn(duty float64) error {
	kernel := &launched{duty: duty, ended: make(chan struct{})}
	c.mu.Lock()
	c.kernel = kernel
	c.starts = append(c.starts, time.Now())
	c.mu.Unlock()
	<-kernel.ended
	return nil
}

func (c *sharedCard) watts() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reading
}

// step passes one instant, in which the job has a kernel of jobW watts, or none if that is 0.
func (c *sharedCard) step(jobW float64) (watts float64, jobRan bool) {
	time.Sleep(instant)
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock += instant
	c.turnLeft -= instant
	if c.kernel == nil || jobW == 0 {
		c.fillersTurn = c.kernel != nil
	} else if c.turnLeft <= 0 {
		c.fillersTurn = !c.fillersTurn
	}
	if c.turnLeft <= 0 {
		c.turnLeft = turn
	}
	watts = max(jobW, idleW)
	if c.fillersTurn {
		watts = c.runFiller()
	}
	const renewal, mean = 100 * time.Millisecond, 25 * time.Millisecond
	if c.clock%renewal >= renewal-mean {
		c.window += watts / float64(mean/instant)
	} else if c.clock%renewal == 0 {
		c.reading = c.window
		c.window = 0
	}
	return watts, !c.fillersTurn
}

func (c *sharedCard) runFiller() (watts float64) {
	k := c.kernel
	if k.begun == 0 {
		k.begun = c.clock
	} else if c.clock-k.lastLook > instant || c.clock-k.begun >= launch {
		close(k.ended)
		c.kernel = nil
	}
	k.lastLook = c.clock
	if float64((c.clock-k.begun)%cycle) < k.duty*float64(cycle) {
		return c.fillerW
	}
	return idleW
}

// run does some work at jobW watts, or leaves the card empty for that long if jobW is 0.
// It returns how much longer than the work that took, as a part of it, and the mean draw.
func (c *sharedCard) run(work time.Duration, jobW float64) (slower, meanW float64) {
	var instants float64
	for left := work; left > 0; instants++ {
		watts, jobRan := c.step(jobW)
		meanW += watts
		if jobRan || jobW == 0 {
			left -= instant
		}
	}
	return instants/float64(work/instant) - 1, meanW / instants
}

// fill keeps a least draw on a card for as long as use takes. It runs in a bubble of synctest.
func fill(c *sharedCard, least int64, use func()) {
	f := &Filler{wake: make(chan struct{}, 1), card: c, watts: c.watts, peakWatts: 700}
	done := make(chan struct{})
	_ = f.Set(least)
	go f.serve(done)
	use()
	_ = f.Set(0)
	close(done)
	c.run(2*probeEvery, 0)
	time.Sleep(2 * linger)
}

func TestTheFillerGivesACardBackAndFillsAnEmptyOne(t *testing.T) {
	for _, fillerW := range []float64{450, 700} {
		for _, jobW := range []float64{300, 500, 680} {
			for _, least := range []int64{250, 450, 630} {
				synctest.Test(t, func(t *testing.T) {
					c := &sharedCard{fillerW: fillerW}
					fill(c, least, func() {
						var computing, exchanging float64
						const steps = 3
						for range steps {
							slower, _ := c.run(1450*time.Millisecond, jobW)
							computing += slower / steps
							slower, _ = c.run(550*time.Millisecond, 130)
							exchanging += slower / steps
						}
						c.run(1500*time.Millisecond, 0)
						_, emptyW := c.run(time.Second, 0)
						resuming, _ := c.run(time.Second, jobW)

						t.Logf("filler %v W, job %v W, least %d W: computing %.1f%% and exchanging %.1f%% longer, resuming %.1f%%; %.0f W when empty",
							fillerW, jobW, least, 100*computing, 100*exchanging, 100*resuming, emptyW)
						if max(computing, exchanging, resuming) > 0.02 {
							t.Error("the job lost over 2% of its time")
						}
						if want := min(float64(least), fillerW); emptyW < 0.9*want || emptyW > 1.1*want {
							t.Errorf("the empty card is not at %v W", want)
						}
					})
				})
			}
		}
	}
}

func TestTheCardsOfAJobAreAllTriedAtTheSameInstants(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5 {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
			c := &sharedCard{fillerW: 700, reading: 680}
			fill(c, 450, func() {
				for range 3 {
					c.run(1450*time.Millisecond, 680)
					c.run(550*time.Millisecond, 130)
				}
			})
			if len(c.starts) < 6 {
				t.Fatalf("the card was tried %d times in three exchanges", len(c.starts))
			}
			for _, start := range c.starts[1:] { // before the first, no job had been noticed
				if late := start.Sub(start.Truncate(probeEvery)); late != 0 {
					t.Errorf("the card was tried %v after the others", late)
				}
			}
		})
	}
}
