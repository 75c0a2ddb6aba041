package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/image"
)

// A task's image is readied before its prolog and its claim, so its gang waits at the barrier, and no time limit or bill runs.
//
// The invariant: a task runs only from the digest that the controllers hold for its job, and a node gives them one only
// after the registry has shown it to the job's own user. So all ranks and attempts run the same image, and a cached image
// serves only users who could pull it. Once a job is pinned, a node that has its image asks the registry nothing.
//
//	no digest    wait for a turn, resolve the name, offer the digest; the first offer stands
//	not cached   wait for a turn, pull
//
// The leader hands out the turns, so that a wide gang does not stampede its registry.

// Images says how a node runs tasks from images. With no Registries it runs none.
type Images struct {
	Cache image.Cache
	// Registries are as for [image.SourceOf], and Mountable the directories from which a job may mount.
	Registries, Mountable []string
	// PullsAtOnce is how many nodes may have turns at one registry for one user. The runner only passes it on.
	PullsAtOnce uint32
	// Runc is the path of the runtime.
	Runc string
	// CardKind is the CDI's name for the accelerators, such as "nvidia.com/gpu". It is empty if they have no devices.
	CardKind string
	// Devices are CDI devices that every task gets, and CDIDirs the directories that describe them and the cards.
	Devices, CDIDirs []string
	// Ask tells the controllers of a step. Its answer has the job's ImageDigest, and PullTurn.
	Ask func(ctx context.Context, job site.JobID, attempt uint32, step PullStep) (Spec, error)

	// patience is for how long a registry may keep failing; two minutes if zero.
	patience time.Duration
}

// PullStep is what a node tells the controllers as it readies an image.
type PullStep struct {
	// WantsTurn asks for a turn at the registry, or keeps it. Without it, any turn is given back.
	WantsTurn bool
	// Digest, if set, is what the registry has just said that the image's name stands for.
	Digest string
	// Fault, if set, is why the task is about to fail.
	Fault image.Fault
	// Done says that the node has the image of a task that is withheld: see [Runner.Prefetch].
	Done bool
}

const (
	// renewTurnEvery is well within the time for which the leader keeps a turn.
	renewTurnEvery = 3 * time.Second
	// longestTurnPause is the most between two questions for a turn, but for a wide gang's [pausePerNode].
	longestTurnPause = time.Second
)

// heldImage is an image that the cache keeps for as long as hold is open.
type heldImage struct {
	image.Image
	digest string
	hold   *os.File
}

func (h *heldImage) release() {
	if h.hold != nil {
		h.hold.Close()
	}
	*h = heldImage{}
}

// readyImage sets t.image, if the job has an image. A fault of the image or its registry is the job's, and not the node's.
func (t *task) readyImage(ctx context.Context, spec Spec) error {
	if spec.Image == "" {
		return nil
	}
	if err := t.prefetchFault(); err != nil {
		return err
	}
	trying, cancel := t.whileWanted(ctx)
	defer cancel()
	began := clock.Now()
	err := t.getImage(trying, spec)
	if trying.Err() != nil {
		t.cutAt = began // A job that is cancelled during a slow pull is no loss of the node's.
		return errUnwanted
	}
	if _, unfit := errors.AsType[unfitError](err); err == nil || unfit {
		return err
	}
	// Without this, the controllers would hold the failure against the node.
	_, _ = t.tellStep(trying, PullStep{Fault: image.FaultOf(err)})
	return fmt.Errorf("%s: %w", spec.Image, err)
}

func (t *task) getImage(ctx context.Context, spec Spec) error {
	config := &t.runner.config.Images
	source, err := image.SourceOf(spec.Image, config.Registries)
	if err != nil {
		return err
	}
	source.Login = spec.Login
	turn := pullTurn{task: t}
	defer turn.giveBack()
	digest := spec.ImageDigest
	for pause := firstPause; ; pause = min(2*pause, longestTurnPause) {
		if cached, err := t.holdCached(source.Name, digest); cached || err != nil {
			return err
		}
		answer, err := turn.ask(ctx)
		switch {
		case err != nil:
			return err
		case answer.ImageDigest != digest: // another rank has pinned it
			digest = answer.ImageDigest
		case !answer.PullTurn:
			least := pause + time.Duration(t.Nodes)*pausePerNode
			wait.For(ctx, least/2+rand.N(least))
		case digest == "":
			digest, err = t.pin(ctx, source)
		default:
			_, err = config.runPuller(ctx, pullOrder{Cache: config.Cache, Source: source, Digest: digest})
		}
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
}

// pin resolves the image's name, and returns the digest that then stands for the job, which may be another rank's.
func (t *task) pin(ctx context.Context, source image.Source) (string, error) {
	found, err := t.runner.config.Images.runPuller(ctx, pullOrder{Source: source})
	if err != nil {
		return "", err
	}
	answer, err := t.tellStep(ctx, PullStep{WantsTurn: true, Digest: found})
	return answer.ImageDigest, err
}

// holdCached reports whether the cache has the image. It holds it first, so that no other pull can remove it once it is there.
func (t *task) holdCached(name site.ImageName, digest string) (cached bool, err error) {
	if digest == "" {
		return false, nil
	}
	cache := t.runner.config.Images.Cache
	if t.image.digest != digest {
		t.image.release()
		hold, err := cache.Hold(name, digest)
		if err != nil {
			return false, fmt.Errorf("%w: %w", image.ErrUnstored, err)
		}
		t.image = heldImage{digest: digest, hold: hold}
	}
	t.image.Image, cached = cache.Find(name, digest)
	return cached, nil
}

// tellStep is as patient with the controllers as [task.fetch] is.
func (t *task) tellStep(ctx context.Context, step PullStep) (Spec, error) {
	return t.fetch(ctx, func(ctx context.Context, job site.JobID, attempt uint32, _ uint64) (Spec, error) {
		return t.runner.config.Images.Ask(ctx, job, attempt, step)
	})
}

// pullTurn is a task's turn at its registry, which it keeps from when it first gets it until its image is ready.
type pullTurn struct {
	task *task
	// stopRenewing is nil until the task has had a turn.
	stopRenewing func()
}

func (p *pullTurn) ask(ctx context.Context) (Spec, error) {
	answer, err := p.task.tellStep(ctx, PullStep{WantsTurn: true})
	if answer.PullTurn && p.stopRenewing == nil {
		renewing, cancel := context.WithCancel(ctx)
		var renewer sync.WaitGroup
		renewer.Go(func() {
			for wait.For(renewing, renewTurnEvery) {
				p.tell(renewing, PullStep{WantsTurn: true})
			}
		})
		p.stopRenewing = func() { cancel(); renewer.Wait() }
	}
	return answer, err
}

// giveBack does not hold the start up.
func (p *pullTurn) giveBack() {
	if p.stopRenewing != nil {
		p.stopRenewing()
		p.task.runner.workers.Go(func() { p.tell(p.task.runner.ctx, PullStep{}) })
	}
}

// tell tries once. A pull that has begun goes on without its turn, and a turn that is not given back lapses.
func (p *pullTurn) tell(ctx context.Context, step PullStep) {
	ctx, done := context.WithTimeout(ctx, briefPatience)
	defer done()
	_, _ = p.task.runner.config.Images.Ask(ctx, p.task.Job, p.task.Attempt, step)
}
