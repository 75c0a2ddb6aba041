package dashboard_test

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
)

func TestAJobsPageListsItsAttempts(t *testing.T) {
	t.Parallel()
	p := newTab(t)
	operator := apitest.Start(t).Client(auth.Founder)
	p.open(openGateway(t, operator).Link)
	p.goTo("#/job/1")
	p.see("#job-head", "running")
	must(operator.RequeueJob(t.Context(), &pb.RequeueJobRequest{Id: 1}))
	p.see("#attempts", "requeued by admin")
	p.see("#attempts", "between attempts in all")
	p.count("#attempts tbody tr", 2)
}
