package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

func TestUsageByLabelIsPrivateAndPaged(t *testing.T) {
	s := start(t)
	operator, ada := s.Client(auth.Founder), s.Client(auth.NewClaims(auth.User, "ada"))
	placed(t, ada, submit(t, ada, &pb.JobSpec{Gpus: 2, Labels: map[string]string{"project": "moon"}}))
	q := &pb.ListUsageRequest{Label: "project", PageSize: 1, From: timestamppb.New(time.Unix(0, 0))}

	if own := must(ada.ListUsage(t.Context(), q)); own.GetUser() != "ada" || own.GetNextPageToken() != "" || own.GetRows()[0].GetName() != "moon" {
		t.Errorf("a user sees %v", own)
	}
	refused(t, errOf(s.Client(auth.NewClaims(auth.Viewer, "v")).ListUsage(t.Context(), q)), connect.CodePermissionDenied, "private")
	q.PageToken = must(operator.ListUsage(t.Context(), q)).GetNextPageToken()
	if rest := must(operator.ListUsage(t.Context(), q)); rest.GetNextPageToken() != "" || rest.GetRows()[0].GetGroup() != pb.UsageGroup_USAGE_GROUP_UNLABELLED || rest.GetRows()[0].GetGpuS() < 16*30 {
		t.Errorf("the operator's second page is %v", rest)
	}
}
