package adopt

import (
	"context"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
)

func TestACallThatWaitsDoesNotAdoptAnEndedJobAgain(t *testing.T) {
	r := newRig(t, 1)
	a, first, second := r.nodes[0], Work{Gang: "a", User: "ada", Slots: 1, Members: 1, Total: 1}, Work{Gang: "b", User: "ada", Slots: 2, Members: 1, Total: 1}
	a.found([]Work{first})
	r.pass(time.Second)
	a.found([]Work{first, second})
	_ = a.declare(t.Context(), r.now, func(ctx context.Context, q *pb.AdoptRequest) (*pb.AdoptResponse, error) {
		a.found([]Work{second})
		r.state.Apply(&state.Command{Ends: []state.End{{Node: 1, Status: a.Ended(nil)[0]}}})
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return r.adopt(1, q)
	})
	r.pass(time.Second)
	if jobs := r.state.List(state.Query{Limit: 9}); len(jobs) != 2 || jobs[1].Gang != "b" {
		t.Errorf("two jobs have %d records", len(jobs))
	}
}
