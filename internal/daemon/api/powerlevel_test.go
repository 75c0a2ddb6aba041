package api_test

import (
	"math"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

func TestOnlyAProtectedJobStatesAPowerLevel(t *testing.T) {
	ctx, c := t.Context(), start(t).Client(auth.Founder)
	for _, watts := range []float64{-1, math.NaN(), 450_000} {
		spec := &pb.JobSpec{Gpus: 1, Protected: true, PowerLevelW: watts}
		refused(t, errOf(c.Submit(ctx, &pb.SubmitRequest{Spec: spec})), connect.CodeInvalidArgument, "power_level_w")
	}
	unprotected := &pb.JobSpec{Gpus: 1, PowerLevelW: 1100}
	refused(t, errOf(c.Submit(ctx, &pb.SubmitRequest{Spec: unprotected})), connect.CodeInvalidArgument, "only a protected job")
	job := placed(t, c, submit(t, c, &pb.JobSpec{Gpus: 1, Protected: true, PowerLevelW: 1100})).GetJob()
	if job.GetSpec().GetPowerLevelW() != 1100 {
		t.Errorf("got %v", job)
	}
}
