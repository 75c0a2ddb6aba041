package telemetry

import (
	"splay/internal/base/site"
	"splay/internal/power/rhythm"
)

const phaseSteps = 1024

// Phases joins a job's trails into the last 51 s of its phases, in steps of [rhythm.TrailStep].
type Phases struct {
	ring       [phaseSteps / 64]uint64
	first, end int64 // the steps that are known
}

func stepOf(at site.Time) int64 { return int64(at) / int64(rhythm.TrailStep) }

// add takes a later trail than any before. If it leaves a gap, what came before is dropped.
func (p *Phases) add(at site.Time, trail rhythm.Trail) {
	end := stepOf(at) + 1
	if end-rhythm.TrailSteps > p.end {
		p.first = end - rhythm.TrailSteps
	}
	p.first, p.end = max(p.first, end-phaseSteps), end
	for i := range uint64(rhythm.TrailSteps) {
		slot := (uint64(end-1) - i) % phaseSteps
		p.ring[slot/64] = p.ring[slot/64]&^(1<<(slot%64)) | uint64(trail>>i&1)<<(slot%64)
	}
}

// Computing says of each step up to the latest report, oldest first, whether the job computed in it.
func (p *Phases) Computing() []bool {
	var steps []bool
	for step := p.first; step < p.end; step++ {
		slot := uint64(step) % phaseSteps
		steps = append(steps, p.ring[slot/64]>>(slot%64)&1 == 1)
	}
	return steps
}

// Phases returns what is known of a job's phases.
func (s *Site) Phases(id site.JobID) Phases {
	if j := s.jobs[id]; j != nil {
		return j.phases
	}
	return Phases{}
}
