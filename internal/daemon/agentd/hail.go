package agentd

import (
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/daemon/datagram"
	"splay/internal/power/wire"
)

// A cluster that was restored from a backup older than this node cannot open the node's requests. So a node that
// nobody serves hails every controller that it knows of. If one disowns it, it gives up its allocation and stops its tasks, which that cluster may
// start again elsewhere, and from then on hails that cluster's too, so that none overlooks it or its tasks.

const (
	hailEvery = time.Second
	// A standing site has too many nodes for each to hail every controller whenever its server is slow. Until it is disowned,
	// such a node takes hailTurns to go round them, and the cluster listens for longer than that.
	hailTurns = 5
)

// forgotten is what the node's log says once it is disowned.
const forgotten = "the cluster was restored from a backup, and has forgotten or revoked this node; to enrol it again, stop the agent, delete " + recordFile + " and start the agent with a new enrol token"

// hailing is what a node's loop shares with [node.hail].
type hailing struct {
	served atomic.Bool                     // since the last look
	rests  atomic.Bool                     // as of the last reply
	by     atomic.Pointer[datagram.Roster] // the cluster that has disowned the node, or nil
	strays func() bool                     // the machine's
	// assigned belongs to the loop. It has the tasks of the latest Run.
	assigned []wire.Task
}

// hail hails the controllers at the addresses that known has, while the node is not served, until ctx ends.
func (n *node) hail(ctx context.Context, self datagram.HailBody, era *atomic.Uint64, known *atomic.Pointer[[]string]) {
	resolved, due := map[string]netip.AddrPort{}, map[string]time.Time{}
	for turn := int(n.config.Node); wait.For(ctx, hailEvery); turn++ {
		all := known.Load()
		stands := n.clock.Now() < mono.Time(n.expiry.Load()) // Its heartbeat may be only just due.
		if n.hailing.served.Swap(false) || stands || all == nil || len(*all) == 0 {
			continue
		}
		addresses := slices.Clone(*all)
		by := n.hailing.by.Load()
		if by != nil {
			addresses = slices.AppendSeq(addresses, maps.Values(by.Addresses))
		}
		inTurn := by == nil && n.hailing.rests.Load()
		for i, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
			if inTurn && (i+turn)%hailTurns != 0 {
				continue
			}
			if time.Now().After(due[address]) {
				to, err := n.lookUp(ctx, address) // follow says so if it fails
				if err == nil {
					resolved[address] = to
				}
				if due[address] = time.Now().Add(resolveEvery); !resolved[address].IsValid() {
					due[address] = time.Now().Add(resolveSoon)
				}
			}
			if to := resolved[address]; to.IsValid() {
				n.inbox.Offer(func(mono.Time) { n.sendHail(self, era.Load(), to) })
			}
		}
	}
}

func (n *node) sendHail(body datagram.HailBody, era uint64, to netip.AddrPort) {
	if by := n.hailing.by.Load(); by != nil && (n.hailing.strays == nil || !n.hailing.strays()) {
		body.SettledIn = by.Edition.Founding
	}
	body.OutOfService = n.health.out()
	n.stamp.Seq++
	header := datagram.Header{Kind: datagram.Hail, From: uint32(n.config.Node), Stamp: n.stamp}
	datagram.Plain(&n.packet, header, &body)
	(*n.keys())[0].Seal(n.packet.Bytes(), func(packet []byte) { n.conn.SendTo(datagram.WithEra(packet, era), to) })
}

// disowned takes the answer to a hail. One that comes while some cluster serves the node is late.
func (n *node) disowned(by *datagram.Roster) {
	if n.hailing.served.Load() {
		return
	}
	n.answers.refusal = forgotten
	n.agent.Renounce(n.clock.Now())
	if n.hailing.by.Swap(by) == nil {
		slog.Error("stopping every task: " + forgotten)
		n.Tasks.Run(nil)
	}
}

// served notes a reply. If the node was disowned, the cluster that serves it must hear how its tasks ended.
func (n *node) served() {
	n.hailing.served.Store(true)
	if n.hailing.by.Swap(nil) != nil {
		n.Tasks.Run(n.hailing.assigned)
	}
}
