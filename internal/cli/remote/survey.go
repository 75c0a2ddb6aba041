package remote

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/units"
)

// mostSurveyed bounds the jobs whose rhythms are asked for, since each takes a call.
const mostSurveyed = 2000

// Survey is what a running cluster shows of its load, for a plan.
type Survey struct {
	Nodes []*pb.Node
	// Jobs are the running jobs, or a random part of them.
	Jobs []*pb.GetJobResponse
	// BusyGPUs are those of all the running jobs.
	BusyGPUs int
	// Past is the site's draw over the time that was asked for, and Present over the last half minute.
	Past, Present *pb.GetHistoryResponse
}

// Surveying makes cmd survey the cluster, and hand that to then with the output's format.
func Surveying(cmd *cobra.Command, then func(survey *Survey, output string) error) *cobra.Command {
	since := cmd.Flags().String("since", "7d", "plan for the busiest part of this much `time`")
	return action(cmd, func(ctx context.Context, s *session) error {
		span, err := units.ParseSpan(*since)
		if err != nil {
			return wrong("--since: %w", err)
		}
		survey, err := s.survey(ctx, span)
		if err != nil {
			return err
		}
		return then(survey, s.output)
	})
}

func (s *session) survey(ctx context.Context, span time.Duration) (*Survey, error) {
	const present = 30 * time.Second
	nodes, err := pages(0, func(size uint32, token string) (*pb.ListNodesResponse, error) {
		return s.ListNodes(ctx, &pb.ListNodesRequest{PageSize: size, PageToken: token})
	})
	if err != nil {
		return nil, err
	}
	survey := &Survey{Nodes: nodes.GetNodes()}
	if err := s.surveyJobs(ctx, survey); err != nil {
		return nil, err
	}
	// The site's clock may differ from this machine's.
	clock, err := s.GetHistory(ctx, &pb.GetHistoryRequest{Points: 1})
	if err != nil {
		return nil, fmt.Errorf("the history: %w", err)
	}
	now := clock.GetNow().AsTime()
	survey.Present, err = s.GetHistory(ctx, &pb.GetHistoryRequest{From: timestamppb.New(now.Add(-present)), To: clock.GetNow(), StepS: 1})
	if err != nil {
		return nil, err
	}
	// A step is long enough to average out the jobs' rhythms, and the steps are few enough for one answer.
	step := max(time.Minute, span/15_000)
	survey.Past, err = s.GetHistory(ctx, &pb.GetHistoryRequest{From: timestamppb.New(now.Add(-max(span, present))), To: clock.GetNow(), StepS: step.Seconds()})
	return survey, err
}

func (s *session) surveyJobs(ctx context.Context, survey *Survey) error {
	list, err := pages(0, func(size uint32, token string) (*pb.ListJobsResponse, error) {
		return s.ListJobs(ctx, &pb.ListJobsRequest{States: []pb.JobState{pb.JobState_JOB_STATE_RUNNING}, PageSize: size, PageToken: token})
	})
	if err != nil {
		return err
	}
	running := list.GetJobs()
	for _, job := range running {
		survey.BusyGPUs += int(job.GetSpec().GetGpus())
	}
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(len(running))[:min(len(running), mostSurveyed)] {
		job, err := s.GetJob(ctx, &pb.GetJobRequest{Id: running[i].GetId()})
		if err == nil {
			survey.Jobs = append(survey.Jobs, job)
		} else if client.Code(err) != connect.CodeNotFound {
			return err
		}
	}
	return nil
}
