package api

import (
	"context"
	"sync"
	"time"
)

// watchers are the calls that wait for something to be true of this controller. One goroutine looks
// on behalf of them all, and runs only while there are any, so a call is not woken until it is over.
type watchers struct {
	sync.Mutex
	waiting map[chan struct{}]func(snapshot) bool // each channel is closed once its condition holds
	looking bool
}

// until waits for holds to be true of this controller, and reports whether it came to be.
// Meanwhile holds is called about every recentFor, on any goroutine, and must be quick.
func (s *service) until(ctx context.Context, patience time.Duration, holds func(snapshot) bool) bool {
	if callerOf(ctx).confirms && s.inDoubt(ctx) {
		return false // nothing comes into force meanwhile, and the caller is better told why
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if now, err := s.latest(ctx); err == nil && holds(now) {
		return true
	}
	resume := taskOf(ctx).Pause()
	defer resume()
	w, held := &s.watchers, make(chan struct{})
	w.Lock()
	if !w.looking {
		w.looking, w.waiting = true, map[chan struct{}]func(snapshot) bool{}
		go s.watch(context.WithoutCancel(ctx))
	}
	w.waiting[held] = holds
	w.Unlock()

	select {
	case <-held:
		return true
	case <-ctx.Done():
		w.Lock()
		defer w.Unlock()
		delete(w.waiting, held)
		return false
	}
}

// watch ends the waits whose conditions hold, until none is left.
func (s *service) watch(ctx context.Context) {
	w := &s.watchers
	for looking := true; looking; {
		time.Sleep(recentFor)
		now, err := s.latest(ctx)
		w.Lock()
		for held, holds := range w.waiting {
			if err == nil && holds(now) {
				close(held)
				delete(w.waiting, held)
			}
		}
		looking = len(w.waiting) > 0
		w.looking = looking
		w.Unlock()
	}
}
