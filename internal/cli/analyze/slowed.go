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

// periods returns the period of each GPU that has one.
func (w *Workload) periods() map[string]float64 {
	periods := map[string]float64{}
	for _, job := range w.Jobs {
		for _, gpu := range job.identities {
			if job.period > 0 {
				periods[gpu] = job.period
			}
		}
	}
	return periods
}

// Replaced estimates what part of the GPUs that [Workload.Speeds] would time have another job than they had with no limit.
//
// One such GPU cannot be told from a slowed one. But no limit makes a job faster, and a new job is as likely
// to be quicker than the old one as slower. So about as many seem slowed as seem to have gained by the same factors.
func (w *Workload) Replaced(free *Workload) float64 {
	periods := w.periods()
	var timed, quicker float64
	for gpu, period := range free.periods() {
		speed := period / periods[gpu]
		if speed > mostSpeed && speed <= 1/leastSpeed {
			quicker++
		} else if speed >= leastSpeed && speed <= mostSpeed {
			timed++
		}
	}
	return min(quicker/max(timed, 1), 1)
}

// Speeds takes this for a recording under a limit. It returns a function that gives the speed here
// of a job that was recorded with no limit, or 0 unless the job shows its rhythm in both.
func (w *Workload) Speeds() func(free *Profile) float64 {
	periods := w.periods()
	return func(free *Profile) float64 {
		var speeds []float64
		for _, gpu := range free.identities {
			speed := free.period / periods[gpu] // out of bounds, or not a number, if either is unknown
			if speed >= leastSpeed && speed <= mostSpeed {
				speeds = append(speeds, speed)
			}
		}
		if 2*len(speeds) <= free.GPUs {
			return 0
		}
		return median(slices.Sorted(slices.Values(speeds)))
	}
}
