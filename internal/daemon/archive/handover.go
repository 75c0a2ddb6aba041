package archive

import (
	"context"
	"errors"
	"time"

	"splay/internal/base/wait"
)

// Running reports whether [Store.Run] has been called.
func (s *Store) Running() bool { return s.running.Load() }

// Copying reports whether the Store runs, and has yet to get all that its peers have.
func (s *Store) Copying() bool { return s.Running() && !s.CaughtUp() }

// HandedOver reports whether the Store at leaving can be spared. It can once another has compared itself with it from
// beginning to end, and has fetched what it lacked. It also can if it does not answer, since nothing more is to be had from it.
// Those that stay are asked to compare at once, and go on doing so if the patience runs out.
func HandedOver(ctx context.Context, call Call, leaving string, staying []string, patience time.Duration) bool {
	asked := time.Now()
	if _, err := call(ctx, leaving, &Request{}); errors.Is(err, ErrSilent) {
		return ctx.Err() == nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers := make(chan bool, len(staying))
	for _, address := range staying {
		go func() { answers <- awaitCopy(ctx, call, address, leaving, asked) }()
	}
	for range staying {
		if <-answers {
			return true
		}
	}
	return false
}

// awaitCopy reports whether the Store at an address finishes a repair from source that it began after some time.
func awaitCopy(ctx context.Context, call Call, address, source string, after time.Time) bool {
	for {
		waited := time.Since(after)
		response, err := call(ctx, address, &Request{Source: source})
		if err == nil && !response.Failing && response.Copied != nil && *response.Copied <= waited {
			return true
		}
		if !wait.For(ctx, pushEvery/2) {
			return false
		}
	}
}

// copiedFrom answers [Request.Source]. The caller holds mu.
func (s *Store) copiedFrom(address string) *time.Duration {
	p := s.peers[address]
	if p == nil {
		return nil
	}
	p.leaving = true
	if p.copied.IsZero() {
		return nil
	}
	return new(time.Since(p.copied))
}
