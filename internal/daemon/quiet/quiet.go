// Package quiet reads and writes sockets without telling Go's scheduler that a
// system call has begun. Telling it wakes the runtime's monitor thread, which in
// a process that mostly sleeps, as an agent and a guard do, costs as much as all
// the real work. The sockets never block, so the scheduler has no need to know.
package quiet

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is what package net's Unix and UDP connections have in common.
type Socket interface {
	net.Conn
	syscall.Conn
}

// Conn is a socket whose Read and Write are quiet.
type Conn struct {
	net.Conn
	*Sender
}

// New wraps a socket.
func New(socket Socket) (*Conn, error) {
	raw, err := socket.SyscallConn()
	return &Conn{socket, NewSender(raw, socket.LocalAddr())}, err
}

// Read waits for data. An empty datagram reads as [io.EOF].
func (c *Conn) Read(buffer []byte) (int, error) {
	size, err := transfer(c.raw.Read, unix.SYS_RECVFROM, buffer)
	if size == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return size, err
}

// Write writes all of data to a stream.
func (c *Conn) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var size int
		size, err = transfer(c.raw.Write, unix.SYS_SENDTO, data[written:])
		written += size
	}
	return written, err
}

// transfer makes a recvfrom or a sendto whenever retry, which waits between tries, says.
func transfer(retry func(func(uintptr) bool) error, call uintptr, data []byte) (int, error) {
	var size uintptr
	var errno unix.Errno
	err := retry(func(fd uintptr) bool {
		size, _, errno = unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)),
			unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	}
	return int(size), nil
}
