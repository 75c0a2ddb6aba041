package corridor

import (
	"cmp"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// The relay passes the corridor's width from job to job. A least draw burns only while its job rests, so a job that
// computes may as well have its least draw at its limit, and leave its width to one that rests. Each job is in one of these turns:
//
//	resting   a large job that rests, or is about to
//	blind     a job that is too small to follow, or whose phases do not show; it rests for some part of any moment
//	working   any other large job
//
// The first turn has all the width that it can use, then the second, and so on. The relay only proposes,
// so a wrong guess costs energy and never a bound.
type turn int

const (
	resting turn = iota
	blind
	working
	turns
)

const (
	// A job is followed if its range is over 1/followedDivisor of the narrowest bound.
	followedDivisor = 5
	// Its witness must take up no more than 1/witnessDivisor of that bound.
	witnessDivisor = 8
	// handOver is how long the width takes to pass from one job to another, beside two of the accelerators' actuations.
	handOver = 400 * time.Millisecond
	// A job whose phases have not changed for this long is blind.
	longestPhase = time.Minute
)

// beat is what a feeder's nodes have shown of a large job's phases.
type beat struct {
	resting bool
	// changed is when its phase last did, and rested when its latest rest began.
	changed, rested mono.Time
	// cycles are the latest times between the beginnings of its rests, and rests their lengths. Each is 0 until it is known.
	cycles, rests [3]time.Duration
	// cycle is the latest Rest.Cycle, and yields is until when the job goes on lending so as to fall out of step.
	cycle  time.Duration
	yields mono.Time
}

// take notes whether the job rests.
func (b *beat) take(now mono.Time, resting bool) {
	if resting == b.resting {
		return
	}
	if b.rested != 0 && resting {
		b.cycles = [...]time.Duration{now.Sub(b.rested), b.cycles[0], b.cycles[1]}
	}
	if b.rested != 0 && !resting {
		b.rests = [...]time.Duration{now.Sub(b.rested), b.rests[0], b.rests[1]}
	}
	b.resting, b.changed = resting, now
	if resting {
		b.rested = now
	}
}

// turn returns the job's turn as of a moment ahead, which is when an order given now would act.
func (b *beat) turn(now mono.Time, ahead time.Duration) turn {
	cycle, rest := median(b.cycles), median(b.rests)
	switch since := now.Sub(b.rested); {
	case b.late(now, ahead):
		return resting
	case cycle == 0 || cycle < 3*ahead || now.Sub(b.changed) > longestPhase:
		return blind
	case b.resting && since+ahead/2 < rest, !b.resting && since+ahead >= cycle:
		return resting
	}
	return working
}

// late reports whether the job has rested for longer than usual by some time, as in a checkpoint.
func (b *beat) late(now mono.Time, by time.Duration) bool {
	return b.resting && now.Sub(b.rested) > median(b.rests)+by
}

func median(d [3]time.Duration) time.Duration {
	return max(min(d[0], d[1]), min(max(d[0], d[1]), d[2]))
}

// follow gives every job its turn. A filler is too slow to be passed on.
func (p *planner) follow(now mono.Time, narrowest site.Watts) {
	beats := map[site.JobID]*beat{}
	for id, j := range p.jobs {
		j.turn = blind
		if m := j.witness; m == nil || m.report.Soft || j.waits || followedDivisor*j.span < narrowest || witnessDivisor*m.Hardware.Peak > narrowest {
			j.witness = nil
			continue
		}
		b := p.beats[id]
		if b == nil {
			b = &beat{}
		}
		b.take(now, j.resting)
		beats[id], j.turn = b, b.turn(now, handOver+2*j.witness.Hardware.Actuation)
		if j.rest != (Rest{}) {
			j.foresee(now, b)
		}
	}
	p.beats = beats
	p.stagger(now)
	p.passOn(now)
}

// foresee dates the rest that a job's witness foresees, and gives the job its turn by that, which is finer than its beat.
func (j *job) foresee(now mono.Time, b *beat) {
	reported, actuation := j.witness.reported, j.witness.Hardware.Actuation
	j.from, j.until = reported.Add(j.rest.From), reported.Add(j.rest.Until-actuation-reportTakes/2)
	b.cycle = cmp.Or(j.rest.Cycle, b.cycle)
	ahead := handOver + 2*actuation
	if j.turn == blind || b.late(now, ahead) {
		return
	}
	j.turn = working
	if j.from.Sub(now) < ahead && j.until.Sub(now) > handOver/4 {
		j.turn = resting
	}
}

// passOn ends the turn of a job whose rest runs into a longer one. If they shared the width, the
// second would have little to lend as the first began to compute.
func (p *planner) passOn(now mono.Time) {
	var last *job
	for id := range p.beats {
		j := p.jobs[id]
		if j.from != 0 && j.turn == resting && j.from.Sub(now) < handOver*3/4 && (last == nil || j.until > last.until || j.until == last.until && j.from < last.from) {
			last = j
		}
	}
	for id := range p.beats {
		if j := p.jobs[id]; last != nil && j.from != 0 && j.turn == resting && last.from < j.until && j.until < last.until {
			j.turn = blind
		}
	}
}

// depthOf returns the depth of a turn, where the turns' depths add up to total.
func depthOf(t turn, total level) level { return min(max(total-level(t)*fullLevel, 0), fullLevel) }
