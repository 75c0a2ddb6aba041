package api_test

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/sim"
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

func TestEachChangeOfASecretHasAnEvent(t *testing.T) {
	s := start(t)
	ada := s.Client(auth.NewClaims(auth.User, "ada"))
	const changes = 5
	for range changes {
		must(ada.SetSecret(t.Context(), &pb.SetSecretRequest{Name: "TOKEN", Value: "hers"}))
	}
	if texts := eventTexts(t, s.Client(auth.NewClaims(auth.Operator, "root")), &pb.ListEventsRequest{Kinds: []string{"secret"}}); len(texts) != changes {
		t.Errorf("the events are %q", texts)
	}
}

func TestAllRanksOfAnAttemptGetOneValueOfASecret(t *testing.T) {
	s := start(t)
	ctx, ada := t.Context(), s.Client(auth.NewClaims(auth.User, "ada"))
	set := func(value string) {
		must(ada.SetSecret(ctx, &pb.SetSecretRequest{Name: "TOKEN", Value: value, Delete: value == ""}))
	}
	gang := func() func(rank int) string {
		id := submit(t, ada, &pb.JobSpec{Gpus: 2, Nodes: 2, Command: []string{"train"}, Secrets: []string{"TOKEN"}})
		pieces := placed(t, ada, id).GetPlacement()
		return func(rank int) string {
			node := s.Client(auth.NodeClaims(site.NodeID(pieces[rank].GetNode())))
			return must(node.GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Claim: 1, Unready: true, KnowsImages: true})).GetSecrets()["TOKEN"]
		}
	}
	set("first")
	earlier := gang()
	ofRank0 := earlier(0)
	set("second")
	set("third")
	later := gang()
	if got := []string{ofRank0, earlier(1), later(0)}; !slices.Equal(got, []string{"first", "first", "third"}) {
		t.Errorf("two ranks of one gang, and one of the next, get %q", got)
	}
	set("")
	if got := earlier(1) + later(1); got != "" {
		t.Errorf("after a deletion, the ranks that have yet to begin get %q", got)
	}
	set("fourth")
	if got := earlier(1) + " " + later(1); got != "first third" {
		t.Errorf("once it is set again, they get %q", got)
	}
}

func TestASecretOfALostKeyIsListedSoAndRefusesItsJobs(t *testing.T) {
	s := start(t)
	ctx, ada := t.Context(), s.Client(auth.NewClaims(auth.User, "ada"), s.Leader())
	lost := must(auth.New())
	for _, name := range []string{"TOKEN", "registry:r.example"} {
		order := &state.SetSecret{User: "ada", Name: name, Sealed: lost.SealSecret("ada", name, "ada:hers")}
		s.With(func(w *sim.World) { w.Propose(state.Command{SetSecret: order}, func(state.Result) {}) })
	}
	eventually(t, "both are stored", func() bool { return len(must(ada.ListSecrets(ctx, &pb.ListSecretsRequest{})).GetSecrets()) == 2 })
	for _, secret := range must(ada.ListSecrets(ctx, &pb.ListSecretsRequest{})).GetSecrets() {
		if !secret.GetLost() {
			t.Errorf("%s is listed as set", secret.GetName())
		}
	}
	named := &pb.JobSpec{Gpus: 1, Command: []string{"train"}, Secrets: []string{"TOKEN"}}
	for _, spec := range []*pb.JobSpec{named, {Gpus: 1, Command: []string{"train"}, Image: "r.example/torch"}} {
		refused(t, errOf(ada.Submit(ctx, &pb.SubmitRequest{Spec: spec})), connect.CodePermissionDenied, "set it again")
	}
	must(ada.SetSecret(ctx, &pb.SetSecretRequest{Name: "TOKEN", Value: "new"}))
	submit(t, ada, named)
}
