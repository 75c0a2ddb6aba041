package runner

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/daemon/image"
	"splay/internal/daemon/nodelog"
	"splay/internal/power/wire"
)

func TestARegistryIsTriedForAboutItsPatienceHoweverItFails(t *testing.T) {
	const patience = 2 * time.Minute
	for cause, takes := range map[error]time.Duration{syscall.ECONNREFUSED: 0, os.ErrDeadlineExceeded: 30 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_ = tryRegistry(t.Context(), patience, func() error {
				time.Sleep(takes)
				return fmt.Errorf("%w: %w", image.ErrUnreachable, cause)
			})
			if took := time.Since(began); took < patience*2/5 || took > patience*3/2 {
				t.Errorf("with %v, it gave up after %v", cause, took)
			}
		})
	}
}

func TestARestartOntoASpareKeepsItsPull(t *testing.T) {
	r := newImageRig(t)
	digest := r.push("ahead:1").Digest.String()
	var pulling atomic.Bool
	release := make(chan struct{})
	r.registry.Intercept(func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, r.base.Digest.String()) {
			pulling.Store(true)
			select {
			case <-release:
			case <-request.Context().Done():
			}
		}
		return false
	})
	spec := r.in("ahead:1", "true")
	spec.ImageDigest = digest
	job := r.task.Job + 1
	r.await("the spare's pull", func() bool {
		r.PullAhead(nodelog.PullAhead{Job: uint64(job), Image: spec.Image, Digest: digest, Turn: true})
		return pulling.Load()
	})
	r.start(spec)
	r.Runner.mu.Lock()
	a := r.aheads[job]
	r.Runner.mu.Unlock()
	r.lapseAhead(job, a, func() { t.Error("the pull for which the task waits has been given up") })
	close(release)
	r.expectEnd(wire.TaskDone, 0)
	if fetched := r.registry.Requests(r.base.Digest.String()); fetched != 1 {
		t.Errorf("the layer was fetched %d times", fetched)
	}
}

func TestANodeSaysAgainThatItHasAnImageIfARestoreHasLostItsWord(t *testing.T) {
	r := newImageRig(t)
	spec, marked := r.in("base:1", "true"), r.task
	r.spec.Store(&spec)
	marked.Job++
	assign := func(mark wire.Pull) {
		marked.Pull = mark
		r.Prefetch([]wire.Task{marked})
	}
	said := func() bool { return r.done.Swap(0) == uint64(marked.Job) }
	assign(wire.Pulling)
	r.await("its word", said)
	assign(wire.PulledHere)
	assign(wire.Pulling)
	r.await("its word again", said)
}
