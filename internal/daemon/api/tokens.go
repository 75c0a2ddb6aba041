package api

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/version"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

// enrolTTL is the default life of an enrol token. It is copied to many machines and
// left there, and a node that it enrols is given other people's jobs.
const enrolTTL = 24 * time.Hour

func (s *service) CreateToken(ctx context.Context, q *pb.CreateTokenRequest) (*pb.CreateTokenResponse, error) {
	if err := s.vet(ctx); err != nil {
		return nil, err
	}
	claims := auth.NewRecordedClaims(auth.Role(q.GetRole()), q.GetName())
	switch {
	case claims.Role == auth.Node || !slices.Contains(everyone, claims.Role):
		return nil, invalid("role: %.40q is not viewer, user, operator, scheduler, facility or enrol", q.GetRole())
	case claims.Name == "":
		return nil, invalid("name: is empty")
	}
	claims.Projects = slices.Compact(slices.Sorted(slices.Values(q.GetProjects())))
	if err := (number{"ttl_s", &q.TtlS, 1, 100 * year}).check(); err != nil {
		return nil, err
	}
	ttl := pb.Duration(q.GetTtlS())
	switch {
	case ttl > 0 && q.GetNeverExpires():
		return nil, invalid("ttl_s and never_expires: only one may be set")
	case ttl == 0 && claims.Role == auth.Enroller && !q.GetNeverExpires():
		ttl = enrolTTL
	}
	if ttl > 0 {
		v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
		if err != nil {
			return nil, err
		}
		claims.Expires = int64(v.At.Add(ttl+time.Second-1)) / int64(time.Second)
	}
	if err := s.checkNamesake(ctx, claims.Name); err != nil {
		return nil, err
	}
	keys := s.keys.Load()
	record, err := s.issue(ctx, claims, keys.Cluster)
	if err != nil {
		return nil, err
	}
	claims.ID, claims.Expires = record.ID, int64(record.Expires)/int64(time.Second)
	return &pb.CreateTokenResponse{Token: tokenOf(record), Secret: keys.Sign(claims)}, nil
}

// issue records a token. Its id comes from the call's ticket, so every copy of the call gives the same token.
func (s *service) issue(ctx context.Context, claims auth.Claims, key *auth.Cluster) (state.Token, error) {
	record := recordOf(claims)
	record.By, record.Key, record.Signer = callerOf(ctx).Name, uint32(key.Generation()), key.Fingerprint().String()
	ticket, err := s.ticket(ctx)
	if err != nil {
		return record, err
	}
	if ticket.Number != 0 {
		sum := sha256.Sum256(fmt.Append(nil, ticket.Era, ticket.Number))
		record.ID = strings.ToLower(base32.StdEncoding.EncodeToString(sum[:]))[:len(claims.ID)]
	}
	result, err := s.propose(ctx, state.Command{IssueToken: new(record)})
	if result.Refusal == nil || result.Refusal.Code != state.Conflict {
		return record, err
	}
	known, lookErr := look(ctx, s, func(_ mono.Time, c *controller.Controller) state.Token { return c.State().Token(record.ID) })
	if lookErr != nil || known.Role == record.Role && known.Name == record.Name && known.By == record.By {
		return known, lookErr
	}
	return record, err
}

func (s *service) ListTokens(ctx context.Context, q *pb.ListTokensRequest) (*pb.ListTokensResponse, error) {
	v, err := s.read(ctx, q.GetConsistency())
	if err != nil {
		return nil, err
	}
	keys := s.keys.Load()
	tokens, next := page(q, v.State.Tokens(q.GetPageToken()), func(t state.Token) string { return t.ID })
	// The founder's token is older than the state, which hears of it only if it is revoked.
	tokens = slices.DeleteFunc(tokens, func(t state.Token) bool { return t.ID == auth.Founder.ID })
	if q.GetPageToken() == "" {
		founder := recordOf(auth.Founder)
		founder.Revoked, founder.Key = v.State.Revoked(founder.ID), uint32(keys.Generation()) // each key signs it anew
		tokens = slices.Insert(tokens, 0, founder)
	}
	rows := each(tokens, func(t state.Token) *pb.Token {
		row := tokenOf(t)
		row.Expired = t.Expires != 0 && t.Expires <= v.At
		row.KeyDropped = keys.dropped(t)
		return row
	})
	return &pb.ListTokensResponse{Freshness: v.freshness, Tokens: rows, NextPageToken: next}, nil
}

func (s *service) RevokeToken(ctx context.Context, q *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return nil, err
	}
	// A mistyped id must not pass for a revocation. It is not quoted, in case it is a secret.
	if !v.State.HasToken(q.GetId()) && q.GetId() != auth.Founder.ID && !auth.IsDirectID(q.GetId()) {
		return nil, v.missing("token with that id")
	}
	defer s.forgetLatest()
	revoke := state.Command{RevokeToken: &state.RevokeToken{ID: q.GetId()}}
	if _, err := s.propose(ctx, revoke); err != nil {
		return nil, err
	}
	// A disk records that an entry is committed only with the next one, and TrustDisk judges tokens
	// by what restarted disks record. So the revocation is not whole until it has been repeated.
	if _, err := s.commit(ctx, revoke); err != nil {
		return nil, connect.NewError(connect.CodeUnknown, "the token is revoked, but controllers that restart without a majority may not know it; revoke it again").WithCause(err)
	}
	return &pb.RevokeTokenResponse{}, nil
}

func (s *service) WhoAmI(ctx context.Context, _ *pb.WhoAmIRequest) (*pb.WhoAmIResponse, error) {
	who := callerOf(ctx)
	record := recordOf(who.Claims)
	if who.SignedIn {
		now, err := s.latest(ctx)
		if err != nil {
			return nil, err
		}
		record.By = stranger.Name
		record.Session = now.State.Token(who.ID).Session
	}
	return &pb.WhoAmIResponse{Token: tokenOf(record), Version: version.String()}, nil
}

func recordOf(c auth.Claims) state.Token {
	return state.Token{ID: c.ID, Role: string(c.Role), Name: c.Name, Projects: c.Projects, Expires: site.Time(c.Expires * int64(time.Second))}
}

func tokenOf(t state.Token) *pb.Token {
	return &pb.Token{
		Id: t.ID, Role: t.Role, Name: t.Name, Projects: t.Projects, Expires: date(t.Expires), IssuedBy: t.By, Revoked: t.Revoked,
		Renewed: t.Session != nil && len(t.Session.Refresh) > 0,
	}
}
