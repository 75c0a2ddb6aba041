package api_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/daemon/translate"
)

func TestTheOldKeyAloneRenewsNoNode(t *testing.T) {
	s := start(t)
	ctx, operator := t.Context(), s.Client(auth.Founder)
	request := &pb.EnrolRequest{Name: "new", Secret: "0123456789abcdef", Hardware: &pb.Hardware{Gpus: 2, PeakW: 700, FloorW: 200, IdleW: 70}}
	must(operator.Enrol(ctx, request))
	both := must(must(s.Cluster.Add()).Use())
	for i, server := range s.Servers {
		server.SetIdentity(must(both.Controller(site.ControllerID(i + 1))))
	}
	isOld := func() bool {
		return slices.Contains(must(operator.GetKeys(ctx, &pb.GetKeysRequest{})).GetOldNodes(), "new")
	}

	guess := &pb.EnrolRequest{Name: "new", Secret: "a guess at its secret", Hardware: request.GetHardware()}
	refused(t, errOf(s.Client(auth.NodeClaims(5)).Enrol(ctx, guess)), connect.CodePermissionDenied, "secret")
	renewed := translate.Credential(must(s.Client(auth.NodeClaims(5)).Enrol(ctx, request)))
	if renewed.Generation() != 1 || !isOld() {
		t.Errorf("the credential is of key %d, and the node must count as old until it has used it", renewed.Generation())
	}
	node := must(client.New(client.Config{Controllers: s.Addresses, CA: s.Cluster.CA(), Token: renewed.Token}))
	defer node.Close()
	if must(node.Enrol(ctx, request)); isOld() {
		t.Error("the node still counts as old")
	}
}

func TestATokenOfADroppedKeyIsNotValidAndHoldsUpNoLaterRotation(t *testing.T) {
	s := start(t)
	ctx := t.Context()
	must(s.Client(auth.Founder).CreateToken(ctx, &pb.CreateTokenRequest{Name: "left behind", Role: "viewer"}))
	both := must(must(s.Cluster.Add()).Use())
	alone := must(both.Drop())
	for _, stage := range []struct {
		name    string
		key     *auth.Cluster
		dropped bool
	}{{"both keys", both, false}, {"the new key alone", alone, true}, {"the next rotation", must(must(alone.Add()).Use()), true}} {
		for i, server := range s.Servers {
			server.SetIdentity(must(stage.key.Controller(site.ControllerID(i + 1))))
		}
		operator := must(client.New(client.Config{Controllers: s.Addresses, CA: both.CA(), Token: stage.key.Sign(auth.Founder)}))
		defer operator.Close()
		for _, token := range must(operator.ListTokens(ctx, &pb.ListTokensRequest{})).GetTokens() {
			if want := stage.dropped && token.GetId() != auth.Founder.ID; token.GetKeyDropped() != want {
				t.Errorf("%s: key_dropped of %q is not %v", stage.name, token.GetName(), want)
			}
		}
		if old := must(operator.GetKeys(ctx, &pb.GetKeysRequest{})).GetOldTokenCount(); (old == 0) != stage.dropped {
			t.Errorf("%s: %d tokens hold up the last step", stage.name, old)
		}
	}
}

func TestARenewalByCommandChangesNothingButTheCredential(t *testing.T) {
	s := start(t)
	ctx, operator := t.Context(), s.Client(auth.Founder)
	hardware := &pb.Hardware{Gpus: 2, PeakW: 700, FloorW: 200, IdleW: 70}
	first := must(operator.Enrol(ctx, &pb.EnrolRequest{Name: "new", Secret: "0123456789abcdef", Hardware: hardware, Model: "H100", OutOfService: []uint32{1}}))
	renewal := &pb.EnrolRequest{Name: "new", Secret: "0123456789abcdef", Hardware: hardware, ByCommand: true}
	if renewed := translate.Credential(must(operator.Enrol(ctx, renewal))); renewed.Token != translate.Credential(first).Token {
		t.Errorf("it is given the %v", renewed)
	}
	if changes := must(operator.ListEvents(ctx, &pb.ListEventsRequest{Kinds: []string{"node.changed", "card.recovered"}})).GetEvents(); len(changes) > 0 {
		t.Errorf("the renewal has brought about %v", changes)
	}
	renewal.Secret = "another machine's secret"
	refused(t, errOf(operator.Enrol(ctx, renewal)), connect.CodeFailedPrecondition, "not enrolled")
	renewal.Name = "removed"
	refused(t, errOf(operator.Enrol(ctx, renewal)), connect.CodeFailedPrecondition, "not enrolled")
}
