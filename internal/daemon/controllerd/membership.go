package controllerd

import (
	"context"
	"log/slog"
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
	// superseded is set once the controller is [consensus.Superseded]. It then heeds no datagram.
	superseded atomic.Bool
	// sealedBy sealed the roster. It belongs to the control plane.
	sealedBy *keys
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
		},
		Addresses:  map[site.ControllerID]string{},
		Allocators: replicated.Allocators(),
	}
	for _, member := range members.Members {
		roster.Addresses[member.ID] = member.Address
	}
	c.publish(roster)
	slog.Info("membership", "version", members.Version, "voters", members.Voters(), "members", len(members.Members), "allocators", len(roster.Allocators))
}

func (p *process) publish(roster *datagram.Roster) {
	servers := roster.Allocators // a controller's Raft node may know of later addresses than its state
	if p.control == nil {
		servers = roster.Servers()
	}
	for id, address := range servers {
		p.directory.set(id, address)
	}
	p.roster.Store(roster)
}

// mayServe takes the edition of the roster that a node has, and reports whether this
// controller may give it a lease. Any goroutine may call it.
func (p *process) mayServe(seen datagram.Edition) bool {
	own := p.roster.Load().Edition
	if seen.Founding != own.Founding {
		return false // watts from before a restore mean nothing here
	}
	if p.control != nil && seen.Version > max(own.Version, p.membership.witnessed.Load()) && p.keys.Load().Sealed(seen.Founding, seen.Version, seen.Seal) {
		if p.control.inbox.Offer(func(mono.Time) { p.control.controller.Witness(consensus.ClusterID(seen.Founding), seen.Version) }) {
			p.membership.witnessed.Store(seen.Version)
		}
	}
	// Any majorities of two memberships that follow one another share a voter. Further
	// apart they need not, and each could be handing out the whole cap.
	return seen.Version <= own.Version+1 && !p.membership.superseded.Load()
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
