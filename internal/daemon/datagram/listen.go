package datagram

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/daemon/quiet"
)

// ReceiveBuffer is what a controller asks of the kernel, so that no request is
// lost when every node of a feeder turns to it at once.
const ReceiveBuffer = 4 << 20

// Socket is a server's UDP socket. Go's poller does not know it, since that would wake
// a thread for every datagram that comes or goes. A [Watch] waits for it instead.
type Socket struct {
	file  *os.File
	raw   calls
	local net.Addr
}

// Listen opens a Socket with a large receive buffer, and returns the size
// that the kernel allowed, which net.core.rmem_max bounds.
func Listen(address string) (socket *Socket, buffer int, err error) {
	local, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, 0, err
	}
	conn, err := net.ListenUDP("udp", local)
	if err != nil {
		return nil, 0, err
	}
	defer func() { _ = conn.Close() }()
	if socket, buffer, err = detach(conn); err != nil {
		return nil, 0, fmt.Errorf("setting up the socket of %s: %w", address, err)
	}
	return socket, buffer, nil
}

// detach returns a Socket that outlasts conn, and the size of its receive buffer.
func detach(conn *net.UDPConn) (*Socket, int, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, 0, err
	}
	var own int
	controlErr := raw.Control(func(fd uintptr) { own, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlErr, err); err != nil {
		return nil, 0, err
	}
	// Package os keeps a file that blocks from the poller. Every call on it says MSG_DONTWAIT.
	setErr := errors.Join(conn.SetReadBuffer(ReceiveBuffer), unix.SetNonblock(own, false), unix.SetsockoptInt(own, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1))
	doubled, getErr := unix.GetsockoptInt(own, unix.SOL_SOCKET, unix.SO_RCVBUF) // to cover the kernel's own bookkeeping
	s := &Socket{file: os.NewFile(uintptr(own), "udp"), local: conn.LocalAddr()}
	s.raw.RawConn, err = s.file.SyscallConn()
	if err = errors.Join(setErr, getErr, err); err != nil {
		return nil, 0, errors.Join(err, s.Close())
	}
	return s, doubled / 2, nil
}

// Address returns where the Socket listens.
func (s *Socket) Address() netip.AddrPort { return s.local.(*net.UDPAddr).AddrPort() }

// NewSender returns a sender for one goroutine.
func (s *Socket) NewSender() *quiet.Sender { return quiet.NewSender(&s.raw, s.local) }

// Close closes the Socket, whose address is then free.
func (s *Socket) Close() error {
	s.raw.underWay.Lock()
	defer s.raw.underWay.Unlock()
	return s.file.Close()
}

// calls lets Close wait for the system calls that are under way. Package os does not for a
// file that blocks, which would stay open until the last of them returned.
type calls struct {
	syscall.RawConn
	underWay sync.RWMutex
}

func (c *calls) Control(call func(fd uintptr)) error {
	c.underWay.RLock()
	defer c.underWay.RUnlock()
	return c.RawConn.Control(call)
}

// Resolve looks up host:port, and prefers IPv4 as Listen does.
func Resolve(ctx context.Context, address string) (netip.AddrPort, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("the port of %q is not a number up to 65535", address)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	best := max(0, slices.IndexFunc(found, func(a netip.Addr) bool { return a.Unmap().Is4() }))
	return netip.AddrPortFrom(found[best].Unmap(), uint16(port)), nil
}
