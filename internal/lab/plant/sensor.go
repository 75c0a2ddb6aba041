package plant

import (
	"math"
	"math/rand/v2"
	"time"

	"splay/internal/base/device"
	"splay/internal/lab/agenda"
)

// sensor is one card's power sensor and throttle flag.
type sensor struct {
	gain  float64       // the fixed factor by which it is wrong
	phase time.Duration // of its refreshes
	held  device.Reading
	stale time.Duration // when held is next refreshed
}

func newSensor(m *model, random *rand.Rand) sensor {
	return sensor{
		gain:  factor(m.SensorBias, random) * (1 + m.SensorOffset),
		phase: time.Duration(random.Float64() * float64(m.hold)), stale: -agenda.Never,
	}
}

// Read implements [device.Sensors].
func (n *Node) Read(accelerator int) device.Reading {
	if n.Hung(accelerator) || n.Lost(accelerator) {
		return unread
	}
	if n.broken != nil {
		return n.broken(accelerator)
	}
	s, hold, now := &n.sensors[accelerator], n.model.hold, n.now()
	if hold == 0 {
		return n.sample(accelerator, now)
	}
	if now >= s.stale {
		refreshed := now - (now+s.phase)%hold
		s.held, s.stale = n.sample(accelerator, refreshed), refreshed+hold
	}
	return s.held
}

// sample returns what a sensor shows that is refreshed at an instant.
func (n *Node) sample(accelerator int, at time.Duration) device.Reading {
	m, h := n.model, &n.history
	at -= m.lag
	i := h.find(at)
	watts := h.watts[i*h.cards+accelerator]
	if m.SensorAverage > 0 {
		watts = h.mean(accelerator, at-m.SensorAverage, at)
	}
	watts *= n.sensors[accelerator].gain
	if m.SensorNoise > 0 {
		watts *= 1 + m.SensorNoise*n.random.NormFloat64()
	}
	if m.flagLate > 0 {
		i = h.find(at - m.flagLate)
	}
	limited, wrong := h.moments[i].limited&(1<<accelerator) != 0, m.FlagFalse
	if limited {
		wrong = m.FlagMissed
	}
	if wrong > 0 && n.random.Float64() < wrong {
		limited = !limited
	}
	return device.Reading{Watts: watts, Limited: limited}
}

// SetBadSensors breaks the node's sensors in one of the ways that real ones
// break, drawn at random, or mends them. Its own meter is one of them.
func (n *Node) SetBadSensors(bad bool) {
	n.SetBadMeter(bad)
	n.broken = nil
	if !bad {
		return
	}
	last := make([]device.Reading, n.model.Accelerators)
	for i := range last {
		last[i] = n.Read(i)
	}
	constant := func(watts float64) func(int) device.Reading {
		return func(int) device.Reading { return device.Reading{Watts: watts} }
	}
	frozen := func(accelerator int) device.Reading { return last[accelerator] }
	random := func(int) device.Reading {
		return device.Reading{Watts: 2 * n.random.Float64() * float64(n.model.Peak), Limited: n.random.IntN(2) == 0}
	}
	ways := []func(int) device.Reading{frozen, frozen, random, constant(0), constant(math.NaN()), constant(math.MaxUint32)}
	n.broken = ways[n.random.IntN(len(ways))]
}
