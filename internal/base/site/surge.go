package site

import (
	"fmt"
	"time"
)

// The highest rating that may be stated.
const (
	MaxSurgeRatio    = 10
	MaxSurgeDuration = 7 * 24 * time.Hour
)

// Surge is a feed's short-time rating: it may carry Ratio times its cap for
// Duration, or a smaller excess for longer in proportion. The zero Surge is none.
type Surge struct {
	Ratio    float64       `cbor:"Ratio" wire:"1"`
	Duration time.Duration `cbor:"Duration" wire:"2"`
}

// Rated reports whether there is a rating.
func (s Surge) Rated() bool { return s != Surge{} }

// Check returns an error unless s is none, or a rating that may be stated.
func (s Surge) Check() error {
	switch {
	case !s.Rated():
	case !(s.Ratio > 1 && s.Ratio <= MaxSurgeRatio):
		return fmt.Errorf("the ratio must be over 1 and at most %d, not %v", MaxSurgeRatio, s.Ratio)
	case s.Duration <= 0 || s.Duration > MaxSurgeDuration:
		return fmt.Errorf("the duration must be over 0 and at most %v, not %v", MaxSurgeDuration, s.Duration)
	}
	return nil
}

// Min returns the highest rating that is within both s and t.
func (s Surge) Min(t Surge) Surge { return Surge{min(s.Ratio, t.Ratio), min(s.Duration, t.Duration)} }

// Max returns the lowest rating that covers both s and t.
func (s Surge) Max(t Surge) Surge { return Surge{max(s.Ratio, t.Ratio), max(s.Duration, t.Duration)} }

// Within reports whether t allows all that s does.
func (s Surge) Within(t Surge) bool { return s.Min(t) == s }

func (s Surge) String() string {
	if !s.Rated() {
		return "none"
	}
	return fmt.Sprintf("%g× for %v", s.Ratio, s.Duration)
}
