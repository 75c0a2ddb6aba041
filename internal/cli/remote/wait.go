package remote

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/cluster/state"
)

const (
	// endedPage is how many ids one list of ended jobs covers.
	endedPage = 1000
	// worthAList is how many of them must be wanted for that to be quicker than a call for each.
	worthAList = 8
)

func waitCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "wait JOB | ARRAY | FIRST-LAST...", Short: "Wait for jobs to end, and fail if any does", Args: cobra.MinimumNArgs(1)}
	return action(cmd, func(ctx context.Context, s *session) error {
		ids, err := s.parseJobsOrArrays(ctx, pb.Consistency_CONSISTENCY_STRICT)
		for client.Temporary(err) && ctx.Err() == nil { // a wait outlasts any outage
			ids, err = s.parseJobsOrArrays(ctx, pb.Consistency_CONSISTENCY_STRICT)
		}
		if err != nil {
			return err
		}
		for _, r := range ids {
			if r.last-r.first >= state.MaxQueued {
				return wrong("job: the range %v has over %d jobs", r, state.MaxQueued)
			}
		}
		return s.await(ctx, ids)
	})
}

// await waits for each job in turn, and reports how it ended.
func (s *session) await(ctx context.Context, ranges []idRange) error {
	var ids []uint64
	for _, r := range ranges {
		for i := range r.last - r.first + 1 {
			ids = append(ids, r.first+i)
		}
	}
	ends := ends{session: s, wanted: slices.Sorted(slices.Values(ids)), known: map[uint64]*pb.Job{}}
	return tryEach(ctx, ids, func(id uint64) error {
		job, err := ends.wait(ctx, id)
		if err != nil {
			return err
		}
		return s.reportEnd(job)
	})
}

// ends learns of the ends of many jobs a page at a time. An end is final, so a page never goes out of date.
type ends struct {
	*session
	wanted []uint64 // sorted
	known  map[uint64]*pb.Job
	// listed is the ids that have been listed since the last wait, in which others may have ended.
	listed idRange
}

func (e *ends) wait(ctx context.Context, id uint64) (*pb.Job, error) {
	if e.known[id] == nil && (id < e.listed.first || id > e.listed.last) {
		e.list(ctx, id)
	}
	if job := e.known[id]; job != nil {
		delete(e.known, id)
		return job, nil
	}
	job, err := e.Wait(ctx, id)
	if err == nil {
		e.listed = idRange{}
	}
	return job, err
}

// list asks which of the jobs from first on have ended. If that fails, each is waited for, which says why.
func (e *ends) list(ctx context.Context, first uint64) {
	e.listed = idRange{first, first + endedPage - 1}
	from, _ := slices.BinarySearch(e.wanted, first)
	to, _ := slices.BinarySearch(e.wanted, first+endedPage)
	if to-from < worthAList {
		return
	}
	// A token is the id before its page. A filter would have the page sent as JSON, at four times the cost.
	page, _ := e.ListJobs(ctx, &pb.ListJobsRequest{
		States:    []pb.JobState{pb.JobState_JOB_STATE_DONE, pb.JobState_JOB_STATE_FAILED, pb.JobState_JOB_STATE_CANCELLED},
		PageToken: fmt.Sprint(first - 1), PageSize: uint32(e.wanted[to-1] - first + 1),
	})
	for _, job := range page.GetJobs() {
		if _, wanted := slices.BinarySearch(e.wanted[from:to], job.GetId()); wanted {
			e.known[job.GetId()] = job
		}
	}
}

func (s *session) reportEnd(job *pb.Job) error {
	if s.json {
		if err := printJSON(s.cmd.OutOrStdout(), job); err != nil {
			return err
		}
	}
	if job.GetState() != pb.JobState_JOB_STATE_DONE {
		return fmt.Errorf("job %d %w: %s%s%s", job.GetId(), ErrJobFailed, word(job.GetState()), when(job.GetReason() != "", " (%s)", job.GetReason()),
			when(job.GetState() == pb.JobState_JOB_STATE_FAILED && job.GetExitCode() != 0, "; see `splay logs %d%s`",
				job.GetId(), when(job.GetFailedRank() > 0, " --rank %d", job.GetFailedRank())))
	}
	s.note("job %d is done", job.GetId())
	return nil
}
