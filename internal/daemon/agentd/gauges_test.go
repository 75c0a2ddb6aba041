package agentd

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/site"
)

// hangingCards are two accelerators, the second of which can hang.
type hangingCards struct {
	Accelerators
	hung   chan struct{} // nil while it is sound
	silent bool          // its sensor shows that
	calls  atomic.Int32
}

func (c *hangingCards) Read(accelerator int) device.Reading {
	if accelerator == 1 && c.silent {
		return device.Reading{Watts: math.NaN()}
	}
	return device.Reading{Watts: 300}
}

func (c *hangingCards) Limit(accelerator int) (site.Watts, error) {
	c.calls.Add(1)
	if accelerator == 1 && c.hung != nil {
		<-c.hung
	}
	return 500, nil
}

func TestReadersOfTheGaugesShareLooksAndNeverPileUpOnAHungCard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cards := &hangingCards{}
		g := &gauges{devices: cards, count: 2}
		for range 100 {
			if got := g.read(); *got[1].Watts != 300 || *got[1].Limit != 500 || cards.calls.Load() != 2 {
				t.Fatalf("%+v after %d calls", got, cards.calls.Load())
			}
		}
		time.Sleep(gaugesLast)
		cards.hung = make(chan struct{})
		for range 100 {
			if got := g.read(); got != nil || cards.calls.Load() != 4 {
				t.Fatalf("%+v after %d calls", got, cards.calls.Load())
			}
		}
		cards.hung <- struct{}{}
		synctest.Wait()
		cards.silent = true
		if got := g.read(); *got[0].Limit != 500 || got[1].Watts != nil || got[1].Limit != nil {
			t.Errorf("beside a silent card: %+v", got)
		}
	})
}
