package harness

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/agentd"
)

// tenant is one node of an agent process. Its agent can end and start again while the process runs.
// It is a [liveplant.Agent].
type tenant struct {
	ctx   context.Context
	group *errgroup.Group
	// newGuest returns an agent for the node, and serve runs that.
	newGuest func(ctx context.Context, since uint64) (*agentd.Guest, error)
	serve    func(ctx context.Context, guest *agentd.Guest) error

	mu sync.Mutex
	// These are of the latest agent. ended is closed once that has stopped.
	guest *agentd.Guest
	end   context.CancelFunc
	ended chan struct{}
}

// start runs a new agent after a delay.
func (t *tenant) start(since uint64, delay time.Duration) {
	ctx, end := context.WithCancel(t.ctx)
	guest, err := t.newGuest(ctx, since)
	ended := make(chan struct{})
	t.mu.Lock()
	t.guest, t.end, t.ended = guest, end, ended
	t.mu.Unlock()
	t.group.Go(func() error {
		defer close(ended)
		if err != nil || !wait.For(ctx, delay) {
			return err
		}
		return t.serve(ctx, guest)
	})
}

func (t *tenant) current() *agentd.Guest {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.guest
}

func (t *tenant) Edge(job site.JobID, compute bool) time.Duration {
	return t.current().Edge(job, compute)
}

func (t *tenant) Turn(job site.JobID, within time.Duration) time.Duration {
	return t.current().Turn(job, within)
}

func (t *tenant) Stop() {
	t.mu.Lock()
	end, ended := t.end, t.ended
	t.mu.Unlock()
	end()
	<-ended
}

func (t *tenant) Start(since uint64) {
	t.Stop() // a node that was lost twice is switched on twice
	t.start(since, 0)
}
