package api_test

import (
	"bytes"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/daemon/translate"
)

// A simulated site has no era, like one that 36032d4 founded. A twin's node has the first credential, and another secret.
func TestNodesOfTwoClustersWithNoEraHaveTokensOfTheirOwn(t *testing.T) {
	const ours, theirs = "0123456789abcdef", "fedcba9876543210"
	s := start(t)
	enrol := func(who auth.Claims, secret string) (auth.NodeCredential, error) {
		response, err := s.Client(who).Enrol(t.Context(), &pb.EnrolRequest{Name: "old", Secret: secret, Hardware: &pb.Hardware{Gpus: 1, PeakW: 100, FloorW: 100}})
		return translate.Credential(response), err
	}
	shared := must(enrol(auth.NewClaims(auth.Enroller, "racks"), ours))
	twin := auth.NodeClaims(shared.Node)
	if got := must(enrol(twin, theirs)); got.Token != shared.Token {
		t.Error("the twin's node is given the new credential")
	}
	own := must(enrol(twin, ours))
	if own.Token == shared.Token || bytes.Equal(own.Key, shared.Key) {
		t.Fatal("the node keeps what its twin has")
	}
	if again := must(enrol(twin, ours)); again.Token != own.Token {
		t.Error("a node that lost the answer does not get it again")
	}
	claims := twin
	claims.Era = own.Era()
	if taken := must(enrol(claims, ours)); taken.Token != own.Token {
		t.Error("the credential changes again")
	}
	refused(t, errOf(enrol(twin, theirs)), connect.CodeUnauthenticated, "")
}
