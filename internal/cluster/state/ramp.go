package state

import (
	"time"

	"splay/internal/base/site"
)

const (
	// A ramp uses from leastRampUse to rampUse of a limit on the swing, and the jobs' own wobble takes the rest.
	// On a sealed site it uses sealedRampUse, and the corridor's width takes the rest.
	leastRampUse, rampUse, sealedRampUse = 0.25, 0.65, 0.5
	// wobbleUnits is about the swing, in U, of scattered jobs that a cap holds down.
	wobbleUnits = 1.3
)

// RatingAdds is about the most that a surge rating adds to the draw, as a part of the cap. A curtailment takes that away too.
const RatingAdds = 0.1

// gentlestRamp returns how long a line must take over some watts, beside some wobble, to keep the site's limits on its swing.
// Feedback cannot take that wobble away, since under a cap that binds ballast has no watts to fill a dip.
func (s *State) gentlestRamp(watts site.Watts, wobble float64) (ramp time.Duration) {
	for _, limit := range s.Limits() {
		bound := limit.Bound()
		use := min(max(1-wobble/float64(bound.Watts), leastRampUse), rampUse)
		if contract := &s.head.Contract; contract.Sealed || len(contract.Limits) > 0 {
			use = sealedRampUse
		}
		if windows := float64(watts) / (use * float64(bound.Watts)); windows > 1 {
			ramp = max(ramp, time.Duration(min(windows*float64(bound.Window), float64(MaxRamp))))
		}
	}
	return ramp.Round(time.Second)
}

// wobble returns about how far the running jobs swing by chance, if each goes from its floor to its peak.
func (s *State) wobble() float64 {
	var squares float64
	for job := range s.Jobs(Running) {
		var span site.Watts
		for _, piece := range job.Placement {
			if node := s.Node(piece.Node); node != nil {
				span += site.Watts(piece.Slots.Count()) * (node.Hardware.Peak - node.Hardware.Floor)
			}
		}
		squares += float64(float64(span) * float64(span)) // the conversion keeps every processor from fusing the two
	}
	return wobbleUnits * site.Unit(squares)
}
