package calibrate

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"gonum.org/v1/gonum/stat"

	"splay/internal/base/site"
)

const (
	// A step has begun when the readings have come begunPart of the way, and is over at overPart.
	begunPart, overPart = 0.15, 0.95
	// The slowest of enough steps is seen at nearly the worst place in the sensor's
	// refresh. With fewer, up to a whole refresh is added.
	enoughSteps = 8
	// timeMargin and overshootMargin allow for what a short run did not meet.
	timeMargin      = 1.1
	overshootMargin = 0.01
	leastNoise      = 0.005
)

// Spread is the median and the highest of some times.
type Spread struct{ Usual, Longest time.Duration }

func spread(times []time.Duration) Spread { return Spread{median(times), slices.Max(times)} }

func (s Spread) String() string {
	return fmt.Sprintf("%.3g ms, at most %.3g ms", 1e3*s.Usual.Seconds(), 1e3*s.Longest.Seconds())
}

// Report is what was measured, and the configuration that follows from it.
type Report struct {
	Hardware site.Hardware
	// Base is nil if the node has no meter.
	Base *Base

	// FloorRaised says that the cards draw more at the assumed floor than it covers, so that Hardware has another.
	FloorRaised bool
	Writing     Writing
	// Write is how long a write blocks. Down and Up run from its return until the
	// sensor shows the new draw.
	Write, Down, Up Spread
	// Refresh is the time between new readings.
	Refresh time.Duration
	// Overshoot is the most by which a card read over its floor.
	Overshoot float64
	// FlagSet is the part of the readings with the throttle flag set at a limit that
	// bites, and FlagFalse the same while idle.
	FlagSet, FlagFalse float64

	// Way names the ballast that works, and NoBallast says why each before it does not.
	Way       string
	NoBallast []error
}

// measure works out a report from the cards' responses when idle, and to each step.
func measure(hw site.Hardware, writing Writing, idle []response, downs, ups [][]response) *Report {
	var writes, downBy, upBy, gaps []time.Duration
	var lastHigh time.Duration
	var errs []float64
	var held []response
	r, begun := &Report{Writing: writing}, hold
	for i := range hw.Accelerators {
		var sum, count float64
		for n := range downs {
			down, up := &downs[n][i], &ups[n][i]
			low, high := down.level(), up.level()
			before, by := down.crossing(high, overPart)
			_, rose := up.crossing(low, overPart)
			_, moved := down.crossing(high, begunPart)
			lastHigh, begun = max(lastHigh, before), min(begun, moved)
			writes, downBy, upBy = append(writes, down.blocked, up.blocked), append(downBy, by), append(upBy, rose)

			held = append(held, *down)
			fresh := slices.DeleteFunc(slices.Clone(down.settled), func(s sample) bool { return !s.fresh })
			for k, s := range fresh {
				if errs = append(errs, s.Watts/low-1); k > 0 {
					gaps = append(gaps, s.at-fresh[k-1].at)
				}
			}
			sum, count = sum+low, count+1
		}
		r.Overshoot = max(r.Overshoot, sum/count/float64(hw.Floor)-1)
	}
	r.Write, r.Down, r.Up, r.Refresh = spread(writes), spread(downBy), spread(upBy), median(gaps)
	r.FlagSet, r.FlagFalse = flagged(held), flagged(idle)

	// actuation = accelerators × (longest write) + (longest delay down). A reading shows
	// the delay only at its next refresh, which is no part of it.
	delay := min(r.Down.Longest, lastHigh+min(r.Refresh, r.Refresh*enoughSteps/time.Duration(len(downBy)))+sampleEvery)
	writeAll := time.Duration(hw.Accelerators) * r.Write.Longest
	if writing.Parallel() { // each write was timed from the start of all
		writeAll = r.Write.Longest
	}
	hw.Actuation = roundUp(time.Duration(timeMargin * float64(writeAll+delay)))
	// No lag can be longer than the quickest response. A reading is half a refresh older still, in the mean.
	hw.SensorLag = roundUp(begun + r.Refresh/2)
	// The sensors may read low, so what they show can raise the overshoot but never lower it.
	hw.Overshoot = max(hw.Overshoot, math.Ceil(100*(r.Overshoot+overshootMargin))/100)
	if hw.SensorNoise = leastNoise; len(errs) > 1 {
		hw.SensorNoise = max(leastNoise, math.Ceil(1000*stat.StdDev(errs, nil))/1000)
	}
	levels := make([]float64, len(idle))
	for i := range idle {
		levels[i] = idle[i].level()
	}
	hw.Idle = min(site.Watts(math.Round(stat.Mean(levels, nil))), hw.Floor)
	r.Hardware = hw
	return r
}

func roundUp(d time.Duration) time.Duration {
	const unit = 10 * time.Millisecond
	return (d + unit - 1).Truncate(unit)
}

// flagged returns the part of the settled readings that have the throttle flag set.
func flagged(responses []response) float64 {
	var set, all float64
	for _, r := range responses {
		for _, s := range r.settled {
			if all++; s.Limited {
				set++
			}
		}
	}
	return set / all
}

// Print writes the hardware section of an agent's configuration, with the measurements as comments.
func (r *Report) Print(out io.Writer) {
	hw := &r.Hardware
	fmt.Fprintf(out, `# A write blocks for %v.
# The sensor then shows a lower limit after %v,
# and a higher one after %v. It is refreshed every %d ms.
# At its floor of %v, the worst card reads %.1f%% over it.
# The throttle flag is set in %.0f%% of the readings under a limit that bites, and in %.0f%% when idle.
`, r.Write, r.Down, r.Up, r.Refresh.Round(time.Millisecond).Milliseconds(), hw.Floor, 100*r.Overshoot, 100*r.FlagSet, 100*r.FlagFalse)
	if w := r.Writing; w != (Writing{}) {
		fmt.Fprintf(out, "# Writing every limit takes %.3g ms in turn, and %.3g ms side by side.\n", 1e3*w.InTurn.Seconds(), 1e3*w.SideBySide.Seconds())
	}
	for _, err := range r.NoBallast {
		fmt.Fprintf(out, "# No ballast by %s.\n", strings.ReplaceAll(err.Error(), "\n", "; "))
	}
	if r.Way != "" {
		fmt.Fprintf(out, "# Ballast works, by %s.\n", r.Way)
	}
	fmt.Fprintln(out, "hardware:")
	r.Base.print(out)
	fmt.Fprintf(out, `  # The cards cannot measure sensor_error.
  gpus: %d
  idle_w: %d
  overshoot: %g
  actuation_ms: %d
  sensor_lag_ms: %d
  sensor_noise: %g
  ballast: %t
`, hw.Accelerators, hw.Idle, hw.Overshoot, hw.Actuation.Milliseconds(), hw.SensorLag.Milliseconds(), hw.SensorNoise, hw.Ballast)
	if r.FloorRaised {
		fmt.Fprintf(out, "  # No limit takes the cards under this.\n  floor_w: %d\n", hw.Floor)
	}
	if r.Writing.Parallel() {
		fmt.Fprintln(out, "  parallel_writes: true")
	}
}
