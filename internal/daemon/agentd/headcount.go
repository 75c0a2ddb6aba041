package agentd

import (
	"time"

	"splay/internal/base/mono"
)

// headcountKeeps is how long a node may have no agent and still tell a restored cluster which machines had enrolled.
const headcountKeeps = 2 * time.Second

// headcount is the highest [wire.Reply.Headcount] that an agent had heard when it ended.
type headcount struct {
	Highest uint32    `json:"highest"`
	At      mono.Time `json:"at"`
}

// inherited returns what an agent that starts now may take over, or 0.
func (h headcount) inherited(now mono.Time) uint32 {
	if now.Sub(h.At) > headcountKeeps {
		return 0
	}
	return h.Highest
}

// leave keeps the headcount for the next agent.
func (c *counts) leave(h headcount) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept.Headcount = h
	c.touch()
}
