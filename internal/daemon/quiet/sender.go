package quiet

import (
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Header is the kernel's struct mmsghdr.
type Header struct {
	unix.Msghdr
	Size uint32
}

// Sender sends datagrams from a UDP socket, and allocates nothing once it has grown. It never waits:
// a datagram that cannot be sent is one that was lost. It belongs to one goroutine. A socket
// may have several, which do not wait for each other as package net's writers do.
type Sender struct {
	raw     syscall.RawConn
	ipv4    bool // the socket has no IPv6
	send    func(fd uintptr)
	queued  []queued
	packets []byte // the queued datagrams, end to end
	headers []Header
}

// queued is what one header points to.
type queued struct {
	vector  unix.Iovec
	address unix.RawSockaddrInet6 // or a RawSockaddrInet4
}

// NewSender returns a Sender for the socket that is bound to local.
func NewSender(raw syscall.RawConn, local net.Addr) *Sender {
	udp, _ := local.(*net.UDPAddr)
	s := &Sender{raw: raw, ipv4: udp != nil && udp.IP.To4() != nil}
	s.send = func(fd uintptr) {
		for rest := s.headers; len(rest) > 0; {
			sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, fd, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
			if errno != 0 {
				sent = 1 // The error is the first one's.
			}
			rest = rest[sent:]
		}
	}
	return s
}

// SendTo sends one datagram, after those that are queued.
func (s *Sender) SendTo(packet []byte, to netip.AddrPort) {
	s.Queue(packet, to)
	s.Flush()
}

// Queue copies a datagram for Flush to send, so the caller may use packet again at once.
func (s *Sender) Queue(packet []byte, to netip.AddrPort) {
	if !to.IsValid() || s.ipv4 && !to.Addr().Is4() {
		return
	}
	port := [2]byte{byte(to.Port() >> 8), byte(to.Port())}
	bigEndian := *(*uint16)(unsafe.Pointer(&port))
	// If packets grows, the earlier datagrams stay in its old array, which their vectors keep alive.
	first := len(s.packets)
	s.packets = append(s.packets, packet...)
	q := queued{unix.Iovec{Base: unsafe.SliceData(s.packets[first:])}, unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: bigEndian, Addr: to.Addr().As16()}}
	if q.vector.SetLen(len(packet)); s.ipv4 {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&q.address)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: bigEndian, Addr: to.Addr().As4()}
	}
	s.queued = append(s.queued, q)
}

// Flush sends what is queued, in one system call.
func (s *Sender) Flush() {
	for i := range s.queued {
		q := &s.queued[i]
		s.headers = append(s.headers, Header{Msghdr: unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&q.address)), Namelen: unix.SizeofSockaddrInet6, Iov: &q.vector, Iovlen: 1,
		}})
	}
	_ = s.raw.Control(s.send) // It fails only if the socket is closed.
	s.queued, s.headers = s.queued[:0], s.headers[:0]
	s.packets = s.packets[:0]
}
