package agentd

import (
	"errors"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/datagram"
)

// A server hears only the latest boot of a node's agent. So an agent that is started on a copy of
// the node's directory shuts the real one out, even after it has gone, until that takes a later boot.

// rivalPatience is for how long no server may have said that it still hears the other agent.
const rivalPatience = 5 * time.Second

// errRivalGone ends an agent that is to be followed by one with a later boot than its rival's.
var errRivalGone = errors.New("another agent had been started as this node, and has gone")

// rival is what the servers have said of another agent of this node.
type rival struct {
	boot uint64
	seen mono.Time // when it was first heard of, or last said to be there
}

// gone takes a reply, and reports whether the rival has gone.
func (r *rival) gone(now mono.Time, body *datagram.ReplyBody) bool {
	if body.Rival == 0 {
		return false
	}
	if body.Rival > r.boot || !body.RivalGone {
		r.boot, r.seen = max(r.boot, body.Rival), now
	}
	return now.Sub(r.seen) >= rivalPatience
}
