package plant

import (
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
	"splay/internal/power/battery"
)

const (
	// storeStep is how often a store looks at its charge. It looks at the load whenever that changes.
	storeStep = 10 * time.Millisecond
	// chargeTakes is the time constant with which it moves toward the ordered charge.
	chargeTakes = 2 * time.Second
	// lieLasts is how long its readings of the charge err in one direction.
	lieLasts = 7 * time.Second
)

// Feed is what the feed carries during a stretch of time.
type Feed struct {
	From, To time.Duration
	DrawW    float64
	// GivingW is the store's power, which is under 0 while it charges. Joules is the charge of all its units at the end.
	GivingW, Joules float64
}

// Store is the physics of a scenario's battery. Its working units share one charge, and a unit that
// stops takes its part of that with it. An instant that it has already passed stands for its present.
type Store struct {
	// Defects may be set at any instant.
	Defects Defects

	scenario *scenario.Scenario
	spec     *scenario.Store
	feed     func(Feed)

	now    time.Duration
	loadW  float64
	order  battery.Order
	lapses time.Duration

	// working units hold joules, and the others stranded.
	working          int
	joules, stranded float64
	// changes are the instants to come at which units may stop or return.
	changes []time.Duration

	// wantW would keep the order now, and lateW did so one lag ago. coming has the wants in between, the oldest first.
	wantW, lateW float64
	coming       []want
}

// Defects are the ways in which a store can differ from its description without saying so. The zero value has none.
type Defects struct {
	// Meter, unless it is nil, returns what the store's meter reads when the feed carries some watts. The store steers by that.
	Meter func(watts float64) float64
	// Derated is the part of its power that it has lost. At 1 it takes its orders and does nothing.
	Derated float64
	// Overstays is by how much longer than its term it holds each order.
	Overstays time.Duration
}

// want is a power, and when the inverter comes to follow it.
type want struct {
	at    time.Duration
	watts float64
}

// NewStore returns the store at time 0, with no order. It tells feed of each stretch as that ends. feed may be nil.
func NewStore(s *scenario.Scenario, feed func(Feed)) *Store {
	spec := s.Site.Store
	store := &Store{scenario: s, spec: spec, feed: feed, working: spec.Units, joules: spec.Charge * spec.EnergyJ}
	for _, step := range s.Steps() {
		if s.Events[step.Event].Do == scenario.LoseStore {
			store.changes = append(store.changes, step.At)
		}
	}
	return store
}

// Load says what the nodes draw from an instant on.
func (s *Store) Load(at time.Duration, watts float64) {
	s.Advance(at)
	s.loadW = watts
	s.decide()
}

// Order replaces the order at an instant. The zero Order changes nothing.
func (s *Store) Order(at time.Duration, order battery.Order) {
	s.Advance(at)
	if order != (battery.Order{}) {
		s.order, s.lapses = order, s.now+order.Term+s.Defects.Overstays
		s.decide()
	}
}

// Read returns a reading at an instant.
func (s *Store) Read(at time.Duration) battery.Reading {
	s.Advance(at)
	giving := s.giving()
	reading := battery.Reading{Units: s.working, Giving: site.Watts(giving), Feed: site.Watts(s.metered(giving))}
	if s.working > 0 {
		lie := math.Copysign(s.spec.ChargeError, s.scenario.Rand("store", int(s.now/lieLasts)).NormFloat64())
		reading.Charge = min(max(s.joules/s.capacity()+lie, 0), 1)
	}
	if s.now < s.lapses {
		reading.Holds = s.order
		reading.Holds.Term = s.lapses - s.now
	}
	return reading
}

// Advance runs the physics up to an instant.
func (s *Store) Advance(to time.Duration) {
	for s.now < to {
		s.followFaults()
		s.catchUp()
		look := s.now.Truncate(storeStep) + storeStep
		next := min(to, look)
		if len(s.coming) > 0 {
			next = min(next, s.coming[0].at)
		}
		if len(s.changes) > 0 {
			next = min(next, s.changes[0])
		}
		if s.now < s.lapses {
			next = min(next, s.lapses)
		}
		s.run(next)
		if s.now == look || s.now == s.lapses {
			s.decide()
		}
	}
	s.followFaults()
	s.catchUp()
}

// part returns the part of the store that works.
func (s *Store) part() float64 { return float64(s.working) / float64(s.spec.Units) }

func (s *Store) capacity() float64 { return s.part() * s.spec.EnergyJ }

// followFaults stops the units that are due to, and brings others back.
func (s *Store) followFaults() {
	for len(s.changes) > 0 && s.changes[0] <= s.now {
		working := s.scenario.WorkingUnits(s.changes[0])
		var leaving float64
		if working < s.working {
			leaving = s.joules * float64(s.working-working) / float64(s.working)
		} else if working > s.working {
			leaving = -s.stranded * float64(working-s.working) / float64(s.spec.Units-s.working)
		}
		s.joules -= leaving
		s.stranded += leaving
		s.working, s.changes = working, s.changes[1:]
	}
}

// metered returns the meter's reading while the store gives some watts.
func (s *Store) metered(giving float64) float64 {
	if s.Defects.Meter != nil {
		return s.Defects.Meter(s.loadW - giving)
	}
	return s.loadW - giving
}

// decide works out the power that would keep the order now.
func (s *Store) decide() {
	var watts float64
	if s.now < s.lapses {
		charging := (s.order.Charge*s.capacity() - s.joules) / chargeTakes.Seconds()
		loadW := s.loadW
		if s.Defects.Meter != nil { // It knows the load only as its meter's reading and its own power.
			loadW = s.metered(s.giving()) + s.giving()
		}
		watts = loadW - min(max(loadW+charging, float64(s.order.Low)), float64(s.order.High))
	}
	if watts != s.wantW {
		s.wantW = watts
		s.coming = append(s.coming, want{s.now + scenario.Millis(s.spec.LagMS), watts})
	}
}

// catchUp has the inverter follow what was wanted one lag ago.
func (s *Store) catchUp() {
	for len(s.coming) > 0 && s.coming[0].at <= s.now {
		s.lateW, s.coming = s.coming[0].watts, s.coming[1:]
	}
}

// giving returns the store's power now.
func (s *Store) giving() float64 {
	watts := s.lateW
	if s.spec.StopsAtOnce {
		watts = min(max(watts, min(s.wantW, 0)), max(s.wantW, 0))
	}
	empty, full := s.joules <= 0, s.joules >= s.capacity()
	if watts > 0 && empty || watts < 0 && full {
		return 0
	}
	most := s.part() * s.spec.PowerW * (1 - s.Defects.Derated)
	return min(max(watts, -most), most)
}

// run holds the present power until an instant, or until the store is full or empty.
func (s *Store) run(until time.Duration) {
	giving := s.giving()
	gainW, leftJ := -giving, s.joules
	if giving < 0 {
		gainW, leftJ = -giving*s.spec.Efficiency, s.capacity()-s.joules
	}
	if math.Abs(gainW)*(until-s.now).Seconds() > leftJ {
		until = min(until, s.now+scenario.Seconds(leftJ/math.Abs(gainW))+1)
	}
	s.joules = min(max(s.joules+gainW*(until-s.now).Seconds(), 0), s.capacity())
	if s.feed != nil {
		s.feed(Feed{From: s.now, To: until, DrawW: s.loadW - giving, GivingW: giving, Joules: s.joules + s.stranded})
	}
	s.now = until
}
