package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
)

// timedLoop notes its longest step.
type timedLoop struct{ longest time.Duration }

func (l *timedLoop) Do(_ context.Context, step func(mono.Time, *controller.Controller)) error {
	began := time.Now()
	step(0, nil)
	l.longest = max(l.longest, time.Since(began))
	return nil
}

func TestAPageOfCostlyRowsHoldsTheLoopForOneRowAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows, each = 1000, 5 * time.Millisecond
		loop, done := new(timedLoop), 0
		s := &service{Config: Config{Backend: loop}}
		s.inSteps(t.Context(), rows, func(*controller.Controller, int) {
			time.Sleep(each)
			done++
		})
		if done != rows || loop.longest > each {
			t.Errorf("%d rows were done, and the longest step took %v", done, loop.longest)
		}
	})
}
