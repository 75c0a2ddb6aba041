// Package guardd runs package guard as a process of its own, so that it outlives
// a dead or frozen agent, and keeps watch on that process from the agent's side.
package guardd

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/pidlock"
	"splay/internal/device"
	"splay/internal/guard"
	"splay/internal/liveplant"
	"splay/internal/mono"
	"splay/internal/nvml"
	"splay/internal/site"
)

// Config is all that a guard's process needs. Its agent sends it first.
type Config struct {
	Hardware site.Hardware
	Clock    clock.Clock
	// Dir holds the lock that makes the guard the node's only one.
	Dir string
	// Board, if set, is the path of a simulated plant's board, and Node the index
	// on it. Otherwise the accelerators are NVML's.
	Board string
	Node  int
	// ExitWithStdin is for a guard that must not outlive a benchmark.
	ExitWithStdin bool
	// Ballast is how NVML's accelerators take a least draw, if they do.
	Ballast nvml.Ballast
}

// Processors returns the GOMAXPROCS of an agent or a guard. Idle processors cost
// wake-ups, but a call into NVML keeps its own for up to 20 ms once it blocks.
func Processors(simulated bool) int {
	if simulated {
		return 1
	}
	return 4
}

// backlog is how many orders or statuses may wait for a process that does not read.
const backlog = 64

// Main is the whole of a guard's process. If its agent goes, it floors the limits
// and keeps them there until the next agent replaces it. When ctx ends it floors
// them and returns.
func Main(ctx context.Context) error {
	conn, err := child.Parent()
	if err != nil {
		return err
	}
	link := child.NewLink(conn, backlog)
	var config Config
	if err := link.Receive(&config); err != nil {
		return fmt.Errorf("the guard's configuration: %w", err)
	}
	runtime.GOMAXPROCS(Processors(config.Board != ""))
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
	limits, err := config.open()
	if err != nil {
		return err
	}

	inbox := loop.New(config.Clock, backlog, 0)
	g := New(config.Clock.Now(), config.Hardware, limits, inbox, func(status guard.Status) { link.Send(&status) })
	order := func(order *guard.Order) { inbox.Must(func(now mono.Time) { g.Order(now, order) }) }
	order(&guard.Order{}) // answered with a status, which says that the guard is up
	floor := &guard.Order{Seq: math.MaxUint64}
	go func() {
		child.Each(link, order)
		order(floor)
		slog.Warn("the agent has gone; holding the limits at the floor")
	}()
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go inbox.Run(running, g, 1)

	<-ctx.Done()
	order(floor)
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

func (c *Config) open() (device.Limits, error) {
	if c.Board == "" {
		node, err := nvml.Open()
		if err != nil {
			return nil, err
		}
		if node.Count() != c.Hardware.Accelerators {
			return nil, fmt.Errorf("the driver counts %d accelerators, and the agent %d", node.Count(), c.Hardware.Accelerators)
		}
		node.UseBallast(c.Ballast)
		return node, nil
	}
	board, err := liveplant.OpenBoard(c.Board)
	if err != nil {
		return nil, err
	}
	return board.Device(c.Node), nil
}

// Lock makes this process the only one that raises the limits of the node whose
// directory is dir, until the file is closed. An agent that starts ends the holder.
func Lock(dir string) (*os.File, error) { return pidlock.Hold(lockPath(dir)) }

func lockPath(dir string) string { return filepath.Join(dir, "guard.lock") }
