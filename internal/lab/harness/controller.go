// Package harness runs the product's daemons on a simulated plant, and imposes faults on them.
// The daemons know nothing of either: it hands them their devices, tasks, network, disk and clock.
package harness

import (
	"context"
	"errors"
	"fmt"
	"time"

	"splay/internal/base/histogram"
	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/controllerd"
	"splay/internal/daemon/priority"
)

// Controller is what `splay bench` and `splay up` send to a controller that they start.
// Each later message is its new Conditions.
type Controller struct {
	Config controllerd.Config
	// Allocator makes it one, of the controllers in Config.Peers.
	Allocator bool
	Clock     clock.Clock
	// Conditions is nil where no fault will ever be imposed.
	Conditions *Conditions
}

// News is what such a controller sends back. One field is set.
type News struct {
	Standing *controllerd.Standing
	// Lock asks for the plant's jobs to be thrown into this many clusters.
	Lock int
	// Stall asks for them to be stopped for this long.
	Stall time.Duration
	// RequestTimes are those since it last sent any.
	RequestTimes *histogram.Counts
}

// RunController is the whole of a controller's or an allocator's process that a plant has started.
func RunController(ctx context.Context) error {
	child.ExitWithStdin()
	conn, err := child.Parent()
	if err != nil {
		return err
	}
	link := child.NewLink(conn, 1024)
	var c Controller
	if err := link.Receive(&c); err != nil {
		return fmt.Errorf("the controller's configuration: %w", err)
	}
	ask := func(news *News) error {
		if !link.Send(news) {
			return errors.New("the plant is not listening")
		}
		return nil
	}
	outside := controllerd.Surroundings{
		Clock:  c.Clock,
		Report: func(standing controllerd.Standing) { link.Send(&News{Standing: &standing}) },
		Lock:   func(_ context.Context, clusters int) error { return ask(&News{Lock: max(clusters, 1)}) },
		Stall:  func(_ context.Context, length time.Duration) error { return ask(&News{Stall: length}) },
	}
	times := new(requestTimes)
	outside.CountRequestTime = times.count
	go times.report(ctx, link)
	f := new(faults)
	if f.Store(c.Conditions); c.Conditions != nil {
		outside.Network = f
		outside.Disk = func(store controllerd.Disk) controllerd.Disk { return stallingDisk{store, f} }
	}
	go child.Each(link, f.Store)
	if c.Allocator {
		priority.Raise(priority.Allocator)
		config := controllerd.AllocatorConfig{ID: c.Config.ID, Controllers: c.Config.Peers, Listen: c.Config.Listen, Credentials: c.Config.Credentials}
		return outside.RunAllocator(ctx, &config)
	}
	return outside.Run(ctx, &c.Config)
}
