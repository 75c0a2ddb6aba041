// Package guardd runs package guard as a process of its own, so that it outlives
// a dead or frozen agent, and keeps watch on that process from the agent's side.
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
	"sync"
	"syscall"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/nvml"
	"splay/internal/daemon/pidlock"
	"splay/internal/daemon/priority"
	"splay/internal/daemon/threads"
	"splay/internal/power/guard"
)

// Config is all that a guard's process needs. Its agent sends it first.
type Config struct {
	Hardware site.Hardware
	Clock    clock.Clock
	// Dir holds the lock that makes the guard the node's only one.
	Dir string
	// Supplied names accelerators that take the place of NVML's, unless it is zero.
	Supplied Address
	// ExitWithStdin is for a guard that must not outlive a benchmark.
	ExitWithStdin bool
	// Ballast is how NVML's accelerators take a least draw, if they do.
	Ballast nvml.Ballast
	// ParallelWrites is as in [guard.Guard.WriteSideBySide].
	ParallelWrites bool
	// Boot is the agent's, and Legacy is what it has inherited.
	Boot   uint64
	Legacy guard.Legacy
}

// Address is where one node's supplied accelerators are. Only their supplier knows what it means.
type Address struct {
	Path string
	Node int
}

// Processors returns the GOMAXPROCS of an agent or a guard. Idle processors cost
// wake-ups, but a call into NVML keeps its own for up to 20 ms once it blocks.
func Processors(simulated bool) int {
	if simulated {
		return 1
	}
	return 4
}

// ReserveThreads makes all the threads that an agent, a guard or a backstop needs for real accelerators.
// Each may have a read, a write and a look at its health blocked in the driver, and a task blocked on the disk.
func ReserveThreads(accelerators int) {
	const perAccelerator, others = 4, 8
	threads.Reserve(Processors(false) + perAccelerator*accelerators + others)
}

const (
	// backlog is how many messages may wait to be sent. Only the newest order or status matters.
	backlog = 1
	// inboxSize is how many orders and results of calls may wait for the guard's loop.
	inboxSize = 64
	// lockPoll is how often a guard with no agent looks whether its lock can still be found.
	lockPoll = 250 * time.Millisecond
)

// leaveSignal tells a guard that its agent is stopping, and that the node is to keep its allocation.
const leaveSignal = syscall.SIGUSR1

