package api_test

import (
	"slices"
	"strconv"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/apitest"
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

func TestAMemberByTokenIsChargedToTheirProject(t *testing.T) {
	s := start(t)
	ctx, admin := t.Context(), s.Client(auth.Founder)
	charges := func(want string, projects ...string) {
		t.Helper()
		id := submit(t, s.Client(memberOf("ada", projects...)), &pb.JobSpec{Gpus: 1, Hold: true})
		if got := must(admin.GetJob(ctx, &pb.GetJobRequest{Id: id})).GetJob().GetSpec().GetProject(); got != want {
			t.Errorf("with a token for %q, her job is charged to %q, want %q", projects, got, want)
		}
	}
	charges("llm", "llm") // which nobody has created

	must(admin.SetProject(ctx, &pb.SetProjectRequest{Name: "llm", AddUsers: []string{"bob"}}))
	preference := &pb.SetDefaultProjectRequest{User: "ada", Project: "llm"}
	refused(t, errOf(admin.SetDefaultProject(ctx, preference)), connect.CodePermissionDenied, "may not charge")
	must(admin.SetProvider(ctx, &pb.SetProviderRequest{Provider: apitest.StartProvider(t, nil).Described(0)}))
	must(admin.SetDefaultProject(ctx, preference))
	must(admin.SetProject(ctx, &pb.SetProjectRequest{Name: "llm", RemoveUsers: []string{"bob"}}))
	charges("llm", "llm", "vision")

	// She has left the group.
	charges("vision", "vision")
	charges("")
}
