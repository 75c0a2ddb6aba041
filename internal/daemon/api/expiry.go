package api

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"splay/internal/base/auth"
	"splay/internal/base/site"
)

// checkExpiry refuses a token that has expired. No controller goes by its own wall clock, so all give the same answer.
func (s *service) checkExpiry(ctx context.Context, claims auth.Claims) error {
	if claims.Expires == 0 {
		return nil
	}
	now, err := s.latest(ctx)
	if err == nil && !now.status.Clocks.Set {
		s.forgetLatest()
		now, err = s.latest(ctx)
	}
	if err != nil {
		return err
	}
	expires, at := expiryOf(claims, now)
	switch {
	case at < expires:
		return nil
	case !now.status.Clocks.Set: // The client then tries another controller.
		return connect.Errorf(connect.CodeUnavailable, "controller %d does not have the site's clock yet, and by its best guess the token has expired", s.ID)
	case claims.SignedIn:
		return s.signInExpired(claims, now)
	}
	return connect.Errorf(connect.CodeUnauthenticated, "the token has expired: it lasted until %s, and the controllers' time is %s", utc(expires), utc(at))
}

// expiryOf returns when a token expires, and the present time on the clock that this goes by.
//
// A token that the controllers issued goes by the site clock, and its record is moved if that steps. One that was signed
// with the cluster's key has only a date from the signer's machine, so it goes by most of the controllers' wall clocks.
func expiryOf(claims auth.Claims, now snapshot) (expires, at site.Time) {
	expires = recordOf(claims).Expires
	elapsed := time.Since(now.taken)
	if claims.Direct {
		return expires, now.status.Clocks.Date.Add(elapsed)
	}
	if record := now.State.Token(claims.ID); record.Expires != 0 {
		expires = record.Expires
	}
	at = now.At.Add(elapsed)
	if !now.status.Clocks.Set { // The time is a guess, but it is no earlier than the log shows.
		at = max(at, now.State.LatestChange())
	}
	return expires, at
}

func utc(at site.Time) string { return time.Unix(0, int64(at)).UTC().Format(time.RFC3339) }
