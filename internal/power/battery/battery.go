// Package battery is a store of energy at the site's feed: its description, its readings, the orders that it follows,
// and what the site may surely count on it for. It is pure.
//
// The store's own inverter holds the feed within a band. splay only renews that band, for a [Term], and lets the nodes'
// draw leave it by an [Allowance] that ends no later than the order does. The invariant is that
//
//	until an allowance ends, the store holds an order, and has the power and the energy for that allowance with one unit lost
//
// A store that fills, empties or falls silent is therefore counted on for less and less, and ballast takes over.
package battery

import (
	"errors"
	"fmt"
	"time"

	"splay/internal/base/site"
)

// Description is what the operator states of a store.
type Description struct {
	// Units is how many equal parts it has, which fail one at a time. One of them is always a spare.
	Units int `cbor:"2040,keyasint,omitempty"`
	// Power is the most that all the units together give or take, and Joules is what they hold when full.
	Power  site.Watts `cbor:"2041,keyasint,omitempty"`
	Joules float64    `cbor:"2042,keyasint,omitempty"`
	// Efficiency is the part of what it takes in that it keeps.
	Efficiency float64 `cbor:"2043,keyasint,omitempty"`
	// Lag is how long it takes to follow a step of the load.
	Lag time.Duration `cbor:"2044,keyasint,omitempty"`
	// StopsAtOnce says that only its starts are late. Any other store goes on taking power for its Lag after the
	// load has risen again, and the feed carries both meanwhile. The surge rating then bounds what it can be used for.
	StopsAtOnce bool `cbor:"2045,keyasint,omitempty"`
	// ChargeError is the most by which a [Reading.Charge] may be wrong, either way.
	ChargeError float64 `cbor:"2046,keyasint,omitempty"`
	// ReadOnly says that it smooths by itself and takes no order. Nothing is then guaranteed by it.
	ReadOnly bool `cbor:"2047,keyasint,omitempty"`
}

// Check returns an error unless the description could be of a store that splay can use.
func (d *Description) Check() error {
	switch {
	case d.Units < 1 || d.Units < 2 && !d.ReadOnly:
		return fmt.Errorf("a store needs at least 2 units, since one is kept spare, and this has %d", d.Units)
	case d.Power <= 0 || d.Power >= 1e13:
		return fmt.Errorf("a store's power must be between 0 and 10 TW, not %v", d.Power)
	case !(d.Joules > 0 && d.Joules < 1e18):
		return errors.New("a store's energy must be above 0")
	case !(d.Efficiency > 0 && d.Efficiency <= 1):
		return fmt.Errorf("a store's efficiency must be above 0 and at most 1, not %g", d.Efficiency)
	case d.Lag < 0 || d.Lag > time.Second:
		return fmt.Errorf("a store's lag must be from 0 to 1s, not %v", d.Lag)
	case !(d.ChargeError >= 0 && d.ChargeError < 0.5):
		return fmt.Errorf("the error of a store's charge must be at least 0 and under 0.5, not %g", d.ChargeError)
	}
	return nil
}

const (
	// Term is how long each order lasts. It is in whole seconds, as plants count it.
	Term = 3 * time.Second
	// Poll is the time between two exchanges with the store.
	Poll = 200 * time.Millisecond
	// Transit is how long a driver waits for an exchange. An order that the store has acknowledged reached it within this time.
	Transit = 500 * time.Millisecond
	// OldestReading is the highest [Reading.Age] that still counts.
	OldestReading = 2 * time.Second
)

// Order has the store hold the feed's draw from Low to High, and move toward a charge within that band.
// The last one to arrive holds. When its term ends, the store does nothing.
type Order struct {
	Low, High site.Watts
	// Charge is a part of what the working units hold when full.
	Charge float64
	// Term counts from when the order arrives. The zero Order is none.
	Term time.Duration
}

