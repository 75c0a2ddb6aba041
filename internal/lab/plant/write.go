package plant

import (
	"errors"
	"fmt"
	"time"

	"splay/internal/base/site"
)

// control is one of the things that can be written to a card.
type control uint8

const (
	limit control = iota
	least
	controls
)

// settleSteps is in how many equal steps a write reaches its value.
const settleSteps = 4

// write is a value on its way to some cards. Writes of one value that are made
// one after the other, and act at the same instant, travel together.
type write struct {
	control control
	steps   uint8 // that it has yet to take
	slots   site.Slots
	serial  uint64
	watts   site.Watts
}

// ErrNoBallast is the answer of a card that takes no least draw.
var ErrNoBallast = errors.New("the device takes no least draw")

// SetLimit writes a card's limit. It returns at once, but the call that it
// stands for queues behind the node's earlier writes and returns at [Node.WritesDone].
func (n *Node) SetLimit(accelerator int, watts site.Watts) error {
	if m := n.model; watts < m.Floor || watts > m.Peak {
		return fmt.Errorf("limit %v is outside the device's range, %v to %v", watts, m.Floor, m.Peak)
	}
	return n.write(accelerator, limit, watts)
}

// SetLeast writes a card's least draw, at the same cost and delay as a limit.
func (n *Node) SetLeast(accelerator int, watts site.Watts) error {
	switch m := n.model; {
	case !m.Ballast:
		return ErrNoBallast
	case watts < 0 || watts > m.Peak:
		return fmt.Errorf("least draw %v is outside the device's range, 0 to %v", watts, m.Peak)
	}
	return n.write(accelerator, least, watts)
}

// Vacant implements [device.Tenanted].
func (n *Node) Vacant(accelerator int) bool { return n.cards[accelerator].regime == nil }

// WritesDone returns the instant at which the latest write's call returns.
func (n *Node) WritesDone() time.Duration { return n.returns }

// Limit returns the limit that was last written, which may not be in effect yet.
func (n *Node) Limit(accelerator int) (site.Watts, error) {
	if n.Lost(accelerator) {
		return 0, ErrLost
	}
	return n.written[accelerator][limit], nil
}

// LimitInEffect returns the limit that a card obeys at the instant that the plant
// has advanced to. It is for meters: no real device tells it.
func (n *Node) LimitInEffect(accelerator int) float64 { return n.cards[accelerator].inEffect[limit] }

// ResetLimits makes every limit jump to the peak.
func (n *Node) ResetLimits() { n.force(limit, n.model.Peak) }

func (n *Node) write(accelerator int, c control, watts site.Watts) error {
	if n.Lost(accelerator) {
		return ErrLost
	}
	m, written := n.model, &n.written[accelerator][c]
	n.returns = max(n.returns, n.now()) + m.writing.draw(&n.random)
	at, steps := n.returns+m.acting.draw(&n.random), uint8(1)
	if watts > *written {
		at += m.raiseExtra
	}
	if m.settle > 0 {
		steps = settleSteps
	}
	*written = watts
	n.writes++
	if n.stir(); n.deaf(accelerator) {
		return nil
	}
	if len(n.todo) > 0 {
		last := &n.todo[len(n.todo)-1]
		if last.at == at && last.write == (write{c, steps, last.slots, n.serial, watts}) {
			last.slots |= 1 << accelerator
			return nil
		}
	}
	n.serial++
	n.order(order{at: at, write: write{c, steps, 1 << accelerator, n.serial, watts}})
	return nil
}

// force sets a control of every card at once. Writes still on their way are lost.
func (n *Node) force(c control, watts site.Watts) {
	var slots site.Slots
	for i := range n.written {
		n.written[i][c] = watts
		slots |= 1 << i
	}
	n.serial++
	n.order(order{at: n.now(), write: write{c, 1, slots, n.serial, watts}})
}

// apply takes a write's next step, on the cards where no later write has begun to act.
func (n *Node) apply(w write) {
	remaining := float64(w.steps-1) / float64(w.steps)
	for i := range w.slots.All {
		c := &n.cards[i]
		if c.acting[w.control] > w.serial {
			w.slots &^= 1 << i
			continue
		}
		before := *c
		c.acting[w.control] = w.serial
		c.inEffect[w.control] = float64(w.watts) + (c.inEffect[w.control]-float64(w.watts))*remaining
		if c.obey(n.model); !n.changed && c.draw(n.model) != before.draw(n.model) {
			n.change()
		}
	}
	if w.slots == 0 {
		return
	}
	for _, t := range n.live {
		if w.control == limit && t.Slots&w.slots != 0 {
			t.gang.limit(t.Rank, n.lowest(t.Slots))
		}
		if t.Slots&w.slots != 0 {
			t.gang.noteLeast(t)
		}
	}
	if w.steps--; w.steps > 0 {
		n.order(order{at: n.plant.now + n.model.settle/(settleSteps-1), write: w})
	}
}
