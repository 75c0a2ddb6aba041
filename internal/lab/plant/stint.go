package plant

import (
	"maps"
	"slices"
)

// Stint is the start of one of a job's attempts on a plant.
type Stint struct {
	Attempt      uint32
	WorkS        float64 // the Outcome's at that instant
	Accelerators int     // that the attempt has on this plant
}

// TotalWork returns a job's progress, given its outcomes on several plants. Those that share an attempt each count
// all of its work, but a plant counts none of an attempt that ran elsewhere. So each attempt is counted once.
//
// Each plant hears late of what happens on the others, so their counts differ. An attempt's work is their mean
// over its accelerators, which is what the meter sums too.
func TotalWork(outcomes []Outcome) (seconds float64) {
	work, accelerators := map[uint32]float64{}, map[uint32]int{}
	for _, o := range outcomes {
		until := o.WorkS
		for _, stint := range slices.Backward(o.Stints) {
			work[stint.Attempt] += (until - stint.WorkS) * float64(stint.Accelerators)
			accelerators[stint.Attempt] += stint.Accelerators
			until = stint.WorkS
		}
	}
	for _, attempt := range slices.Sorted(maps.Keys(work)) {
		seconds += work[attempt] / float64(accelerators[attempt])
	}
	return seconds
}
