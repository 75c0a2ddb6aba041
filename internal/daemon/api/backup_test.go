package api_test

import (
	"bytes"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
)

func TestACutOffControllerGivesARevokedTokenNoEnvironment(t *testing.T) {
	s := start(t)
	c, cut, eve := s.Client(auth.Founder), s.Follower(), auth.NewClaims(auth.Operator, "eve")
	id := submit(t, c, &pb.JobSpec{Gpus: 32, Env: map[string]string{"SECRET": "canary"}})
	must(s.Client(eve, cut).GetJob(t.Context(), &pb.GetJobRequest{Id: id, Consistency: strict}))
	s.Cut(sim.Process(cut)) // from here on it cannot tell a revoked token from a good one

	stream := must(s.Client(eve, cut).Backup(t.Context(), &pb.BackupRequest{Stale: true}))
	defer stream.Close()
	data := must(stream.Receive()).GetData()
	if bytes.Contains(data, []byte("canary")) || must(apitest.OpenBackup(t, s.Cluster, data)).Job(site.JobID(id)).Env["SECRET"] != "canary" {
		t.Error("the backup should hold the secret, but only for those who have the cluster's key")
	}
	if _, err := apitest.OpenBackup(t, must(auth.New()), data); err == nil {
		t.Error("another key opens it")
	}
	asEve := s.Client(eve, cut)
	eventually(t, "the job is described without its environment", func() bool {
		job, err := asEve.GetJob(t.Context(), &pb.GetJobRequest{Id: id, Consistency: pb.Consistency_CONSISTENCY_STALE})
		return err == nil && len(job.GetJob().GetSpec().GetEnv()) == 0
	})
}
