package remote

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	pb "splay/api/splayv1"
	"splay/client"
)

// lostNode is a cluster in which the node of a job's first attempt stops answering after one piece.
type lostNode struct {
	pb.SplayClient
	code     connect.Code
	attempts uint32
}

func (l lostNode) GetJob(context.Context, *pb.GetJobRequest) (*pb.GetJobResponse, error) {
	return &pb.GetJobResponse{Job: &pb.Job{State: pb.JobState_JOB_STATE_DONE, Attempt: l.attempts}}, nil
}

func (l lostNode) ReadLogs(_ context.Context, q *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	attempt := max(1, q.GetAttempt())
	switch {
	case q.GetOffset() == 0:
		return &pb.ReadLogsResponse{Attempt: attempt, Node: attempt, NextOffset: 1, Data: []byte{'0' + byte(attempt)}}, nil
	case attempt == 1:
		return nil, &client.Error{Code: l.code}
	}
	return &pb.ReadLogsResponse{Attempt: attempt, Node: attempt, End: true}, nil
}

func TestFollowingOutputGetsPastALostNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, code := range []connect.Code{connect.CodeUnavailable, connect.CodeNotFound} {
			for attempts, want := range map[uint32]struct {
				output string
				code   connect.Code
			}{1: {"1", code}, 2: {"12", 0}} {
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				s, output := &session{Client: &client.Client{SplayClient: lostNode{code: code, attempts: attempts}}, cmd: &cobra.Command{}}, ""
				s.cmd.SetErr(io.Discard)
				err := s.readLogs(ctx, &pb.ReadLogsRequest{Id: 1}, true, func(piece *pb.ReadLogsResponse) error {
					output += string(piece.GetData())
					return nil
				})
				if output != want.output || client.Code(err) != want.code || ctx.Err() != nil {
					t.Errorf("%v with %d attempts: got %q, %v, %v", code, attempts, output, err, ctx.Err())
				}
				cancel()
			}
		}
	})
}

// cutOff is a controller that has not heard of a job's start.
type cutOff struct{ pb.SplayClient }

func (cutOff) ReadLogs(context.Context, *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	return &pb.ReadLogsResponse{Attempt: 1, Freshness: &pb.Freshness{Stale: true}}, nil
}

func TestStaleWordOfAJobsOutputIsMarked(t *testing.T) {
	var notes strings.Builder
	s := &session{Client: &client.Client{SplayClient: cutOff{}}, cmd: &cobra.Command{}}
	s.cmd.SetErr(&notes)
	if err := s.readLogs(t.Context(), &pb.ReadLogsRequest{Id: 1}, false, nil); err != nil || !strings.Contains(notes.String(), "stale") {
		t.Errorf("got %v, and %q", err, &notes)
	}
}

// chattyJob has written three bytes, and writes two more for each that is read, up to 99.
type chattyJob struct{ pb.SplayClient }

func (chattyJob) ReadLogs(_ context.Context, q *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	if q.GetOffset() == 99 {
		return &pb.ReadLogsResponse{Attempt: 1, Node: 1, End: true}, nil
	}
	return &pb.ReadLogsResponse{Attempt: 1, Node: 1, Data: []byte("x"), NextOffset: q.GetOffset() + 1, Written: min(3+2*q.GetOffset(), 99)}, nil
}

func TestOnlyAFollowerReadsWhatIsWrittenLater(t *testing.T) {
	for follow, want := range map[bool]int{false: 3, true: 99} {
		s, got := &session{Client: &client.Client{SplayClient: chattyJob{}}, cmd: &cobra.Command{}}, 0
		err := s.readLogs(t.Context(), &pb.ReadLogsRequest{Id: 1}, follow, func(piece *pb.ReadLogsResponse) error {
			got += len(piece.GetData())
			return nil
		})
		if got != want || err != nil {
			t.Errorf("with follow %v, got %d bytes and %v, want %d", follow, got, err, want)
		}
	}
}
