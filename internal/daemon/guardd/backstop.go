package guardd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/nvml"
	"splay/internal/daemon/pidlock"
	"splay/internal/daemon/priority"
	"splay/internal/power/guard"
)

// A backstop is a process that sleeps until its parent dies, then sets the node's limits and exits.
// It covers the death of a guard together with its agent, and that of `splay calibrate`.
// It also sets them, and goes on, when a guard has not begun to by its deadline, as when it is frozen with its agent.
// If a signal has stopped the backstop too, the kernel resumes it at that deadline.

// backstopConfig is what a backstop's parent sends first.
type backstopConfig struct {
	Dir     string
	Limits  []site.Watts // by accelerator
	Ballast nvml.Ballast // the way of any least draw that is to be cleared
}

// backstopReady goes from the backstop once it holds its lock. It is armed if its parent still
// holds [Lock] then, or by the first deadline.
// So [End], which ends the parent first, finds every backstop that can still write a limit.
type backstopReady struct{}

// backstopDeadline is when the backstop is to set the limits, unless another follows.
type backstopDeadline struct{ At mono.Time }

func backstopLockPath(dir string) string { return filepath.Join(dir, "backstop.lock") }

// Backstop is the parent's side of a backstop.
type Backstop struct {
	process *child.Process
	link    *child.Link
}

// StartBackstop returns once a backstop stands by to set these limits, and to clear any least draw.
// The caller must hold [Lock].
func StartBackstop(dir string, limits []site.Watts, ballast nvml.Ballast) (*Backstop, error) {
	if err := pidlock.End(backstopLockPath(dir)); err != nil {
		return nil, err
	}
	process, err := child.Start(child.Options{Args: []string{"backstop"}, Output: os.Stderr, Group: true})
	if err != nil {
		return nil, err
	}
	link := child.NewLink(process.Conn, backlog)
	link.Send(&backstopConfig{dir, limits, ballast})
	if err := link.Receive(new(backstopReady)); err != nil {
		return nil, fmt.Errorf("the backstop did not start: %w", errors.Join(err, process.Err()))
	}
	link.Send(&backstopDeadline{mono.Never})
	go child.Each(link, func(*backstopReady) {})
	return &Backstop{process, link}, nil
}

// Dismiss ends the backstop without its setting any limit.
func (b *Backstop) Dismiss() { b.process.Signal(syscall.SIGKILL) }

// Trigger has the backstop set the limits now, and waits until it has. A card that hangs holds up no other.
func (b *Backstop) Trigger() {
	_ = b.process.Conn.Close()
	select {
	case <-b.process.Done():
	case <-time.After(startWithin):
	}
}

// backed is a guard that keeps its backstop's deadline just behind its own, and shows it on its lock for the tasks' supervisors.
type backed struct {
	*guard.Guard
	backstop    atomic.Pointer[Backstop]
	lock        *os.File
	told, shown mono.Time
}

func (b *backed) Order(now mono.Time, order *guard.Order) {
	b.Guard.Order(now, order)
	b.tell()
}

func (b *backed) Tick(now mono.Time) {
	b.Guard.Tick(now)
	b.tell()
}

func (b *backed) Abandon(now mono.Time) {
	b.Guard.Abandon(now)
	b.tell()
}

func (b *backed) tell() {
	deadline := mono.Never
	if cut := b.Cut(); cut != mono.Never {
		deadline = cut.Add(guard.Margin)
	}
	if backstop := b.backstop.Load(); backstop != nil && deadline != b.told {
		b.told = deadline
		backstop.link.Supersede(&backstopDeadline{deadline})
	}
	if deadline != b.shown {
		b.shown = deadline
		showDeadline(b.lock, deadline)
	}
}

// showDeadline tells the supervisors when a backstop that has some deadline is late in its turn.
func showDeadline(lock *os.File, deadline mono.Time) {
	if deadline != mono.Never {
		deadline = deadline.Add(guard.Margin)
	}
	_ = pidlock.SetDue(lock, deadline) // A stale time can only floor the node.
}

// keepBackstop has a backstop stand by to floor the node until ctx ends, and stores each in current.
func (c *Config) keepBackstop(ctx context.Context, current *atomic.Pointer[Backstop]) {
	floors := slices.Repeat([]site.Watts{c.Hardware.Floor}, c.Hardware.Accelerators)
	_ = wait.Repeat(ctx, restartGap, "the guard has no backstop for now", func() error { // no error here is fatal
		backstop, err := StartBackstop(c.Dir, floors, c.Ballast)
		if err != nil {
			return err
		}
		current.Store(backstop)
		defer context.AfterFunc(ctx, backstop.Dismiss)()
		return backstop.process.Err()
	})
}

// BackstopMain is the whole of a backstop's process.
func BackstopMain() error {
	runtime.GOMAXPROCS(Processors(false))
	// Whatever is aimed at its parent must miss it, be that a signal to all or a kill by name.
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM)
	conn, err := child.Parent()
	if err != nil {
		return err
	}
	child.Name("backstop")
	priority.Raise(priority.Backstop)
	link := child.NewLink(conn, backlog)
	var config backstopConfig
	if err := link.Receive(&config); err != nil {
		return fmt.Errorf("the backstop's configuration: %w", err)
	}
	lock, err := pidlock.Hold(backstopLockPath(config.Dir))
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	holder, _ := PID(config.Dir) // If that is not known, only a deadline arms it.
	armed := holder != 0 && holder == os.Getppid()
	ReserveThreads(len(config.Limits))
	link.Send(new(backstopReady))
	if err := link.Receive(new(backstopDeadline)); err != nil && !armed {
		return fmt.Errorf("the backstop was not armed: %w", err)
	}
	node, err := nvml.Open()
	if err != nil {
		return err
	}
	if config.Ballast == nvml.PowerFloor { // a filler ends with its guard, and burns no more than the limit
		node.UseBallast(config.Ballast)
	}
	priority.LockMemory()
	resumption, err := newAlarm()
	if err != nil {
		slog.Warn("the backstop will not resume by itself if it is stopped", "error", err)
	}

	late := time.AfterFunc(math.MaxInt64, func() {
		showDeadline(lock, mono.Never)
		err := nvml.SetLimits(node, config.Limits)
		slog.Warn("the guard is late as its lease ends, and its backstop has floored the node", "error", err)
	})
	child.Each(link, func(deadline *backstopDeadline) {
		resumption.set(deadline.At)
		showDeadline(lock, deadline.At)
		late.Reset(deadline.At.Sub(clock.Now()))
	})
	showDeadline(lock, mono.Never)
	late.Stop()
	err = nvml.SetLimits(node, config.Limits)
	slog.Warn("the process in charge of the limits has died, and its backstop has set them", "limits", config.Limits)
	return err
}
