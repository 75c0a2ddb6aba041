package api

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/cluster/signin"
	"splay/internal/cluster/state"
	"splay/internal/daemon/openid"
)

// The defaults of a provider.
const (
	signInTTL    = time.Hour
	signInMaxAge = 7 * 24 * time.Hour
)

// providerPatience bounds all that one call asks of the provider, and how long a renewal waits to reach it.
const providerPatience = 8 * time.Second

func (s *service) SetProvider(ctx context.Context, q *pb.SetProviderRequest) (*pb.SetProviderResponse, error) {
	if err := s.vet(ctx); err != nil {
		return nil, err
	}
	if q.GetOff() == (q.GetProvider() != nil) {
		return nil, invalid("provider and off: exactly one must be set")
	}
	command := state.Command{SetProvider: new(state.SetProvider)}
	if !q.GetOff() {
		provider, err := providerFrom(q.GetProvider())
		if err != nil {
			return nil, err
		}
		command.SetProvider.Provider = provider
		if refusal := command.Check(); refusal != nil {
			return nil, answer(refusal)
		}
		if err := s.tryProvider(ctx, provider); err != nil {
			return nil, err
		}
	}
	defer s.forgetLatest()
	_, err := s.propose(ctx, command)
	return &pb.SetProviderResponse{}, err
}

// tryProvider begins a sign-in with a new issuer or client, since a mistyped one would end every sign-in.
// Any other change is taken while the provider is down, so that a group can still be shut out.
func (s *service) tryProvider(ctx context.Context, provider *signin.Provider) error {
	now, err := s.latest(ctx)
	if err != nil {
		return err
	}
	if old := now.State.Provider(); old != nil && old.Issuer == provider.Issuer && old.ClientID == provider.ClientID && old.CA == provider.CA {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, providerPatience)
	defer cancel()
	client, err := openid.Dial(ctx, provider)
	if err == nil {
		defer client.Close()
		_, err = client.Begin(ctx)
	}
	if err != nil {
		return connect.Errorf(connect.CodeFailedPrecondition, "controller %d cannot begin a sign-in at %s: %.300v", s.ID, provider.Issuer, err)
	}
	return nil
}

func providerFrom(p *pb.Provider) (*signin.Provider, error) {
	for _, n := range []number{{"ttl_s", &p.TtlS, 1, year}, {"max_age_s", &p.MaxAgeS, 1, year}} {
		if err := n.check(); err != nil {
			return nil, err
		}
	}
	provider := &signin.Provider{
		Issuer: p.GetIssuer(), ClientID: p.GetClientId(), CA: p.GetCa(), Scopes: p.GetScopes(),
		NameClaim: cmp.Or(p.GetNameClaim(), "email"), GroupsClaim: cmp.Or(p.GetGroupsClaim(), "groups"),
		TTL: cmp.Or(pb.Duration(p.GetTtlS()), signInTTL), MaxAge: cmp.Or(pb.Duration(p.GetMaxAgeS()), signInMaxAge),
	}
	if len(provider.Scopes) == 0 {
		provider.Scopes = []string{"email", "profile", "offline_access"}
	}
	for _, group := range p.GetGroups() {
		provider.Groups = append(provider.Groups, signin.Group{Name: group.GetName(), Role: group.GetRole(), Projects: group.GetProjects()})
	}
	return provider, nil
}

func (s *service) FreeNames(ctx context.Context, q *pb.FreeNamesRequest) (*pb.FreeNamesResponse, error) {
	if err := s.vet(ctx); err != nil {
		return nil, err
	}
	defer s.forgetLatest()
	_, err := s.propose(ctx, state.Command{FreeNames: &state.FreeNames{Name: q.GetName(), Issuer: q.GetIssuer()}})
	return &pb.FreeNamesResponse{}, err
}

func (s *service) GetProvider(ctx context.Context, q *pb.GetProviderRequest) (*pb.GetProviderResponse, error) {
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	response := &pb.GetProviderResponse{Freshness: v.freshness, Suspended: v.State.SignInSuspended() != nil}
	if p := v.State.Provider(); p != nil {
		response.Provider = &pb.Provider{
			Issuer: p.Issuer, ClientId: p.ClientID, Ca: p.CA, Scopes: p.Scopes, NameClaim: p.NameClaim, GroupsClaim: p.GroupsClaim,
			TtlS: p.TTL.Seconds(), MaxAgeS: p.MaxAge.Seconds(),
			Groups: each(p.Groups, func(g signin.Group) *pb.ProviderGroup {
				return &pb.ProviderGroup{Name: g.Name, Role: g.Role, Projects: g.Projects}
			}),
		}
	}
	return response, nil
}
