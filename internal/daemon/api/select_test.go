package api_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/cluster/state"
)

func TestAPriorityOverZeroNeedsAQuota(t *testing.T) {
	s := start(t)
	ada, operator := s.Client(auth.NewClaims(auth.User, "ada"), s.Leader()), s.Client(auth.Founder, s.Leader())
	try := func(queue, watts int32) error {
		return errOf(ada.Submit(t.Context(), &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 1, Priority: queue, PowerPriority: watts}}))
	}
	refused(t, try(1, 0), connect.CodePermissionDenied, "splay quota set")
	must(operator.Submit(t.Context(), &pb.SubmitRequest{User: "ada", Spec: &pb.JobSpec{Gpus: 1, Priority: 1000}}))
	must(operator.SetQuota(t.Context(), &pb.SetQuotaRequest{User: "ada", Priority: new(int32(5))}))
	if err := try(5, 0); err != nil {
		t.Error(err)
	}
	refused(t, try(6, 0), connect.CodePermissionDenied, "over the 5")
	refused(t, try(5, 1), connect.CodePermissionDenied, "power priority")

	var users []string
	for request := (&pb.ListQuotasRequest{PageSize: 1}); len(users) == 0 || request.GetPageToken() != ""; {
		page := must(ada.ListQuotas(t.Context(), request))
		users, request.PageToken = append(users, page.GetQuotas()[0].GetUser()), page.GetNextPageToken()
	}
	if !slices.Equal(users, []string{"", "ada"}) {
		t.Errorf("the quotas are of %q", users)
	}
}

func TestAFilterNeitherCancelsNorRevealsAnotherUsersJobs(t *testing.T) {
	s := start(t)
	ada, bob := s.Client(auth.NewClaims(auth.User, "ada")), s.Client(auth.NewClaims(auth.User, "bob"))
	spec := &pb.JobSpec{Gpus: 32, Labels: map[string]string{"sweep": "lr"}}
	indexes := make([]uint32, 1500)
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	array := must(ada.Submit(t.Context(), &pb.SubmitRequest{Spec: spec, Array: indexes})).GetId()
	labelled := &pb.JobFilter{Labels: spec.GetLabels()}
	if seen := must(bob.ListJobs(t.Context(), &pb.ListJobsRequest{Filter: labelled})); len(seen.GetJobs()) > 0 {
		t.Error("a label of ada's can be guessed")
	}
	refused(t, errOf(bob.CancelJobs(t.Context(), &pb.CancelJobsRequest{User: "ada"})), connect.CodePermissionDenied, "someone else")
	refused(t, errOf(s.Client(auth.Founder).CancelJobs(t.Context(), &pb.CancelJobsRequest{})), connect.CodeInvalidArgument, "name a user")
	if got := must(bob.CancelJobs(t.Context(), &pb.CancelJobsRequest{Filter: &pb.JobFilter{ToId: 9999}})); len(got.GetIds()) > 0 {
		t.Errorf("bob has cancelled %d jobs", len(got.GetIds()))
	}
	if some := must(ada.CancelJobs(t.Context(), &pb.CancelJobsRequest{Filter: labelled})); !some.GetMore() {
		t.Errorf("the first call cancelled %d jobs, and left none", len(some.GetIds()))
	}
	if rest := must(ada.CancelJobs(t.Context(), &pb.CancelJobsRequest{Filter: &pb.JobFilter{Array: array}})); rest.GetMore() {
		t.Errorf("the second cancelled %d jobs, and left some", len(rest.GetIds()))
	}
	if left := must(ada.ListJobs(t.Context(), &pb.ListJobsRequest{States: []pb.JobState{queued, running}})); len(left.GetJobs()) != 4 {
		t.Errorf("%d jobs are left beside the site's four", len(left.GetJobs())-4)
	}
}

func TestANodeIsToldTheModelThatIsStored(t *testing.T) {
	s := start(t)
	c := s.Client(auth.Founder)
	request := &pb.EnrolRequest{Name: "new", Secret: "0123456789abcdef", Hardware: &pb.Hardware{Gpus: 1, PeakW: 700, FloorW: 200}}
	for _, request.Model = range []string{"", "NVIDIA H100 PCIe"} {
		if stored := must(c.Enrol(t.Context(), request)).GetModel(); stored != request.GetModel() {
			t.Errorf("%q is stored as %q", request.GetModel(), stored)
		}
	}
	submit(t, c, &pb.JobSpec{Gpus: 1, Model: "h100"})
	refused(t, errOf(c.Submit(t.Context(), &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 1, Model: "h10"}})), connect.CodeFailedPrecondition, "1 with 1 × NVIDIA H100 PCIe")
}

func TestAPageOfACancellationHoldsBackOnlyTheJobsOfTheNext(t *testing.T) {
	s := start(t)
	c := s.Client(auth.Founder, s.Leader())
	labels := map[string]string{"sweep": "lr"}
	named := must(c.Submit(t.Context(), &pb.SubmitRequest{User: "bob", Spec: &pb.JobSpec{Gpus: 1, Labels: labels, Hold: true}})).GetId()
	indexes := make([]uint32, state.CancelPage)
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	must(c.Submit(t.Context(), &pb.SubmitRequest{User: "ada", Spec: &pb.JobSpec{Gpus: 1, Labels: labels, Hold: true}, Array: indexes}))
	if page := must(c.CancelJobs(t.Context(), &pb.CancelJobsRequest{Filter: &pb.JobFilter{Labels: labels}})); slices.Contains(page.GetIds(), named) {
		t.Fatal("the oldest job is on the first page")
	}
	must(c.HoldJobs(t.Context(), &pb.HoldJobsRequest{FromId: named, Release: true}))
	must(c.CancelJob(t.Context(), &pb.CancelJobRequest{Id: 1, Now: true}))
	placed(t, c, must(c.Submit(t.Context(), &pb.SubmitRequest{User: "bob", Spec: &pb.JobSpec{Gpus: 1}})).GetId())
	if job := must(c.GetJob(t.Context(), &pb.GetJobRequest{Id: named})).GetJob(); job.GetState() != queued {
		t.Errorf("the job of the next page is %v", job)
	}
}
