package api

import (
	"context"

	pb "splay/api/splayv1"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

func (s *service) SetQuota(ctx context.Context, q *pb.SetQuotaRequest) (*pb.SetQuotaResponse, error) {
	order := &state.SetQuota{User: q.GetUser(), Reset: q.GetResetOthers(), Quota: state.Quota{Priority: q.Priority, PowerPriority: q.PowerPriority, Protected: q.Protected}}
	if q.Gpus != nil {
		order.Quota.Accelerators = new(int(q.GetGpus()))
	}
	if order.Quota == (state.Quota{}) && !order.Reset {
		return nil, invalid("give gpus, priority, power_priority, protected or reset_others")
	}
	if _, err := s.propose(ctx, state.Command{SetQuota: order}); err != nil {
		return nil, err
	}
	// The change is made, so a failure to look only leaves the answer empty.
	quota, _ := look(ctx, s, func(_ mono.Time, c *controller.Controller) *pb.Quota { return quotaOf(c.State(), order.User) })
	return &pb.SetQuotaResponse{Quota: quota}, nil
}

func (s *service) ListQuotas(ctx context.Context, q *pb.ListQuotasRequest) (*pb.ListQuotasResponse, error) {
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	// A token is the last user's name after one character, since the default's name is empty.
	token := q.GetPageToken()
	names := func(yield func(string) bool) {
		if token == "" && !yield("") {
			return
		}
		for user := range v.State.Users(token[min(1, len(token)):]) {
			if user.Quota != (state.Quota{}) && !yield(user.Name) {
				return
			}
		}
	}
	users, next := page(q, names, func(name string) string { return ">" + name })
	quotas := each(users, func(name string) *pb.Quota { return quotaOf(v.State, name) })
	return &pb.ListQuotasResponse{Freshness: v.freshness, Quotas: quotas, NextPageToken: next}, nil
}

func quotaOf(replicated *state.State, user string) *pb.Quota {
	a := replicated.Allowance(user)
	m := &pb.Quota{User: user, Priority: a.Priority, PowerPriority: a.PowerPriority, Protected: a.Protected, HeldGpus: uint32(replicated.User(user).Accelerators)}
	if a.Accelerators != state.NoQuota {
		m.Gpus = new(uint32(a.Accelerators))
	}
	return m
}
