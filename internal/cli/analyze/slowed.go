package analyze

import (
	"cmp"
	"path/filepath"
	"slices"

	"splay/internal/cli/smilog"
)

// A cycle is a fixed amount of work, so a job's speed under a limit is its period without the limit over its period with it.
// Outside these speeds, the GPU has another job, or one of the periods is a multiple of the true one.
const leastSpeed, mostSpeed = 0.55, 1.05

// identity names a GPU alike in two recordings: by its uuid, or its host, or else the name of its node's file.
func identity(source string, gpu *smilog.GPU) string {
	return cmp.Or(gpu.UUID, cmp.Or(gpu.Node, filepath.Base(source))+"/"+gpu.Name)
}

// MeasureSpeeds sets the Speed of each job that shows its rhythm both here and in a recording of the same GPUs under a limit.
func (w *Workload) MeasureSpeeds(limited *Workload) {
	periods := map[string]float64{}
	for _, job := range limited.Jobs {
		for _, gpu := range job.identities {
			periods[gpu] = job.period
		}
	}
	for i := range w.Jobs {
		job := &w.Jobs[i]
		var speeds []float64
		for _, gpu := range job.identities {
			speed := job.period / periods[gpu] // out of bounds, or not a number, if either is unknown
			if speed >= leastSpeed && speed <= mostSpeed {
				speeds = append(speeds, speed)
			}
		}
		if 2*len(speeds) > job.GPUs {
			job.Speed = median(slices.Sorted(slices.Values(speeds)))
		}
	}
}
