package runner

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestALookupThatHangsForOneUserIsNotTheNodesFault(t *testing.T) {
	for name, c := range map[string]struct {
		hangs, probes int32 // how many lookups hang, and how many probes are answered
		unfit, fails  bool
	}{
		"only this user hangs":       {hangs: 9, probes: 9, fails: true},
		"everybody hangs":            {hangs: 9, unfit: true},
		"the database has come back": {hangs: 1, probes: 9},
		"it came back for a moment":  {hangs: 9, probes: 1, unfit: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var lookups, probes atomic.Int32
			hangIf := func(hangs bool) {
				if hangs {
					<-t.Context().Done()
				}
			}
			config := Config{
				patience:      30 * time.Second,
				findAccount:   func(*Config, string) (account, error) { hangIf(lookups.Add(1) <= c.hangs); return account{}, nil },
				probeAccounts: func() { hangIf(probes.Add(1) > c.probes) },
			}
			_, err := config.awaitAccount(t.Context(), "alice")
			if _, unfit := errors.AsType[unfitError](err); unfit != c.unfit || errors.Is(err, ErrAccount) != c.fails {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
