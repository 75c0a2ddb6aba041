package api

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
)

// A controller that is in doubt may have come back from an image: see [controller.Controller.InDoubt]. It marks reads as
// stale. It carries out changes, since a cut cannot wait, but answers that their outcome is unknown.

// doubtless lists the calls that help to end the doubt, and so are answered as usual. So are all calls of nodes.
var doubtless = []string{pb.SplayEnrolProcedure, pb.SplayDeclareOffProcedure, pb.SplayTrustDiskProcedure}

// heedsDoubt reports whether the doubt affects the answer to a call.
func heedsDoubt(role auth.Role, procedure string) bool {
	return role != auth.Node && role != auth.Enroller && !slices.Contains(doubtless, procedure)
}

// doubted returns the answer to a read that a majority have confirmed while they are in doubt. Nothing bounds its age.
func doubted(v view, consistency pb.Consistency) (view, error) {
	if consistency == pb.Consistency_CONSISTENCY_STRICT {
		return view{}, connect.NewError(connect.CodeUnavailable, controller.ErrInDoubt.Error())
	}
	v.Stale = true
	v.freshness.Stale, v.freshness.Reason = true, controller.ErrInDoubt.Error()
	return v, nil
}

// confirming is the stream of a change. It sends no confirmation while the controller is in doubt.
type confirming struct {
	connect.ServerStream
	ctx context.Context //nolint:containedctx // the stream lasts for one call
	s   *service
}

func (c confirming) Send(response any) error {
	if c.s.inDoubt(c.ctx) {
		return connect.NewError(connect.CodeUnknown, "the change has been applied but cannot be confirmed: "+controller.ErrInDoubt.Error())
	}
	return c.ServerStream.Send(response)
}

// inDoubt is [controller.Controller.InDoubt]. A doubt begins only as a controller starts, so the shared look mostly suffices.
func (s *service) inDoubt(ctx context.Context) bool {
	s.recent.Lock()
	seen := s.recent.snapshot.View
	s.recent.Unlock()
	if seen.Ready && !seen.InDoubt {
		return false
	}
	// A controller that is stopping has no time for the look, and goes by what it last saw.
	inDoubt, err := look(ctx, s, func(now mono.Time, c *controller.Controller) bool { return c.Status(now).Ready && c.InDoubt(now) })
	return inDoubt || err != nil && seen.InDoubt
}
