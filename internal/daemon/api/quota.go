package api

import (
	"context"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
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
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return nil, err
	}
	holders := tokenHolders(v.State)
	limits := order.Quota != state.Quota{}
	if limits && v.State.Project(order.User) != nil && !isUser(v.State, holders, order.User) {
		return nil, connect.Errorf(connect.CodeFailedPrecondition,
			"user: %s is a project, and a quota binds only a user; set one for each user that `splay projects` lists, or give it a guarantee with `splay projects set`", order.User)
	}
	if _, err := s.propose(ctx, state.Command{SetQuota: order}); err != nil {
		return nil, err
	}
	// The change is made, so a failure to look only leaves the answer empty.
	quota, _ := look(ctx, s, func(_ mono.Time, c *controller.Controller) *pb.Quota { return quotaOf(c.State(), holders, order.User) })
	return &pb.SetQuotaResponse{Quota: quota}, nil
}

func (s *service) ListQuotas(ctx context.Context, q *pb.ListQuotasRequest) (*pb.ListQuotasResponse, error) {
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	// A token is the last user's name after one character, since the default's name is empty.
	token := q.GetPageToken()
	seen := sightOf(ctx, v.State)
	names := func(yield func(string) bool) {
		if token == "" && !yield("") {
			return
		}
		for user := range v.State.Users(token[min(1, len(token)):]) {
			if user.Quota != (state.Quota{}) && seen.seesUser(user.Name) && !yield(user.Name) {
				return
			}
		}
	}
	users, next := page(q, names, func(name string) string { return ">" + name })
	holders := tokenHolders(v.State)
	quotas := each(users, func(name string) *pb.Quota { return quotaOf(v.State, holders, name) })
	return &pb.ListQuotasResponse{Freshness: v.freshness, Quotas: quotas, NextPageToken: next}, nil
}

// tokenHolders returns the names that have been given a token.
func tokenHolders(replicated *state.State) map[string]bool {
	holders := map[string]bool{auth.Founder.Name: true}
	for token := range replicated.Tokens("") {
		holders[token.Name] = true
	}
	return holders
}

// isUser reports whether a name has a token or has had jobs. A quota alone makes no user, since it can be set for any name.
func isUser(replicated *state.State, holders map[string]bool, name string) bool {
	user := replicated.User(name)
	return holders[name] || user.Queued+user.Running > 0 || user.Joules > 0 || user.Use != state.Use{}
}

func quotaOf(replicated *state.State, holders map[string]bool, user string) *pb.Quota {
	a := replicated.Allowance(user)
	m := &pb.Quota{User: user, Priority: a.Priority, PowerPriority: a.PowerPriority, Protected: a.Protected, HeldGpus: uint32(replicated.User(user).Accelerators)}
	m.UnknownUser = user != "" && !isUser(replicated, holders, user)
	if a.Accelerators != state.NoQuota {
		m.Gpus = new(uint32(a.Accelerators))
	}
	return m
}
