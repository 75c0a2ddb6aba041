package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/cluster/signin"
	"splay/internal/cluster/state"
	"splay/internal/daemon/openid"
)

const signInEnded = tokenRevoked + ", or its sign-in has ended; run `splay login`"

const (
	// maxSignIns is how many one person can have. A further one ends the oldest.
	maxSignIns = 32
	// pollSeconds is RFC 8628's interval for a provider that names none.
	pollSeconds = 5
)

func (s *service) GetIssuer(ctx context.Context, _ *pb.GetIssuerRequest) (*pb.GetIssuerResponse, error) {
	now, err := s.latest(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.GetIssuerResponse{Issuer: cmp.Or(now.State.Provider(), new(signin.Provider)).Issuer}, nil
}

// withProvider runs ask with the site's provider. It first makes sure of a majority,
// since the provider gives a grant only once, and a token counts only once it is recorded.
func (s *service) withProvider(ctx context.Context, ask func(context.Context, view, *openid.Client) error) error {
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return err
	}
	provider := v.State.Provider()
	if provider == nil {
		return connect.NewError(connect.CodeFailedPrecondition, "this site has no sign-in provider; ask an operator for a token")
	}
	if refusal := v.State.SignInSuspended(); refusal != nil {
		return answer(refusal)
	}
	ctx, cancel := context.WithTimeout(ctx, providerPatience)
	defer cancel()
	client, err := openid.Dial(ctx, provider)
	if err == nil {
		defer client.Close()
		err = ask(ctx, v, client)
	}
	if _, coded := errors.AsType[*connect.Error](err); err == nil || coded {
		return err
	}
	return connect.Errorf(connect.CodeUnavailable, "controller %d cannot use the provider %s: %.300v", s.ID, provider.Issuer, err)
}

func (s *service) BeginSignIn(ctx context.Context, _ *pb.BeginSignInRequest) (*pb.BeginSignInResponse, error) {
	response := new(pb.BeginSignInResponse)
	return response, s.withProvider(ctx, func(ctx context.Context, _ view, client *openid.Client) error {
		code, err := client.Begin(ctx)
		if err != nil {
			return err
		}
		response.Link = cmp.Or(code.VerificationURIComplete, code.VerificationURI)
		response.UserCode = code.UserCode
		response.DeviceCode = code.DeviceCode
		response.IntervalS = float64(cmp.Or(code.Interval, pollSeconds))
		return nil
	})
}

func (s *service) FinishSignIn(ctx context.Context, q *pb.FinishSignInRequest) (*pb.FinishSignInResponse, error) {
	if q.GetDeviceCode() == "" {
		return nil, invalid("device_code: is empty")
	}
	response := new(pb.FinishSignInResponse)
	return response, s.withProvider(ctx, func(asking context.Context, v view, client *openid.Client) error {
		grant, err := client.Poll(asking, q.GetDeviceCode())
		response.SlowDown = errors.Is(err, openid.ErrSlowDown)
		switch {
		case response.GetSlowDown():
			s.Log.WarnContext(ctx, "a sign-in's poll was put off", "error", err)
			return nil
		case errors.Is(err, openid.ErrPending):
			return nil
		case err != nil:
			return connect.NewError(connect.CodeUnauthenticated, err.Error())
		}
		who, err := client.Identify(asking, grant, "", time.Unix(0, int64(v.At)))
		if err != nil { // The code is spent, so another try at this call cannot help.
			return connect.Errorf(connect.CodeUnauthenticated, "the provider's answer is refused: %.300v", err)
		}
		response.Token, response.Secret, err = s.signIn(ctx, v, who, grant.RefreshToken)
		return err
	})
}

// rightsOf returns what an account may do, or why it may do nothing.
func rightsOf(provider *signin.Provider, who openid.Identity) (role string, projects []string, barred string) {
	role, projects = provider.Rights(who.Groups)
	switch {
	case who.Unusable != "":
		return "", nil, who.Unusable
	case role == "":
		return "", nil, fmt.Sprintf("%.128q is in no group that this site admits; the provider's claim %q lists %d groups", who.Name, provider.GroupsClaim, len(who.Groups))
	}
	return role, projects, ""
}

