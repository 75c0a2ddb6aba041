package state

import (
	"cmp"
	"slices"

	"splay/internal/cluster/events"
	"splay/internal/cluster/signin"
)

// A user's name owns jobs and secrets, and a provider may give one name to several accounts, at once or in turn.
// So from format 6 on, the invariant of this file is that
//
//	A name belongs to the first account or issued token that took it, until an operator frees it.
//
// Only that account can sign in under the name. An operator can still issue a token for any name.

// NameOwner is who may sign in under a name. With no field set, the name is kept for the tokens that operators issue.
type NameOwner struct {
	Account signin.Account `cbor:"1,keyasint,omitzero"`
	// Freed says that the name goes to the next account or issued token that takes it.
	Freed bool `cbor:"2,keyasint,omitempty"`
}

// FreeNames frees one name, or every name that the accounts of one issuer hold, and ends their sign-ins.
// A name keeps its jobs, its secrets and its issued tokens.
type FreeNames struct {
	Name   string `cbor:"1,keyasint,omitempty"`
	Issuer string `cbor:"2,keyasint,omitempty"`
}

// reservedNames are those of the first operator's token and of recovered ones, which are not on record.
var reservedNames = []string{"admin", "recovery"}

// ownerOf returns a name's owner, or nil if nobody is known to hold it.
//
// Format 5 stored none, so the name's tokens stand in for it: the oldest sign-in that still has its account, or else
// any issued token. The account of a sign-in that has ended is forgotten. Its name is anybody's, unless the name has secrets.
func (s *State) ownerOf(name string) *NameOwner {
	if owner := s.User(name).Owner; owner != nil {
		return owner
	}
	var own []Token
	for token := range s.Tokens("") {
		if token.Name == name {
			own = append(own, token)
		}
	}
	slices.SortStableFunc(own, byAge)
	if i := slices.IndexFunc(own, func(t Token) bool { return t.Session != nil }); i >= 0 {
		return &NameOwner{Account: own[i].Session.Account()}
	}
	issued := slices.ContainsFunc(own, func(t Token) bool { return t.By != signin.Actor })
	if issued || slices.Contains(reservedNames, name) || len(s.User(name).Secrets) > 0 {
		return new(NameOwner)
	}
	return nil
}

func byAge(a, b Token) int { return cmp.Compare(a.Issued, b.Issued) }

// MayTakeName refuses an account a name that somebody else holds.
func (s *State) MayTakeName(name string, account signin.Account) *Refusal {
	owner := s.ownerOf(name)
	if owner == nil || owner.Freed || owner.Account == account {
		return nil
	}
	by := "another account"
	if owner.Account == (signin.Account{}) {
		by = "a token that an operator issued, or to somebody who has secrets under it"
	}
	return refuse(Forbidden, "the name %.128q belongs to %s; if it should be yours, ask an operator to run `splay provider free` for it", name, by)
}

// takeName makes a new token's bearer the owner of its name, if that has none.
func (s *State) takeName(token Token) *Refusal {
	if token.Session == nil {
		if owner := s.User(token.Name).Owner; owner != nil && owner.Freed {
			s.setOwner(token.Name, NameOwner{})
		}
		return nil
	}
	account := token.Session.Account()
	if refusal := first(s.MayTakeName(token.Name, account), s.roomForUser(token.Name)); refusal != nil {
		return refusal
	}
	s.setOwner(token.Name, NameOwner{Account: account})
	return nil
}

func (s *State) roomForUser(name string) *Refusal {
	if _, known := s.users.Get(name); !known && s.users.Len() >= MaxUsers {
		return refuse(Full, "the site already has %d users", MaxUsers)
	}
	return nil
}

func (s *State) setOwner(name string, owner NameOwner) {
	user := s.User(name)
	user.Owner = &owner
	s.users.Set(name, user)
}

// bindNames gives each name that has sign-ins of format 5 to the account of the oldest.
func (s *State) bindNames() {
	for _, token := range slices.SortedStableFunc(s.signIns(), byAge) {
		if s.User(token.Name).Owner == nil {
			s.setOwner(token.Name, NameOwner{Account: token.Session.Account()})
		}
	}
}

func (c *FreeNames) check() *Refusal {
	if (c.Name == "") == (c.Issuer == "") {
		return refuse(Invalid, "name and issuer: exactly one must be set")
	}
	return first(checkText("name", c.Name, MaxNameBytes), checkText("issuer", c.Issuer, maxProviderText))
}

func (c *FreeNames) reach() reach {
	return reach{own: []string{"owner " + userKey(c.Name, c.Issuer)}}
}

// held returns those of the command's names that somebody holds.
func (c *FreeNames) held(s *State) (names []string) {
	if c.Name != "" {
		if owner := s.ownerOf(c.Name); owner != nil && !owner.Freed {
			return []string{c.Name}
		}
		return nil
	}
	for user := range s.Users("") {
		if user.Owner != nil && user.Owner.Account.Issuer == c.Issuer {
			names = append(names, user.Name)
		}
	}
	return names
}

func (c *FreeNames) apply(s *State, by *Command) Result {
	names := c.held(s)
	switch {
	case len(names) == 0 && c.Name != "":
		return refused(NotFound, "nobody holds the name %q", c.Name)
	case len(names) == 0:
		return refused(NotFound, "no account of %q holds a name", c.Issuer)
	}
	if refusal := s.roomForUser(names[0]); refusal != nil {
		return Result{Refusal: refusal}
	}
	for _, name := range names {
		s.setOwner(name, NameOwner{Freed: true})
	}
	s.reviseSignIns(by)
	return Result{}
}

func (c *FreeNames) settings(s *State) (events.Event, func() events.Settings) {
	return events.Event{Kind: events.NamesFreed, User: c.Name, Subject: c.Issuer}, func() (all events.Settings) {
		for _, name := range c.held(s) {
			all.Add(name, "held", true)
		}
		return all
	}
}
