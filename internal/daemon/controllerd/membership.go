package controllerd

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/controller"
	"splay/internal/daemon/datagram"
)

// A controller that cannot serve says why, first after explainAfter and then every explainEvery.
const (
	explainAfter = 3 * time.Second
	explainEvery = 30 * time.Second
)

// membership is what the two planes share of who the controllers are.
type membership struct {
	// witnessed is the latest version that a node has shown and the control plane has been told of.
	witnessed atomic.Uint64
	// hearsay is an allocator's latest edition from a node, of those that were later than its own or refuted it.
	hearsay atomic.Pointer[datagram.Edition]
	// superseded is set once the controller is [consensus.Superseded]. It then heeds no datagram.
	superseded atomic.Bool
	// sameSince is a version from which the rosters that were published here differ only in their versions and seals.
	sameSince atomic.Uint64
	// sealedBy sealed the roster. It belongs to the control plane.
	sealedBy *keys
	// logged are the members that the log last named. They too belong to the control plane.
	logged []consensus.Member
}

// followMembers publishes the membership as applied here, if it has changed.
func (c *controlPlane) followMembers(now mono.Time) {
	if c.controller.Standing() == consensus.Superseded && !c.membership.superseded.Swap(true) {
		status := c.controller.Status(now)
		slog.Error("this controller " + status.Problem())
	}
	members, replicated := c.controller.Members(), c.controller.State()
	allocators, keys := replicated.Book().AllocatorsSince, c.keys.Load()
	if old := c.roster.Load().Edition; members.Version == old.Version && allocators == old.Allocators && (keys == c.membership.sealedBy || members.Version == 0) {
		return
	}
	c.membership.sealedBy = keys
	founding := uint64(c.controller.Status(now).Cluster)
	roster := &datagram.Roster{
		Edition: datagram.Edition{
			Founding: founding, Version: members.Version, Seal: keys.Seal(founding, members.Version), Allocators: allocators, Key: uint32(keys.Generation()),
			Count: members.Reissues, CountSeal: keys.SealReissues(founding, members.Version, members.Reissues),
		},
		Addresses:  map[site.ControllerID]string{},
		Allocators: replicated.Allocators(),
	}
	var seats []uint64
	for _, member := range members.Members {
		roster.Addresses[member.ID] = member.Address
		seats = append(seats, member.Seat)
	}
	moved := c.publish(roster)
	// Only a reissue goes unlogged. A new seat changes neither the addresses nor the voters, so whole members are compared.
	if moved || !slices.Equal(members.Members, c.membership.logged) {
		slog.Info("membership", "version", members.Version, "voters", members.Voters(), "members", len(members.Members),
			"allocators", len(roster.Allocators), "seats", seats)
	}
	c.membership.logged = members.Members
}

// publish makes a roster this process's own. It reports whether more than the version has changed.
func (p *process) publish(roster *datagram.Roster) (moved bool) {
	old := p.roster.Load()
	moved = !roster.Edition.Reissues(old.Edition) || !maps.Equal(roster.Addresses, old.Addresses)
	// The addresses may have changed and changed back in a version that this process skipped.
	if moved || roster.Edition.Version != old.Edition.Version+1 {
		p.membership.sameSince.Store(roster.Edition.Version)
	}
	servers := roster.Allocators // a controller's Raft node may know of later addresses than its state
	if p.control == nil {
		servers = roster.Servers()
	}
	for id, address := range servers {
		p.directory.set(id, address)
	}
	p.roster.Store(roster)
	return moved
}

// isReissue reports whether a node that has an edition lacks nothing of the roster but its version. Any goroutine may call it.
func (p *process) isReissue(roster *datagram.Roster, seen datagram.Edition) bool {
	return roster.Edition.Reissues(seen) && seen.Version >= p.membership.sameSince.Load()
}

// isRefuted reports whether an edition that a node or an allocator has proves this process's own to be of old disks.
func (p *process) isRefuted(seen datagram.Edition) bool {
	return seen.Refutes(p.roster.Load().Edition) && p.keys.Load().SealedReissues(seen.Founding, seen.Version, seen.Count, seen.CountSeal)
}

// takeWord tells the control plane of an edition that a node or an allocator has, if that is later than its own or refutes it.
// An allocator has no control plane, and passes the edition on with its enquiries. Any goroutine may call it.
func (p *process) takeWord(seen datagram.Edition) {
	if p.isRefuted(seen) {
		p.takeRefutation(seen)
		return
	}
	own := p.roster.Load().Edition
	news := seen.Founding == own.Founding && seen.Version > max(own.Version, p.membership.witnessed.Load())
	if !news || !p.keys.Load().Sealed(seen.Founding, seen.Version, seen.Seal) {
		return
	}
	if p.control == nil {
		p.membership.hearsay.Store(new(seen))
		p.membership.witnessed.Store(seen.Version)
		return
	}
	offered := p.control.inbox.Offer(func(mono.Time) { p.control.controller.Witness(consensus.ClusterID(seen.Founding), seen.Version) })
	if offered {
		p.membership.witnessed.Store(seen.Version)
	}
}

// takeRefutation is takeWord for an edition that refutes this process's own. Its holder keeps calling, so it may be dropped.
func (p *process) takeRefutation(seen datagram.Edition) {
	if p.control == nil {
		p.membership.hearsay.Store(new(seen))
		return
	}
	p.control.inbox.Offer(func(mono.Time) { p.control.controller.Refute(consensus.ClusterID(seen.Founding)) })
}

// mayServe takes the edition of the roster that a node has, and reports whether this
// controller may give it a lease. Any goroutine may call it.
func (p *process) mayServe(seen datagram.Edition) bool {
	own := p.roster.Load().Edition
	if seen.Founding != own.Founding {
		return false // watts from before a restore mean nothing here
	}
	p.takeWord(seen)
	return controller.MayServe(own.Version, seen.Version) && !p.membership.superseded.Load() && !p.isRefuted(seen)
}

// isDamaged reports whether a node's edition is too late to be served, and lacks the seal that this process's own key would have given it.
// Any goroutine may call it.
func (p *process) isDamaged(seen datagram.Edition) bool {
	own := p.roster.Load().Edition
	judged := seen.Founding == own.Founding && seen.Key == own.Key && seen.Seal != 0
	return judged && !controller.MayServe(own.Version, seen.Version) && !p.keys.Load().Sealed(seen.Founding, seen.Version, seen.Seal)
}

// explainWaiting logs now and then why the controller cannot serve, while it cannot.
func (c *controlPlane) explainWaiting(ctx context.Context) {
	for pause := explainAfter; wait.For(ctx, pause); pause = explainEvery {
		var status controller.Status
		if c.inbox.Do(ctx, func(now mono.Time) { status = c.controller.Status(now) }) != nil {
			return
		}
		if problem := status.Problem(); problem != "" {
			slog.Warn("this controller " + problem)
		}
	}
}