// signIn records a token for an account that the provider has vouched for.
func (s *service) signIn(ctx context.Context, v view, who openid.Identity, refreshToken string) (*pb.Token, string, error) {
	provider := v.State.Provider()
	role, projects, barred := rightsOf(provider, who)
	if barred != "" {
		return nil, "", denied("%s", barred)
	}
	if refusal := v.State.MayTakeName(who.Name, signin.Account{Issuer: provider.Issuer, Subject: who.Subject}); refusal != nil {
		return nil, "", answer(refusal) // The applier checks this too, but not until format 6, and only after room has been made.
	}
	if err := s.checkNamesake(ctx, who.Name); err != nil {
		return nil, "", err
	}
	claims := auth.NewRecordedClaims(auth.Role(role), who.Name)
	claims.SignedIn = true
	claims.Projects = projects
	claims.Expires = int64(v.At.Add(provider.TTL)) / int64(time.Second)

	keys := s.keys.Load()
	record := recordOf(claims)
	record.By = stranger.Name
	record.Key, record.Signer = uint32(keys.Generation()), keys.Fingerprint().String()
	record.Session = &signin.Session{
		Issuer: provider.Issuer, ClientID: provider.ClientID, Subject: who.Subject,
		Refresh: sealRefresh(keys, record.ID, refreshToken), Left: provider.MaxAge - provider.TTL,
		Groups: provider.Admitted(who.Groups),
	}
	command := state.Command{By: stranger.Name, IssueToken: &record, Described: v.State.ProviderDigest()}
	if refusal := command.Check(); refusal != nil {
		return nil, "", denied("the provider's account cannot be used: %v", refusal)
	}
	if err := s.makeRoomForSignIn(ctx, v.State, who.Name); err != nil {
		return nil, "", err
	}
	if _, err := outcome(s.commit(ctx, command)); err != nil {
		return nil, "", err
	}
	return tokenOf(record), keys.Sign(claims), nil
}

// makeRoomForSignIn ends a person's oldest sign-in, if they have as many as they may.
func (s *service) makeRoomForSignIn(ctx context.Context, replicated *state.State, name string) error {
	var own []state.Token
	for token := range replicated.Tokens("") {
		if token.Session != nil && token.Name == name {
			own = append(own, token)
		}
	}
	if len(own) < maxSignIns {
		return nil
	}
	oldest := slices.MinFunc(own, func(a, b state.Token) int { return cmp.Compare(a.Issued, b.Issued) })
	_, err := s.propose(ctx, state.Command{RevokeToken: &state.RevokeToken{ID: oldest.ID}})
	return err
}

// A refresh token is encrypted as a secret that no user can have, since no user's name is empty.
func sealRefresh(keys *keys, tokenID, refreshToken string) []byte {
	if refreshToken == "" {
		return nil
	}
	return keys.SealSecret("", tokenID, refreshToken)
}

func (s *service) SignOut(ctx context.Context, _ *pb.SignOutRequest) (*pb.SignOutResponse, error) {
	who := callerOf(ctx)
	if !who.SignedIn {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "this token did not come from a sign-in; an operator can revoke it")
	}
	defer s.forgetLatest()
	_, err := s.propose(ctx, state.Command{RevokeToken: &state.RevokeToken{ID: who.ID}})
	return &pb.SignOutResponse{}, err
}

// current returns the claims with the rights that the token has now. Those of a sign-in change
// at each renewal, while its secret stays the same, so they are taken from its record.
func current(claims auth.Claims, replicated *state.State) auth.Claims {
	if record := replicated.Token(claims.ID); claims.SignedIn && record.ID != "" {
		claims.Role = auth.Role(record.Role)
		claims.Projects = record.Projects
		claims.Expires = int64(record.Expires) / int64(time.Second)
	}
	return claims
}

// signInStanding is the part of [standing] that is for a sign-in's token.
func signInStanding(claims auth.Claims, replicated *state.State) error {
	now := current(claims, replicated)
	left := func(project string) bool { return !slices.Contains(now.Projects, project) }
	switch {
	case signInOver(replicated, claims.ID):
		return connect.NewError(connect.CodeUnauthenticated, signInEnded)
	case now.Role != claims.Role || slices.ContainsFunc(claims.Projects, left): // The call was admitted by an older record.
		return connect.NewError(connect.CodeUnavailable, "the token's rights have just changed")
	}
	return nil
}

// signInOver reports whether a sign-in has ended for good, or is not on record.
func signInOver(replicated *state.State, id string) bool {
	record := replicated.Token(id)
	return record.Session == nil || replicated.WhySignInEnds(record) != ""
}

// signInExpired is the refusal of a sign-in's token that has expired by this controller's record.
// While the leader may yet renew the token, the refusal is not final, so a client that waits for a job outlasts an outage.
func (s *service) signInExpired(claims auth.Claims, now snapshot) error {
	record := now.State.Token(claims.ID)
	if !record.Revoked && !now.inTouch() { // The client then tries another controller.
		return connect.Errorf(connect.CodeUnavailable, "controller %d is out of touch with the others, and cannot tell whether the sign-in has been renewed", s.ID)
	}
	if signInOver(now.State, claims.ID) || !s.renewable(record) {
		return connect.NewError(connect.CodeUnauthenticated, signInEnded)
	}
	if record.Role == "" {
		return connect.NewError(connect.CodeUnavailable, "the rights of the token's groups have been changed, and the provider has not renewed it since; it may work again once the provider does")
	}
	return connect.NewError(connect.CodeUnavailable, "the token has expired, since the provider has not renewed it; it works again once the provider does, or run `splay login`")
}
