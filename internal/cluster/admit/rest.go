package admit

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// A round takes each held node out of the pool and gives it back, which takes up to 2 µs on a wired site. While a giant's ranks end,
// every batch of ends would wait for such a round. So the leader rests between rounds, for several times as long as one takes.
const (
	restPerHeldNode = 8 * time.Microsecond
	// leastHeldToRest is the fewest held nodes that a rest is taken for.
	leastHeldToRest = 1024
)

// Rest returns how long to leave between one round and the next. That is 0.26 s while a gang of 32,768 nodes holds its room.
func (a *Admitter) Rest(now site.Time) time.Duration {
	held := 0
	for _, job := range a.holders(now) {
		held += len(job.Placement)
	}
	if held < leastHeldToRest {
		return 0
	}
	return time.Duration(held) * restPerHeldNode
}

// CausesRest reports whether a job is so wide that the rounds rest while it holds its room.
func CausesRest(job *state.Job) bool { return len(job.Placement) >= leastHeldToRest }
