package api_test

import (
	"slices"
	"strconv"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

// memberOf returns the claims of a user whose token names some projects.
func memberOf(name string, projects ...string) auth.Claims {
	claims := auth.NewClaims(auth.User, name)
	claims.Projects = projects
	return claims
}

func TestATokenMakesItsBearerAMemberOfItsProjects(t *testing.T) {
	s := start(t)
	ctx, admin, ada := t.Context(), s.Client(auth.NewClaims(auth.Operator, "root")), s.Client(memberOf("ada", "llm"))
	in := func(project string) *pb.SubmitRequest {
		return &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 1, Project: project}}
	}
	refused(t, errOf(ada.Submit(ctx, in("llm"))), connect.CodeNotFound, "no project")
	must(admin.SetProject(ctx, &pb.SetProjectRequest{Name: "llm"}))
	must(admin.SetProject(ctx, &pb.SetProjectRequest{Name: "vision"}))
	refused(t, errOf(ada.Submit(ctx, in("vision"))), connect.CodePermissionDenied, "may not charge")
	for _, named := range []string{"llm", ""} {
		job := must(ada.GetJob(ctx, &pb.GetJobRequest{Id: must(ada.Submit(ctx, in(named))).GetId()})).GetJob()
		if got := job.GetSpec().GetProject(); got != "llm" {
			t.Errorf("a job that names %q is charged to %q", named, got)
		}
	}

	request := &pb.CreateTokenRequest{Name: "bob", Role: "user", Projects: []string{"vision", "llm", "vision"}}
	if got := must(admin.CreateToken(ctx, request)).GetToken().GetProjects(); !slices.Equal(got, []string{"llm", "vision"}) {
		t.Errorf("the token names %q", got)
	}
	for i := range 32 {
		request.Projects = append(request.Projects, strconv.Itoa(i))
	}
	refused(t, errOf(admin.CreateToken(ctx, request)), connect.CodeInvalidArgument, "a token may name 32")
}
