package controllerd

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/datagram"
	"splay/internal/daemon/quiet"
	"splay/internal/power/allocator"
)

// ping takes a datagram from another controller or allocator.
func (l *leasePlane) ping(arrival *datagram.Arrival) {
	if l.membership.superseded.Load() {
		return // Its Book may be a second cluster's, which no other Host must adopt.
	}
	header, err := datagram.Peek(arrival.Packet)
	body, take := l.expect(header, arrival.From)
	if err != nil || body == nil || datagram.HasWeakNonce(arrival.Packet) {
		l.rejected.Add(1)
		return
	}
	from := site.ControllerID(header.From)
	_, err = l.fromPeers.Open(l.keys.Load().peer, arrival.Packet, body)
	switch {
	case errors.Is(err, datagram.ErrPartial):
	case err != nil:
		l.rejected.Add(1)
		fromController := l.control != nil && l.roster.Load().Addresses[from] != ""
		if fromController && l.unopened.Allow() {
			l.control.inbox.Offer(l.control.controller.NoteUnopenedPing)
		}
	default:
		l.others.hear(from, header.Seq)
		l.arrive(from, take)
	}
}

// expect returns what to decode a datagram into and what then acts on that, or nil if this process takes none with that header.
// These need no window: a Host dates what it hears from when it asked, so a repeat tells it nothing.
func (l *leasePlane) expect(header datagram.Header, address netip.AddrPort) (body any, take func()) {
	switch {
	case header.To != uint32(l.config.ID):
	case header.Kind == datagram.Ping && header.Boot == l.roster.Load().Edition.Founding:
		message := new(allocator.Message)
		return message, func() {
			now := l.lock()
			defer l.unlock()
			l.host.Receive(now, site.ControllerID(header.From), message)
		}
	case header.Kind == datagram.Enquiry && l.control != nil:
		edition := new(datagram.Edition)
		return edition, func() {
			l.takeWord(*edition)
			now := l.lock()
			defer l.unlock()
			if later := l.rosterAfter(now, *edition); later != nil {
				l.post(datagram.Header{Kind: datagram.Listing, To: header.From, Stamp: header.Stamp}, later, address)
			}
		}
	case header.Kind == datagram.Listing && header.Boot == l.boot && l.takeRoster != nil:
		listed := new(datagram.Roster)
		return listed, func() { l.inbox.Urgent(func(now mono.Time) { l.takeRoster(now, listed) }) }
	}
	return nil, nil
}

// Send implements [allocator.Ports]. In the place of a boot, the header names the cluster's founding.
func (l *leasePlane) Send(to site.ControllerID, message *allocator.Message) {
	stamp := datagram.Stamp{Boot: l.roster.Load().Edition.Founding}
	l.post(datagram.Header{Kind: datagram.Ping, To: uint32(to), Stamp: stamp}, message, l.directory.pingAddress(to))
}

// outbox holds datagrams for other Hosts that are yet to be sealed. It keeps their buffers for the next.
type outbox struct {
	sender    *quiet.Sender
	datagrams []outgoing
}

type outgoing struct {
	plain bytes.Buffer
	to    netip.AddrPort
}

// post has unlock send a datagram from the socket of the pings. The caller holds mu.
func (l *leasePlane) post(header datagram.Header, body any, to netip.AddrPort) {
	if l.outbox == nil {
		if l.outbox, _ = l.outboxes.Get().(*outbox); l.outbox == nil {
			l.outbox = &outbox{sender: l.pings.NewSender()}
		}
	}
	o, last := l.outbox, len(l.outbox.datagrams)
	o.datagrams = slices.Grow(o.datagrams, 1)[:last+1]
	header.From, o.datagrams[last].to = uint32(l.config.ID), to
	header.Seq = l.keys.Load().held // these datagrams need no number
	datagram.Plain(&o.datagrams[last].plain, header, body)
}

// send empties the outbox. It passes no [Network], since the receiver's does that.
func (o *outbox) send(key datagram.Key) {
	for i := range o.datagrams {
		out := &o.datagrams[i]
		key.Seal(out.plain.Bytes(), func(packet []byte) { o.sender.Queue(packet, out.to) })
	}
	o.sender.Flush()
	o.datagrams = o.datagrams[:0]
}
