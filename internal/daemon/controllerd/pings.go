package controllerd

import (
	"bytes"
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
	if err == nil && header.To == uint32(l.config.ID) {
		if take := l.openPing(header, arrival.Packet, arrival.From); take != nil {
			l.arrive(site.ControllerID(header.From), take)
			return
		}
	}
	l.rejected.Add(1)
}

// openPing returns what acts on a datagram, or nil if it is not genuine. These need no
// window: a Host dates what it hears from when it asked, so a repeat tells it nothing.
func (l *leasePlane) openPing(header datagram.Header, packet []byte, address netip.AddrPort) (take func()) {
	switch {
	case header.Kind == datagram.Ping && header.Boot == l.roster.Load().Edition.Founding:
		var message allocator.Message
		if l.opens(header, packet, &message) {
			return func() {
				now := l.lock()
				defer l.unlock()
				l.host.Receive(now, site.ControllerID(header.From), &message)
			}
		}
	case header.Kind == datagram.Enquiry && l.control != nil:
		var edition datagram.Edition
		if l.opens(header, packet, &edition) {
			return func() {
				now := l.lock()
				defer l.unlock()
				if later := l.rosterAfter(now, edition); later != nil {
					l.post(datagram.Header{Kind: datagram.Listing, To: header.From, Stamp: header.Stamp}, later, address)
				}
			}
		}
	case header.Kind == datagram.Listing && header.Boot == l.boot && l.takeRoster != nil:
		var listed datagram.Roster
		if l.opens(header, packet, &listed) {
			return func() { l.inbox.Urgent(func(now mono.Time) { l.takeRoster(now, &listed) }) }
		}
	}
	return nil
}

// opens reports whether a datagram is genuine, and then notes which keys its sender holds.
func (l *leasePlane) opens(header datagram.Header, packet []byte, body any) bool {
	_, err := l.keys.Load().peer.Open(packet, body)
	if err == nil {
		l.others.hear(site.ControllerID(header.From), header.Seq)
	}
	return err == nil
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
		o.sender.Queue(key.Seal(out.plain.Bytes()), out.to)
	}
	o.sender.Flush()
	o.datagrams = o.datagrams[:0]
}
