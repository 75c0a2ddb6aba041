package datagram

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// BatchSize is the most datagrams that one Read returns.
const BatchSize = 32

// Arrival is a datagram, with how long it waited in the kernel to be read.
type Arrival struct {
	Packet []byte
	From   netip.AddrPort
	Waited time.Duration
}

// Reader reads a socket's datagrams in batches. A socket may have several, each on its own goroutine.
type Reader struct {
	conn     *ipv4.PacketConn // which reads IPv6 as well
	messages []ipv4.Message
	arrivals []Arrival
}

// timespecSize is that of the kernel's two 64-bit numbers: seconds and nanoseconds.
const timespecSize = 16

// NewReader has the kernel note when each of conn's datagrams arrives.
func NewReader(conn *net.UDPConn) (*Reader, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	r := &Reader{conn: ipv4.NewPacketConn(conn), messages: make([]ipv4.Message, BatchSize)}
	for i := range r.messages {
		r.messages[i] = ipv4.Message{Buffers: [][]byte{make([]byte, MaxSize)}, OOB: make([]byte, unix.CmsgSpace(timespecSize))}
	}
	controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1) })
	return r, errors.Join(controlErr, err)
}

// Read waits for a datagram, and returns it with those behind it. They are valid until the next call.
func (r *Reader) Read() ([]Arrival, error) {
	count, err := r.conn.ReadBatch(r.messages, 0)
	if err != nil {
		return nil, err
	}
	// The kernel's stamps are of the wall clock. A step of it misdates only what is queued at that moment.
	now := time.Now()
	r.arrivals = r.arrivals[:0]
	for i := range r.messages[:count] {
		m := &r.messages[i]
		arrival := Arrival{Packet: m.Buffers[0][:m.N], From: m.Addr.(*net.UDPAddr).AddrPort()}
		if m.NN == len(m.OOB) {
			stamp := m.OOB[unix.CmsgLen(0):]
			arrival.Waited = max(now.Sub(time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:])))), 0)
		}
		r.arrivals = append(r.arrivals, arrival)
	}
	return r.arrivals, nil
}
