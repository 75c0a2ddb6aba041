package analyze

import (
	"maps"
	"math"
	"slices"
	"time"

	"splay/internal/cli/smilog"
)

// busiest returns the start of the window in which the sources' GPUs together use most energy.
func busiest(sources []Source, window time.Duration) time.Duration {
	const steps = 10 // in a window
	step, first := window/steps, time.Duration(math.MaxInt64)
	for _, s := range sources {
		from, _ := s.times()
		first = min(first, from)
	}
	energy := map[int]float64{}
	for _, s := range sources {
		gap := s.gap().Seconds()
		for _, gpu := range s.GPUs {
			for _, sample := range gpu.Samples {
				energy[int((sample.At-first)/step)] += sample.Watts * gap
			}
		}
	}
	best, most := 0, 0.0
	for _, start := range slices.Sorted(maps.Keys(energy)) {
		sum := 0.0
		for i := range steps {
			sum += energy[start+i]
		}
		if sum > most {
			best, most = start, sum
		}
	}
	return first + time.Duration(best)*step
}

// nodesWithin returns a source for each node, with only its readings in [from, to), and how many GPUs have too few there to count.
func nodesWithin(sources []Source, from, to time.Duration) (nodes []Source, absent int) {
	for _, s := range sources {
		index := map[string]int{}
		for _, gpu := range s.GPUs {
			gpu.Samples = gpu.Samples[firstFrom(gpu.Samples, from):firstFrom(gpu.Samples, to)]
			if len(gpu.Samples) < leastLevelReadings {
				absent++
				continue
			}
			if _, known := index[gpu.Node]; !known {
				index[gpu.Node] = len(nodes)
				nodes = append(nodes, Source{Name: s.Name, Log: &smilog.Log{Held: s.Held, Undated: s.Undated}})
			}
			node := nodes[index[gpu.Node]]
			node.GPUs = append(node.GPUs, gpu)
		}
	}
	return nodes, absent
}

// spread returns every n-th node, with n as small as leaves about most GPUs.
func spread(nodes []Source, most int) (kept []Source) {
	gpus := 0
	for _, node := range nodes {
		gpus += len(node.GPUs)
	}
	for i := 0; i < len(nodes); i += (gpus + most - 1) / most {
		kept = append(kept, nodes[i])
	}
	return kept
}
