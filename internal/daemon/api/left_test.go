package api

import (
	"context"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
)

type atOnce struct{}

func (atOnce) Do(_ context.Context, step func(mono.Time, *controller.Controller)) error {
	step(0, nil)
	return nil
}

// The race detector judges this too, so only a sleep orders the caller's leaving and the change's end.
func TestAChangeMayEndAfterItsCallerHasLeft(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	ended := make(chan struct{})
	result, err := change(ctx, &service{Config: Config{Backend: atOnce{}}}, new(int), func(_ mono.Time, _ *controller.Controller, done func(error)) {
		leave()
		time.AfterFunc(100*time.Millisecond, func() {
			done(nil)
			close(ended)
		})
	})
	if <-ended; (result == nil) == (err == nil) {
		t.Errorf("got %v and %v; want one of them", result, err)
	}
}
