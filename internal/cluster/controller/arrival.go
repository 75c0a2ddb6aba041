package controller

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/state"
)

// stall is the least gap between a controller's chores that shows it to have been frozen. It is also
// the time in which it then takes the calls that have lain in its sockets meanwhile.
const stall = 300 * time.Millisecond

// wakefulness remembers how many tickets and jobs there were before a stall.
type wakefulness struct {
	at    mono.Time
	place state.Ticket

	// Of the latest stall.
	ended  mono.Time
	before state.Ticket
}

func (p *wakefulness) beat(now mono.Time, place state.Ticket) {
	if p.at != 0 && now.Sub(p.at) >= stall {
		p.ended, p.before = now, p.place
	}
	p.at, p.place = now, place
}

// Arrival returns a place whose tickets and jobs all came before a call which is taken up now
// reached this machine. It also reports whether the call may have lain there for long.
func (c *Controller) Arrival(now mono.Time) (place state.Ticket, delayed bool) {
	switch p := &c.proposals.wakefulness; {
	case p.ended != 0 && now.Sub(p.ended) < stall:
		return p.before, true
	case now.Sub(p.at) >= stall:
		return p.place, true
	}
	return c.state.Latest(), false
}
