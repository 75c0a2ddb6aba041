package api_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
)

func TestSecretsAreTheirUsersOwn(t *testing.T) {
	s := start(t)
	ctx, ada, bob := t.Context(), s.Client(auth.NewClaims(auth.User, "ada")), s.Client(auth.NewClaims(auth.User, "bob"))
	must(ada.SetSecret(ctx, &pb.SetSecretRequest{Name: "TOKEN", Value: "hers"}))
	refused(t, errOf(bob.SetSecret(ctx, &pb.SetSecretRequest{Name: "TOKEN", Value: "his", User: "ada"})), connect.CodePermissionDenied, "")
	refused(t, errOf(bob.ListSecrets(ctx, &pb.ListSecretsRequest{User: "ada"})), connect.CodePermissionDenied, "")
	refused(t, errOf(bob.SetSecret(ctx, &pb.SetSecretRequest{Name: "TOKEN", Delete: true})), connect.CodeNotFound, "no secret")
	refused(t, errOf(bob.Submit(ctx, &pb.SubmitRequest{Spec: &pb.JobSpec{Gpus: 1, Secrets: []string{"TOKEN"}}})), connect.CodeNotFound, "no secret")
	if list := must(ada.ListSecrets(ctx, &pb.ListSecretsRequest{})); len(list.GetSecrets()) != 1 || strings.Contains(list.String(), "hers") {
		t.Errorf("she has %v", list)
	}
	for cause, request := range map[string]*pb.SetSecretRequest{
		"is empty": {Name: "A"}, "NUL": {Name: "A", Value: "\x00"}, "the limit": {Name: "A", Value: strings.Repeat("x", 33<<10)},
		"that of a variable": {Name: "A=b", Value: "c"}, "splay sets": {Name: "RANK", Value: "1"},
		"USER:PASSWORD": {Name: "registry:r.example", Value: "token"}, "HOST:PORT": {Name: "registry:r.example/team", Value: "a:b"},
	} {
		refused(t, errOf(ada.SetSecret(ctx, request)), connect.CodeInvalidArgument, cause)
	}
	for _, name := range []string{"A", "B", "C"} {
		must(ada.SetSecret(ctx, &pb.SetSecretRequest{Name: name, Value: strings.Repeat("x", 32<<10)}))
	}
	if _, err := ada.SetSecret(ctx, &pb.SetSecretRequest{Name: "D", Value: strings.Repeat("x", 32<<10)}); err == nil {
		t.Error("a user's secrets have no bound")
	}
}

func TestOnlyANodeThatIsToStartAJobGetsItsSecrets(t *testing.T) {
	s := start(t)
	ctx, ada := t.Context(), s.Client(auth.NewClaims(auth.User, "ada"))
	for name, value := range map[string]string{"TOKEN": "hers", "UNNAMED": "x", "registry:r.example": "ada:here", "registry:other.example": "ada:there"} {
		must(ada.SetSecret(ctx, &pb.SetSecretRequest{Name: name, Value: value}))
	}
	id := submit(t, ada, &pb.JobSpec{Gpus: 1, Command: []string{"train"}, Image: "r.example/torch", Secrets: []string{"TOKEN"}})
	node := site.NodeID(placed(t, ada, id).GetPlacement()[0].GetNode())
	own, first := s.Client(auth.NodeClaims(node), s.Follower()), &pb.GetTaskRequest{Job: id, Attempt: 1, Claim: 1, Unready: true, KnowsImages: true}
	if got := must(own.GetTask(ctx, first)); len(got.GetSecrets()) != 1 || got.GetSecrets()["TOKEN"] != "hers" || got.GetRegistryLogin() != "ada:here" {
		t.Errorf("its node gets %v", got)
	}
	refused(t, errOf(s.Client(auth.NodeClaims(node%4+1)).GetTask(ctx, first)), connect.CodeNotFound, "task")
	if got := must(own.GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Running: true, KnowsImages: true})); strings.Contains(got.String(), "her") {
		t.Errorf("a task that runs gets %v", got)
	}
	first.KnowsImages = false
	if got := must(own.GetTask(ctx, first)); !strings.Contains(got.GetSpec().GetCommand()[2], "must be upgraded") || len(got.GetSecrets()) > 0 {
		t.Errorf("an old agent gets %v", got)
	}

	one, two := "sha256:"+strings.Repeat("1", 64), "sha256:"+strings.Repeat("2", 64)
	for _, digest := range []string{one, two} {
		pull := &pb.GetTaskRequest{Job: id, Attempt: 1, Pull: &pb.PullStep{Digest: digest, WantsTurn: true, AtOnce: 1}}
		refused(t, errOf(s.Client(auth.NodeClaims(node%4+1)).GetTask(ctx, pull)), connect.CodeNotFound, "task")
		eventually(t, "the leader gives a turn, and keeps the first digest", func() bool {
			got := must(own.GetTask(ctx, pull))
			return got.GetImageDigest() == one && got.GetPullTurn()
		})
	}
}
