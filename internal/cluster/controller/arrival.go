package controller

import (
	"sort"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/state"
)

// stall is the least gap between a controller's chores that shows it to have been frozen. It is also
// the time in which it then takes the calls that have lain in its sockets meanwhile.
const stall = 300 * time.Millisecond

const (
	// placesEvery is the least time between two of the places that are remembered.
	placesEvery = 100 * time.Millisecond
	// mostPlaces covers 200 s, which is longer than a connection is kept that has made no call.
	mostPlaces = 2000
)

// pastPlace is how many tickets and jobs there were at a time.
type pastPlace struct {
	at    mono.Time
	place state.Ticket
}

// wakefulness remembers how many tickets and jobs there were lately, and before a stall.
type wakefulness struct {
	at    mono.Time
	place state.Ticket
	past  []pastPlace // the oldest first

	// Of the latest stall.
	ended  mono.Time
	before state.Ticket
}

func (p *wakefulness) beat(now mono.Time, place state.Ticket) {
	if p.at != 0 && now.Sub(p.at) >= stall {
		p.ended, p.before = now, p.place
	}
	p.at, p.place = now, place
	if len(p.past) == 0 || now.Sub(p.past[len(p.past)-1].at) >= placesEvery {
		p.past = append(p.past[max(0, len(p.past)+1-mostPlaces):], pastPlace{now, place})
	}
}

// PlaceAt returns a place whose tickets and jobs all came before a time. It is the very first if that time is not remembered.
func (c *Controller) PlaceAt(then mono.Time) state.Ticket {
	past := c.proposals.wakefulness.past
	later := sort.Search(len(past), func(i int) bool { return past[i].at > then })
	if later == 0 {
		return state.Ticket{}
	}
	return past[later-1].place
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
