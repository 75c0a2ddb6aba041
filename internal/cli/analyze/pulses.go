package analyze

import (
	"time"

	"splay/internal/cli/smilog"
)

// pulse is one stretch of high draw: the samples [from, to), which is the time [start, end).
type pulse struct {
	from, to   int
	start, end time.Duration
}

// findPulses returns the stretches above a threshold whose start is seen. The draw
// must pass the threshold by margin to begin or end one.
func findPulses(samples []smilog.Sample, threshold, margin float64) []pulse {
	edge := func(i int) time.Duration {
		return samples[i-1].At + (samples[min(i, len(samples)-1)].At-samples[i-1].At)/2
	}
	var pulses []pulse
	from, high := 0, samples[0].Watts > threshold
	for i := 1; i <= len(samples); i++ {
		switch {
		case high && (i == len(samples) || samples[i].Watts < threshold-margin):
			if high = false; from > 0 {
				pulses = append(pulses, pulse{from, i, edge(from), edge(i)})
			}
		case !high && i < len(samples) && samples[i].Watts > threshold+margin:
			from, high = i, true
		}
	}
	return pulses
}

// debounce joins the pulses that are less than dip apart, which is ripple within a
// compute phase, and then drops those under half as long, which are spikes within an exchange.
func debounce(pulses []pulse, dip time.Duration) []pulse {
	var joined []pulse
	for _, p := range pulses {
		if n := len(joined); n > 0 && p.start-joined[n-1].end < dip {
			joined[n-1].to, joined[n-1].end = p.to, p.end
		} else {
			joined = append(joined, p)
		}
	}
	kept := joined[:0]
	for _, p := range joined {
		if p.end-p.start >= dip/2 {
			kept = append(kept, p)
		}
	}
	return kept
}

// cycle is a pulse and the quiet that follows it, up to the sample next.
type cycle struct {
	pulse
	next   int
	length time.Duration
	paused bool // its exchange is a long pause
	step   int  // cycles since the last long pause
}

func (c *cycle) compute() time.Duration { return c.end - c.start }

func cyclesOf(pulses []pulse) []cycle {
	cycles := make([]cycle, max(len(pulses)-1, 0))
	for i := range cycles {
		cycles[i] = cycle{pulse: pulses[i], next: pulses[i+1].from, length: pulses[i+1].start - pulses[i].start}
	}
	return cycles
}

// sums holds the running totals of a track's watts and of their squares.
type sums struct{ watts, squares []float64 }

func newSums(samples []smilog.Sample) sums {
	s := sums{make([]float64, len(samples)+1), make([]float64, len(samples)+1)}
	for i, sample := range samples {
		s.watts[i+1], s.squares[i+1] = s.watts[i]+sample.Watts, s.squares[i]+sample.Watts*sample.Watts
	}
	return s
}

// variance returns the cycles' sum of squared deviations, each from its own mean,
// and the part of that sum which two levels account for:
// n₁·n₂ / (n₁ + n₂) × (mean₁ − mean₂)² for each cycle.
func (s sums) variance(cycles []cycle) (explained, total float64) {
	for _, c := range cycles {
		n1, n2 := float64(c.to-c.from), float64(c.next-c.to)
		sum1, sum2 := s.watts[c.to]-s.watts[c.from], s.watts[c.next]-s.watts[c.to]
		difference := sum1/n1 - sum2/n2
		explained += n1 * n2 / (n1 + n2) * difference * difference
		total += s.squares[c.next] - s.squares[c.from] - (sum1+sum2)*(sum1+sum2)/(n1+n2)
	}
	return explained, total
}
