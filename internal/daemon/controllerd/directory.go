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
)

// resolveEvery is how often the other controllers' names are looked up again.
const resolveEvery = 10 * time.Second

// directory knows where the other controllers are: from the configuration at
// first, and then from the membership and from their own word.
type directory struct {
	mu      sync.RWMutex
	names   map[site.ControllerID]string
	pings   map[site.ControllerID]netip.AddrPort
	changed chan struct{}
}

func newDirectory(peers map[site.ControllerID]string) *directory {
	return &directory{names: maps.Clone(peers), pings: map[site.ControllerID]netip.AddrPort{}, changed: make(chan struct{}, 1)}
}

func (d *directory) address(id site.ControllerID) string {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.names[id]
}

func (d *directory) pingAddress(id site.ControllerID) netip.AddrPort {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.pings[id]
}

func (d *directory) set(id site.ControllerID, address string) {
	if address == "" || address == d.address(id) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.names[id] = address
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
