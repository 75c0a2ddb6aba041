package api

import (
	"context"
	"errors"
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
	asked := map[string]time.Time{}
	for wait.For(ctx, signin.MinTTL/8) {
		asked = s.service.renewDue(ctx, asked)
	}
}

// renewDue goes through the sign-ins once. It is given, and returns, when the provider was last asked about each that is due.
func (s *service) renewDue(ctx context.Context, asked map[string]time.Time) map[string]time.Time {
	now, err := s.latest(ctx)
	if err != nil || now.status.Leader != s.ID || !now.inTouch() || !now.status.Clocks.Set {
		return nil
	}
	provider := now.State.Provider()
	stillDue := map[string]time.Time{}
	var renewals errgroup.Group
	renewals.SetLimit(renewalsAtOnce)
	for token := range now.State.Tokens("") {
		if token.Session == nil {
			continue
		}
		ended, due := s.outlook(provider, token, now.At)
		switch {
		case ended != "":
			renewals.Go(func() error {
				return s.recordRenewal(ctx, &state.RenewSignIn{ID: token.ID, After: token.Session.Renewals, Ended: ended})
			})
		case due && time.Since(asked[token.ID]) < min(provider.TTL/8, time.Minute): // the last try failed
			stillDue[token.ID] = asked[token.ID]
		case due:
			stillDue[token.ID] = time.Now()
			renewals.Go(func() error { return s.renew(ctx, token.ID) })
		}
	}
	if err := renewals.Wait(); err != nil && ctx.Err() == nil {
		s.Log.WarnContext(ctx, "a sign-in was not renewed", "error", err)
	}
	s.forgetLatest()
	return stillDue
}

// outlook returns why a sign-in must end, or else whether the provider should be asked about it.
func (s *service) outlook(provider *signin.Provider, token state.Token, at site.Time) (ended string, due bool) {
	session := token.Session
	// A token of an old key runs out, so that a rotation need not wait for it.
	renewable := len(session.Refresh) > 0 && session.Left > 0 && token.Key >= uint32(s.keys.Load().Generation())
	switch {
	case provider == nil || !provider.Made(session):
		return "the site's provider has changed", false
	case token.Restored: // it may have been revoked since the backup
		return "the cluster was restored from a backup", false
	case !renewable && at >= token.Expires, at >= token.Expires.Add(session.Left):
		return "it has lasted as long as it can", false
	}
	return "", renewable && provider.Due(token.Expires.Sub(at))
}

// renew asks the provider about one sign-in, and records the answer.
func (s *service) renew(ctx context.Context, id string) error {
	// A pass is long while the provider is slow. This controller may have lost the lead since it began.
	now, err := s.latest(ctx)
	if err != nil || now.status.Leader != s.ID || !now.inTouch() {
		return err
	}
	provider, token := now.State.Provider(), now.State.Token(id)
	if token.Session == nil || provider == nil || !provider.Made(token.Session) {
		return nil
	}
	renewal, err := s.askProvider(ctx, provider, token, now.At)
	if renewal == nil {
		return err
	}
	return errors.Join(err, s.recordRenewal(ctx, renewal))
}

// askProvider returns what there is to record, or nil. There can be both that and an error, if
// the provider has replaced the refresh token but has not vouched.
func (s *service) askProvider(ctx context.Context, provider *signin.Provider, token state.Token, at site.Time) (*state.RenewSignIn, error) {
	keys := s.keys.Load()
	refreshToken, err := keys.OpenSecret("", token.ID, token.Session.Refresh)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, providerPatience)
	defer cancel()
	client, err := openid.Dial(ctx, provider)
	if err != nil {
		return nil, err
	}
	defer client.Close()

	renewal := &state.RenewSignIn{ID: token.ID, After: token.Session.Renewals}
	grant, err := client.Refresh(ctx, refreshToken)
	if errors.Is(err, openid.ErrRefused) {
		renewal.Ended = err.Error()
		return renewal, nil
	}
	if err != nil {
		return nil, err
	}
	renewal.Refresh = sealRefresh(keys, token.ID, grant.RefreshToken)
	who, err := client.Identify(ctx, grant, token.Session.Subject, time.Unix(0, int64(at)))
	if err != nil {
		return renewal, err
	}
	renewal.TTL = provider.TTL
	renewal.Role, renewal.Projects, renewal.Ended = rightsOf(provider, who)
	if renewal.Ended == "" && who.Name != token.Name {
		renewal.Ended = "the account's name has changed"
	}
	return renewal, nil
}

// recordRenewal keeps trying, since the provider may already have ended the refresh token that is on record.
func (s *service) recordRenewal(ctx context.Context, renewal *state.RenewSignIn) error {
	command := state.Command{By: stranger.Name, RenewSignIn: renewal}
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
