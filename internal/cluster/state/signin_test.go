package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
	"splay/internal/cluster/signin"
)

func TestARenewalIsBoundedAndALateOneUndoesNothing(t *testing.T) {
	at := func(minutes site.Time) site.Time { return minutes * site.Time(time.Minute) }
	s := new(State)
	s.tokens = new(btree.Map[string, Token])
	s.issueToken(&Command{By: signin.Actor, IssueToken: &Token{ID: "t", Role: "operator", Expires: at(60), Session: &signin.Session{Subject: "ada", Left: 30 * time.Minute}}})
	first := s.Token("t")
	renew := func(minutes site.Time, after uint64, role string) bool {
		return (&RenewSignIn{ID: "t", After: after, TTL: time.Hour, Role: role}).apply(s, at(minutes)).Refusal == nil
	}
	if !renew(15, 0, "user") || s.Token("t").Expires != at(75) || first.Session.Renewals != 0 {
		t.Errorf("after a renewal the token is %+v, and an earlier copy's session %+v", s.Token("t"), first.Session)
	}
	if renew(16, 0, "operator") || s.Token("t").Role != "user" {
		t.Error("a late renewal gave back a role")
	}
	if !renew(70, 1, "user") || s.Token("t").Expires != at(90) {
		t.Errorf("a sign-in of 90 minutes lasts until %v", s.Token("t").Expires)
	}
	s.revokeToken(at(71), "admin", "t")
	if renew(72, 2, "user") || !s.Revoked("t") {
		t.Error("a renewal was taken after a revocation")
	}
}

type provider = signin.Provider

const issuer = "https://login.example"

// signInRig is a site with a provider, which admits the groups sre, llm and vision.
type signInRig struct{ *rig }

func newSignInRig(t *testing.T, v Version) signInRig {
	r := signInRig{newRig(t, 1)}
	r.SetVersion(v)
	r.ok(Command{SetProvider: &SetProvider{&provider{
		Issuer: issuer, ClientID: "splay", NameClaim: "email", GroupsClaim: "groups", TTL: time.Hour, MaxAge: 24 * time.Hour,
		Groups: []signin.Group{{Name: "sre", Role: "operator"}, {Name: "llm", Role: "user", Projects: []string{"llm"}}, {Name: "vision", Role: "user", Projects: []string{"vision"}}},
	}}})
	return r
}

// describe changes the provider's description.
func (r signInRig) describe(edit func(*provider)) {
	r.Helper()
	next := *r.Provider()
	next.Groups = slices.Clone(next.Groups)
	edit(&next)
	r.ok(Command{SetProvider: &SetProvider{&next}})
}

func without(name string) func(*provider) {
	return func(p *provider) {
		p.Groups = slices.DeleteFunc(p.Groups, func(g signin.Group) bool { return g.Name == name })
	}
}

// signIn returns the command that a controller would propose now.
func (r signInRig) signIn(id, name, subject string, groups ...string) Command {
	p := r.Provider()
	token := Token{ID: id, Name: name, Expires: r.now.Add(p.TTL)}
	token.Role, token.Projects = p.Rights(groups)
	token.Session = &signin.Session{Issuer: p.Issuer, ClientID: p.ClientID, Subject: subject, Left: p.MaxAge - p.TTL, Groups: p.Admitted(groups)}
	return *(&Command{By: signin.Actor, IssueToken: &token, Described: r.ProviderDigest()}).For(r.Version())
}

// renewal returns the command that the leader would propose, if the provider listed these groups now.
func (r signInRig) renewal(id string, groups ...string) Command {
	p := r.Provider()
	renewal := RenewSignIn{ID: id, After: r.Token(id).Session.Renewals, Refresh: fmt.Append(nil, r.now), TTL: p.TTL, Groups: p.Admitted(groups)}
	renewal.Role, renewal.Projects = p.Rights(groups)
	return *(&Command{By: signin.Actor, RenewSignIn: &renewal, Described: r.ProviderDigest()}).For(r.Version())
}

