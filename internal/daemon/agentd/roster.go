package agentd

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/datagram"
)

// resolveEvery is how often the controllers' names are looked up again, and resolveSoon how often while the node has no lease.
const (
	resolveEvery = 30 * time.Second
	resolveSoon  = 5 * time.Second
)

// addressBook has where each controller and allocator was last found.
type addressBook map[site.ControllerID]netip.AddrPort

// errRestored ends an agent whose cluster has been restored from a backup.
var errRestored = errors.New("the cluster has been restored from a backup")

// follow keeps the agent's list of controllers current until ctx ends, and calls
// keep with each new one. The roster's names have just led to addresses.
func (n *node) follow(ctx context.Context, roster datagram.Roster, addresses addressBook, keep func(datagram.Roster) error) error {
	failing := false
	store := func(next datagram.Roster) {
		err := keep(next)
		if err != nil && !failing {
			slog.Warn("cannot store the list of controllers", "error", err)
		}
		failing = err != nil
	}
	for found := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(resolveSoon):
			if time.Since(found) < resolveEvery && mono.Time(n.expiry.Load()) > n.clock.Now() {
				continue
			}
		case edition := <-n.reissues:
			// Every node gets this at the same instant, so it must not make them all look up the names.
			if edition.Reissues(roster.Edition) {
				roster.Edition = edition
				store(roster)
			}
			continue
		case next := <-n.rosters:
			if next.Edition.Founding == 0 {
				next = widened(roster, next.Addresses)
			}
			if next.Edition == roster.Edition && maps.Equal(next.Addresses, roster.Addresses) {
				continue
			}
			old := roster.Edition.Founding
			store(next)
			if old != 0 && next.Edition.Founding != old {
				return errRestored
			}
			roster = next
		}
		addresses, found = n.resolve(ctx, roster, addresses), time.Now()
		edition, resolved, ids := roster.Edition, addresses, slices.Sorted(maps.Keys(roster.Addresses))
		n.inbox.Must(func(mono.Time) {
			if !n.edition.Reissues(edition) { // the loop may have taken a later one meanwhile
				n.edition = edition
			}
			n.addresses = resolved
			if !slices.Equal(ids, n.config.Controllers) {
				n.config.Controllers = ids
				n.agent.SetControllers(ids)
			}
		})
	}
}

// widened returns roster with the addresses that the API gave. Those come with no edition,
// and could be a former membership's. So the node forgets neither its edition nor any
// controller, until one of them sends a later roster.
func widened(roster datagram.Roster, addresses map[site.ControllerID]string) datagram.Roster {
	all := map[site.ControllerID]string{}
	maps.Copy(all, roster.Addresses)
	maps.Copy(all, addresses)
	return datagram.Roster{Edition: roster.Edition, Addresses: all, Allocators: roster.Allocators}
}

// resolve looks up every controller and allocator at once. One whose name does not resolve keeps its old address.
func (n *node) resolve(ctx context.Context, roster datagram.Roster, old addressBook) addressBook {
	var mu sync.Mutex
	var lookups sync.WaitGroup
	addresses := addressBook{}
	for id, name := range roster.Servers() {
		lookups.Go(func() {
			address, err := n.lookUp(ctx, name)
			if err != nil {
				slog.Warn("cannot look up a controller", "controller", id, "error", err)
				address = old[id]
			}
			mu.Lock()
			defer mu.Unlock()
			addresses[id] = address
		})
	}
	lookups.Wait()
	return addresses
}
