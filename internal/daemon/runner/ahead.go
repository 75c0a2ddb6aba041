package runner

import (
	"context"
	"maps"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/image"
	"splay/internal/daemon/nodelog"
)

// A spare pulls its job's image ahead, so that a restart onto it does not wait for the registry. That only fills the cache:
// a task's start checks the digest and the user's access as ever, and pulls whatever is missing.

const (
	// aheadLasts is how long an order holds unless it is repeated. A pull is then given up, and the image is no longer kept.
	aheadLasts = 30 * time.Second
	// aheadRetry is how long a spare waits after a pull has failed.
	aheadRetry = 5 * time.Minute
)

// ahead is the pull for one job that this node is a spare of. The runner's lock guards answer.
type ahead struct {
	answer nodelog.AheadAnswer
	lapse  *time.Timer
	turns  chan string // each brings the user's login
}

// PullAhead takes the leader's order to a spare. It never waits for a disk or a network.
func (r *Runner) PullAhead(order nodelog.PullAhead) nodelog.AheadAnswer {
	r.mu.Lock()
	defer r.mu.Unlock()
	job := site.JobID(order.Job)
	a := r.aheads[job]
	if a == nil {
		ctx, cancel := context.WithCancel(r.ctx)
		a = &ahead{turns: make(chan string, 1)}
		a.lapse = time.AfterFunc(aheadLasts, func() { r.lapseAhead(job, a, cancel) })
		r.aheads[job] = a
		go r.keepAhead(ctx, a, order)
	}
	a.lapse.Reset(aheadLasts)
	if order.Turn && a.answer.Lacks {
		a.answer = nodelog.AheadAnswer{Pulls: true}
		a.turns <- order.Login // there is one turn for each time that it lacks the image
	}
	return a.answer
}

// lapseAhead ends a pull whose order has not been repeated. But the orders also stop once the job has restarted onto
// this node. Its task then waits for this very pull, and would have to fetch the layer again from its first byte.
func (r *Runner) lapseAhead(job site.JobID, a *ahead, cancel context.CancelFunc) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ofJob := func(k key) bool { return k.job == job }
	assigned := slices.ContainsFunc(r.listed, ofJob) || slices.ContainsFunc(slices.Collect(maps.Keys(r.prefetches)), ofJob)
	if assigned && a.answer.Pulls {
		a.lapse.Reset(aheadLasts)
		return
	}
	cancel()
}

// keepAhead gets an image and holds it in the cache, until ctx ends.
func (r *Runner) keepAhead(ctx context.Context, a *ahead, order nodelog.PullAhead) {
	t := &task{runner: r}
	defer t.image.release()
	for ctx.Err() == nil {
		err := t.pullAhead(ctx, a, order)
		r.setAhead(a, nodelog.AheadAnswer{})
		if err == nil {
			r.config.Log.Info("this spare has its job's image", "job", order.Job)
			<-ctx.Done()
		} else if ctx.Err() == nil {
			r.config.Log.Warn("this spare could not pull its job's image ahead", "job", order.Job, "error", err)
			wait.For(ctx, aheadRetry)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.aheads, site.JobID(order.Job))
}

func (t *task) pullAhead(ctx context.Context, a *ahead, order nodelog.PullAhead) error {
	config := &t.runner.config.Images
	source, err := image.SourceOf(order.Image, config.Registries)
	if err != nil {
		return err
	}
	if cached, err := t.holdCached(source.Name, order.Digest); cached || err != nil {
		return err
	}
	t.runner.setAhead(a, nodelog.AheadAnswer{Lacks: true, AtOnce: config.PullsAtOnce})
	select {
	case source.Login = <-a.turns:
	case <-ctx.Done():
		return ctx.Err()
	}
	_, err = config.runPuller(ctx, pullOrder{Cache: config.Cache, Source: source, Digest: order.Digest})
	return err
}

func (r *Runner) setAhead(a *ahead, answer nodelog.AheadAnswer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a.answer = answer
}
