package api_test

import (
	"strings"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

func TestAWaitSaysWhyItsJobIsStillQueued(t *testing.T) {
	s := start(t)
	c := s.Client(auth.Founder, s.Follower())
	id := submit(t, c, &pb.JobSpec{Gpus: 32, Split: true})
	eventually(t, "the wait names what the job lacks", func() bool {
		got := must(c.WaitJob(t.Context(), &pb.WaitJobRequest{Id: id, TimeoutS: 0.01})).GetJob().GetReason()
		return !strings.HasPrefix(got, "waiting") && got == must(c.GetJob(t.Context(), &pb.GetJobRequest{Id: id})).GetJob().GetReason()
	})
}
