package api

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"splay/internal/base/auth"
)

func TestSearchesByLabelRunOneAtATimeAndCallersTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all scans
		began, finish := make(chan string, 100), make(chan struct{})
		ctx, hangUp := context.WithCancel(t.Context())
		search := func(role auth.Role, name string) {
			go func() { _ = all.run(ctx, account{pool{role, reading}, name}, func() { began <- name; <-finish }) }()
			synctest.Wait()
		}
		for range 40 {
			search(auth.User, "bob")
		}
		search(auth.User, "ada")
		if len(began) != 1 {
			t.Errorf("%d searches run at once", len(began))
		}
		finish <- struct{}{}
		synctest.Wait()
		search(auth.Operator, "root")
		hangUp()
		synctest.Wait()
		close(finish)
		synctest.Wait()
		if got := []string{<-began, <-began, <-began}; !slices.Equal(got, []string{"bob", "ada", "root"}) || len(began) > 0 {
			t.Errorf("the searches were of %q, and %d more", got, len(began))
		}
	})
}
