package runner

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
)

// A task with a [Spec.Timeout] runs only until that long after it last asked for its spec and was not told
// that it is abandoned. Its supervisor sees to that, so it holds with no agent. So once the controllers
// have abandoned the task, they know a time by which it is dead without hearing from the node.

// The messages on a task's line.
const (
	stopMessage  = 0
	renewMessage = 1 // which eight bytes of a mono.Time follow
	limitMessage = 2 // likewise: the time limit of a gang of format 2, which counts only if it is before the task's own
)

// renewalsPerTimeout is how often a task asks whether it is still wanted.
const renewalsPerTimeout = 8

// renew keeps putting off the task's deadline, until ctx is done.
func (t *task) renew(ctx context.Context, timeout time.Duration) {
	for again := true; again; again = wait.For(ctx, timeout/renewalsPerTimeout) {
		if deadline := t.askDeadline(ctx, timeout, fetchTimeout); deadline != 0 {
			_ = t.tellTime(renewMessage, deadline) // the next renewal makes up for it
		}
	}
}

// askDeadline returns a new deadline, or 0 unless the controllers say in time that the task is not abandoned.
func (t *task) askDeadline(ctx context.Context, timeout, patience time.Duration) mono.Time {
	ctx, done := context.WithTimeout(ctx, min(timeout/2, patience))
	defer done()
	deadline := clock.Now().Add(timeout)
	if spec, err := t.runner.config.Fetch(ctx, t.Job, t.Attempt, 0); err != nil || spec.Abandoned {
		return 0
	}
	return deadline
}

func (t *task) tellTime(kind byte, at mono.Time) error {
	return t.tell(binary.BigEndian.AppendUint64([]byte{kind}, uint64(at)))
}

// tell writes a message to the task's supervisor. It fails with ENXIO or ENOENT if there is none.
func (t *task) tell(message []byte) error {
	line, err := unix.Open(t.dir.path(lineFile), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(line)
	if len(message) > 0 {
		_, err = unix.Write(line, message)
	}
	return err
}

// errExpired says that a task's deadline passed while the task was being readied.
var errExpired = errors.New("the task's deadline has passed")

// orders is a supervisor's end of the line. Each channel is closed when its time comes.
type orders struct {
	stopped, expired, overran chan struct{}
	deadline                  *atomic.Int64 // nil if there is none
	gangEnd                   *atomic.Int64 // by the latest limitMessage
}

// overdue reports whether the deadline has passed, which expired shows only once another goroutine has run.
func (o orders) overdue() bool {
	return o.deadline != nil && clock.Now() >= mono.Time(o.deadline.Load())
}

// takeOrders reads a line for as long as the process lives. A time of 0 is none.
func takeOrders(line io.Reader, first mono.Time) orders {
	o := orders{stopped: make(chan struct{}), expired: make(chan struct{}), overran: make(chan struct{})}
	var deadline atomic.Int64
	o.gangEnd = new(atomic.Int64)
	o.gangEnd.Store(int64(mono.Never))
	deadline.Store(int64(first))
	go func() {
		messages, stop := bufio.NewReader(line), sync.OnceFunc(func() { close(o.stopped) })
		for kind, err := messages.ReadByte(); err == nil; kind, err = messages.ReadByte() {
			var next int64
			switch {
			case kind == stopMessage:
				stop()
			case binary.Read(messages, binary.BigEndian, &next) != nil:
			case kind == limitMessage:
				o.gangEnd.Store(next)
			default:
				deadline.Store(max(deadline.Load(), next))
			}
		}
	}()
	if first != 0 {
		o.deadline = &deadline
		go func() {
			sleepUntil(func() mono.Time { return mono.Time(deadline.Load()) })
			close(o.expired)
		}()
	}
	return o
}

// keepLimit closes overran at the end of the task's time limit.
func (o orders) keepLimit(end mono.Time) {
	sleepUntil(func() mono.Time { return min(end, mono.Time(o.gangEnd.Load())) })
	close(o.overran)
}

// sleepUntil returns once the machine's clock, which counts a suspend, has reached a deadline that may move.
func sleepUntil(deadline func() mono.Time) {
	for now := clock.Now(); now < deadline(); now = clock.Now() {
		time.Sleep(clock.Sleep(now, deadline()))
	}
}

// alarm returns a channel that is closed at a time, or never if that is 0.
func alarm(at mono.Time) <-chan struct{} {
	if at == 0 {
		return nil
	}
	rung := make(chan struct{})
	go func() {
		sleepUntil(func() mono.Time { return at })
		close(rung)
	}()
	return rung
}
