package lease

import (
	"time"

	"splay/internal/base/mono"
)

// LapseTold is how long a node goes on saying that its lease had lapsed. It outlasts an election, and the loss of a few messages.
const LapseTold = 2 * time.Second

// lapses follows when a node has lost its lease. Only the node can know, since any controller may have extended it.
type lapses struct {
	leasedOnce bool
	tellUntil  mono.Time
}

// follow takes whether the node had a lease before an answer, and has one after it.
func (l *lapses) follow(now mono.Time, had, has bool) {
	if l.leasedOnce && has && !had {
		l.tellUntil = now.Add(LapseTold)
	}
	l.leasedOnce = l.leasedOnce || has
}

func (l *lapses) recent(now mono.Time) bool { return l.leasedOnce && now < l.tellUntil }
