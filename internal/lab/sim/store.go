package sim

import (
	"time"

	"splay/internal/power/battery"
)

// Gateway is the way to the store. It has one queue, as one in front of a serial line does.
type Gateway struct {
	// The line stops at the first write from StallsAt on, and until ResumesAt. It then passes that order on.
	StallsAt, ResumesAt time.Duration
	stalled             bool
}

// visitStore is [controller.Config.Store], and does what the daemon's driver does. The store is on the clients' side of the network.
func (l *life) visitStore(exchange battery.Exchange) {
	w := l.world
	out, fate := w.route(&l.sender, Client)
	if w.Meter.Store() == nil {
		return
	}
	outcome := battery.Outcome{Serial: exchange.Serial}
	tell := func(at time.Duration) {
		outcome.Unacknowledged = l.unacknowledged
		hear := func(*life) { l.controller.HearStore(l.local(), outcome) }
		l.desk.inbox.push(delivery{at: at, order: w.clients.order(), do: func() { l.do(hear) }})
	}
	trip, abandoned := out+fate.Delay, w.control.now+battery.Transit
	w.At(w.control.now+min(trip, battery.Transit), func() {
		// The driver reads before it writes, and so sends no order on a way that is broken already.
		if w.now < 0 || fate.Drop || trip > battery.Transit || w.scenario.StoreMuted(w.now) || w.Gateway.stalled {
			tell(abandoned)
			return
		}
		store, writes := w.Meter.Store(), exchange.Order != battery.Order{}
		if writes && w.stallGateway(exchange.Order) {
			l.unacknowledged = true
			tell(abandoned)
			return
		}
		store.Order(w.now, exchange.Order)
		reading := store.Read(w.now)
		if w.Misread != nil {
			w.Misread(&reading)
		}
		back, fate := w.route(&w.clients.sender, l.process)
		if fate.Drop {
			l.unacknowledged = l.unacknowledged || writes
			tell(abandoned)
			return
		}
		l.unacknowledged = false
		outcome.Answered, outcome.Shown = true, reading.Holds
		if reading.Holds.Term <= battery.Term {
			outcome.Reading = &reading
		}
		tell(w.now + back + fate.Delay)
	})
}

// stallGateway queues an order, and reports true, if the gateway's line is due to stop.
func (w *World) stallGateway(order battery.Order) bool {
	g := &w.Gateway
	if w.now < g.StallsAt || w.now >= g.ResumesAt {
		return false
	}
	g.stalled = true
	w.At(g.ResumesAt, func() {
		g.stalled = false
		w.Meter.Store().Order(w.now, order)
	})
	return true
}
