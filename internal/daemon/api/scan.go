package api

import (
	"context"
	"sync"

	"splay/internal/base/auth"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

// scans makes the searches that may walk every job take turns, since they share the processors with the leases.
// One runs at a time in each pool. A caller has only one in the pool's line, so a flood holds up only its sender.
type scans struct {
	lines sync.Map // a chan struct{} with room for one, by account and by pool
}

// run calls scan in the caller's turn, unless ctx ends first.
func (s *scans) run(ctx context.Context, who account, scan func()) error {
	for _, key := range [...]any{who, who.pool} {
		stored, _ := s.lines.LoadOrStore(key, make(chan struct{}, 1))
		line := stored.(chan struct{})
		select {
		case line <- struct{}{}:
			defer func() { <-line }()
		case <-ctx.Done():
			return answer(controller.ErrBusy)
		}
	}
	scan()
	return nil
}

// search is a query of jobs. One by label has no index.
type search struct {
	state.Query
	byLabel bool
}

// list returns the jobs that a search finds.
func (s *service) list(ctx context.Context, replicated *state.State, q search) (jobs []*state.Job, err error) {
	who := callerOf(ctx)
	switch {
	case !q.byLabel:
		return replicated.List(q.Query), nil
	case who.Role == auth.Operator:
	case who.Role == auth.User && (q.User == "" || q.User == who.Name):
		q.User = who.Name
	default: // labels are private, so they match only the jobs that the caller owns
		return nil, nil
	}
	err = s.scans.run(ctx, who.pass.account, func() { jobs = replicated.List(q.Query) })
	return jobs, err
}
