package api

import (
	"context"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
)

func TestAControllerThatHasJustWokenNeitherTrustsADiskNorStepsDown(t *testing.T) {
	s, ctx := &service{}, context.WithValue(t.Context(), callerKey{}, caller{turn: &turn{info: new(connect.CallInfo), delayed: true}})
	_, trusted := s.TrustDisk(ctx, &pb.TrustDiskRequest{Id: 1})
	_, stepped := s.StepDown(ctx, &pb.StepDownRequest{})
	if connect.CodeOf(trusted) != connect.CodeUnavailable || connect.CodeOf(stepped) != connect.CodeUnavailable {
		t.Errorf("got %v and %v", trusted, stepped)
	}
}
