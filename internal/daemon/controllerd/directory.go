package controllerd

import (
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"sync"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/peer"
)

// resolveEvery is how often the other controllers' names are looked up again.
const resolveEvery = 10 * time.Second

// directory knows where the other controllers and the allocators are: from the configuration at first.
// After that a controller has the former from its Raft node, and all else comes from the roster.
type directory struct {
	mu      sync.RWMutex
	names   map[site.ControllerID]string
	strays  map[site.ControllerID]string // where [peer.Strays] leads
	pings   map[site.ControllerID]netip.AddrPort
	changed chan struct{}
}

func newDirectory(peers map[site.ControllerID]string) *directory {
	return &directory{
		names: maps.Clone(peers), strays: map[site.ControllerID]string{}, pings: map[site.ControllerID]netip.AddrPort{}, changed: make(chan struct{}, 1),
	}
}

// address is a [peer.Lookup].
func (d *directory) address(id site.ControllerID, lane peer.Lane) string {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if lane == peer.Strays {
		return d.strays[id]
	}
	return d.names[id]
}

func (d *directory) setStray(id site.ControllerID, address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.strays[id] = address
}

func (d *directory) pingAddress(id site.ControllerID) netip.AddrPort {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.pings[id]
}

// host is a [peer.Resolved].
func (d *directory) host(address string) netip.Addr {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for id, ping := range d.pings {
		if d.names[id] == address {
			return ping.Addr()
		}
	}
	return netip.Addr{}
}

func (d *directory) set(id site.ControllerID, address string) {
	if address == "" || address == d.address(id, peer.Consensus) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.names[id] = address
	delete(d.pings, id) // whoever is still at the old address is not that controller
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

// resolve keeps the addresses for pings current, so that no ping waits for DNS.
func (d *directory) resolve(ctx context.Context) {
	for {
		d.mu.RLock()
		names := maps.Clone(d.names)
		d.mu.RUnlock()
		for id, name := range names {
			go func() {
				address, err := datagram.Resolve(ctx, pingAddress(name))
				if err != nil {
					slog.Warn("cannot look up a controller", "controller", id, "error", err)
					return
				}
				d.mu.Lock()
				defer d.mu.Unlock()
				if d.names[id] == name {
					d.pings[id] = address
				}
			}()
		}
		select {
		case <-ctx.Done():
			return
		case <-d.changed:
		case <-time.After(resolveEvery):
		}
	}
}
