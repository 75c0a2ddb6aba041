package plant

import (
	"errors"
	"math"

	"splay/internal/base/device"
	"splay/internal/lab/scenario"
)

// ErrLost is the answer of a card that the driver has lost.
var ErrLost = errors.New("the device is lost")

// faults counts the faults that are in force on a node's first card. In all of
// them the card goes on working, under the limit that it had.
type faults struct{ hung, lost, deaf int }

// faulty is the card that faults befall.
const faulty = 0

// SetCardFault begins or ends a fault of the node's first card: an action that
// [scenario.Action.HitsOneCard]. Faults may overlap.
func (n *Node) SetCardFault(fault scenario.Action, on bool) {
	by := -1
	if on {
		by = 1
	}
	switch fault {
	case scenario.HangCard:
		n.faults.hung += by
	case scenario.LoseCard:
		n.faults.lost += by
	case scenario.DeafenCard:
		if n.faults.deaf += by; n.faults.deaf > 0 {
			return
		}
		for c := range controls {
			n.serial++
			n.order(order{at: n.now(), write: write{c, 1, 1 << faulty, n.serial, n.written[faulty][c]}})
		}
	default:
	}
}

// Hung reports whether a call to a card would not return. The node's methods
// never block, so it is for their caller to hold the call back until it would.
func (n *Node) Hung(accelerator int) bool { return accelerator == faulty && n.faults.hung > 0 }

// Lost reports whether calls to a card fail.
func (n *Node) Lost(accelerator int) bool { return accelerator == faulty && n.faults.lost > 0 }

func (n *Node) deaf(accelerator int) bool { return accelerator == faulty && n.faults.deaf > 0 }

// unread is the reading of a card that is hung or lost.
var unread = device.Reading{Watts: math.NaN()}
