package api

import (
	"context"

	"splay/internal/base/auth"
	"splay/internal/cluster/state"
)

// jobsPerYield is how many jobs a search looks at between two looks at the clock.
const jobsPerYield = 256

// search is a query of jobs. One by label has no index.
type search struct {
	state.Query
	byLabel bool
	// project, if set, is the only one wanted. It has no index either.
	project string
	// named is what a filter asks for.
	named *state.Selection
	// unlabelled is set once a search by label has passed over a job whose labels are no longer kept.
	unlabelled *bool
}

// list returns the jobs that a search finds.
func (s *service) list(ctx context.Context, replicated *state.State, q search) ([]*state.Job, error) {
	who := callerOf(ctx)
	if seen := sightOf(ctx, replicated); q.project != "" || !seen.seesUser(q.User) {
		named := q.Match
		q.Match = func(job *state.Job) bool {
			return (q.project == "" || job.Project == q.project) && seen.seesJob(job) && (named == nil || named(job))
		}
		if !q.byLabel {
			return s.scan(ctx, replicated, q.Query)
		}
	}
	switch {
	case !q.byLabel:
		return replicated.List(q.Query), nil
	case who.Role == auth.Operator:
	case who.Role == auth.User && (q.User == "" || q.User == who.Name):
		q.User = who.Name
	default: // labels are private, so they match only the jobs that the caller owns
		return nil, nil
	}
	return s.scan(ctx, replicated, q.Query)
}

// scan carries out a query that may walk every job, in short turns. It counts as a read even if it is part of a change.
func (s *service) scan(ctx context.Context, replicated *state.State, q state.Query) (jobs []*state.Job, err error) {
	task := taskOf(ctx)
	if task == nil {
		task, err = s.beginRead(ctx, callerOf(ctx).pass.account)
		if err != nil {
			return nil, err
		}
		defer task.End()
	}
	match, seen, abandoned := q.Match, 0, false
	q.Match = func(job *state.Job) bool {
		seen++
		if seen%jobsPerYield == 0 {
			task.Yield()
			abandoned = ctx.Err() != nil
		}
		return abandoned || match(job) // a full page ends the walk
	}
	jobs = replicated.List(q)
	if abandoned {
		return nil, errNotServing.WithCause(ctx.Err())
	}
	return jobs, nil
}
