package api_test

import (
	"testing"

	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/lab/apitest"
)

// patient is a client of one controller that has the default timeout, for calls that take seconds.
func patient(t *testing.T, s *apitest.Site, claims auth.Claims, of site.ControllerID) *client.Client {
	c := must(client.New(client.Config{CA: s.Cluster.CA(), Token: s.Cluster.Sign(claims), Controllers: s.Addresses[of-1 : of]}))
	t.Cleanup(c.Close)
	return c
}
