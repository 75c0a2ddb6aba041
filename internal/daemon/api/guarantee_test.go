package api_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

func TestAProjectShowsWhatItIsGuaranteedHoldsBorrowsAndWaitsFor(t *testing.T) {
	s := start(t)
	ctx, admin, ada := t.Context(), s.Client(auth.Founder), s.Client(memberOf("ada", "llm"))
	count := func(n uint32) *uint32 { return &n }
	for cause, request := range map[string]*pb.SetProjectRequest{
		"has no guarantee yet": {Weight: count(2)}, "weight: 0": {Gpus: count(1), Weight: count(0)}, "only one may be set": {BorrowGpus: count(1), BorrowAny: true},
		"both removed and changed": {Gpus: count(1), RemoveGuarantee: true}, "both deleted and changed": {Gpus: count(1), Delete: true},
	} {
		request.Name = "llm"
		refused(t, errOf(admin.SetProject(ctx, request)), connect.CodeInvalidArgument, cause)
	}
	must(admin.SetProject(ctx, &pb.SetProjectRequest{Name: "llm", Gpus: count(2), BorrowGpus: count(2), Weight: count(3)}))
	if _, err := admin.SetProject(ctx, &pb.SetProjectRequest{Name: "vision", Gpus: count(31)}); err == nil || !strings.Contains(err.Error(), "30 at most") {
		t.Errorf("guarantees of more than the site: %v", err)
	}
	for cause, spec := range map[string]*pb.JobSpec{"only a --preemptible job can borrow": {Gpus: 3}, "may hold 4": {Gpus: 5, Preemptible: true}} {
		refused(t, errOf(ada.Submit(ctx, &pb.SubmitRequest{Spec: spec})), connect.CodeFailedPrecondition, cause)
	}
	placed(t, ada, submit(t, ada, &pb.JobSpec{Gpus: 2}))
	borrower := submit(t, ada, &pb.JobSpec{Gpus: 1, Preemptible: true})
	eventually(t, "the job borrows", func() bool { return must(ada.GetJob(ctx, &pb.GetJobRequest{Id: borrower})).GetJob().GetBorrows() })
	waiting := submit(t, ada, &pb.JobSpec{Gpus: 2, Preemptible: true})
	if why := must(ada.GetJob(ctx, &pb.GetJobRequest{Id: waiting})).GetJob().GetReason(); !strings.Contains(why, "a borrowing limit of 2") {
		t.Errorf("it waits because of %q", why)
	}
	want := &pb.Project{Name: "llm", Guarantee: &pb.Guarantee{Gpus: 2, BorrowGpus: count(2), Weight: 3}, HeldGpus: 3, BorrowedGpus: 1, WaitingGpus: 2}
	if list := must(ada.ListProjects(ctx, &pb.ListProjectsRequest{})); len(list.GetProjects()) != 1 || !proto.Equal(list.GetProjects()[0], want) {
		t.Errorf("the projects are %v", list)
	}
	if jobs := must(admin.ListJobs(ctx, &pb.ListJobsRequest{Project: "llm"})).GetJobs(); len(jobs) != 3 {
		t.Errorf("the project has %d jobs", len(jobs))
	}
	must(admin.SetProject(ctx, &pb.SetProjectRequest{Name: "llm", BorrowAny: true}))
	placed(t, ada, waiting)
}

func TestAJobIsUpdatedWithinItsUsersRights(t *testing.T) {
	s := start(t)
	ctx, admin, ada := t.Context(), s.Client(auth.Founder), s.Client(memberOf("ada", "big", "small", "tiny"))
	for name, gpus := range map[string]uint32{"big": 4, "small": 2, "tiny": 1, "closed": 2} {
		must(admin.SetProject(ctx, &pb.SetProjectRequest{Name: name, Gpus: &gpus}))
	}
	running := submit(t, ada, &pb.JobSpec{Gpus: 2, Project: "small"})
	placed(t, ada, running)
	id := submit(t, ada, &pb.JobSpec{Gpus: 2, Project: "small", GraceS: 60})
	for _, c := range []struct {
		request *pb.UpdateJobRequest
		code    connect.Code
		cause   string
	}{
		{&pb.UpdateJobRequest{Id: id}, connect.CodeInvalidArgument, "give"},
		{&pb.UpdateJobRequest{Id: 1, Priority: new(int32(-1))}, connect.CodePermissionDenied, "belongs to"},
		{&pb.UpdateJobRequest{Id: id, Priority: new(int32(1))}, connect.CodePermissionDenied, "over the 0"},
		{&pb.UpdateJobRequest{Id: id, Priority: new(int32(-5000))}, connect.CodeInvalidArgument, "priority"},
		{&pb.UpdateJobRequest{Id: id, TimeLimitS: new(30.0)}, connect.CodeInvalidArgument, "grace"},
		{&pb.UpdateJobRequest{Id: id, Project: new("closed")}, connect.CodePermissionDenied, "may not charge"},
		{&pb.UpdateJobRequest{Id: id, Project: new("")}, connect.CodePermissionDenied, "only an operator"},
		{&pb.UpdateJobRequest{Id: id, Project: new("tiny")}, connect.CodeFailedPrecondition, "is guaranteed 1"},
		{&pb.UpdateJobRequest{Id: running, TimeLimitS: new(3600.0)}, connect.CodeFailedPrecondition, "only a queued job"},
	} {
		refused(t, errOf(ada.UpdateJob(ctx, c.request)), c.code, c.cause)
	}
	must(admin.UpdateJob(ctx, &pb.UpdateJobRequest{Id: running, Priority: new(int32(7))}))
	must(ada.UpdateJob(ctx, &pb.UpdateJobRequest{Id: id, Project: new("big"), TimeLimitS: new(7200.0), Priority: new(int32(-2))}))
	spec := placed(t, ada, id).GetJob().GetSpec()
	if spec.GetProject() != "big" || spec.GetTimeLimitS() != 7200 || spec.GetPriority() != -2 || spec.GetPowerPriority() != 0 {
		t.Errorf("the job is %v", spec)
	}
	for _, project := range must(ada.ListProjects(ctx, &pb.ListProjectsRequest{})).GetProjects() {
		if holds := project.GetName() == "big" || project.GetName() == "small"; holds != (project.GetHeldGpus() == 2) || project.GetWaitingGpus() != 0 {
			t.Errorf("a project is %v", project)
		}
	}
}
