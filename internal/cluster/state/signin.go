package state

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/cluster/signin"
)

const (
	// maxProviderText bounds each text of a provider's description but its CA.
	maxProviderText = 1 << 10
	maxProviderCA   = 64 << 10
	// maxRefreshBytes bounds a provider's refresh token, as it is stored.
	maxRefreshBytes = 8 << 10
)

// SetProvider replaces the site's OpenID Connect provider, or ends sign-in if that is nil.
type SetProvider struct {
	Provider *signin.Provider `cbor:"1,keyasint,omitempty"`
}

// RenewSignIn records what the provider has said of a sign-in.
type RenewSignIn struct {
	ID string `cbor:"1,keyasint"`
	// After is the session's count of renewals when the provider was asked. The command is refused if that has changed.
	After uint64 `cbor:"2,keyasint,omitempty"`
	// Refresh replaces the session's refresh token, unless it is empty.
	Refresh []byte `cbor:"3,keyasint,omitempty"`
	// TTL is how long the token lasts from now, with Role and Projects as its rights. It is 0 if the provider has not vouched.
	TTL      time.Duration `cbor:"4,keyasint,omitempty"`
	Role     string        `cbor:"5,keyasint,omitempty"`
	Projects []string      `cbor:"6,keyasint,omitempty"`
	// Ended revokes the token, and says why.
	Ended string `cbor:"7,keyasint,omitempty"`
}

// Provider returns the site's OpenID Connect provider, or nil. The caller must not change it.
func (s *State) Provider() *signin.Provider { return s.head.Provider }

func (c *SetProvider) check() *Refusal {
	p := c.Provider
	if p == nil {
		return nil
	}
	if err := p.Check(); err != nil {
		return refuse(Invalid, "%v", err)
	}
	if len(p.CA) > maxProviderCA {
		return refuse(Invalid, "ca: has %d bytes; the limit is %d", len(p.CA), maxProviderCA)
	}
	refusal := first(checkText("issuer", p.Issuer, maxProviderText), checkText("client_id", p.ClientID, maxProviderText),
		checkText("scopes", strings.Join(p.Scopes, " "), maxProviderText), checkName("name_claim", p.NameClaim), checkName("groups_claim", p.GroupsClaim))
	for _, group := range p.Groups {
		refusal = first(refusal, checkText("groups", group.Name, maxProviderText), checkTokenProjects(group.Projects))
	}
	return refusal
}

func checkSession(session *signin.Session) *Refusal {
	if session == nil {
		return nil
	}
	return first(checkText("subject", session.Subject, maxProviderText), checkRefresh(session.Refresh))
}

func checkRefresh(sealed []byte) *Refusal {
	if len(sealed) > maxRefreshBytes {
		return refuse(Invalid, "the provider's refresh token has %d bytes; the limit is %d", len(sealed), maxRefreshBytes)
	}
	return nil
}

func (c *RenewSignIn) check() *Refusal {
	return first(checkName("id", c.ID), checkRefresh(c.Refresh), checkTokenProjects(c.Projects), checkText("reason", c.Ended, maxProviderText))
}

func (c *RenewSignIn) apply(s *State, at site.Time) Result {
	token := s.Token(c.ID)
	if token.Session == nil || token.Session.Renewals != c.After {
		return refused(Conflict, "sign-in %s has ended, or has been renewed since", c.ID)
	}
	if c.Ended != "" {
		return s.revokeToken(at, token.By, c.ID)
	}
	session := *token.Session // earlier copies of the state share the old one
	session.Renewals++
	if len(c.Refresh) > 0 {
		session.Refresh = c.Refresh
	}
	if c.TTL > 0 {
		extension := min(at.Add(c.TTL).Sub(token.Expires), session.Left) // negative if the operator has shortened the TTL
		token.Expires = token.Expires.Add(extension)
		session.Left -= extension
		token.Role = c.Role
		token.Projects = c.Projects
	}
	token.Session = &session
	s.tokens.Set(token.ID, token)
	return Result{}
}

// settings leaves the expiry out, so that only a renewal which changes a bearer's rights is an event.
func (c *RenewSignIn) settings(s *State) (events.Event, func() events.Settings) {
	e := events.Event{Kind: events.TokenRightsChanged, Subject: c.ID, User: s.Token(c.ID).Name, Reason: c.Ended}
	if c.Ended != "" {
		e.Kind = events.TokenRevoked
	}
	return e, func() (all events.Settings) {
		token := s.Token(c.ID)
		all.Add("", "role", token.Role)
		all.Add("", "projects", strings.Join(token.Projects, ","))
		all.Add("", "revoked", token.Revoked)
		return all
	}
}

func providerSettings(p *signin.Provider) (all events.Settings) {
	p = cmp.Or(p, new(signin.Provider))
	all.Add("", "issuer", p.Issuer)
	all.Add("", "client_id", p.ClientID)
	if p.CA != "" {
		all.Add("", "ca", fmt.Sprintf("%.8x", sha256.Sum256([]byte(p.CA))))
	}
	all.Add("", "scopes", strings.Join(p.Scopes, " "))
	all.Add("", "name_claim", p.NameClaim)
	all.Add("", "groups_claim", p.GroupsClaim)
	all.Add("", "ttl_s", p.TTL)
	all.Add("", "max_age_s", p.MaxAge)
	for _, group := range p.Groups {
		all.Add(group.Name, "role", group.Role)
		all.Add(group.Name, "projects", strings.Join(group.Projects, ","))
	}
	return all
}
