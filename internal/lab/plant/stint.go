package plant

import (
	"maps"
	"slices"
)

// Stint is the start of one of a job's attempts on a plant.
type Stint struct {
	Attempt uint32
	WorkS   float64 // the Outcome's at that instant
}

// TotalWork returns a job's progress, given its outcomes on several plants. Those that share an attempt each count
// all of its work, but a plant counts none of an attempt that ran elsewhere. So each attempt is counted once.
func TotalWork(outcomes []Outcome) (seconds float64) {
	byAttempt := map[uint32]float64{}
	for _, o := range outcomes {
		until := o.WorkS
		for _, stint := range slices.Backward(o.Stints) {
			byAttempt[stint.Attempt] = max(byAttempt[stint.Attempt], until-stint.WorkS)
			until = stint.WorkS
		}
	}
	for _, attempt := range slices.Sorted(maps.Keys(byAttempt)) {
		seconds += byAttempt[attempt]
	}
	return seconds
}