// rights says what a token may do now.
func (r signInRig) rights(id string) string {
	switch token := r.Token(id); {
	case token.Revoked:
		return "revoked"
	case token.Expires <= r.now:
		return "expired"
	default:
		return fmt.Sprint(token.Role, token.Projects)
	}
}

func (r signInRig) has(id, want string) {
	r.Helper()
	if got := r.rights(id); got != want {
		r.Errorf("sign-in %s is %s, want %s", id, got, want)
	}
}

func TestAChangeOfTheProviderTakesEffectWithItsCommand(t *testing.T) {
	r := newSignInRig(t, Newest)
	r.ok(r.signIn("ada", "ada", "1", "sre", "llm"))
	r.ok(r.signIn("bob", "bob", "2", "vision"))
	r.tells(func() { r.describe(without("sre")) }, "the provider's groups changed the rights of token ada for ada: role from operator to user",
		"splay changed the sign-in provider: sre role from operator to none")
	r.has("ada", "user[llm]")
	r.has("bob", "user[vision]")

	// The provider may yet say that he is in a group which the site admits.
	r.describe(without("vision"))
	r.has("bob", "expired")
	r.ok(r.renewal("bob", "vision", "llm"))
	r.has("bob", "user[llm]")

	r.describe(func(p *provider) { p.GroupsClaim = "roles" })
	r.has("ada", "expired")
	described := r.Provider()
	r.ok(Command{SetProvider: &SetProvider{}})
	r.ok(Command{SetProvider: &SetProvider{described}})
	r.has("ada", "revoked")
	r.has("bob", "revoked")
}

func TestAGroupIsTakenFromSignInsWhoseGroupsFormat5DidNotStore(t *testing.T) {
	r := newSignInRig(t, V5)
	r.ok(r.signIn("ada", "ada", "1", "sre", "llm"))
	r.ok(r.signIn("bob", "bob", "2", "vision"))
	r.describe(without("llm"))
	r.has("ada", "operator[llm]") // as 0.6.0 applies it
	r.ok(Command{Upgrade: V6})
	r.has("ada", "operator[llm]")
	r.describe(without("sre"))
	r.has("ada", "expired")
	r.has("bob", "user[vision]")
}

func TestAShorterLifeShortensTheSignInsThatThereAre(t *testing.T) {
	r := newSignInRig(t, Newest)
	r.ok(r.signIn("old", "ada", "1", "sre"))
	r.now = r.now.Add(10 * time.Minute)
	r.ok(r.signIn("new", "ada", "1", "sre"))
	r.describe(func(p *provider) { p.TTL = 4 * time.Minute })
	if left := r.Token("old").Expires.Sub(r.now); left != 3*time.Minute || !r.Provider().Due(left) {
		t.Errorf("a token that is overdue has %v left", left)
	}
	r.describe(func(p *provider) { p.MaxAge = 5 * time.Minute })
	r.has("old", "revoked")
	r.now = r.now.Add(3 * time.Minute)
	r.ok(r.renewal("new", "sre"))
	if token := r.Token("new"); token.Expires != token.Issued.Add(5*time.Minute) {
		t.Errorf("a sign-in of 5 minutes lasts %v", token.Expires.Sub(token.Issued))
	}
}

