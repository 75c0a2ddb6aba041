package corridor

import (
	"math"
	"math/cmplx"
	"slices"
	"time"

	"gonum.org/v1/gonum/dsp/fourier"

	"splay/internal/base/site"
)

// Keeping says whether a site is sealed, or else why feedback keeps its swing.
type Keeping uint8

// The ways in which a site's swing is kept.
const (
	NoLimit   Keeping = iota // the operator has set none, and the default budget follows the jobs
	Sealed                   // by the corridor
	Sealing                  // it is about to be sealed
	NoGiants                 // feedback burns less
	TurnedOff                // by the operator
	NoBallast                // it is forbidden, or some accelerators have none
	TooNarrow                // a limit is narrower than the accelerators' overshoot
)

const (
	// Interval is the time between the samples of a site's draw.
	Interval = 100 * time.Millisecond
	// stale is the age from which a keeper's status says nothing of the present.
	stale = 3 * time.Second
)

// Watch is the leader's view of how the site keeps its limits. The zero Watch is ready for use.
type Watch struct {
	Keeping Keeping
	// Spill is what a store's lag can add to the swing that the ledgers keep.
	Spill site.Watts

	statuses []heardStatus // by feeder
	samples  []Sample      // the oldest first; they never change
}

type heardStatus struct {
	*Status
	at site.Time
}

// Sample is the site's measured draw.
type Sample struct {
	At    site.Time
	Nodes int // that it covers
	Draw  site.Watts
}

// Hear takes a keeper's status as of an instant, and keeps no part of it.
func (w *Watch) Hear(feeder site.FeederID, at site.Time, status *Status) {
	w.statuses = append(w.statuses, make([]heardStatus, max(int(feeder)+1-len(w.statuses), 0))...)
	if status != nil && at >= w.statuses[feeder].at {
		own := *status
		own.Moved = slices.Clone(status.Moved)
		if status.Claims != nil {
			own.Claims = new(*status.Claims)
			own.Claims.Windows = slices.Clone(status.Claims.Windows)
		}
		if status.Band != nil {
			own.Band = new(*status.Band)
		}
		w.statuses[feeder] = heardStatus{&own, at}
	}
}

// recent returns a feeder's latest status, or nil if it has none that says anything of the present.
func (w *Watch) recent(now site.Time, feeder site.FeederID) *Status {
	if int(feeder) >= len(w.statuses) || now.Sub(w.statuses[feeder].at) > stale {
		return nil
	}
	return w.statuses[feeder].Status
}

// Waiting reports whether a job waits for a feeder's corridor to rise, by its keeper's last word.
func (w *Watch) Waiting(feeder site.FeederID) bool {
	return int(feeder) < len(w.statuses) && w.statuses[feeder].Status != nil && w.statuses[feeder].Waiting > 0
}

// Measure takes the next sample.
func (w *Watch) Measure(sample Sample) {
	for len(w.samples) > 0 && sample.At.Sub(w.samples[0].At) > LongestWindow+Interval {
		w.samples = w.samples[1:]
	}
	w.samples = append(w.samples, sample)
}

func since(samples []Sample, at site.Time) []Sample {
	first := len(samples)
	for first > 0 && samples[first-1].At >= at {
		first--
	}
	return samples[first:]
}

// View is how a site keeps its limits at one instant. Any goroutine may read it.
type View struct {
	Keeping Keeping
	// Status is summed over the feeders, and has the most lasting of their doubts. Whole says that all are in it.
	Status
	Whole   bool
	samples []Sample
}

// View sums up some feeders.
func (w *Watch) View(now site.Time, feeders []site.FeederID) *View {
	view := &View{Keeping: w.Keeping, samples: w.samples, Whole: len(feeders) > 0}
	for i, id := range feeders {
		status := w.recent(now, id)
		if status == nil {
			view.Whole = false
			continue
		}
		view.Corridor, view.Waiting, view.Doubt = view.Corridor.plus(status.Corridor), view.Waiting+status.Waiting, max(view.Doubt, status.Doubt)
		view.Cleared = max(view.Cleared, status.Cleared)
		if i == 0 {
			view.Moved = slices.Clone(status.Moved)
			continue
		}
		// A window that some keeper has yet to hear of is left out.
		view.Moved = slices.DeleteFunc(view.Moved, func(b Bound) bool { return status.moved(b.Window) < 0 })
		for i := range view.Moved {
			view.Moved[i].Watts += status.moved(view.Moved[i].Window)
		}
	}
	for i := range view.Moved {
		view.Moved[i].Watts += w.Spill
	}
	if !view.Whole {
		view.Doubt = max(view.Doubt, Unproven)
	}
	return view
}

// moved returns the watts of a window in Moved, or −1 if it is not there.
func (s *Status) moved(window time.Duration) site.Watts {
	for _, b := range s.Moved {
		if b.Window == window {
			return b.Watts
		}
	}
	return -1
}

