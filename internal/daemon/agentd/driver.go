package agentd

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"splay/internal/daemon/datagram"
	"splay/internal/daemon/quiet"
)

// A driver carries a node's datagrams and runs its loop.
type driver interface {
	// SendTo is called only on that loop.
	SendTo(packet []byte, to netip.AddrPort)
	// drive has the node begin, and runs it until ctx ends.
	drive(ctx context.Context, n *node)
}

// newDriver returns the machine's Crowd, or else a driver for one agent.
func (m *machine) newDriver() (driver, error) {
	if m.crowd != nil {
		return m.crowd, nil
	}
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	conn, err := quiet.New(socket)
	return ownSocket{conn}, err
}

// ownSocket drives a node that has a socket and a goroutine to itself, as every real one has.
type ownSocket struct{ *quiet.Conn }

func (s ownSocket) drive(ctx context.Context, n *node) {
	defer func() { _ = s.Close() }()
	n.begin()
	go s.listen(n)
	n.inbox.Run(ctx, n, 1)
}

// listen opens replies until the socket is closed.
func (s ownSocket) listen(n *node) {
	buffer := make([]byte, datagram.MaxSize)
	var opener datagram.Opener
	for {
		size, err := s.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if step := n.open(&opener, buffer[:size]); step != nil {
			n.inbox.Offer(step)
		}
	}
}
