package admit

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// longestRollCall is the time in which a new leader is told of every node, as heard or as silent, even after an outage.
const longestRollCall = 10 * time.Second

// rollCall tells a node that a new leader has yet to hear from one that is silent. No job starts on either. But a restart
// that took the first for dead would move a rank off a sound node, and might stop another job to make room for it.
type rollCall struct {
	// silent has the nodes that this leader has been told are silent. It is nil once the roll call is over.
	silent map[site.NodeID]bool
	// began is the time of this leader's first round, or 0.
	began site.Time
}

func newRollCall() rollCall { return rollCall{silent: map[site.NodeID]bool{}} }

func (c *rollCall) note(id site.NodeID, alive bool) {
	if c.silent != nil && !alive {
		c.silent[id] = true
	}
}

// pass takes the time of a round.
func (c *rollCall) pass(now site.Time) {
	c.began = cmp.Or(c.began, now)
	if now.Sub(c.began).Abs() >= longestRollCall {
		c.silent = nil
	}
}

// awaitsRollCall reports whether this leader has yet to be told of one of a job's nodes, other than the one that lost it.
func (a *Admitter) awaitsRollCall(job *state.Job) bool {
	return a.roll.silent != nil && slices.ContainsFunc(job.Placement, func(piece state.Piece) bool {
		node := a.state.Node(piece.Node)
		untold := !a.Alive(piece.Node) && !a.roll.silent[piece.Node]
		return untold && node != nil && node.Open() && node.ID != job.LostBy
	})
}
