package state

import (
	"time"

	"splay/internal/base/site"
)

// Unread is a leader's word to those that may follow it: no read has renewed a task that is given up for so long, and none will.
// It changes no state, since the span has a meaning only on the clock of a controller that sees it arrive.
type Unread struct {
	Node    site.NodeID   `cbor:"1,keyasint"`
	Job     site.JobID    `cbor:"2,keyasint"`
	Attempt uint32        `cbor:"3,keyasint"`
	For     time.Duration `cbor:"4,keyasint"`
}
