package datagram

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"splay/internal/daemon/quiet"
)

// BatchSize is the most datagrams that one Read returns.
const BatchSize = 32

// Arrival is a datagram, with how long it waited in the kernel to be read.
type Arrival struct {
	Packet []byte
	From   netip.AddrPort
	Waited time.Duration
}

// Reader reads a Socket's datagrams in batches, and allocates nothing. A Socket may
// have several, each on its own goroutine.
type Reader struct {
	socket  *Socket
	receive func(fd uintptr)
	count   int // of the headers that receive has filled
	// drained is no later than when the last Read began that left the queue empty. Every datagram since has come after it.
	drained  time.Time
	headers  [BatchSize]quiet.Header
	slots    [BatchSize]slot
	arrivals [BatchSize]Arrival
}

// slot is what one header points to.
type slot struct {
	vector  unix.Iovec
	address [unix.SizeofSockaddrInet6]byte
	stamp   stamp
}

// stamp is the control message of SO_TIMESTAMPNS_NEW.
type stamp struct {
	unix.Cmsghdr
	seconds, nanoseconds int64
}

const stampSize = int(unsafe.Sizeof(stamp{}))

// NewReader returns a Reader for one goroutine.
func (s *Socket) NewReader() *Reader {
	r := &Reader{socket: s, count: BatchSize}
	room := make([]byte, BatchSize*MaxSize)
	for i := range r.headers {
		slot, header := &r.slots[i], &r.headers[i]
		slot.vector.Base = &room[i*MaxSize]
		slot.vector.SetLen(MaxSize)
		header.Name, header.Iov, header.Iovlen, header.Control = &slot.address[0], &slot.vector, 1, (*byte)(unsafe.Pointer(&slot.stamp))
	}
	r.receive = func(fd uintptr) {
		// The call is raw for the reason that package quiet gives.
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&r.headers)), BatchSize, unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			r.count = int(count)
		}
	}
	return r
}

// Read returns the datagrams that are waiting, which are valid until the next call.
// It returns none if there are none, or the Socket is closed.
func (r *Reader) Read() []Arrival {
	for i := range r.count { // The kernel has written the sizes that it used over these.
		r.headers[i].Namelen = unix.SizeofSockaddrInet6
		r.headers[i].SetControllen(stampSize)
	}
	r.count = 0
	began, since := time.Now(), r.drained
	err := r.socket.raw.Control(r.receive)
	if r.count < BatchSize {
		r.drained = began
	}
	if err != nil || r.count == 0 {
		return nil
	}
	now := time.Now()
	for i := range r.count {
		slot, header := &r.slots[i], &r.headers[i]
		r.arrivals[i] = Arrival{Packet: unsafe.Slice(slot.vector.Base, header.Size), From: slot.from()}
		if int(header.Controllen) == stampSize {
			r.arrivals[i].Waited = waited(now.Sub(time.Unix(slot.stamp.seconds, slot.stamp.nanoseconds)), now.Sub(since))
		}
	}
	return r.arrivals[:r.count]
}

// waited returns how long a datagram has waited, given its age by the kernel's stamp, and the time since the queue was empty.
// The stamp is of the wall clock. One that is far older than the queue shows that this has been set, and says nothing.
func waited(age, sinceEmpty time.Duration) time.Duration {
	if age < 0 || age-time.Second > sinceEmpty {
		return 0
	}
	return age
}

// from reads a sockaddr_in or a sockaddr_in6.
func (s *slot) from() netip.AddrPort {
	port := binary.BigEndian.Uint16(s.address[2:])
	if binary.NativeEndian.Uint16(s.address[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(s.address[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(s.address[8:])), port)
}
