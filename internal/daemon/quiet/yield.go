package quiet

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Yielder lets a goroutine that never waits give way to those that wait for the
// network. runtime.Gosched does not: while any goroutine can run, Go looks at the
// sockets only every 10 ms of processor time. It belongs to one goroutine.
type Yielder struct{ read, write *os.File }

// NewYielder returns a Yielder, which must be closed.
func NewYielder() (*Yielder, error) {
	read, write, err := os.Pipe()
	return &Yielder{read, write}, err
}

// Yield returns once the runtime has looked at every socket. It waits for a pipe
// that it has just written to, which only such a look can show to be ready.
func (y *Yielder) Yield() {
	raw, err := y.read.SyscallConn()
	if err != nil {
		return // It is closed.
	}
	var token [1]byte
	written := false
	_ = raw.Read(func(fd uintptr) bool {
		if !written {
			_, err := y.write.Write(token[:])
			written = true
			return err != nil
		}
		_, err := unix.Read(int(fd), token[:])
		return !errors.Is(err, unix.EAGAIN)
	})
}

// Close frees the pipe.
func (y *Yielder) Close() error { return errors.Join(y.read.Close(), y.write.Close()) }
