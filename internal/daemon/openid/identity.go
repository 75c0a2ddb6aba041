package openid

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// The standard claims of an address, and of whether the provider has checked it.
const (
	emailClaim    = "email"
	verifiedClaim = "email_verified"
)

// Identity is whom the provider vouches for.
type Identity struct {
	// Subject is the provider's lasting name for the account.
	Subject string
	Name    string
	Groups  []string
	// Unusable says why the name or the groups cannot be trusted, if they cannot.
	Unusable string
}

// Identify checks a grant's ID token by the time now, and reads the account from it. known is the
// subject of the sign-in that is being renewed, or is empty for a new one.
//
// OpenID Connect lets a provider leave the ID token out of a refresh, and leave any
// claim but the subject to its UserInfo endpoint. What is missing is asked for there.
func (c *Client) Identify(ctx context.Context, grant *Grant, known string, now time.Time) (Identity, error) {
	ctx = c.with(ctx)
	subject, claims := known, map[string]any{}
	if raw, _ := grant.Extra("id_token").(string); raw != "" || known == "" {
		config := &oidc.Config{ClientID: c.described.ClientID, Now: func() time.Time { return now }}
		token, err := c.provider.VerifierContext(ctx, config).Verify(ctx, raw)
		if err == nil {
			subject, err = token.Subject, token.Claims(&claims)
		}
		if err != nil {
			return Identity{}, fmt.Errorf("its ID token is not valid: %w", err)
		}
	}
	if subject == "" || known != "" && subject != known {
		return Identity{}, errors.New("its ID token is of no account, or of another")
	}
	var more map[string]any
	unchecked := c.described.NameClaim == emailClaim && claims[verifiedClaim] == nil
	lacking := claims[c.described.NameClaim] == nil || claims[c.described.GroupsClaim] == nil
	if (lacking || unchecked) && c.provider.UserInfoEndpoint() != "" {
		var err error
		more, err = c.userInfo(ctx, grant, subject)
		// A provider that keeps UserInfo from this client says nothing of the address, as does one that has no UserInfo.
		if err != nil && (lacking || !isDenial(err)) {
			return Identity{}, fmt.Errorf("UserInfo: %w", err)
		}
	}
	return c.identityOf(subject, sources{claims, more}), nil
}

func (c *Client) userInfo(ctx context.Context, grant *Grant, subject string) (map[string]any, error) {
	info, err := c.provider.UserInfo(ctx, oauth2.StaticTokenSource(grant))
	if err != nil {
		return nil, err
	}
	if info.Subject != subject {
		return nil, errors.New("it describes another account")
	}
	claims := map[string]any{}
	return claims, info.Claims(&claims)
}

// isDenial reports whether UserInfo has refused the access token, as when that is for another audience.
// The library gives the answer's status only as the start of its error's text.
func isDenial(err error) bool {
	return strings.HasPrefix(err.Error(), "401 ") || strings.HasPrefix(err.Error(), "403 ")
}

// sources holds the claims of the ID token, and then those of UserInfo.
type sources [2]map[string]any

// claim returns the first value that is given.
func (s sources) claim(name string) any {
	if value := s[0][name]; value != nil {
		return value
	}
	return s[1][name]
}

// doubt reports whether either source calls the address unverified, or only another address is called verified.
// Providers that check every address say nothing, and some give the word as text.
func (s sources) doubt(address string) bool {
	said, vouched := false, false
	for _, claims := range s {
		switch claims[verifiedClaim] {
		case nil:
		case true, "true":
			said = true
			other, _ := claims[emailClaim].(string)
			vouched = vouched || other == "" || strings.EqualFold(other, address)
		default:
			return true
		}
	}
	return said && !vouched
}

// refer reports whether the provider names another place for a claim, as in OpenID Connect Core, section 5.6.2.
func (s sources) refer(name string) bool {
	return slices.ContainsFunc(s[:], func(claims map[string]any) bool {
		elsewhere, _ := claims["_claim_names"].(map[string]any)
		return elsewhere[name] != nil
	})
}

func (c *Client) identityOf(subject string, given sources) Identity {
	who := Identity{Subject: subject}
	who.Name, _ = given.claim(c.described.NameClaim).(string)
	groups := given.claim(c.described.GroupsClaim)
	switch {
	case who.Name == "":
		who.Unusable = fmt.Sprintf("the provider gives no claim %q for the account", c.described.NameClaim)
	case c.described.NameClaim == emailClaim && given.doubt(who.Name):
		who.Unusable = "the provider has not verified the account's email address"
	case groups == nil && given.refer(c.described.GroupsClaim):
		who.Unusable = fmt.Sprintf("the provider refers to another source for the claim %q, as it does for an account in too many groups; "+
			"have it list only the groups that are assigned to splay", c.described.GroupsClaim)
	}
	switch groups := groups.(type) {
	case string:
		who.Groups = []string{groups}
	case []any:
		for _, group := range groups {
			who.Groups = append(who.Groups, fmt.Sprint(group))
		}
	}
	return who
}
