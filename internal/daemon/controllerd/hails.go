package controllerd

import (
	"bytes"
	"context"
	"log/slog"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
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

// answerHails tells each node that a restored cluster disowns that it does, and the API that it calls, until ctx ends.
func (l *leasePlane) answerHails(ctx context.Context, server *api.Server) {
	windows, sender := map[state.Former]*datagram.Window{}, l.leases.NewSender()
	for {
		var arrival datagram.Arrival
		select {
		case <-ctx.Done():
			return
		case arrival = <-l.hails:
		}
		header, _ := datagram.Peek(arrival.Packet)
		sealed, era := datagram.CutEra(arrival.Packet)
		who := state.Former{Node: site.NodeID(header.From), Era: era}
		if _, arrives := l.cross(Party{Node: who.Node}, l.self()); !arrives || !server.Disowns(ctx, who) {
			continue
		}
		var body datagram.HailBody
		key, err := l.fromNodes.Open(l.keys.Load().ofNode(who.Node, era), sealed, &body)
		if err != nil {
			l.reject(arrival.From, header, err)
			continue
		}
		if windows[who] == nil {
			windows[who] = new(datagram.Window)
			slog.Warn("a node that the backup does not list, or that is revoked, is running; it is told to stop its tasks", "name", body.Name, "from", arrival.From)
		}
		if !windows[who].Accept(header.Stamp) {
			continue
		}
		spec := state.NodeSpec{Name: body.Name, Feeder: body.Feeder, Mode: body.Mode, Hardware: body.Hardware, OutOfService: body.OutOfService}
		server.Hailed(ctx, who, spec, body.SettledIn)
		var packet bytes.Buffer
		datagram.Plain(&packet, datagram.Header{Kind: datagram.Disowning, From: uint32(l.config.ID), To: header.From, Stamp: header.Stamp}, l.roster.Load())
		key.Seal(packet.Bytes(), func(sealed []byte) { sender.SendTo(sealed, arrival.From) })
	}
}
