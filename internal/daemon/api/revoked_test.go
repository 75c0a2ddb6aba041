package api_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/lab/sim"
)

func TestACutOffControllerShowsNoCommandAndNoOutput(t *testing.T) {
	s := start(t)
	cut := s.Follower()
	c := s.Client(auth.NewClaims(auth.Operator, "eve"), cut)
	id := submit(t, c, &pb.JobSpec{Gpus: 32, Command: []string{"train", "--password=canary"}})
	must(c.GetJob(t.Context(), &pb.GetJobRequest{Id: id, Consistency: strict}))
	logs := &pb.ReadLogsRequest{Id: id, RanksOnly: true}
	must(c.ReadLogs(t.Context(), logs))
	s.Cut(sim.Process(cut)) // from here on it cannot tell a revoked token from a good one

	eventually(t, "the job is described without its command", func() bool {
		job, err := c.GetJob(t.Context(), &pb.GetJobRequest{Id: id, Consistency: pb.Consistency_CONSISTENCY_STALE})
		return err == nil && len(job.GetJob().GetSpec().GetCommand()) == 0
	})
	if _, err := c.ReadLogs(t.Context(), logs); client.Code(err) != connect.CodeUnavailable {
		t.Errorf("a call for its output gets %v", err)
	}
}

func TestARecoveryTokenCanBeRevoked(t *testing.T) {
	s := start(t)
	recovery, c := auth.NewClaims(auth.Operator, "recovery"), s.Client(auth.Founder)
	mistyped := recovery.ID[:6] + "0" + recovery.ID[7:]
	if _, err := c.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Id: mistyped}); client.Code(err) != connect.CodeNotFound {
		t.Errorf("a mistyped id gets %v", err)
	}
	must(c.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Id: recovery.ID}))
	if _, err := s.Client(recovery).GetSite(t.Context(), &pb.GetSiteRequest{Consistency: strict}); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the revoked token gets %v", err)
	}
}
