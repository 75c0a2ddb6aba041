package controllerd

import (
	"bytes"
	"net/netip"

	"splay/internal/base/site"
	"splay/internal/daemon/datagram"
)

// callee is what a call to a node takes, all from its latest request.
type callee struct {
	node    site.NodeID
	key     datagram.Key
	address netip.AddrPort
	stamp   datagram.Stamp
}

// Call implements [allocator.Ports]. The caller holds mu, and unlock sends the call.
func (l *leasePlane) Call(node site.NodeID) {
	if s := l.sessions[node]; s != nil && s.callee.address.IsValid() {
		l.calls = append(l.calls, s.callee)
	}
}

// sendCalls sends from the socket that the nodes ask at, so that whatever lets a reply through lets a call through too.
func (l *leasePlane) sendCalls(calls []callee) {
	var plain bytes.Buffer
	sender := l.leases.NewSender()
	for _, c := range calls {
		header := datagram.Header{Kind: datagram.Call, From: uint32(l.config.ID), To: uint32(c.node), Stamp: c.stamp}
		datagram.Plain(&plain, header, &datagram.CallBody{})
		l.sealFor(c.node, c.key, plain.Bytes(), c.address, sender)
	}
	sender.Flush()
}
