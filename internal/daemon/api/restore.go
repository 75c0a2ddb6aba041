package api

import (
	"cmp"
	"context"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

// checkInPatience is how long a confirmation of the cap waits for nodes that have yet to check in.
const checkInPatience = 2 * time.Second

// errNoListOfMachines refuses a confirmation on a site with no wiring. A machine that enrolled after the backup, and is silent now,
// leaves no trace in the restored cluster, so only the operator can say that there is none.
var errNoListOfMachines = &state.Refusal{
	Code: state.Conflict,
	Reason: "the site has no wiring, so a silent machine that is newer than the backup could go uncounted; " +
		"give --nodes every machine that may be powered on, from your own list, or apply a wiring",
}

func (s *service) ConfirmCap(ctx context.Context, q *pb.ConfirmCapRequest) (*pb.ConfirmCapResponse, error) {
	if err := (number{"cap_w", &q.CapW, 1, state.NoCap}).check(); err != nil {
		return nil, err
	}
	if err := s.vet(ctx); err != nil {
		return nil, err
	}
	if err := s.takeTicket(ctx); err != nil {
		return nil, err
	}
	// A node that checks in may have a higher floor than the backup shows, and one that does not has its peak reserved.
	s.until(ctx, checkInPatience, func(now snapshot) bool { return now.State.Total().Unsettled == 0 || !now.State.Book().Held })
	at, err := look(ctx, s, func(now mono.Time, c *controller.Controller) site.Time { return c.Time(now) })
	if err != nil {
		return nil, err
	}
	confirm := &state.ConfirmCap{Watts: site.Watts(q.GetCapW())}
	try := func(trial *state.State) *state.Refusal {
		refusal := refusalOf(trial, state.Command{At: at, ConfirmCap: confirm})
		switch {
		case !q.GetForce() && refusal == nil:
			refusal = cmp.Or(trial.CrowdedMargins(), trial.Unbounded())
		case q.GetForce() && refusal != nil: // peaks that fit are reserved even so, since the force may be meant for another node
			confirm.Force = true
			refusal = refusalOf(trial, state.Command{At: at, ConfirmCap: confirm})
		}
		if q.Nodes == nil && len(trial.Wiring().Racks) == 0 {
			return cmp.Or(refusal, errNoListOfMachines)
		}
		return cmp.Or(trial.Lacks(q.GetNodes()), refusal)
	}
	if err := s.listForgotten(ctx, q.GetForce(), func(st *state.State) bool { return st.Book().Held }, try); err != nil {
		return nil, err
	}
	_, err = s.propose(ctx, state.Command{ConfirmCap: confirm})
	return &pb.ConfirmCapResponse{}, err
}

func (s *service) ReleaseQueue(ctx context.Context, q *pb.ReleaseQueueRequest) (*pb.ReleaseQueueResponse, error) {
	if err := s.vet(ctx); err != nil {
		return nil, err
	}
	release := state.Command{ReleaseQueue: &state.ReleaseQueue{}}
	if !q.GetForce() {
		ends := func(st *state.State) bool { return st.QueueHeld() && !st.Book().Held }
		try := func(trial *state.State) *state.Refusal { return refusalOf(trial, release) }
		if err := s.listForgotten(ctx, false, ends, try); err != nil {
			return nil, err
		}
	}
	_, err := s.propose(ctx, release)
	return &pb.ReleaseQueueResponse{}, err
}

// vet refuses a caller whose token may have been revoked after the backup, while a restore's holds stand.
func (s *service) vet(ctx context.Context) error {
	now, err := s.latest(ctx)
	if err != nil || !now.State.Unvetted(callerOf(ctx).ID) {
		return err
	}
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT) // the holds may just have ended
	if err == nil && v.State.Unvetted(callerOf(ctx).ID) {
		return denied("this token comes from the backup or from its sign-in provider, and may have been revoked since; until `splay release`, use operator.token or one from `splay recover-token`")
	}
	return err
}
