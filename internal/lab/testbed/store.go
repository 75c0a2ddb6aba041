package testbed

import (
	"errors"
	"net"
	"strconv"
	"time"

	"splay/internal/lab/plant"
)

// StoreMeter is a [Meter] that measures the draw after the scenario's store. It has a copy of the store's physics,
// which gets the same load and the same orders at the same instants as the store that the controllers read.
type StoreMeter interface {
	Store() *plant.Store
}

// StorePort returns the port of the store of a site whose first port is given.
func StorePort(first, allocators int) int { return first + AllocatorPorts + 2*allocators }

// placeStore returns the address at which the scenario's store is to be served, or nothing if it has none.
func (c *Config) placeStore() (string, error) {
	if c.Scenario.Site.Store == nil {
		return "", nil
	}
	if len(c.Machines)+len(c.ControllerMachines) > 0 {
		return "", errors.New("site.store needs every node and controller on this machine, since the store must see the whole load at once")
	}
	port := StorePort(c.Port, c.Allocators)
	if c.Port == 0 {
		if err := new(Machine).Ports(true, &port); err != nil {
			return "", err
		}
	}
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)), nil
}

// orderStore gives the meter's store the orders that arrived before an instant.
func (m *merger) orderStore(before time.Duration) {
	for len(m.orders) > 0 && m.orders[0].At < before {
		order := m.orders[0]
		m.orders = m.orders[1:]
		if meter, measures := m.meter.(StoreMeter); measures {
			meter.Store().Order(order.At, order.Order)
		}
	}
}