// Reading is what the store says of itself.
type Reading struct {
	// Units is how many work, and Charge is the part of their energy that they hold.
	Units  int
	Charge float64
	// Worn is the part of [Description.Joules] that they can no longer hold. It is 0 if the store does not tell it.
	Worn float64
	// Giving is its power, which is under 0 while it charges.
	Giving site.Watts
	// Feed is the site's draw after the store, by the meter that the store steers by. A reading of 0 is a reading.
	Feed site.Watts
	// Unmetered says that the store has no such meter. Only a store that takes no order may lack one.
	Unmetered bool
	// Impaired says that it tells of a state in which it may not follow an order in full, such as standby.
	Impaired bool
	// Age is the most by which those may be older than the start of the exchange.
	Age time.Duration
	// Holds is the order that it follows. Its Term is the least that was left at the start of the exchange.
	Holds Order
}

// Exchange is one visit to the store: the driver writes the order, unless that is zero, and then takes a reading.
type Exchange struct {
	// Serial names the exchange in its answer.
	Serial uint64
	Order  Order
}

// Outcome is what came of an [Exchange]. One that has failed has an Outcome too, since it may have left an order behind.
type Outcome struct {
	Serial uint64
	// Reading is nil unless the driver believes the store.
	Reading *Reading
	// Answered says that the store has answered a request. A gateway passes requests on in order, so none that was sent earlier is still to come.
	Answered bool
	// Unacknowledged says that the driver has written an order, in this exchange or an earlier one, and has had no answer since.
	// That order may still arrive, at any time.
	Unacknowledged bool
	// Shown is the order that the store's registers show, whoever wrote it and whether or not the store is believed.
	// Its Term is the most that may be left. It is the zero Order if they show none, or were not read.
	Shown Order
}

// Allowance is how far the nodes' draw may be under the store's band, and how far over it.
type Allowance struct {
	Take site.Watts `wire:"1"`
	Give site.Watts `wire:"2"`
}

// Reason is why a store is counted on for less than its power.
type Reason uint8

// The reasons.
const (
	InUse      Reason = iota
	Silent            // it has not answered lately
	Impossible        // its reading is too old, or is none that such a store could give
	NoSpare           // fewer than two units work
	Disobeys          // it holds another order than the last that it was sent
	NoBand            // some feeder's draw is not known, or an outage cap is set
	Full              // it has too little room left for a fall
	Empty             // it has too little charge left for a rise
	Overhangs         // it stops late, and the feed's rating has little room for that: see [Description.StopsAtOnce]
	TakingOver        // an earlier leader's allowances may still be in use
	Mismetered        // its meter cannot be of the nodes' draw
	Unchecked         // its meter has yet to agree with the nodes' readings
	Unproven          // it has not followed its orders, or has said that it may not, and has shown less than its power since
	Resting           // it says that it may not follow an order in full
)

// String says the reason in words, or nothing for InUse.
func (r Reason) String() string {
	return [...]string{
		InUse: "", Silent: "it does not answer", Impossible: "its reading is old or impossible", NoSpare: "fewer than two units work",
		Disobeys: "it holds another order", NoBand: "the site has no band for it to hold", Full: "it is nearly full",
		Empty: "it is nearly empty", Overhangs: "it stops late, and the surge rating has little room for that",
		TakingOver: "a new leader is taking it over", Mismetered: "its meter is far from what the nodes draw",
		Unchecked: "its meter is being checked", Unproven: "it has not followed its orders, and has yet to show its whole power again",
		Resting: "its inverter is in standby, throttled or under local control",
	}[r]
}

// Status is the leader's account of the store.
type Status struct {
	// Reading is the latest that was believed. Heard says that it is of the present.
	Reading Reading
	Heard   bool
	// Allowance is what the site counts on now, and Reason is why that is less than the store's power.
	Allowance Allowance
	Reason    Reason
	// Statistical says that no corridor rests on the store. It then catches what feedback misses, and guarantees nothing.
	Statistical bool
}
