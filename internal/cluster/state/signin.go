package state

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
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
	// keepEndedSignIns is how long a sign-in that has ended stays on record after its expiry.
	keepEndedSignIns = 24 * time.Hour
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
	// Groups replace the session's, if the provider has vouched.
	Groups []string `cbor:"8,keyasint,omitempty" since:"6,optional"`
}

// Provider returns the site's OpenID Connect provider, or nil. The caller must not change it.
func (s *State) Provider() *signin.Provider { return s.head.Provider }

// SignInSuspended returns a refusal while the provider's description is that of a backup. A group may have lost its role since.
func (s *State) SignInSuspended() *Refusal {
	if !s.head.ProviderRestored {
		return nil
	}
	return refuse(Conflict, "the cluster was restored from a backup, so nobody can sign in until an operator runs `splay provider set` again")
}

// ProviderDigest identifies the provider's description, for [Command.Described].
func (s *State) ProviderDigest() uint64 { return digest(s.head.Provider) }

// outdated reports whether a command rests on an answer of the provider that was judged by another description than the site's.
func (s *State) outdated(c *Command) bool {
	return s.version >= V6 && c.Described != s.ProviderDigest()
}

// signIns yields the tokens of the sign-ins that have not been revoked.
func (s *State) signIns() iter.Seq[Token] {
	return func(yield func(Token) bool) {
		s.Tokens("")(func(token Token) bool { return token.Session == nil || yield(token) })
	}
}

// WhySignInEnds returns why a sign-in that has not been revoked no longer counts, whatever the provider says, or "".
func (s *State) WhySignInEnds(token Token) string {
	owner := s.User(token.Name).Owner
	switch {
	case !s.head.Provider.Made(token.Session):
		return "the site's provider has changed"
	case token.Restored: // it may have been revoked since the backup
		return "the cluster was restored from a backup"
	case owner != nil && owner.Account != token.Session.Account():
		return "its account does not hold the name"
	}
	return ""
}

func (c *SetProvider) apply(s *State, by *Command) Result {
	earlier := s.head.Provider
	s.head.Provider, s.head.ProviderRestored = c.Provider, false
	if s.version < V6 {
		return Result{}
	}
	s.reviseSignIns(by)
	for _, token := range slices.Collect(s.signIns()) {
		if !earlier.Made(token.Session) { // Format 5 left it for the leader to end.
			s.endSignIn(by, token, "the site's provider has changed")
			continue
		}
		s.conform(by, token, earlier)
	}
	return Result{}
}

// reviseSignIns ends the sign-ins that no longer count.
func (s *State) reviseSignIns(by *Command) {
	for _, token := range slices.Collect(s.signIns()) {
		if why := s.WhySignInEnds(token); why != "" {
			s.endSignIn(by, token, why)
		}
	}
}

func (s *State) endSignIn(by *Command, token Token, why string) {
	s.changeSignIn(by, &RenewSignIn{ID: token.ID, Ended: why}, func() { s.revokeToken(by.At, token.By, token.ID) })
}

// changeSignIn makes a change that follows from a command, and records it as the event of a like renewal.
func (s *State) changeSignIn(by *Command, like *RenewSignIn, change func()) {
	e, read := like.settings(s)
	before := read()
	change()
	if s.head.Recording.On && e.Compare(before, read()) {
		s.record(by, e)
	}
}

// conform brings a sign-in into line with the provider's new description, without asking the provider.
//
// If its rights cannot be worked out, or there are none, it is suspended: it has no role and has expired. The
// provider's next answer then restores or ends it, since the person may be in a group that has only now been admitted.
func (s *State) conform(by *Command, token Token, earlier *signin.Provider) {
	p, at := s.head.Provider, by.At
	session := *token.Session // earlier copies of the state share the old one
	token.Session = &session
	end := token.Expires.Add(session.Left)
	if p.MaxAge < earlier.MaxAge {
		end = min(end, min(token.Issued, at).Add(p.MaxAge))
		if end <= at {
			s.endSignIn(by, token, "it has lasted as long as it can")
			return
		}
	}
	if p.TTL < earlier.TTL { // One that is overdue by the new TTL becomes due, and so has time to be renewed.
		token.Expires = min(token.Expires, max(token.Expires.Add(p.TTL-earlier.TTL), at.Add(p.Grace())))
	}

	otherClaims := p.NameClaim != earlier.NameClaim || p.GroupsClaim != earlier.GroupsClaim
	if otherClaims {
		session.Groups = nil
	}
	if otherClaims || len(session.Groups) > 0 || !p.Keeps(earlier, token.Role, token.Projects) {
		token.Role, token.Projects = p.Rights(session.Groups)
	}
	if token.Role == "" || checkTokenProjects(token.Projects) != nil {
		token.Role = ""
		token.Projects = nil
		token.Expires = min(token.Expires, at)
	}
	token.Expires = min(token.Expires, end)
	session.Left = end.Sub(token.Expires)
	s.changeSignIn(by, &RenewSignIn{ID: token.ID}, func() { s.tokens.Set(token.ID, token) })
}

// admitToken is the part of issuing a token that format 6 brought.
func (s *State) admitToken(c *Command) *Refusal {
	token := *c.IssueToken
	if token.Session == nil {
		return s.takeName(token)
	}
	if refusal := s.SignInSuspended(); refusal != nil {
		return refusal
	}
	if s.outdated(c) {
		return refuse(Conflict, "the site's provider has just been changed; sign in again")
	}
	if refusal := s.takeName(token); refusal != nil {
		return refusal
	}
	for _, old := range s.tokens.Values() {
		ended := old.Revoked && old.By == signin.Actor && old.Expires != 0 && old.Expires.Add(keepEndedSignIns) < c.At
		if ended && s.User(old.Name).Owner != nil { // or else it is evidence for ownerOf
			s.tokens.Delete(old.ID)
		}
	}
	return nil
}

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

// applyFrom keeps only the refresh token of an answer that was judged by an earlier description. The leader then asks again.
func (c *RenewSignIn) applyFrom(s *State, by *Command) Result {
	judged := c.TTL > 0
	if judged && s.outdated(by) {
		c = &RenewSignIn{ID: c.ID, After: c.After, Refresh: c.Refresh}
	}
	return c.apply(s, by.At)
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
		session.Groups = c.Groups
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
