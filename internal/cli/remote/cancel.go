package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
)

var jobStates = []string{"queued", "running", "stopping", "done", "failed", "cancelled"}

// selector is the flags that pick jobs.
type selector struct {
	states, labels []string
	user           string
	array          uint64
}

func selectorFlags(cmd *cobra.Command) *selector {
	s, f := new(selector), cmd.Flags()
	f.StringSliceVar(&s.states, "state", nil, "only jobs in these `states`: "+strings.Join(jobStates, ", "))
	f.StringVarP(&s.user, "user", "u", "", "only this user's jobs")
	f.StringArrayVar(&s.labels, "label", nil, "only jobs with this `NAME=VALUE`; repeatable")
	f.Uint64Var(&s.array, "array", 0, "only the jobs of the array that begins with this `job`")
	complete(cmd, "state", jobStates...)
	return s
}

func (s *selector) parse(ids idRange) (states []pb.JobState, filter *pb.JobFilter, err error) {
	for _, name := range s.states {
		if !slices.Contains(jobStates, strings.ToLower(name)) {
			return nil, nil, wrong("--state: %q is not one of %s", name, strings.Join(jobStates, ", "))
		}
		states = append(states, pb.JobState(pb.JobState_value["JOB_STATE_"+strings.ToUpper(name)]))
	}
	filter = &pb.JobFilter{Array: s.array, FromId: ids.first, ToId: ids.last}
	if err := putLabels(&filter.Labels, s.labels); err != nil {
		return nil, nil, InputError{err}
	}
	return states, filter, nil
}

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel [JOB | FIRST-LAST...]",
		Short: "End jobs",
		Long: "End the jobs that meet all that is given. Unless you are an operator, a range or a flag picks only your own.\n" +
			"The number of an array ends only its first job; --array ends them all.",
		Example: `  splay cancel 12 40-59
  splay cancel --array 40 --state queued
  splay cancel --user ada --label sweep=lr
  splay cancel --now 12`,
	}
	now := cmd.Flags().Bool("now", false, "kill the jobs without their grace period, even if they are already stopping")
	picked := selectorFlags(cmd)
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		// A variable that a script forgot to set must not widen what is cancelled.
		if given := cmd.Flags().Changed; given("user") && picked.user == "" || given("array") && picked.array == 0 || given("state") && len(picked.states) == 0 {
			return errors.New("--user, --array and --state need a value")
		}
		if len(args) == 0 && !picked.names() {
			return errors.New("name the jobs: by id, by a range of ids, or with --user, --label or --array")
		}
		return nil
	}
	return action(cmd, func(ctx context.Context, s *session) error {
		ids, err := parseJobs(s.args)
		if err != nil {
			return err
		}
		arrays := possibleArrays(s.args, ids)
		if len(ids) == 0 {
			ids = []idRange{{}}
		}
		newest := sync.OnceValues(func() (uint64, error) { return s.newestJob(ctx) })
		var queued []uint64
		if len(ids) > 1 {
			queued, err = s.cancelQueued(ctx, picked, ids, newest)
			if err != nil {
				return err
			}
		}
		err = cancelNewestFirst(ctx, ids, func(r idRange) (func() error, error) {
			if r.first != r.last || picked.names() || len(picked.states) > 0 {
				return s.cancelAll(ctx, picked, r, *now, newest, queued)
			}
			return s.cancelOne(ctx, r.first, *now)
		})
		if err != nil {
			return err
		}
		for _, i := range arrays {
			s.noteArray(ctx, ids[i].first)
		}
		return nil
	})
}

// cancelNewestFirst cancels a job before any that it waits for, whose end would let it start. It reports in the order given.
func cancelNewestFirst(ctx context.Context, ids []idRange, cancel func(idRange) (report func() error, _ error)) error {
	falling := slices.SortedFunc(slices.Values(ids), func(a, b idRange) int {
		return cmp.Or(cmp.Compare(b.last, a.last), cmp.Compare(a.first, b.first))
	})
	reports := map[idRange]func() error{} // nil for a range that has failed
	var unprinted error
	printWhile := func(due func(idRange) bool) {
		for ; len(ids) > 0 && due(ids[0]); ids = ids[1:] {
			if report := reports[ids[0]]; report != nil {
				unprinted = cmp.Or(unprinted, report())
			}
		}
	}
	err := tryEach(ctx, slices.Compact(falling), func(r idRange) (err error) {
		reports[r], err = cancel(r)
		printWhile(func(next idRange) bool { _, tried := reports[next]; return tried })
		return err
	})
	printWhile(func(idRange) bool { return true })
	return errors.Join(err, unprinted)
}

