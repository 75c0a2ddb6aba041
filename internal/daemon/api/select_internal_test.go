package api

import (
	"context"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
)

// looksPerJob cancels every other one of so many arrays, and returns how often a job is looked at for each that is cancelled.
func looksPerJob(t *testing.T, arrays int) float64 {
	node := state.NodeSpec{Name: "n1", Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600}}
	replicated, err := genesis.Build(genesis.Site{At: 1e15, Cap: 20_000, Nodes: []state.NodeSpec{node}})
	if err != nil {
		t.Fatal(err)
	}
	indexes := make([]uint32, state.MaxArray)
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	for i := range arrays {
		spec := state.Spec{User: "ada", Accelerators: 1, Labels: map[string]string{"sweep": []string{"lr", "wd"}[i%2]}}
		replicated.Apply(&state.Command{Submit: &state.Submit{Spec: spec, Array: indexes}})
	}
	s := &service{shares: newShares()}
	ctx := context.WithValue(t.Context(), callerKey{}, caller{Claims: auth.Founder, pass: new(pass)})
	request := &pb.CancelJobsRequest{Filter: &pb.JobFilter{Labels: map[string]string{"sweep": "lr"}}}
	looks := 0
	for more := true; more; {
		query, _ := toCancel(ctx, request)
		named := query.Match
		query.Match = func(job *state.Job) bool {
			looks++
			return named(job)
		}
		command, found, err := s.nextPage(ctx, replicated, query, request, replicated.LastJob())
		if err != nil {
			t.Fatal(err)
		}
		replicated.Apply(&command)
		more = len(found) > len(command.Cancels)
	}
	cancelled := replicated.Count(state.Cancelled)
	if cancelled != arrays/2*state.MaxArray {
		t.Fatalf("%d jobs are cancelled", cancelled)
	}
	return float64(looks) / float64(cancelled)
}

func TestAPageOfACancellationCostsNoMoreWhenMoreJobsAreLeft(t *testing.T) {
	t.Parallel()
	if few, many := looksPerJob(t, 2), looksPerJob(t, 40); many > 1.5*few {
		t.Errorf("each of 5,000 jobs costs %.1f looks, and each of 100,000 costs %.1f", few, many)
	}
}
