package api_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/lab/apitest"
)

const (
	queued    = pb.JobState_JOB_STATE_QUEUED
	running   = pb.JobState_JOB_STATE_RUNNING
	done      = pb.JobState_JOB_STATE_DONE
	cancelled = pb.JobState_JOB_STATE_CANCELLED
	strict    = pb.Consistency_CONSISTENCY_STRICT
)

func start(t *testing.T) *apitest.Site {
	t.Parallel()
	return apitest.Start(t)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func errOf[T any](_ T, err error) error { return err }

// refused checks that err is a plain refusal with this code, which mentions text.
func refused(t *testing.T, err error, code connect.Code, text string) {
	t.Helper()
	if client.Code(err) != code || client.Unknown(err) || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v (%v), want %v about %q", err, client.Code(err), code, text)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never:", what)
		}
	}
}

func submit(t *testing.T, c *client.Client, spec *pb.JobSpec) uint64 {
	return must(c.Submit(t.Context(), &pb.SubmitRequest{Spec: spec})).GetId()
}

// placed waits for a job to run, and describes it.
func placed(t *testing.T, c *client.Client, id uint64) (job *pb.GetJobResponse) {
	t.Helper()
	eventually(t, "the job runs", func() bool {
		job = must(c.GetJob(t.Context(), &pb.GetJobRequest{Id: id}))
		return job.GetJob().GetState() == running
	})
	return job
}
