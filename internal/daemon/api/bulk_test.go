package api_test

import (
	"sync"
	"sync/atomic"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

func TestACallersLargeChangesEnterTheLogOneAtATime(t *testing.T) {
	s := start(t)
	ada := s.Client(auth.NewClaims(auth.User, "ada"), s.Follower()) // which has no duties of its own to propose
	var most atomic.Int64
	s.BeforeEachLook(func(now mono.Time, c *controller.Controller) {
		if !c.Leading() {
			most.Store(max(most.Load(), int64(c.Status(now).Pending)))
		}
	})
	var calls sync.WaitGroup
	for range 6 {
		calls.Go(func() { submitArray(t, ada, "ada", state.MaxArray/2+1, &pb.JobSpec{Gpus: 1, Hold: true}) })
	}
	calls.Wait()
	if most.Load() > 1 {
		t.Errorf("%d of her arrays were ahead of everybody else's changes", most.Load())
	}
}
