package scatter

import (
	"time"

	"splay/internal/base/site"
)

// Jobs whose exchange is shorter than their sensors' refresh have no known phase,
// but a lock of them still shows as a line in the site's draw.
const (
	// knownMemory is the seconds over which a job's reports tell whether it has a rhythm.
	knownMemory = 5
	// blindAbove is the amplitude, in units of U, of a line that is acted on. Random
	// phases give at most 0.64, in the root mean square.
	blindAbove = 1.2
	// longestBlind is the longest period that the last few seconds of draw resolve.
	longestBlind = 2500 * time.Millisecond
	// hiddenSwing is the part of its draw by which such a job is taken to swing, at least.
	hiddenSwing = 0.3
	// blindSpan is over how many periods the delays are spread. If they all come out
	// wrong by one factor, at most 1 / (π × blindSpan) of the line is left.
	blindSpan = 2
	// blindRounds is how many rounds may follow each other. After that they take creditRate of the time.
	blindRounds = 4
)

// blindPlan is the state of scattering such jobs.
type blindPlan struct {
	quietUntil site.Time // the draw shows the last round until then
	paidUntil  site.Time // when the rounds so far will have been earned
}

// considerBlind delays the jobs that show no rhythm by evenly spread amounts, if the
// draw has a line that the known rhythms do not explain.
func (p *Planner) considerBlind(now site.Time, cohorts []*cohort) {
	var blind []*job
	var swing, squares, explained float64
	for i := range p.jobs {
		j := &p.jobs[i]
		if p.silent(now, j) {
			continue
		}
		own := j.swing()
		// A new job has had no time to show a rhythm, and a step in the draw as it starts looks like a line.
		if j.blindness > 0.5 && now.Sub(j.first) >= leastSamples*sampleInterval {
			own = max(own, hiddenSwing*j.size*float64(j.model.High))
			blind, swing = append(blind, j), swing+own
		}
		squares += own * own
		if j.booked.blind { // the draw will show the round until its last delay has left the window
			p.blind.quietUntil = now.Add(seconds(withholding*j.booked.delay.Seconds()) + orderLead + p.age + leastSamples*sampleInterval*2/3)
		}
	}
	unit := site.Unit(squares)
	if now < p.blind.quietUntil || swing <= blindAbove*unit {
		return
	}
	for _, c := range cohorts {
		explained += c.shape.variance
	}
	line := p.trace.quickLine()
	amplitude := float64(line.Amplitude)
	price := seconds(line.Period.Seconds() * blindSpan / 2 / creditRate)
	if amplitude < blindAbove*unit || amplitude > swing || amplitude*amplitude/2 < 2*explained ||
		p.blind.paidUntil.Sub(now) > (blindRounds-1)*price {
		return
	}

	span, excess := blindSpan*line.Period.Seconds(), amplitude
	if p.lost(span, unit) {
		excess *= blindSpan
	}
	for i, j := range shuffled(blind, uint64(now)) {
		delay := seconds(span * (float64(i) + 0.5) / float64(len(blind)))
		j.booked = booking{delay: delay, excess: excess, abrupt: true, blind: true}
	}
	p.blind.paidUntil = max(p.blind.paidUntil, now).Add(price)
	p.blind.quietUntil = now.Add(leastSamples * sampleInterval)
}

// shuffled puts jobs in an order that depends on a seed.
func shuffled(jobs []*job, seed uint64) []*job {
	for i := range jobs {
		other := mix(seed+uint64(i)) % uint64(i+1)
		jobs[i], jobs[other] = jobs[other], jobs[i]
	}
	return jobs
}
