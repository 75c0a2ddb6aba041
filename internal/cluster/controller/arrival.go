package controller

import (
	"time"

	"splay/internal/base/mono"
)

// stall is the least gap between a controller's chores that shows it to have been frozen. It is also
// the time in which it then takes the calls that have lain in its sockets meanwhile.
const stall = 300 * time.Millisecond

// wakefulness remembers how many tickets there were before a stall.
type wakefulness struct {
	at      mono.Time
	tickets uint64

	// Of the latest stall.
	ended  mono.Time
	before uint64
}

func (p *wakefulness) beat(now mono.Time, tickets uint64) {
	if p.at != 0 && now.Sub(p.at) >= stall {
		p.ended, p.before = now, p.tickets
	}
	p.at, p.tickets = now, tickets
}

// Arrival returns a number of tickets that had all been drawn before a call which is taken up now
// reached this machine. It also reports whether the call may have lain there for long.
func (c *Controller) Arrival(now mono.Time) (tickets uint64, delayed bool) {
	switch p := &c.proposals.wakefulness; {
	case p.ended != 0 && now.Sub(p.ended) < stall:
		return p.before, true
	case now.Sub(p.at) >= stall:
		return p.tickets, true
	}
	return c.state.Tickets(), false
}
