package agentd

import (
	"math"
	"sync"
	"time"

	"splay/internal/base/device"
	"splay/internal/daemon/nodelog"
)

const (
	// gaugesLast is how long one look at the accelerators serves, however many people watch.
	gaugesLast = 500 * time.Millisecond
	// gaugesPatience is how long a reader waits for a look.
	gaugesPatience = time.Second
)

// gauges shows a node's accelerators to the owners of its jobs. One look is under way at the most, so a card that
// hangs holds one thread, and readers take the driver's locks from the guard for no more than two looks a second.
type gauges struct {
	devices Accelerators
	usage   device.Gauges // nil for simulated accelerators
	count   int

	mu     sync.Mutex
	latest *gaugeLook
}

type gaugeLook struct {
	began time.Time
	done  chan struct{}
	cards []nodelog.Card // set before done is closed
}

func (m *machine) gauges() *gauges {
	usage, _ := m.cards.(device.Gauges)
	return &gauges{devices: m.devices, usage: usage, count: m.record.Hardware.Accelerators}
}

// read returns nil if the driver does not answer.
func (g *gauges) read() []nodelog.Card {
	look := g.current()
	select {
	case <-look.done:
		return look.cards
	case <-time.After(gaugesPatience):
		return nil
	}
}

func (g *gauges) current() *gaugeLook {
	g.mu.Lock()
	defer g.mu.Unlock()
	if last := g.latest; last != nil && (time.Since(last.began) < gaugesLast || !last.isDone()) {
		return last
	}
	look := &gaugeLook{began: time.Now(), done: make(chan struct{})}
	g.latest = look
	go func() {
		defer close(look.done)
		for accelerator := range g.count {
			look.cards = append(look.cards, g.readCard(accelerator))
		}
	}()
	return look
}

func (l *gaugeLook) isDone() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// readCard asks nothing of a card whose sensor is silent, since that call would hang.
func (g *gauges) readCard(accelerator int) (card nodelog.Card) {
	watts := g.devices.Read(accelerator).Watts
	if math.IsNaN(watts) || math.IsInf(watts, 0) {
		return card
	}
	card.Watts = &watts
	if limit, err := g.devices.Limit(accelerator); err == nil {
		card.Limit = new(float64(limit))
	}
	if g.usage != nil {
		card.Usage = g.usage.Usage(accelerator)
	}
	return card
}
