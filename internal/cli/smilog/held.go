package smilog

import (
	"math"
	"slices"
	"time"
)

// A collector may read the sensor seldom, and give its last reading to all who ask meanwhile: dcgm-exporter does
// so for 30 s. The log then has many rows and few readings. It shows as stretches of one exact value, all of one
// length, each with a value of its own:
//
//	651.2 651.2 651.2 149.7 149.7 149.7 648.9 648.9 648.9
//
// A quiet GPU repeats itself too, but in stretches of any length. So does a made-up square wave, but between two values: see gridOf.

const (
	// shortestHold is longer than any GPU's own sensor keeps a reading.
	shortestHold = 300 * time.Millisecond
	// enoughValues shows that the stretches do not just go to and fro between a few levels.
	enoughValues = 8
	// leastRows is how often a reading must be repeated for a hold to show with no other sign.
	leastRows = 5
	// longestPhase bounds the shorter phase of a job, whose cycle lasts a minute at most.
	longestPhase = 30 * time.Second
)

// holdOf returns for how long each of a GPU's readings is repeated, or 0 if they are fresh.
// It cannot tell if they never change.
func holdOf(samples []Sample) (hold time.Duration, known bool) {
	var changes []int
	values := map[float64]bool{samples[0].Watts: true}
	for i := 1; i < len(samples); i++ {
		if samples[i].Watts != samples[i-1].Watts {
			changes = append(changes, i)
			if len(values) < enoughValues {
				values[samples[i].Watts] = true
			}
		}
	}
	if len(changes) < 3 {
		return 0, false
	}
	if len(values) < max(3, min(len(changes)/2, enoughValues)) {
		return gridOf(samples, changes), true
	}
	// The first and the last stretch are cut short, so only those between two changes count.
	lengths, single := make([]time.Duration, len(changes)-1), 0
	for i := range lengths {
		lengths[i] = samples[changes[i+1]].At - samples[changes[i]].At
		if changes[i+1]-changes[i] == 1 {
			single++
		}
	}
	slices.Sort(lengths)
	hold = lengths[(len(lengths)-1)/2]
	slack, alike := max(Gap(samples)*11/10, hold/20), 0
	for _, length := range lengths {
		if (length - hold).Abs() <= slack {
			alike++
		}
	}
	if hold < shortestHold || 10*single > len(lengths) || 10*alike < 6*len(lengths) {
		return 0, true
	}
	return hold, true
}

// gridOf is holdOf for readings that have no noise, and so go between a few values. A hold then shows in that the
// value changes only after a whole number of holds, and not always after the same number. A job's own phases do
// neither: their lengths repeat, or vary by less than the shortest of them. A hold can also beat regularly with a
// job's cycle, and that shows only if the hold is longer than any job's shorter phase.
func gridOf(samples []Sample, changes []int) time.Duration {
	lengths := map[float64][]time.Duration{}
	hold := time.Duration(math.MaxInt64)
	for i, change := range changes[:len(changes)-1] {
		length := samples[changes[i+1]].At - samples[change].At
		lengths[samples[change].Watts] = append(lengths[samples[change].Watts], length)
		hold = min(hold, length)
	}
	gap := Gap(samples)
	if hold < max(shortestHold, leastRows*gap) {
		return 0
	}
	varies := false
	for _, own := range lengths {
		for _, length := range own {
			if (length - length.Round(hold)).Abs() > gap*11/10 {
				return 0
			}
		}
		// One long phase among regular ones is a job's checkpoint. A hold's stretches differ by one hold.
		varies = varies || (slices.Max(own)-slices.Min(own)).Round(hold) == hold
	}
	if !varies && hold+gap < longestPhase {
		return 0
	}
	return hold
}

// briefHold is holdOf for a node's log in which the readings change only once or twice. They are held if all its GPUs
// change together, each to a value with decimals that no other has, and in between not by a hundredth of a watt.
// The hold is at least as long as the result.
func briefHold(gpus []GPU) (hold time.Duration) {
	var together []int
	values := map[float64]bool{}
	for g, gpu := range gpus {
		var starts []int
		for i, s := range gpu.Samples {
			if i > 0 && s.Watts == gpu.Samples[i-1].Watts {
				continue
			}
			if len(starts) == 3 || values[s.Watts] {
				return 0
			}
			starts, values[s.Watts] = append(starts, i), true
		}
		if len(starts) < 2 || g > 0 && !slices.Equal(starts, together) {
			return 0
		}
		together = starts
	}
	if len(gpus) < 2 || !slices.ContainsFunc(gpus, func(gpu GPU) bool { return gpu.Samples[0].Watts != math.Round(gpu.Samples[0].Watts) }) {
		return 0
	}
	samples := gpus[0].Samples
	together = append(together, len(samples)-1)
	for i, end := range together[1:] {
		if length := samples[end].At - samples[together[i]].At; end-together[i] >= leastRows && length >= shortestHold {
			hold = max(hold, length)
		}
	}
	return hold
}

// dropHeld leaves only the fresh readings of each node most of whose GPUs' readings are held, and returns the longest such hold.
func dropHeld(gpus []GPU) (longest time.Duration) {
	holds, judged := map[string][]time.Duration{}, map[string]int{}
	nodes := map[string][]GPU{}
	for _, gpu := range gpus {
		nodes[gpu.Node] = append(nodes[gpu.Node], gpu)
		hold, known := holdOf(gpu.Samples)
		if known {
			judged[gpu.Node]++
		}
		if hold > 0 {
			holds[gpu.Node] = append(holds[gpu.Node], hold)
		}
	}
	for node, own := range nodes {
		if hold := briefHold(own); hold > 0 {
			holds[node] = []time.Duration{hold}
		}
	}
	for i := range gpus {
		gpu := &gpus[i]
		if held := holds[gpu.Node]; 2*len(held) > judged[gpu.Node] {
			hold := slices.Min(held)
			gpu.Samples, longest = fresh(gpu.Samples, hold), max(longest, hold)
		}
	}
	return longest
}

// fresh returns the samples that change the value, and of those that do not, enough to show that the logging went on.
func fresh(samples []Sample, hold time.Duration) []Sample {
	kept := samples[:1]
	for _, s := range samples[1:] {
		if last := kept[len(kept)-1]; s.Watts != last.Watts || s.At-last.At >= 2*hold {
			kept = append(kept, s)
		}
	}
	return kept
}
