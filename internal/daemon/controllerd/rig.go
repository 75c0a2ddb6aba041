package controllerd

import (
	"context"
	"errors"
	"fmt"
	"time"

	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
)

// Rig is what `splay bench` and `splay up` send to a controller that they start.
// Each later message is its new Conditions.
type Rig struct {
	Config Config
	// Allocator makes it one, of the controllers in Config.Peers.
	Allocator bool
	Clock     clock.Clock
	// Conditions is nil where no fault will ever be imposed.
	Conditions *Conditions
}

// RigNews is what such a controller sends back. One field is set.
type RigNews struct {
	Standing *Standing
	// Lock asks for the plant's jobs to be thrown into this many clusters.
	Lock int
	// Stall asks for them to be stopped for this long.
	Stall time.Duration
}

// RunRig is the whole of a controller's or an allocator's process that a plant has started.
func RunRig(ctx context.Context) error {
	child.ExitWithStdin()
	conn, err := child.Parent()
	if err != nil {
		return err
	}
	link := child.NewLink(conn, 1024)
	var rig Rig
	if err := link.Receive(&rig); err != nil {
		return fmt.Errorf("the controller's configuration: %w", err)
	}
	ask := func(news *RigNews) error {
		if !link.Send(news) {
			return errors.New("the plant is not listening")
		}
		return nil
	}
	p := &process{
		config: &rig.Config, clock: rig.Clock,
		report: func(standing Standing) { link.Send(&RigNews{Standing: &standing}) },
		lock:   func(_ context.Context, clusters int) error { return ask(&RigNews{Lock: max(clusters, 1)}) },
		stall:  func(_ context.Context, length time.Duration) error { return ask(&RigNews{Stall: length}) },
	}
	p.faults.Store(rig.Conditions)
	go child.Each(link, p.faults.Store)
	if rig.Allocator {
		return p.allocate(ctx)
	}
	return p.run(ctx)
}
