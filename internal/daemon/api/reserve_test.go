package api_test

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/sim"
)

func TestAReservationIsMadeThroughAFollowerAndOutlastsItsLeader(t *testing.T) {
	s := start(t)
	leader, scheduler := s.Leader(), auth.NewClaims(auth.Scheduler, "slurm")
	c := s.Client(scheduler, s.Follower())
	request := &pb.ReserveRequest{Scheduler: "s/", Claims: []*pb.Claim{{Gang: "s/1", NodeGpus: map[uint32]uint32{1: 2}}}}
	eventually(t, "the claim is held", func() bool {
		answer, err := c.Reserve(t.Context(), request)
		return err == nil && answer.GetJudgements()[0].GetVerdict() == pb.Verdict_VERDICT_HELD
	})

	s.Cut(sim.ControllerProcess(leader))
	var answer *pb.ReserveResponse
	eventually(t, "another leader answers", func() bool {
		answer, _ = c.Reserve(t.Context(), &pb.ReserveRequest{Scheduler: "s/"})
		return answer != nil && s.Leader() != leader
	})
	if held := answer.GetReservations()["s/1"]; held.GetGpus() != 2 || held.GetPendingGpus() != 2 {
		t.Errorf("the new leader has %v", answer)
	}
}

func TestAWrongRequestToReserveIsRefused(t *testing.T) {
	c := start(t).Client(auth.NewClaims(auth.Scheduler, "slurm"))
	claims := func(all ...*pb.Claim) *pb.ReserveRequest { return &pb.ReserveRequest{Scheduler: "s/", Claims: all} }
	good := &pb.Claim{Gang: "s/1", Gpus: 1}
	for cause, request := range map[string]*pb.ReserveRequest{
		"ends with a slash": {Scheduler: "s"},
		"does not begin":    {Scheduler: "s/", Ended: []string{"other/1"}},
		"is also released":  {Scheduler: "s/", Claims: []*pb.Claim{good}, Released: []string{"s/1"}},
		"claim 2":           claims(good, good),
		"the limit is 1024": claims(make([]*pb.Claim, 1025)...),
	} {
		refused(t, errOf(c.Reserve(t.Context(), request)), connect.CodeInvalidArgument, cause)
	}
}

func TestAWrongClaimFailsAlone(t *testing.T) {
	c := start(t).Client(auth.NewClaims(auth.Scheduler, "slurm"))
	good := &pb.Claim{Gang: "s/good", NodeGpus: map[uint32]uint32{1: 2}}
	for cause, wrong := range map[string]*pb.Claim{
		"either":             {Gang: "s/1"},
		"a count is 0":       {Gang: "s/1", NodeGpus: map[uint32]uint32{1: 0}},
		"no site has so":     {Gang: "s/1", Gpus: 1 << 31},
		"such a feeder":      {Gang: "s/1", Gpus: 1, Pools: []*pb.Pool{{Feeder: 1 << 16}}},
		"priority":           {Gang: "s/1", Gpus: 1, Priority: 1001},
		"control characters": {Gang: "s/1", Gpus: 1, Project: "a\nb"},
	} {
		var judged []*pb.Judgement
		eventually(t, "the good claim is held", func() bool {
			judged = must(c.Reserve(t.Context(), &pb.ReserveRequest{Scheduler: "s/", Claims: []*pb.Claim{wrong, good, wrong}})).GetJudgements()
			return judged[1].GetVerdict() == pb.Verdict_VERDICT_HELD
		})
		for _, j := range []*pb.Judgement{judged[0], judged[2]} {
			if j.GetVerdict() != pb.Verdict_VERDICT_INVALID || !strings.Contains(j.GetReason(), cause) {
				t.Errorf("got %v, want %q", j, cause)
			}
		}
	}
}

func TestASchedulerMayOfferTensOfThousandsOfGangs(t *testing.T) {
	s := start(t)
	request := &pb.ReserveRequest{Scheduler: "s/", Sheddable: slices.Repeat([]string{"s/" + strings.Repeat("x", 50)}, 25_000)}
	if _, err := patient(t, s, auth.NewClaims(auth.Scheduler, "slurm"), s.Follower()).Reserve(t.Context(), request); err != nil {
		t.Error(err)
	}
}
