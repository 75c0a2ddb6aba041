package openid

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// Identity is whom the provider vouches for.
type Identity struct {
	// Subject is the provider's lasting name for the account.
	Subject string
	// Name is empty if the provider gives no name that can be trusted, and Nameless then says why.
	Name, Nameless string
	Groups         []string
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
	lacking := claims[c.described.NameClaim] == nil || claims[c.described.GroupsClaim] == nil
	if lacking && c.provider.UserInfoEndpoint() != "" {
		more, err := c.userInfo(ctx, grant, subject)
		if err != nil {
			return Identity{}, fmt.Errorf("UserInfo: %w", err)
		}
		maps.Copy(more, claims)
		claims = more
	}
	return c.identityOf(subject, claims), nil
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

func (c *Client) identityOf(subject string, claims map[string]any) Identity {
	who := Identity{Subject: subject}
	name, _ := claims[c.described.NameClaim].(string)
	verified := claims["email_verified"] // some providers send it as text, and those that check every address leave it out
	switch {
	case name == "":
		who.Nameless = fmt.Sprintf("the provider gives no claim %q for the account", c.described.NameClaim)
	case c.described.NameClaim == "email" && verified != nil && verified != true && verified != "true":
		who.Nameless = "the provider has not verified the account's email address"
	default:
		who.Name = name
	}
	switch groups := claims[c.described.GroupsClaim].(type) {
	case string:
		who.Groups = []string{groups}
	case []any:
		for _, group := range groups {
			who.Groups = append(who.Groups, fmt.Sprint(group))
		}
	}
	return who
}
