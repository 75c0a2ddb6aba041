package api

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/cluster/signin"
	"splay/internal/cluster/state"
	"splay/internal/daemon/openid"
)

const (
	// renewalsAtOnce bounds the calls to the provider that are under way.
	renewalsAtOnce = 16
	// recordPatience is how long a renewal tries to record the provider's answer. It outlasts an election.
	recordPatience = 30 * time.Second
)

// RenewSignIns extends each sign-in's token while the provider vouches for its bearer, until ctx ends.
//
// Only the leader does so, and it asks about each sign-in once at a time. Many providers end
// a refresh token as they answer it, and take a second use for a theft, which ends the sign-in.
func (s *Server) RenewSignIns(ctx context.Context) {
	r := renewer{service: s.service, tries: map[string]*renewalTry{}}
	r.underWay.SetLimit(renewalsAtOnce)
	for wait.For(ctx, signin.MinTTL/8) {
		r.beginDue(ctx)
	}
	_ = r.underWay.Wait() // each try logs its own error
}

// renewer waits only for room to begin a try, so a slow answer about one sign-in delays no other.
type renewer struct {
	*service
	// tries holds the latest try for each sign-in that is due, or whose try is under way.
	tries    map[string]*renewalTry
	underWay errgroup.Group
}

type renewalTry struct {
	began time.Time
	// described is the provider's description at the time.
	described *signin.Provider
	over      atomic.Bool
}

// beginDue goes through the sign-ins once.
func (r *renewer) beginDue(ctx context.Context) {
	now, err := r.latest(ctx)
	if err != nil || now.status.Leader != r.ID || !now.inTouch() || !now.status.Clocks.Set {
		return
	}
	provider := now.State.Provider()
	earlier := maps.Clone(r.tries)
	maps.DeleteFunc(r.tries, func(_ string, try *renewalTry) bool { return try.over.Load() })
	for token := range now.State.Tokens("") {
		if token.Session == nil || r.tries[token.ID] != nil {
			continue
		}
		ended, due := r.outlook(now.State, token, now.At)
		last := earlier[token.ID]
		switch {
		case ended != "":
			end := state.Command{RenewSignIn: &state.RenewSignIn{ID: token.ID, After: token.Session.Renewals, Ended: ended}}
			r.begin(ctx, token.ID, provider, func() error { return r.recordRenewal(ctx, end) })
		case due && last != nil && last.described == provider && time.Since(last.began) < min(provider.TTL/8, time.Minute): // it failed
			r.tries[token.ID] = last
		case due:
			r.begin(ctx, token.ID, provider, func() error { return r.renew(ctx, token.ID) })
		}
	}
}

func (r *renewer) begin(ctx context.Context, id string, provider *signin.Provider, work func() error) {
	try := &renewalTry{began: time.Now(), described: provider}
	r.tries[id] = try
	r.underWay.Go(func() error {
		if err := work(); err != nil && ctx.Err() == nil {
			r.Log.WarnContext(ctx, "a sign-in was not renewed", "token", id, "error", err)
		}
		r.forgetLatest() // so that the next try has the new refresh token
		try.over.Store(true)
		return nil
	})
}

// renewable reports whether the provider's word can still extend a sign-in's token.
// A token of an old key runs out, so that a rotation need not wait for it.
func (s *service) renewable(token state.Token) bool {
	return len(token.Session.Refresh) > 0 && token.Session.Left > 0 && token.Key >= uint32(s.keys.Load().Generation())
}

// outlook returns why a sign-in must end, or else whether the provider should be asked about it.
func (s *service) outlook(replicated *state.State, token state.Token, at site.Time) (ended string, due bool) {
	if why := replicated.WhySignInEnds(token); why != "" {
		return why, false
	}
	renewable := s.renewable(token)
	if !renewable && at >= token.Expires || at >= token.Expires.Add(token.Session.Left) {
		return "it has lasted as long as it can", false
	}
	return "", renewable && replicated.Provider().Due(token.Expires.Sub(at))
}

// renew asks the provider about one sign-in, and records the answer.
func (s *service) renew(ctx context.Context, id string) error {
	// A pass is long while the provider is slow. This controller may have lost the lead since it began.
	now, err := s.latest(ctx)
	if err != nil || now.status.Leader != s.ID || !now.inTouch() || signInOver(now.State, id) {
		return err
	}
	renewal, err := s.askProvider(ctx, now, now.State.Token(id))
	if renewal == nil {
		return err
	}
	return errors.Join(err, s.recordRenewal(ctx, state.Command{RenewSignIn: renewal, Described: now.State.ProviderDigest()}))
}

// askProvider returns what there is to record, or nil. There can be both that and an error, if
// the provider has replaced the refresh token but has not vouched.
func (s *service) askProvider(ctx context.Context, now snapshot, token state.Token) (*state.RenewSignIn, error) {
	provider := now.State.Provider()
	keys := s.keys.Load()
	refreshToken, err := keys.OpenSecret("", token.ID, token.Session.Refresh)
	if err != nil {
		return nil, err
	}
	dialing, cancel := context.WithTimeout(ctx, providerPatience)
	defer cancel()
	client, err := openid.Dial(dialing, provider)
	if err != nil {
		return nil, err
	}
	defer client.Close()

	renewal := &state.RenewSignIn{ID: token.ID, After: token.Session.Renewals}
	// To hang up now could lose the only refresh token that still works, so the provider has all of [openid.Patience].
	grant, err := client.Refresh(ctx, refreshToken)
	if errors.Is(err, openid.ErrRefused) {
		renewal.Ended = err.Error()
		return renewal, nil
	}
	if err != nil {
		return nil, err
	}
	renewal.Refresh = sealRefresh(keys, token.ID, grant.RefreshToken)
	who, err := client.Identify(ctx, grant, token.Session.Subject, time.Unix(0, int64(now.At)))
	if err != nil {
		return renewal, err
	}
	renewal.TTL = provider.TTL
	renewal.Groups = provider.Admitted(who.Groups)
	renewal.Role, renewal.Projects, renewal.Ended = rightsOf(provider, who)
	if renewal.Ended == "" && who.Name != token.Name {
		renewal.Ended = "the account's name has changed"
	}
	return renewal, nil
}

// recordRenewal keeps trying, since the provider may already have ended the refresh token that is on record.
func (s *service) recordRenewal(ctx context.Context, command state.Command) error {
	renewal := command.RenewSignIn
	command.By = signin.Actor
	if refusal := command.Check(); refusal != nil {
		command.RenewSignIn = &state.RenewSignIn{ID: renewal.ID, After: renewal.After, Ended: "the provider's answer cannot be stored: " + refusal.Error()}
	}
	ctx, cancel := context.WithTimeout(ctx, recordPatience)
	defer cancel()
	for {
		// A refusal means that an earlier try was taken, or that the token has been revoked.
		if _, err := s.commit(ctx, command); err == nil || !wait.For(ctx, recentFor) {
			return err
		}
	}
}