// Main is the whole of a guard's process. If its agent goes, it keeps the node on its allocation, or else
// at its floor, until the next agent replaces it. At leaveSignal it does the same, and returns once the limits have settled,
// which on a sealed node is at the end of any curtailment's ramp that is coming.
// When ctx ends it floors them and returns. It calls open for accelerators that are supplied.
func Main(ctx context.Context, open func(Address) (device.Limits, error)) error {
	// A terminal aims these at the agent and the guard alike.
	signal.Ignore(syscall.SIGHUP, syscall.SIGTSTP)
	told := make(chan os.Signal, 1)
	signal.Notify(told, leaveSignal)
	conn, err := child.Parent()
	if err != nil {
		return err
	}
	link := child.NewLink(conn, backlog)
	var config Config
	if err := link.Receive(&config); err != nil {
		return fmt.Errorf("the guard's configuration: %w", err)
	}
	supplied := config.Supplied != Address{}
	runtime.GOMAXPROCS(Processors(supplied))
	if !supplied {
		priority.Raise(priority.Guard)
	}
	if config.ExitWithStdin {
		child.ExitWithStdin()
	}
	lock, err := Lock(config.Dir)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	if Unlimited(config.Dir) {
		return ErrUnlimited
	}
	var limits device.Limits
	filler := newFillerProcess(config.Hardware.Accelerators)
	if supplied {
		limits, err = open(config.Supplied)
	} else {
		limits, err = config.openNVML(filler)
	}
	if err != nil {
		return err
	}

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	var backstop sync.WaitGroup
	defer backstop.Wait()
	defer stop()
	g := &backed{lock: lock}
	backing, stopBacking := context.WithCancel(running)
	defer stopBacking()
	if !supplied {
		backstop.Go(func() { config.keepBackstop(backing, &g.backstop) })
	}
	if config.Ballast == nvml.Filler {
		go filler.keep(running)
	}

	inbox := loop.New(config.Clock, inboxSize, 0)
	floored := config.newFlooredRecord()
	g.Guard = New(config.Clock.Now(), config.Hardware, config.Legacy, limits, inbox, func(status guard.Status) {
		floored.set(status.Floored)
		link.Supersede(&status)
	})
	if config.ParallelWrites {
		g.WriteSideBySide()
	}
	order := func(order *guard.Order) { inbox.Must(func(now mono.Time) { g.Order(now, order) }) }
	order(&guard.Order{}) // answered with a status, which says that the guard is up
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	floor := &guard.Order{Seq: math.MaxUint64}
	// An allocation does not expire, so it needs no backstop, which would floor the node as the next agent replaced this guard.
	// But limits that have yet to follow a curtailment's ramp must come down even if this guard dies.
	keep := sync.OnceValues(func() (mono.Time, bool) {
		if settled, arrives, ok := config.bequeath(g, inbox); ok {
			if wait := arrives.Sub(config.Clock.Now()); wait > 0 {
				time.AfterFunc(wait, stopBacking)
			} else {
				stopBacking()
			}
			return max(settled, arrives), true
		}
		order(floor)
		_ = forgetLegacy(config.Dir)
		return 0, false
	})
	go func() {
		child.Each(link, order)
		if _, ok := keep(); ok {
			slog.Warn("the agent has gone; holding the limits at the node's allocation")
		} else {
			slog.Warn("the agent has gone; holding the limits at the floor")
		}
		for isAt(lock, lockPath(config.Dir)) {
			time.Sleep(lockPoll)
		}
		slog.Warn("the data directory has gone, so no later agent could end this guard; stopping")
		leave()
	}()
	go inbox.Run(running, g, 1)

	if followLegacyUntil(ctx, told, &config, g, inbox) {
		if settled, ok := keep(); ok && followLegacyUntil(ctx, time.After(settled.Sub(config.Clock.Now())), &config, g, inbox) {
			config.followLegacy(g, inbox)
			return nil
		}
	}
	order(floor)
	_ = forgetLegacy(config.Dir)
	unfloored := make(chan site.Slots, 1)
	for deadline := time.Now().Add(config.Hardware.Actuation + time.Second); ; time.Sleep(5 * time.Millisecond) {
		inbox.Must(func(mono.Time) { unfloored <- g.Unfloored() })
		if left := <-unfloored; left == 0 {
			return nil
		} else if time.Now().After(deadline) {
			return fmt.Errorf("accelerators %v could not be set to their floor of %v", slices.Collect(left.All), config.Hardware.Floor)
		}
	}
}

// followLegacyUntil keeps the guard's file up to date until an event comes, and reports whether that was before ctx ended.
func followLegacyUntil[T any](ctx context.Context, event <-chan T, c *Config, g *backed, inbox *loop.Loop) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-event:
			return true
		case <-time.After(time.Second):
			c.followLegacy(g, inbox)
		}
	}
}

// isAt reports whether an open file is still the one at path. It takes an error that leaves that in doubt for yes.
func isAt(file *os.File, path string) bool {
	open, openErr := file.Stat()
	named, err := os.Stat(path)
	return !errors.Is(err, os.ErrNotExist) && (openErr != nil || err != nil || os.SameFile(open, named))
}

func (c *Config) openNVML(filler *fillerProcess) (device.Limits, error) {
	node, err := nvml.Open()
	if err != nil {
		return nil, err
	}
	if node.Count() != c.Hardware.Accelerators {
		return nil, fmt.Errorf("the driver counts %d accelerators, and the agent %d", node.Count(), c.Hardware.Accelerators)
	}
	node.UseBallast(c.Ballast)
	node.FillIn(filler.fill)
	ReserveThreads(node.Count())
	priority.LockMemory()
	return node, nil
}

// Lock makes this process the only one that raises the limits of the node whose
// directory is dir, until the file is closed. An agent that starts ends the holder.
func Lock(dir string) (*os.File, error) {
	lock, err := pidlock.Hold(lockPath(dir))
	if err == nil {
		_ = forgetLegacy(dir)
	}
	return lock, err
}

func lockPath(dir string) string { return filepath.Join(dir, "guard.lock") }