// cancelOne returns a function that prints the outcome.
func (s *session) cancelOne(ctx context.Context, id uint64, now bool) (report func() error, _ error) {
	response, err := s.CancelJob(ctx, &pb.CancelJobRequest{Id: id, Now: now})
	if err != nil {
		return nil, err
	}
	return func() error { return s.report(response, "job %d is %s", id, word(response.GetState())) }, nil
}

// names reports whether the flags are enough to say which jobs are meant.
func (s *selector) names() bool { return s.user != "" || s.array != 0 || len(s.labels) > 0 }

// newestJob returns the highest id of any job, or 0.
func (s *session) newestJob(ctx context.Context) (uint64, error) {
	list, err := s.ListJobs(ctx, &pb.ListJobsRequest{Consistency: pb.Consistency_CONSISTENCY_STRICT, NewestFirst: true, PageSize: 1})
	if len(list.GetJobs()) == 0 {
		return 0, err
	}
	return list.GetJobs()[0].GetId(), nil
}

// cancelQueued ends the queued jobs of all the ranges together, and returns them. Taken one range at a time, in whatever
// order, some would start in the room or the turn that the others leave.
func (s *session) cancelQueued(ctx context.Context, picked *selector, ids []idRange, newest func() (uint64, error)) ([]uint64, error) {
	states, filter, err := picked.parse(idRange{})
	if err != nil {
		return nil, err
	}
	filter.ToId, err = newest() // before anything is cancelled, which may make a script submit again
	if filter.GetToId() == 0 || len(states) > 0 && !slices.Contains(states, pb.JobState_JOB_STATE_QUEUED) {
		return nil, err
	}
	return s.cancelPages(ctx, &pb.CancelJobsRequest{
		States: []pb.JobState{pb.JobState_JOB_STATE_QUEUED},
		Among:  &pb.JobRanges{User: picked.user, Filter: filter, Ranges: mergeRanges(ids)},
	})
}

// mergeRanges returns the same jobs as the fewest ranges, in rising order.
func mergeRanges(ids []idRange) (merged []*pb.JobRange) {
	for _, r := range slices.SortedFunc(slices.Values(ids), func(a, b idRange) int { return cmp.Compare(a.first, b.first) }) {
		if len(merged) == 0 || r.first-1 > merged[len(merged)-1].GetToId() {
			merged = append(merged, &pb.JobRange{FromId: r.first})
		}
		last := merged[len(merged)-1]
		last.ToId = max(last.GetToId(), r.last)
	}
	return merged
}

// cancelPages takes as many calls as it needs, and returns the jobs that they have cancelled.
func (s *session) cancelPages(ctx context.Context, request *pb.CancelJobsRequest) (cancelled []uint64, _ error) {
	for more := true; more; {
		some, err := s.CancelJobs(ctx, request)
		if err != nil {
			if len(cancelled) > 0 {
				s.note("%d jobs were cancelled before this failure", len(cancelled))
			}
			return cancelled, err
		}
		cancelled, more = append(cancelled, some.GetIds()...), some.GetMore()
	}
	return cancelled, nil
}

// cancelAll ends a range's jobs. Each call is a change of its own, so newest keeps out the jobs that come meanwhile.
// Its report includes those of the range that are among earlier.
func (s *session) cancelAll(ctx context.Context, picked *selector, ids idRange, now bool, newest func() (uint64, error), earlier []uint64) (report func() error, _ error) {
	states, filter, err := picked.parse(ids)
	if err != nil {
		return nil, err
	}
	last, err := newest()
	if err != nil {
		return nil, err
	}
	filter.ToId = min(cmp.Or(ids.last, last), last)
	all := &pb.CancelJobsResponse{}
	if last >= max(1, ids.first) {
		all.Ids, err = s.cancelPages(ctx, &pb.CancelJobsRequest{User: picked.user, States: states, Filter: filter, Now: now})
		if err != nil {
			return nil, err
		}
	}
	for _, id := range earlier {
		if ids.first <= id && id <= ids.last {
			all.Ids = append(all.Ids, id)
		}
	}
	slices.Sort(all.GetIds())
	return func() error {
		if len(all.GetIds()) == 0 {
			return s.report(all, "no such job is left to cancel")
		}
		return s.report(all, "cancelled job%s %s", when(len(all.GetIds()) > 1, "s"), ranges(all.GetIds()))
	}, nil
}
