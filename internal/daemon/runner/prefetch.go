package runner

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/image"
	"splay/internal/power/wire"
)

// A pull can take minutes, for which a task must be given no watts. So the agent withholds a task from [Runner.Run] while
// it is marked [wire.Task.Pull], and the runner meanwhile gets its image. The controllers take the marks off once every
// node of the gang has it. The task's own start then finds the image in the cache, and would pull it if it did not.

// prefetch is the pull for a task that has yet to be given to Run. The runner's lock guards err.
type prefetch struct {
	cancel context.CancelFunc
	err    error
	// awaited says that the task's mark still waits for this node's word that it has the image.
	awaited atomic.Bool
}

// sayDoneEvery is how often a node gives that word again while it is awaited. A cluster that was restored from a backup may have lost it.
const sayDoneEvery = 10 * time.Second

// Prefetch pulls the images of those of the node's assigned tasks that are marked for it, and
// keeps each for as long as its task is assigned. It never waits for a disk or a network.
func (r *Runner) Prefetch(assigned []wire.Task) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for k, p := range r.prefetches {
		if !slices.ContainsFunc(assigned, func(t wire.Task) bool { return key{t.Job, t.Attempt} == k && !t.Stop }) {
			p.cancel()
			delete(r.prefetches, k)
		}
	}
	for _, next := range assigned {
		k := key{next.Job, next.Attempt}
		if p := r.prefetches[k]; p != nil {
			p.awaited.Store(next.Pull == wire.Pulling)
			continue
		}
		if next.Pull == wire.NoPull || next.Stop {
			continue
		}
		t := &task{Task: next, runner: r, log: r.config.Log.With("job", k.job, "attempt", k.attempt)}
		t.wanted, t.stop = context.WithCancel(r.ctx)
		t.claim = rand.Uint64() | 1 // which is only checked, as it is for any task that is unready
		p := &prefetch{cancel: t.stop}
		p.awaited.Store(next.Pull == wire.Pulling)
		r.prefetches[k] = p
		r.workers.Go(func() {
			defer t.image.release()
			err := t.prefetch(t.wanted)
			r.mu.Lock()
			p.err = err
			r.mu.Unlock()
			for wait.For(t.wanted, sayDoneEvery) {
				if err == nil && p.awaited.Load() {
					_, _ = t.tellStep(t.wanted, PullStep{Done: true}) // or else it is said again
				}
			}
		})
	}
}

func (t *task) prefetch(ctx context.Context) error {
	spec, err := t.fetch(ctx, t.runner.config.Fetch)
	if err != nil {
		return err
	}
	if err := t.readyImage(ctx, spec); err != nil {
		return err
	}
	_, err = t.tellStep(ctx, PullStep{Done: true})
	return err
}

// Withholds reports whether a task that is marked for a pull is to be kept from Run. One whose pull has
// failed is not, since Run must report that. Nor is one that has begun, as it may have after a restore.
func (r *Runner) Withholds(job site.JobID, attempt uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	k := key{job, attempt}
	p := r.prefetches[k]
	return p != nil && p.err == nil && r.tasks[k] == nil && !r.spent[k]
}

// prefetchFault returns why the task's image could not be had, if that has been found and told already.
func (t *task) prefetchFault() error {
	t.runner.mu.Lock()
	defer t.runner.mu.Unlock()
	if p := t.runner.prefetches[key{t.Job, t.Attempt}]; p != nil {
		if _, ofImage := errors.AsType[image.Fault](p.err); ofImage {
			return p.err
		}
	}
	return nil
}
