package state

import (
	"testing"
)

func TestANameBelongsToWhoeverTookItFirstUntilItIsFreed(t *testing.T) {
	r := newSignInRig(t, Newest)
	r.ok(r.signIn("first", "ada", "lovelace", "sre"))
	r.refuses(r.signIn("second", "ada", "eve", "sre"), Forbidden, "another account")
	r.ok(Command{RevokeToken: &RevokeToken{ID: "first"}})
	r.State = must(Decode(r.Encode()))
	r.refuses(r.signIn("second", "ada", "eve", "sre"), Forbidden, "another account")

	// A token for her scripts does not take her name from her. The same subject at another issuer is somebody else.
	r.ok(Command{By: "admin", IssueToken: &Token{ID: "cron", Role: "user", Name: "ada"}})
	r.ok(r.signIn("third", "ada", "lovelace", "sre"))
	r.describe(func(p *provider) { p.Issuer = "https://new.example" })
	r.refuses(r.signIn("moved", "ada", "lovelace", "sre"), Forbidden, "another account")
	r.refuses(Command{FreeNames: &FreeNames{Issuer: "https://new.example"}}, NotFound, "no account")
	r.ok(Command{FreeNames: &FreeNames{Issuer: issuer}})
	r.ok(r.signIn("moved", "ada", "lovelace", "sre"))

	r.leaves(Command{By: "admin", FreeNames: &FreeNames{Name: "ada"}},
		"admin revoked token moved: revoked true (its account does not hold the name)", "admin freed names for the next sign-in: ada held from true to none")
	r.ok(r.signIn("newcomer", "ada", "byron", "llm"))
	r.refuses(r.signIn("back", "ada", "lovelace", "sre"), Forbidden, "another account")
	if !r.Revoked("moved") || r.Revoked("cron") {
		t.Errorf("the earlier owner has %+v, and the issued token is %+v", r.Token("moved"), r.Token("cron"))
	}
	r.refuses(Command{FreeNames: &FreeNames{Name: "typo"}}, NotFound, "nobody holds")
}

func TestNoSignInTakesTheNameOfAnIssuedToken(t *testing.T) {
	r := newSignInRig(t, Newest)
	issue := func(id string) { r.ok(Command{By: "admin", IssueToken: &Token{ID: id, Role: "user", Name: "bob"}}) }
	issue("old")
	r.ok(Command{RevokeToken: &RevokeToken{ID: "old"}})
	for _, name := range []string{"admin", "recovery", "bob"} {
		r.refuses(r.signIn("t", name, "eve", "sre"), Forbidden, "an operator issued")
	}
	r.ok(Command{FreeNames: &FreeNames{Name: "bob"}})
	issue("new")
	r.refuses(r.signIn("t", "bob", "eve", "sre"), Forbidden, "an operator issued")
	r.ok(Command{FreeNames: &FreeNames{Name: "bob"}})
	r.ok(r.signIn("t", "bob", "robert", "sre"))
}

func TestSignInsOfFormat5ComeThroughTheUpgradeAndBindTheirNames(t *testing.T) {
	r := newSignInRig(t, V5)
	r.ok(Command{By: "admin", IssueToken: &Token{ID: "issued", Role: "user", Name: "ada"}})
	r.ok(r.signIn("z-older", "ada", "lovelace", "sre"))
	r.ok(r.signIn("a-later", "ada", "eve", "sre"))
	r.ok(r.signIn("gone", "bob", "robert", "llm"))
	r.ok(Command{RevokeToken: &RevokeToken{ID: "gone"}})
	if r.Version() != V5 || r.User("ada").Owner != nil {
		t.Fatalf("format %d has the user %+v", r.Version(), r.User("ada"))
	}
	r.ok(Command{Upgrade: V6})
	if r.WhySignInEnds(r.Token("z-older")) != "" || r.WhySignInEnds(r.Token("a-later")) == "" {
		t.Errorf("the name went to %+v", r.User("ada").Owner)
	}
	r.ok(Command{RevokeToken: &RevokeToken{ID: "z-older"}})
	r.refuses(r.signIn("again", "ada", "eve", "sre"), Forbidden, "another account")
	r.ok(r.signIn("again", "ada", "lovelace", "sre"))
	r.ok(r.signIn("back", "bob", "robert", "llm"))
}

func TestANameWhoseSignInsEndedBeforeTheUpgradeIsHeldByItsTokenOrItsSecrets(t *testing.T) {
	for _, has := range []Command{
		{By: "admin", IssueToken: &Token{ID: "issued", Role: "user", Name: "dee"}},
		{SetSecret: &SetSecret{User: "dee", Name: "TOKEN", Sealed: []byte("hers")}},
	} {
		r := newSignInRig(t, V5)
		r.ok(r.signIn("gone", "dee", "dee", "llm"))
		r.ok(Command{RevokeToken: &RevokeToken{ID: "gone"}})
		r.ok(has)
		r.ok(Command{Upgrade: V6})
		r.refuses(r.signIn("t", "dee", "eve", "llm"), Forbidden, "provider free")
		r.ok(Command{FreeNames: &FreeNames{Name: "dee"}})
		r.ok(r.signIn("t", "dee", "dee", "llm"))
	}
}
