package api

import (
	"context"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
)

// awaitWitnesses refuses a job until most nodes have been heard since this controller started. A node
// that knows of a later membership stops a second cluster, so such a cluster never takes a job.
func (s *service) awaitWitnesses(ctx context.Context) error {
	if s.witnessed.Load() {
		return nil
	}
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return err
	}
	var earlier uint32
	for node := range v.State.Nodes(0) {
		if !node.Off && int64(node.Enrolled) < s.began.UnixNano() {
			earlier++
		}
	}
	now, err := s.GetSite(ctx, &pb.GetSiteRequest{})
	if err != nil {
		return err
	}
	if earlier > 0 && 2*now.GetTelemetry().GetNodes() <= earlier {
		return connect.NewError(connect.CodeUnavailable, "most nodes have not been heard since this controller started")
	}
	s.witnessed.Store(true)
	return nil
}
