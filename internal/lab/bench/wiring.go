package bench

import (
	"crypto/rand"

	pb "splay/api/splayv1"
	"splay/internal/base/wiringfile"
	"splay/internal/daemon/translate"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
)

func (e *events) Rewire(next scenario.Rewiring) {
	e.users.note(func() { e.users.records.Rewire(next) })
}

// Rewire repeats its order, which changes nothing, until the answer is that it holds. One that is refused never does.
func (u *users) Rewire(next scenario.Rewiring, kept func()) {
	tree, key := u.scenario.Tree(next.Moved, testbed.NodeName), rand.Text()
	order := func() (bool, error) {
		if next.Limit == "" {
			answer, err := insist(u.ctx, u.api.SetWiring, &pb.SetWiringRequest{File: wiringfile.Format(&tree), IdempotencyKey: key})
			return answer.GetInForce(), err
		}
		watts, surge := next.Order(&tree)
		answer, err := insist(u.ctx, u.api.SetCap, &pb.SetCapRequest{Limit: next.Limit, CapW: float64(watts), Surge: translate.SurgeMessage(surge), IdempotencyKey: key})
		return answer.GetInForce(), err
	}
	u.calls.Go(func() {
		for {
			if inForce, err := order(); inForce {
				u.note(kept)
				return
			} else if err != nil {
				return
			}
		}
	})
}
