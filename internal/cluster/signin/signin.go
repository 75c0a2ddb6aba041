// Package signin says how the accounts of a site's OpenID Connect provider map to splay's roles and projects,
// and what is stored of a sign-in. Package openid talks to the provider.
//
// A sign-in is an ordinary token with a short life, which the leader extends for as long as the provider
// vouches for its bearer. The invariant: a sign-in's token has no more rights than the site's present description
// gives to the groups in the provider's latest answer, and expires no later than [Provider.TTL] after that
// answer, or after the TTL was last shortened. No call waits for the provider, so while it is down the tokens only run out.
package signin

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Limits on a [Provider].
const (
	MinTTL    = 4 * time.Second
	MaxTTL    = 24 * time.Hour
	MaxGroups = 2000
)

// Actor is who issues, renews and ends sign-ins, in the records of tokens and in events.
const Actor = "sign-in"

// Account identifies a person. OpenID Connect Core, section 5.7, allows no other claims for that.
type Account struct {
	Issuer  string `cbor:"1,keyasint"`
	Subject string `cbor:"2,keyasint"`
}

// Provider describes a site's OpenID Connect provider. The zero Provider is none.
type Provider struct {
	Issuer string `cbor:"1,keyasint,omitempty"`
	// ClientID names splay to the provider, as a public client that may use the device flow.
	ClientID string `cbor:"2,keyasint,omitempty"`
	// CA is the PEM of the authorities that vouch for the provider. If it is empty, the system's do.
	CA string `cbor:"3,keyasint,omitempty"`
	// Scopes are asked for beside "openid".
	Scopes []string `cbor:"4,keyasint,omitempty"`
	// NameClaim is the claim that gives a user's name in splay, and GroupsClaim the one that lists the user's groups.
	NameClaim   string  `cbor:"5,keyasint,omitempty"`
	GroupsClaim string  `cbor:"6,keyasint,omitempty"`
	Groups      []Group `cbor:"7,keyasint,omitempty"`
	// TTL is how long a token lasts after the provider has last vouched for its bearer.
	TTL time.Duration `cbor:"8,keyasint,omitempty"`
	// MaxAge is how long a sign-in can last in all. It bounds the use of a stolen token.
	MaxAge time.Duration `cbor:"9,keyasint,omitempty"`
}

// Group is what the members of one of the provider's groups may do.
type Group struct {
	Name     string   `cbor:"1,keyasint"`
	Role     string   `cbor:"2,keyasint"`
	Projects []string `cbor:"3,keyasint,omitempty"`
}

// Session is what a token's record holds of the sign-in that it came from.
type Session struct {
	// Issuer and ClientID are those of the provider at the time, and Subject is its lasting name for the account.
	Issuer   string `cbor:"1,keyasint"`
	ClientID string `cbor:"2,keyasint"`
	Subject  string `cbor:"3,keyasint"`
	// Refresh is the provider's refresh token, encrypted. It is empty if the provider gave none.
	Refresh []byte `cbor:"4,keyasint,omitempty"`
	// Renewals counts the changes of the session, so that a late copy of one undoes nothing.
	Renewals uint64 `cbor:"5,keyasint,omitempty"`
	// Left is how far the token's expiry may still be extended. It is a span and not a date,
	// so a step of the site's clock needs to move only the expiry.
	Left time.Duration `cbor:"6,keyasint,omitempty"`
	// Groups are those of the provider's latest answer that the site admitted at the time. They are
	// empty if they are not known, as when that answer was stored in format 5.
	Groups []string `cbor:"7,keyasint,omitempty" since:"6,optional"`
}

// Account returns whose session it is.
func (s *Session) Account() Account { return Account{s.Issuer, s.Subject} }

// roles are those that a group can give. Each may do all that those before it may.
var roles = []string{"viewer", "user", "operator"}

// admitted returns the descriptions of those of the groups that the site admits.
func (p *Provider) admitted(groups []string) []Group {
	member := make(map[string]bool, len(groups))
	for _, name := range groups {
		member[name] = true
	}
	return slices.DeleteFunc(slices.Clone(p.Groups), func(group Group) bool { return !member[group.Name] })
}

// Admitted returns those of the groups that the site admits.
func (p *Provider) Admitted(groups []string) (names []string) {
	for _, group := range p.admitted(groups) {
		names = append(names, group.Name)
	}
	return names
}

// Rights returns the highest role that any of the groups gives, and all of their projects in order.
// The role is empty if none of the groups is known.
func (p *Provider) Rights(groups []string) (role string, projects []string) {
	for _, group := range p.admitted(groups) {
		if slices.Index(roles, group.Role) > slices.Index(roles, role) {
			role = group.Role
		}
		projects = append(projects, group.Projects...)
	}
	slices.Sort(projects)
	return role, slices.Compact(projects)
}

// Made reports whether a session was made with this provider, which may be nil.
func (p *Provider) Made(s *Session) bool {
	return p != nil && s.Issuer == p.Issuer && s.ClientID == p.ClientID
}

// Keeps reports whether every group of an earlier description that may have given somebody a role and projects is unchanged.
func (p *Provider) Keeps(earlier *Provider, role string, projects []string) bool {
	beyond := func(project string) bool { return !slices.Contains(projects, project) }
	for _, was := range earlier.Groups {
		if slices.Index(roles, was.Role) > slices.Index(roles, role) || slices.ContainsFunc(was.Projects, beyond) {
			continue
		}
		same := func(g Group) bool {
			return g.Name == was.Name && g.Role == was.Role && slices.Equal(g.Projects, was.Projects)
		}
		if !slices.ContainsFunc(p.Groups, same) {
			return false
		}
	}
	return true
}

// Due reports whether a token with so much time left should be renewed. That is after a quarter of its life,
// so an outage of the provider that is shorter than the other three quarters goes unnoticed.
// A token that has more than a whole life left is from before the TTL was shortened in format 5.
func (p *Provider) Due(left time.Duration) bool { return left <= p.Grace() || left > p.TTL }

// Grace returns how long a token lasts once it is due.
func (p *Provider) Grace() time.Duration { return p.TTL - p.TTL/4 }

// Check returns what is wrong with the description. It names each field as the operator's file does.
func (p *Provider) Check() error {
	switch {
	case p.Issuer == "":
		return errors.New("issuer: is empty")
	case p.ClientID == "":
		return errors.New("client_id: is empty")
	case p.TTL < MinTTL || p.TTL > MaxTTL:
		return fmt.Errorf("ttl: must be from %v to %v", MinTTL, MaxTTL)
	case p.MaxAge < p.TTL:
		return errors.New("max_age: is shorter than ttl")
	case len(p.Groups) == 0:
		return errors.New("groups: is empty, so nobody could sign in")
	case len(p.Groups) > MaxGroups:
		return fmt.Errorf("groups: has %d; the limit is %d", len(p.Groups), MaxGroups)
	}
	for _, group := range p.Groups {
		if !slices.Contains(roles, group.Role) {
			return fmt.Errorf("groups: the role of %.64q is %.40q, and not viewer, user or operator", group.Name, group.Role)
		}
	}
	return nil
}
