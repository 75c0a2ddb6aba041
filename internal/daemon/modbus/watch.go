package modbus

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"splay/internal/power/battery"
	"splay/internal/power/registers"
)

const (
	// mostOverload is the most, as a multiple of its stated power, that a store is believed to give or take.
	mostOverload = 1.5
	// idlePart is the part of its power under which a store's reading may be only the offset of its meter.
	idlePart = 0.02
	// anyFeed is more watts than any feed carries.
	anyFeed = 1e13
)

// errNoBeat is the answer until a plant has shown that it is alive, which takes about a second.
var errNoBeat = errors.New("its heartbeat has yet to change")

// watch judges each reading of a plant by those before. A gateway goes on answering with the last figures that it had,
// so an answer proves nothing. Only a change of the heartbeat does, and a charge that moves with the power.
type watch struct {
	store battery.Description
	// last is the latest reading, and lastAt is when its exchange began.
	last   figures
	lastAt time.Time
	// alive is an instant after which the plant surely refreshed its figures. It is zero until the heartbeat has changed.
	alive time.Time
	// unshown is the energy that the store has gained, by its power, since its charge last changed.
	unshown float64
}

// judge returns the most by which a reading may be older than the start of its exchange, or why it is not to be believed.
func (w *watch) judge(began time.Time, read figures) (age time.Duration, err error) {
	if err := w.possible(read); err != nil {
		return 0, err
	}
	if w.last == nil {
		w.last, w.lastAt = read, began
		return 0, errNoBeat
	}
	if read[registers.Heartbeat] != w.last[registers.Heartbeat] {
		w.alive = w.lastAt
	}
	w.followCharge(began, read)
	w.last, w.lastAt = read, began
	age = began.Sub(w.alive)
	// The power is only sampled, and the charge may be late.
	excused := 2*w.store.ChargeError*w.store.Joules + float64(w.store.Power)*battery.OldestReading.Seconds()
	switch {
	case w.alive.IsZero():
		return 0, errNoBeat
	case age > battery.OldestReading:
		return 0, fmt.Errorf("its heartbeat has not been seen to change within %v", battery.OldestReading)
	case math.Abs(w.unshown) > excused:
		return 0, fmt.Errorf("its charge has stayed at %.4g%% while it worked; the figure is frozen, or too coarse for charge_error", read[registers.Charge])
	case read[registers.Fault] != 0:
		return 0, errors.New("it reports that it is out of service")
	}
	return age, nil
}

func (w *watch) followCharge(began time.Time, read figures) {
	giving := read[registers.Power]
	switch {
	case read[registers.Charge] != w.last[registers.Charge]:
		w.unshown = 0
	case math.Abs(giving) > idlePart*float64(w.store.Power):
		w.unshown += w.store.Gain(giving) * min(began.Sub(w.lastAt), battery.Transit).Seconds()
	}
}

// possible refuses a reading that no such store could give. Most come of a wrong address, type or scale in the map.
func (w *watch) possible(read figures) error {
	most := mostOverload * float64(w.store.Power)
	spans := map[registers.Point][2]float64{
		registers.Charge: {0, 100}, registers.Health: {0, 100}, registers.Power: {-most, most}, registers.Units: {0, float64(w.store.Units)},
		registers.Feed: {-most, anyFeed}, registers.Low: {-anyFeed, anyFeed}, registers.High: {-anyFeed, anyFeed},
	}
	for _, point := range slices.Sorted(maps.Keys(read)) {
		span, bounded := spans[point]
		if !bounded {
			span = [2]float64{-math.MaxFloat32, math.MaxFloat32}
		}
		const rounding = 1e-9 // a count times its scale is not exact
		figure := read[point]
		if within := span[0] <= figure && figure <= span[1]*(1+rounding); !within {
			return fmt.Errorf("its %s reads %g, which is impossible for a store of %d units and %v; check that register's address, type and scale",
				point, figure, w.store.Units, w.store.Power)
		}
	}
	return nil
}
