package wiring

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
)

// Bounds on a wiring. They keep every sum within 63 bits, and the work for one rack constant.
const (
	MaxHard   = 100_000_000_000
	MaxCords  = 16
	MaxWeight = 1000
	// MaxAbove is the most limits that one rack or limit may lie beneath, and MaxLosses the most losses that may touch it.
	MaxAbove  = 32
	MaxLosses = 64
	// MinOverload is the shortest overload that leaves time to hear of a loss and to take the leases back.
	MinOverload = 4 * time.Second
	// MaxMeters is how many limits may have one, each with a lag from MinMeterLag to MaxMeterLag.
	MaxMeters                = 256
	MinMeterLag, MaxMeterLag = 2 * time.Second, 5 * time.Minute
)

// Limit is a named piece of the site's supply, such as a UPS or a busway.
type Limit struct {
	Name   string `cbor:"1,keyasint,omitempty" since:"3"`
	Supply Supply `cbor:"2,keyasint,omitzero" since:"3"`
}

// Supply says what a limit or a rack can carry, and where its power comes from.
type Supply struct {
	// Hard is the most that it can carry, or 0 if that is not stated. Other is a load on it that is no node's.
	Hard  site.Watts `cbor:"1,keyasint,omitempty" since:"3"`
	Other site.Watts `cbor:"2,keyasint,omitempty" since:"3"`
	// Surge is its short-time rating in ordinary use. Overload is what it can carry once, after a loss.
	Surge    site.Surge `cbor:"3,keyasint,omitzero" since:"3"`
	Overload site.Surge `cbor:"4,keyasint,omitzero" since:"3"`
	// From names a limit that carries all of its load. The Cords share that load among them.
	From  string `cbor:"5,keyasint,omitempty" since:"3"`
	Cords []Cord `cbor:"6,keyasint,omitempty" since:"3"`
	// Meter, unless it is 0, says that it has one, whose readings are no later or further apart than this.
	// All the other load on it then counts as the meter shows it, but as no less than OtherLeast, or if that is 0, than is stated.
	Meter      time.Duration `cbor:"7,keyasint,omitempty" since:"3"`
	OtherLeast site.Watts    `cbor:"8,keyasint,omitempty" since:"3"`
}

// Cord leads to a limit. The live cords share a load by their weights, or equally if all of those are 0.
// So a cord with no weight is a standby.
type Cord struct {
	To     string `cbor:"1,keyasint,omitempty" since:"3"`
	Weight uint32 `cbor:"2,keyasint,omitempty" since:"3"`
}

// Loss names limits that may fail together.
type Loss []string

// Element is a limit or a rack, as a Tree has it. Only a rack has nodes.
type Element struct {
	Name string
	Supply
	Nodes    int
	NodePeak site.Watts
	Feeder   site.FeederID
}

// Error says what is wrong with one element, or with one loss.
type Error struct {
	// Index counts the elements, and then the losses.
	Index int
	Err   error
}

func (e *Error) Error() string { return e.Err.Error() }

// Title names the element in a message.
func (e *Element) Title() string {
	if e.Nodes > 0 {
		return fmt.Sprintf("rack %.64q", e.Name)
	}
	return fmt.Sprintf("limit %.64q", e.Name)
}

func (s *Supply) check() error {
	if err := s.Surge.Check(); err != nil {
		return fmt.Errorf("surge: %w", err)
	}
	if err := s.Overload.Check(); err != nil {
		return fmt.Errorf("overload: %w", err)
	}
	switch {
	case s.Hard < 0 || s.Hard > MaxHard:
		return fmt.Errorf("hard: %v is not between 1 W and 100 GW", s.Hard)
	case s.Other < 0 || s.Other > MaxHard:
		return fmt.Errorf("other: %v is not between 0 and 100 GW", s.Other)
	case s.Hard == 0 && (s.Surge.Rated() || s.Overload.Rated()):
		return errors.New("hard: is missing, and a surge or an overload is a multiple of it")
	case s.Overload.Rated() && s.Overload.Duration < MinOverload:
		return fmt.Errorf("overload: %v is too short to take the reserve back in; the least is %v", s.Overload.Duration, MinOverload)
	case s.Meter != 0 && (s.Meter < MinMeterLag || s.Meter > MaxMeterLag):
		return fmt.Errorf("meter: %v is not between %v and %v", s.Meter, MinMeterLag, MaxMeterLag)
	case s.Meter != 0 && s.Hard == 0:
		return errors.New("hard: is missing, so a meter has nothing to take the other load off")
	case s.OtherLeast < 0 || s.OtherLeast > 0 && s.Meter == 0:
		return errors.New("other_least: must be positive, and is only for a limit with a meter")
	case len(s.Cords) > MaxCords:
		return fmt.Errorf("cords: there are %d, and the limit is %d", len(s.Cords), MaxCords)
	}
	for i, cord := range s.Cords {
		if cord.Weight > MaxWeight {
			return fmt.Errorf("cords: the weight of %.64q is over %d", cord.To, MaxWeight)
		}
		if cord.To == s.From || slices.ContainsFunc(s.Cords[:i], func(c Cord) bool { return c.To == cord.To }) {
			return fmt.Errorf("cords: %.64q is empty or is named twice", cord.To)
		}
	}
	return nil
}
