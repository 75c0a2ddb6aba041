package sense

import (
	"math"

	"splay/internal/base/site"
)

const (
	// busyPart is the part of the way from floor to peak over which a card is taken to be at work.
	busyPart = 0.4
	// floorStep is what a measured floor is rounded up to, so that noise seldom gives like nodes different floors.
	floorStep = 10
)

// Busy reports whether a draw is too high for a card that is idle, or that obeys its floor.
func Busy(watts float64, hw *site.Hardware) bool {
	return watts > float64(hw.Floor)+busyPart*float64(hw.Peak-hw.Floor)
}

// FloorCovering returns the floor for cards that no limit takes under a draw. A lower one would be
// charged at less than the cards draw. The overshoot stays on top of it, as the margin for the sensor.
func FloorCovering(watts float64, hw *site.Hardware) site.Watts {
	if watts <= float64(hw.Floor) {
		return hw.Floor
	}
	return min(floorStep*site.Watts(math.Ceil(watts/floorStep)), hw.Peak)
}
