package battery

import (
	"math"
	"time"

	"splay/internal/base/site"
)

// fadeOver is over how much of its energy, in time at full power, an allowance shrinks to nothing as the store fills or empties.
const fadeOver = 2 * time.Second

// StopsLate reports whether the store goes on taking power after the load has risen again.
func (d *Description) StopsLate() bool { return d.Lag > 0 && !d.StopsAtOnce }

// SurePower returns the power that is left of some working units if one more fails.
func (d *Description) SurePower(units int) site.Watts {
	return d.Power * site.Watts(max(units-1, 0)) / site.Watts(d.Units)
}

// Believes reports whether a reading is recent, and is one that the store could give.
func (d *Description) Believes(r *Reading) bool {
	const overload = 1.1 // for its meter's error
	recent := r.Age >= 0 && r.Age <= OldestReading
	powered := math.Abs(float64(r.Giving)) <= overload*float64(d.Power)
	return recent && powered && r.Units >= 0 && r.Units <= d.Units && r.Charge >= 0 && r.Charge <= 1
}

// Left returns the joules that the working units are sure to have room for, and to hold.
func (d *Description) Left(r *Reading) (room, held float64) {
	joules := (1 - r.Worn) * d.Joules * float64(r.Units) / float64(d.Units)
	return max(1-r.Charge-d.ChargeError, 0) * joules, max(r.Charge-d.ChargeError, 0) * joules
}

// Margin returns the joules at either end of the charge within which an allowance is less than the store's power.
func (d *Description) Margin() float64 { return float64(d.Power) * (Term + fadeOver).Seconds() }

// Sure returns what the store can surely take and give for a [Term] from the start of a reading's exchange, with one more unit lost.
//
// Nobody knows how hard it will work meanwhile, since that depends on the jobs, on later orders and on its own move toward
// the ordered charge. But it cannot pass its rated power. So it is counted on only while it could run at that for the whole time:
// a store of 4 MW takes nothing for sure with under 12 MJ of room, and all that it can with 20 MJ.
func (d *Description) Sure(r *Reading) (Allowance, Reason) {
	if r.Units < 2 {
		return Allowance{}, NoSpare
	}
	if r.Impaired {
		return Allowance{}, Resting
	}
	power := d.SurePower(r.Units)
	graded := func(joules float64) site.Watts {
		spare := joules/float64(d.Power) - (r.Age + Term).Seconds()
		return site.Watts(min(max(spare/fadeOver.Seconds(), 0), 1) * float64(power))
	}
	room, held := d.Left(r)
	sure := Allowance{Take: graded(room), Give: graded(held)}
	switch {
	case sure.Take < power:
		return sure, Full
	case sure.Give < power:
		return sure, Empty
	}
	return sure, InUse
}

// Within returns the lower of two allowances on each side.
func (a Allowance) Within(b Allowance) Allowance {
	return Allowance{Take: min(a.Take, b.Take), Give: min(a.Give, b.Give)}
}

// Beyond returns the higher of two allowances on each side.
func (a Allowance) Beyond(b Allowance) Allowance {
	return Allowance{Take: max(a.Take, b.Take), Give: max(a.Give, b.Give)}
}

// Matches reports whether the order has another's band, as nearly as the registers of a site with some cap can hold it.
func (o Order) Matches(other Order, siteCap site.Watts) bool {
	low, high := o.Low-other.Low, o.High-other.High
	return max(low, -low, high, -high) <= siteCap/1000
}
