package controllerd

import (
	"bytes"
	"context"
	"log/slog"

	"splay/internal/base/site"
	"splay/internal/daemon/api"
	"splay/internal/daemon/datagram"
)

// hailBacklog bounds the hails that wait to be read. A node repeats its own every second.
const hailBacklog = 256

// passHail hands a hail to answerHails, unless that is behind. An allocator takes none.
func (l *leasePlane) passHail(arrival datagram.Arrival) {
	if len(l.hails) == cap(l.hails) {
		return
	}
	arrival.Packet = bytes.Clone(arrival.Packet)
	select {
	case l.hails <- arrival:
	default:
	}
}

// answerHails tells each node that a restore has forgotten that it is, and the API that it calls, until ctx ends.
func (l *leasePlane) answerHails(ctx context.Context, server *api.Server) {
	type caller struct {
		node site.NodeID
		era  uint64
	}
	windows, sender := map[caller]*datagram.Window{}, l.leases.NewSender()
	for {
		var arrival datagram.Arrival
		select {
		case <-ctx.Done():
			return
		case arrival = <-l.hails:
		}
		header, _ := datagram.Peek(arrival.Packet)
		sealed, era := datagram.CutEra(arrival.Packet)
		who := caller{site.NodeID(header.From), era}
		if _, arrives := l.cross(Party{Node: who.node}, l.self()); !arrives || !server.Forgot(ctx, who.node, era) {
			continue
		}
		var body datagram.HailBody
		key := datagram.NewKey(l.cluster.NodeKey(who.node, era))
		if err := key.Open(sealed, &body); err != nil {
			l.reject(arrival.From, header, err)
			continue
		}
		if windows[who] == nil {
			windows[who] = new(datagram.Window)
			slog.Warn("a node that the backup does not list is running, and its floor is not reserved", "name", body.Name, "from", arrival.From)
		}
		if !windows[who].Accept(header.Stamp) {
			continue
		}
		server.Hailed(who.node, body.Name)
		var packet bytes.Buffer
		datagram.Plain(&packet, datagram.Header{Kind: datagram.Disowning, From: uint32(l.config.ID), To: header.From, Stamp: header.Stamp}, l.roster.Load())
		sender.SendTo(key.Seal(packet.Bytes()), arrival.From)
	}
}
