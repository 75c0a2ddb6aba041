package peer

import (
	"context"
	"errors"
	"net"
	"net/netip"
)

// Resolved returns the host to which a controller's address last led, or the zero Addr.
type Resolved func(address string) netip.Addr

// Dial is as [net.Dialer.DialContext].
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Behind returns a Dial that seeks a controller where it last was if dial cannot look its name up.
func (r Resolved) Behind(dial Dial) Dial {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if _, unnamed := errors.AsType[*net.DNSError](err); !unnamed {
			return conn, err
		}
		host := r(address)
		if !host.IsValid() {
			return nil, err
		}
		_, port, _ := net.SplitHostPort(address) // dial has parsed it
		return dial(ctx, network, net.JoinHostPort(host.String(), port))
	}
}