// Margin is how a limit stands.
type Margin struct {
	Limit
	// Measured is the highest of its measure in the last minute, or in the last window if that is longer. Known says that there are samples for it.
	Measured site.Watts
	Known    bool
	// AtMost is the most that its measure can be in the latest window by the ledgers, or 0 unless that is guaranteed.
	AtMost site.Watts
}

// Verdict is how a site's limits stand.
type Verdict struct {
	Margins []Margin
	// Guaranteed says that all hold by construction. If the site is sealed and they do not, Doubt says why.
	Guaranteed bool
	Doubt      Doubt
}

// Judge returns how some limits stand. A nil View knows nothing of them. None is guaranteed
// while any is measured to be broken, whatever the ledgers say.
func (v *View) Judge(limits []Limit) (verdict Verdict) {
	if v == nil {
		v = &View{}
	}
	verdict.Doubt = v.Doubt
	broken := false
	for _, limit := range limits {
		margin := Margin{Limit: limit}
		margin.Measured, margin.Known = v.measure(limit)
		verdict.Margins, broken = append(verdict.Margins, margin), broken || margin.Measured > limit.Watts
		if moved := v.moved(limit.Window); moved < 0 {
			verdict.Doubt = max(verdict.Doubt, Unproven)
		} else if moved > limit.Bound().Watts {
			verdict.Doubt = max(verdict.Doubt, Overdrawn)
		}
	}
	if broken && verdict.Doubt == NoDoubt {
		verdict.Doubt = Contradicted
	}
	verdict.Guaranteed = v.Keeping == Sealed && verdict.Doubt == NoDoubt && len(limits) > 0
	for i := 0; verdict.Guaranteed && i < len(limits); i++ {
		verdict.Margins[i].AtMost = site.Watts(limits[i].Gain() * float64(v.moved(limits[i].Window)))
	}
	return verdict
}

// measure leaves out the samples that cover other nodes than the latest does, since a silent node has not stopped drawing.
func (v *View) measure(limit Limit) (watts site.Watts, known bool) {
	if len(v.samples) == 0 {
		return 0, false
	}
	latest := v.samples[len(v.samples)-1]
	samples := slices.Clone(since(v.samples, latest.At.Add(-max(limit.Window+Interval, time.Minute))))
	samples = slices.DeleteFunc(samples, func(s Sample) bool { return s.Nodes != latest.Nodes })
	draws := Resample(samples)
	if !limit.Banded() { // a part of a window shows a swing too
		limit.Window = min(limit.Window, time.Duration(len(draws))*Interval)
	}
	measures := limit.Measures(draws)
	if len(measures) == 0 {
		return 0, false
	}
	return site.Watts(slices.Max(measures)), true
}

// Resample returns draws that are an Interval apart. A sample stands for the time since the one before.
func Resample(samples []Sample) (draws []float64) {
	for _, sample := range samples {
		for at := samples[0].At.Add(time.Duration(len(draws)) * Interval); at <= sample.At.Add(Interval/2); at = at.Add(Interval) {
			draws = append(draws, float64(sample.Draw))
		}
	}
	return draws
}

// Samples returns how many samples a window has.
func (l Limit) Samples() int { return int((l.Window + Interval/2) / Interval) }

// Stride returns how many samples apart the windows of Measures begin.
func (l Limit) Stride() int {
	if l.Banded() {
		return int(time.Second / Interval)
	}
	return 1
}

// Measures returns the limit's measure in each whole window of some draws, which are an Interval apart.
func (l Limit) Measures(draws []float64) (measures []float64) {
	n := l.Samples()
	var fft *fourier.FFT
	if l.Banded() && n <= len(draws) {
		fft = fourier.NewFFT(n)
	}
	for first := 0; first+n <= len(draws); first += l.Stride() {
		window := draws[first : first+n]
		if l.Banded() {
			measures = append(measures, l.amplitude(fft, window))
		} else {
			measures = append(measures, slices.Max(window)-slices.Min(window))
		}
	}
	return measures
}

// amplitude returns the greatest amplitude among the band's bins of one window, less its mean.
func (l Limit) amplitude(fft *fourier.FFT, window []float64) (amplitude float64) {
	n, mean := float64(len(window)), 0.0
	for _, draw := range window {
		mean += draw / n
	}
	weighted := make([]float64, len(window))
	for i, draw := range window {
		weighted[i] = (draw - mean) * (0.5 - 0.5*math.Cos(2*math.Pi*float64(i)/n))
	}
	bins := fft.Coefficients(nil, weighted)
	first, last := l.Bins()
	for _, bin := range bins[first : last+1] {
		amplitude = max(amplitude, 4/n*cmplx.Abs(bin))
	}
	return amplitude
}
