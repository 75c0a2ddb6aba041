package calibrate

import "splay/internal/power/sense"

// findFloor takes the cards' responses to a step down to the floor, under load. It raises the floor to
// what they draw there, if no limit takes them lower, and returns their responses to the one that stands.
//
// A card that draws more than its floor covers does one of two things. It passes every limit by some part, which
// is overshoot. Or no limit takes it under some draw, as when it idles above its lowest limit. To take the second
// for the first would charge that part on every watt of every limit: 410 W under 229 W is an overshoot of 0.79.
// So the limits are set to the draw that was seen. Overshoot passes that too, and a least draw does not.
func (b *Bench) findFloor(floored []response) ([]response, error) {
	hw := &b.Hardware
	draw := highest(floored)
	// A card that stays busy ignores its limit, which the caller reports.
	if draw <= float64(hw.Cost(hw.Floor))*(1+floorNoise) || sense.Busy(draw, hw) {
		return floored, nil
	}
	if _, err := b.step(b.Limits.SetLimit, hw.Peak, hold); err != nil {
		return nil, err
	}
	floor := sense.FloorCovering(draw, hw)
	again, err := b.step(b.Limits.SetLimit, floor, hold)
	if err != nil {
		return nil, err
	}
	overBefore, overNow := draw/float64(hw.Floor)-1, highest(again)/float64(floor)-1
	if overNow > overBefore/2 {
		_, err := b.step(b.Limits.SetLimit, hw.Floor, hold)
		return floored, err
	}
	hw.Floor = floor
	return again, nil
}

// floorNoise is the part by which a level may pass what the floor covers through noise alone.
const floorNoise = 0.01

// highest returns the highest level among some cards.
func highest(cards []response) (watts float64) {
	for i := range cards {
		watts = max(watts, cards[i].level())
	}
	return watts
}
