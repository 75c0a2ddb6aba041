package state

import (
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
	s.issueToken(at(0), "sign-in", Token{ID: "t", Role: "operator", Expires: at(60), Session: &signin.Session{Subject: "ada", Left: 30 * time.Minute}})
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
