package runner

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/cluster/vouch"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/vouchd"
)

// A task with a [Spec.Timeout] runs only until that long after it last asked whether it may, and got a yes
// from its witnesses or the controllers: see package vouch. Its supervisor sees to that, so it holds with no agent.

// The messages on a task's line.
const (
	stopMessage     = 0
	renewMessage    = 1 // which eight bytes of a mono.Time follow
	limitMessage    = 2 // likewise: the time limit of a gang of format 2, which counts only if it is before the task's own
	newsMessage     = 3 // which a [news] follows. A supervisor is sent it by an agent of 0.6.0, or if it is of that release itself.
	longNewsMessage = 4 // which a [longNews] follows
)

// renew keeps putting off the task's deadline, until ctx is done. panel is the one that the task began with.
func (t *task) renew(ctx context.Context, timeout time.Duration, panel vouchd.Panel) {
	// There is no file unless the panel has changed. If it is damaged, the task may have promised to ask its first panel no more.
	var stored vouchd.Panel
	if err := t.dir.load(panelFile, &stored); err == nil {
		panel = stored
	} else if !errors.Is(err, fs.ErrNotExist) {
		panel = vouchd.Panel{}
	}
	held := vouchd.Task{Term: timeout, Panel: panel, Renewed: t.renewed, Refresh: vouch.Refresh, Reread: t.reread, Keep: t.keepPanel}
	held.Extend = func(deadline mono.Time) { _ = t.tellTime(renewMessage, deadline) } // the next renewal makes up for it
	held.Read = func(ctx context.Context) (vouchd.Panel, bool) {
		spec, wanted := t.askWanted(ctx, min(timeout/2, fetchTimeout))
		return spec.Panel, wanted
	}
	for again := true; again; again = wait.For(ctx, pollEvery) {
		if err := vouchd.Hold(ctx, held); err != nil {
			t.log.Warn("cannot renew the task's deadline yet", "error", err)
		}
	}
}

// keepPanel stores a panel for the next agent, which may start while no controller answers, and then says so if that is awaited.
func (t *task) keepPanel(ctx context.Context, panel vouchd.Panel) error {
	if err := t.dir.save(panelFile, panel); err != nil {
		t.log.Warn("cannot store the task's witnesses", "error", err)
		return err
	}
	if !panel.Unconfirmed {
		return nil
	}
	ctx, done := context.WithTimeout(ctx, fetchTimeout)
	defer done()
	if err := t.runner.config.ConfirmPanel(ctx, t.Job, t.Attempt, panel.Serial); err != nil {
		return err
	}
	t.log.Info("confirmed the task's witnesses", "witnesses", len(panel.Witnesses))
	return nil
}

// rereadPanel has the task read its panel at once, if it keeps a deadline.
func (t *task) rereadPanel() {
	select {
	case t.reread <- struct{}{}:
	default:
	}
}

// askWanted reports whether the controllers say in time that the task is not abandoned.
func (t *task) askWanted(ctx context.Context, patience time.Duration) (Spec, bool) {
	ctx, done := context.WithTimeout(ctx, patience)
	defer done()
	spec, err := t.runner.config.Fetch(ctx, t.Job, t.Attempt, 0)
	return spec, err == nil && !spec.Abandoned
}

// askDeadline returns a new deadline from the controllers, or 0.
func (t *task) askDeadline(ctx context.Context, timeout, patience time.Duration) mono.Time {
	deadline := clock.Now().Add(timeout)
	if _, wanted := t.askWanted(ctx, min(timeout/2, patience)); !wanted {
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
	news                      chan longNews // holds the latest that has yet to be taken
	signals                   chan longNews // likewise, for the goroutine that passes signals on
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
	o.news = make(chan longNews, 1)
	o.signals = make(chan longNews, 1)
	o.gangEnd.Store(int64(mono.Never))
	deadline.Store(int64(first))
	go func() {
		messages, stop := bufio.NewReader(line), sync.OnceFunc(func() { close(o.stopped) })
		for kind, err := messages.ReadByte(); err == nil; kind, err = messages.ReadByte() {
			var next int64
			switch {
			case kind == stopMessage:
				stop()
			case kind == newsMessage, kind == longNewsMessage:
				o.takeNews(messages, kind)
			case binary.Read(messages, binary.BigEndian, &next) != nil:
			case kind == limitMessage:
				o.gangEnd.Store(next)
			case clock.Now() < mono.Time(deadline.Load()): // one that has passed is final, for the leader may have acted on it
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

// takeNews reads some news, which replaces any that the supervisor has yet to take.
func (o orders) takeNews(line io.Reader, kind byte) {
	var latest longNews
	var sent any = &latest
	if kind == newsMessage {
		sent = &latest.News
	}
	if binary.Read(line, binary.BigEndian, sent) != nil {
		return
	}
	replace(o.news, latest)
	replace(o.signals, latest)
}

// replace leaves a value in a channel that has room for one, and no other sender.
func replace[T any](slot chan T, latest T) {
	select {
	case <-slot:
	default:
	}
	slot <- latest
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
