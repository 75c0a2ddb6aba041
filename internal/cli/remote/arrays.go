package remote

import (
	"context"
	"strings"

	pb "splay/api/splayv1"
)

// An array has the number of its first job, so that number is ambiguous. No command takes it for the one job in silence.
// The commands that work on many jobs take it for the whole array, as --after does. Those that show a single job
// take the first job and say so, and so does cancel, because a cancellation cannot be undone.

// parseJobsOrArrays is parseJobs, except that the number of an array stands for all of its jobs.
func (s *session) parseJobsOrArrays(ctx context.Context, consistency pb.Consistency) ([]idRange, error) {
	ids, err := parseJobs(s.args)
	if err != nil {
		return nil, err
	}
	for _, i := range possibleArrays(s.args, ids) {
		ids[i].last, err = s.lastOfArray(ctx, consistency, ids[i].first)
		if err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// possibleArrays returns the indexes of the arguments that may name an array. A range such as 40-40 names
// only jobs. So does 40 when 41 is named too, since the user is then listing an array's jobs one by one.
func possibleArrays(args []string, ids []idRange) (indexes []int) {
	named := map[uint64]bool{}
	for _, r := range ids {
		named[r.first] = true
	}
	for i, r := range ids {
		if !strings.Contains(args[i], "-") && !named[r.first+1] {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// lastOfArray returns the last job of the array that begins with a job, or that job if it begins none.
func (s *session) lastOfArray(ctx context.Context, consistency pb.Consistency, first uint64) (uint64, error) {
	list, err := s.ListJobs(ctx, &pb.ListJobsRequest{Consistency: consistency, Filter: &pb.JobFilter{Array: first}, NewestFirst: true, PageSize: 1})
	if len(list.GetJobs()) == 0 {
		return first, err
	}
	return list.GetJobs()[0].GetId(), nil
}

// noteArray tells the user if a command has taken the number of an array for its first job alone.
// It asks only what one controller knows, so that the note never waits for an election.
func (s *session) noteArray(ctx context.Context, id uint64) {
	last, err := s.lastOfArray(ctx, pb.Consistency_CONSISTENCY_STALE, id)
	if err == nil && last > id {
		s.note("splay: this covers only the first job of array %d, which is jobs %v", id, idRange{id, last})
	}
}
