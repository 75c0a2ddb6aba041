package state

import (
	"time"

	"splay/internal/base/site"
)

// The defaults and the bounds of a Meter's times.
const (
	DefaultMeterLag      = 10 * time.Second
	DefaultMeterPatience = 30 * time.Second

	MaxMeterLag      = time.Minute
	MinMeterPatience = 5 * time.Second
	MaxMeterPatience = time.Hour
)

// Meter is what the operator says of the site's own meter, and of the load behind it that is not
// the nodes'. The zero Meter is none. The readings are not replicated: only what they come to is.
type Meter struct {
	// Most is kept for the other load while the meter is not to be trusted, and never less than Least.
	Most  site.Watts `cbor:"1,keyasint,omitempty"`
	Least site.Watts `cbor:"2,keyasint,omitempty"`
	// Lag is how much older a reading may be than it says.
	Lag time.Duration `cbor:"3,keyasint,omitempty"`
	// Patience is how long the meter may go without a new and credible reading.
	Patience time.Duration `cbor:"4,keyasint,omitempty"`
}

// On reports whether the site has a meter.
func (m Meter) On() bool { return m != Meter{} }

// Meter returns what the operator has said of the site's meter.
func (s *State) Meter() Meter { return s.head.Meter }

func (m *Meter) check() *Refusal {
	switch {
	case !m.On():
	case m.Most < 1 || m.Most >= NoCap:
		return refuse(Invalid, "most: %v is not between 1 W and 10 TW", m.Most)
	case m.Least < 0 || m.Least > m.Most:
		return refuse(Invalid, "least: %v is not between 0 and the most, which is %v", m.Least, m.Most)
	case m.Lag < 0 || m.Lag > MaxMeterLag:
		return refuse(Invalid, "lag: %v is not between 0 and %v", m.Lag, MaxMeterLag)
	case m.Patience < MinMeterPatience || m.Patience > MaxMeterPatience:
		return refuse(Invalid, "patience: %v is not between %v and %v", m.Patience, MinMeterPatience, MaxMeterPatience)
	}
	return nil
}

func (s *State) setMeter(m Meter) Result {
	old, book := s.head.Meter, &s.head.Book
	switch {
	case m == old:
		return Result{Duplicate: true}
	case m.On() && m.Most >= book.Cap:
		return refused(NeverFits, "most: %v is not under the site's cap of %v; it is the other load alone, without the nodes", m.Most, book.Cap)
	}
	if s.head.Meter = m; old.On() && m.On() {
		s.keepForOther(book.Other)
	} else {
		book.SetOther(m.Most)
	}
	return Result{}
}

// keepForOther takes the leader's word on the other load.
func (s *State) keepForOther(watts site.Watts) {
	if s.head.Meter.On() {
		s.head.Book.SetOther(max(watts, s.head.Meter.Least))
	}
}
