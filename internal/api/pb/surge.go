package pb

import (
	"time"

	"splay/internal/site"
)

// SurgeOf describes a rating, and returns nil for none.
func SurgeOf(s site.Surge) *Surge {
	if !s.Rated() {
		return nil
	}
	return &Surge{Ratio: s.Ratio, Seconds: s.Duration.Seconds()}
}

// Site is the inverse of [SurgeOf].
func (s *Surge) Site() site.Surge {
	return site.Surge{Ratio: s.GetRatio(), Duration: Duration(s.GetSeconds()).Round(time.Microsecond)}
}
