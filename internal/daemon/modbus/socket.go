package modbus

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// punctual is a connection on which a request leaves in time or never.
//
// TCP would deliver an order minutes late, when a cut network heals, and the plant would then hold it for a whole term.
// So a write fails once its call's deadline has passed, as after the process was paused. Closing the connection, or the
// process's death, discards what is unsent. And the kernel stops resending at the deadline, even if the process is frozen.
type punctual struct {
	*net.TCPConn
	deadline *time.Time
}

func (p *plant) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	socket := punctual{conn.(*net.TCPConn), &p.deadline}
	if err := socket.SetLinger(0); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return socket, nil
}

// Write bounds both the request and its answer by the call's deadline.
func (c punctual) Write(request []byte) (int, error) {
	if err := errors.Join(c.SetDeadline(*c.deadline), c.resendFor(time.Until(*c.deadline))); err != nil {
		return 0, err
	}
	return c.TCPConn.Write(request)
}

// resendFor has the kernel drop the connection if what is written is not acknowledged within some time.
func (c punctual) resendFor(patience time.Duration) error {
	socket, err := c.SyscallConn()
	if err != nil {
		return err
	}
	milliseconds := max(int(patience.Milliseconds()), 1) // 0 is the kernel's default of many minutes
	var refused error
	err = socket.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, milliseconds)
	})
	return errors.Join(err, refused)
}