// Sign-ins and renewals are held up while the description changes. After every command, no token that works
// may have more than the present description gives its bearer, nor outlive the present TTL or greatest age.
func TestNoSignInHasMoreThanThePresentDescriptionGives(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newSignInRig(t, Newest)
		full := *r.Provider()
		groupsOf := map[string][]string{"ada": {"sre", "llm"}, "bob": {"llm", "vision"}, "cy": {"sre"}}
		var held []Command
		for step := range 60 {
			name := []string{"ada", "bob", "cy"}[random.IntN(3)]
			tokens := slices.Collect(r.signIns())
			switch choice := random.IntN(5); {
			case choice == 0:
				r.describe(func(p *provider) {
					p.Groups = slices.Delete(slices.Clone(full.Groups), step%3, step%3+random.IntN(2))
					p.Groups[0].Role = []string{"user", "operator"}[random.IntN(2)]
					p.TTL = time.Duration(10+random.IntN(30)) * time.Second
					p.MaxAge = time.Duration(40+random.IntN(40)) * time.Second
				})
			case choice == 1:
				held = append(held, r.signIn(fmt.Sprint("t", step), name, name, groupsOf[name]...))
			case choice == 2 && len(tokens) > 0:
				token := tokens[random.IntN(len(tokens))]
				held = append(held, r.renewal(token.ID, groupsOf[token.Name]...))
			case len(held) > 0:
				r.try(held[0])
				held = held[1:]
			}
			p := r.Provider()
			for token := range r.signIns() {
				role, projects := p.Rights(groupsOf[token.Name])
				beyond := func(project string) bool { return !slices.Contains(projects, project) }
				higher := token.Role != "" && role == "" || token.Role == "operator" && role != "operator"
				longer := token.Expires > r.now.Add(p.TTL) || token.Expires > token.Issued.Add(p.MaxAge)
				if token.Expires > r.now && (higher || longer || slices.ContainsFunc(token.Projects, beyond)) {
					t.Fatalf("seed %d, step %d: at %d there is %+v under %+v", seed, step, r.now, token, p)
				}
			}
		}
	}
}

func TestAnAnswerThatWasJudgedByAnEarlierDescriptionKeepsItsRefreshToken(t *testing.T) {
	r := newSignInRig(t, Newest)
	r.ok(r.signIn("ada", "ada", "1", "sre", "llm"))
	late := r.renewal("ada", "sre", "llm")
	r.describe(without("sre"))
	r.ok(late)
	r.has("ada", "user[llm]")
	if got := r.Token("ada").Session.Refresh; !slices.Equal(got, late.RenewSignIn.Refresh) {
		t.Errorf("the refresh token is %q", got)
	}
}

func TestNoSignInEndsTheHoldsOfARestore(t *testing.T) {
	r := newSignInRig(t, Newest)
	r.ok(r.signIn("before", "ada", "1", "sre"))
	r.SkipAhead(r.now, 1)
	ends := r.WhySignInEnds(r.Token("before"))
	r.describe(without("llm"))
	r.ok(r.signIn("after", "ada", "1", "sre"))
	r.ok(Command{IssueToken: &Token{ID: "issued", Role: "operator", Name: "bob"}})
	if ends == "" || !r.Unvetted("after") || r.Unvetted("issued") {
		t.Errorf("the tokens are %+v", slices.Collect(r.Tokens("")))
	}
}

func TestAGroupThatWasRemovedSinceTheBackupHasNoRightsAfterARestore(t *testing.T) {
	r := newSignInRig(t, Newest)
	backup := r.Encode()
	r.describe(without("llm"))
	r.State = must(Decode(backup))
	r.SkipAhead(r.now, 1)
	r.State = must(Decode(r.Encode()))
	r.Apply(new(r.signIn("after", "ada", "1", "llm")))
	if token := r.Token("after"); token.Role != "" {
		t.Errorf("its member signed in as a %s of %q", token.Role, token.Projects)
	}
	r.describe(without("llm"))
	r.ok(r.signIn("admitted", "bob", "2", "vision"))
}

func TestSignInsThatHaveEndedDoNotPileUp(t *testing.T) {
	r := newSignInRig(t, Newest)
	r.ok(Command{IssueToken: &Token{ID: "issued", Role: "user", Name: "bob", Expires: 1}})
	r.ok(Command{RevokeToken: &RevokeToken{ID: "issued"}})
	for day := range 30 {
		r.ok(r.signIn(fmt.Sprint(day), "ada", "1", "sre"))
		r.ok(Command{RevokeToken: &RevokeToken{ID: fmt.Sprint(day)}})
		r.now = r.now.Add(24 * time.Hour)
	}
	if kept := slices.Collect(r.Tokens("")); len(kept) != 3 || !r.Revoked("issued") {
		t.Errorf("the tokens are %+v", kept)
	}
}
