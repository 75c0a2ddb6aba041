package controller

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/allocator"
)

// unsureTime sums the time in which a live node might not have been heard. No silence counts it.
//
// It is kept by feeder. On a large site some server is nearly always late, so one sum for
// the whole site would keep every dead node from being given up.
type unsureTime struct {
	anywhere   time.Duration                   // on some feeder
	unaffected map[site.FeederID]time.Duration // the part of that which did not touch each feeder
	passed     mono.Time                       // up to when they are summed
}

// pass takes the Host's word on the time since its last.
func (u *unsureTime) pass(now mono.Time, news *allocator.News) {
	if news.Unsure && u.passed != 0 {
		span := now.Sub(u.passed)
		u.anywhere += span
		if u.unaffected == nil {
			u.unaffected = map[site.FeederID]time.Duration{}
		}
		for _, feeder := range news.Unaffected {
			u.unaffected[feeder] += span
		}
	}
	u.passed = now
}

func (u *unsureTime) of(feeder site.FeederID) time.Duration {
	return u.anywhere - u.unaffected[feeder]
}
