package plant

import (
	"errors"
	"fmt"
	"time"

	"splay/internal/site"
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

// setting is one control of one card.
type setting struct {
	written  site.Watts // the latest, which is what reads back
	inEffect float64
	acting   uint64 // the serial number of the latest write that has begun to act
}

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

// WritesDone returns the instant at which the latest write's call returns.
func (n *Node) WritesDone() time.Duration { return n.returns }

// Limit returns the limit that was last written, which may not be in effect yet.
func (n *Node) Limit(accelerator int) (site.Watts, error) {
	if n.Lost(accelerator) {
		return 0, ErrLost
	}
	return n.settings[accelerator][limit].written, nil
}

// LimitInEffect returns the limit that a card obeys at the instant that the plant
// has advanced to. It is for meters: no real device tells it.
func (n *Node) LimitInEffect(accelerator int) float64 { return n.settings[accelerator][limit].inEffect }

// ResetLimits makes every limit jump to the peak.
func (n *Node) ResetLimits() { n.force(limit, n.model.Peak) }

func (n *Node) write(accelerator int, c control, watts site.Watts) error {
	if n.Lost(accelerator) {
		return ErrLost
	}
	m, s := n.model, &n.settings[accelerator][c]
	n.returns = max(n.returns, n.now()) + delay(m.WriteMS, &n.random)
	at, steps := n.returns+delay(m.actuationMS, &n.random), uint8(1)
	if watts > s.written {
		at += m.raiseExtra
	}
	if m.settle > 0 {
		steps = settleSteps
	}
	s.written = watts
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
	for i := range n.settings {
		n.settings[i][c].written = watts
		slots |= 1 << i
	}
	n.serial++
	n.order(order{at: n.now(), write: write{c, 1, slots, n.serial, watts}})
}

// apply takes a write's next step, on the cards where no later write has begun to act.
func (n *Node) apply(w write) {
	for i := range w.slots.All {
		s := &n.settings[i][w.control]
		if s.acting > w.serial {
			w.slots &^= 1 << i
			continue
		}
		remaining := float64(w.steps-1) / float64(w.steps)
		s.acting, s.inEffect = w.serial, float64(w.watts)+(s.inEffect-float64(w.watts))*remaining
		n.obey(i)
	}
	if w.slots == 0 {
		return
	}
	n.change()
	for _, t := range n.live {
		if w.control == limit && t.Slots&w.slots != 0 {
			t.gang.limit(t.Rank, n.lowest(t.Slots))
		}
	}
	if w.steps--; w.steps > 0 {
		n.order(order{at: n.plant.now + n.model.settle/(settleSteps-1), write: w})
	}
}

// obey brings a card into line with the settings in effect.
func (n *Node) obey(accelerator int) {
	c, s := &n.cards[accelerator], &n.settings[accelerator]
	most := s[limit].inEffect * n.model.obeys
	c.ceiling, c.least = most/c.appetite, min(s[least].inEffect, most)
}
