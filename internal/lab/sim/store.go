package sim

import "splay/internal/power/battery"

// visitStore is [controller.Config.Store]. The store is on the clients' side of the network.
func (l *life) visitStore(exchange battery.Exchange) {
	w := l.world
	out, fate := w.route(&l.sender, Client)
	if fate.Drop || w.Meter.Store() == nil {
		return
	}
	trip := out + fate.Delay
	w.At(w.control.now+trip, func() {
		if w.now < 0 || w.scenario.StoreMuted(w.now) || trip > battery.Transit { // The driver has closed the connection by then.
			return
		}
		w.Meter.Store().Order(w.now, exchange.Order)
		reading := w.Meter.Store().Read(w.now)
		if w.Misread != nil {
			w.Misread(&reading)
		}
		back, fate := w.route(&w.clients.sender, l.process)
		if fate.Drop {
			return
		}
		hear := func(*life) { l.controller.HearStore(l.local(), exchange.Serial, reading) }
		l.desk.inbox.push(delivery{at: w.now + back + fate.Delay, order: w.clients.order(), do: func() { l.do(hear) }})
	})
}
