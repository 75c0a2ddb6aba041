package auth_test

import (
	"bytes"
	"testing"

	"splay/internal/base/auth"
)

func TestASecretOpensOnlyAsItselfAndOutlastsRotations(t *testing.T) {
	key, _ := auth.New()
	sealed := [][]byte{key.SealSecret("ada", "TOKEN", "hunter2")}
	other, _ := auth.New()
	for _, err := range []error{errorOf(key.OpenSecret("bob", "TOKEN", sealed[0])), errorOf(key.OpenSecret("ada", "OTHER", sealed[0])), errorOf(other.OpenSecret("ada", "TOKEN", sealed[0]))} {
		if err == nil || bytes.Contains(sealed[0], []byte("hunter2")) {
			t.Error("the secret can be read by another")
		}
	}
	add := func(c *auth.Cluster) (*auth.Cluster, error) { return c.Add() }
	for i, step := range []func(*auth.Cluster) (*auth.Cluster, error){add, (*auth.Cluster).Use, (*auth.Cluster).Drop, add, (*auth.Cluster).Use, (*auth.Cluster).Drop} {
		next, err := step(key)
		if err != nil {
			t.Fatal(err)
		}
		sealed = append(sealed, next.SealSecret("ada", "TOKEN", "hunter2"))
		for _, controller := range []*auth.Cluster{key, next} { // which may be one step apart
			for j, secret := range sealed {
				if value, err := controller.OpenSecret("ada", "TOKEN", secret); value != "hunter2" {
					t.Errorf("after step %d, the secret from step %d: %v", i+1, j, err)
				}
			}
		}
		key = next
	}
}

func errorOf(_ string, err error) error { return err }
