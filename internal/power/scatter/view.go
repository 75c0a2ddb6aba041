package scatter

import (
	"time"

	"splay/internal/base/site"
)

// Bounds on a View.
const (
	Harmonics  = 16 // order parameters of each cohort
	WheelBins  = 48 // bins of a phase wheel
	MaxCohorts = 32
	MaxLines   = 8
)

// View is the site's coherence at one instant. It is never changed once made,
// so any goroutine may read it.
type View struct {
	At site.Time
	// Jobs counts those that have lately reported, and Rhythmic those with a known rhythm.
	// Predicted counts those whose limits are set ahead of their edges.
	Jobs, Rhythmic, Predicted int
	// Unit is the root of the jobs' summed squared swings.
	Unit site.Watts
	// Cohorts are those that swing most, the largest first.
	Cohorts  []Cohort
	Spectrum Spectrum
	Loops    []Loop
	// Orders and Delayed total what this planner has ordered.
	Orders  int
	Delayed time.Duration
}

// Cohort is a set of jobs of nearly one period and one pattern of pauses. A job
// that has taken two rare pauses is in two: one for its cycle, and one for its pauses.
type Cohort struct {
	// Period is the time after which the whole pattern repeats, long pauses included.
	Period time.Duration
	// Cycles is how many cycles most jobs make in a Period. If it is over 1, the
	// harmonics that it does not divide are subharmonics of their rhythm.
	Cycles int
	Jobs   int
	// Swing is the sum of the jobs' swings: what the site would see in a full lock.
	Swing site.Watts
	// Ripple is the swing that their present phases add up to.
	Ripple site.Watts
	// Order[m-1] is the swing-weighted order parameter of harmonic m of Period,
	// from 0 to 1. Chance is its root mean square for random phases.
	Order  [Harmonics]float64
	Chance float64
	// Locked reports coherence that chance does not explain and that is large
	// enough to matter. Scattering reports that orders are being carried out.
	Locked, Scattering bool
	// Wheel is the part of Swing at each phase of Period, from the start of compute.
	Wheel [WheelBins]float64
}

// Spectrum is that of the site's measured draw over the last minute or so.
type Spectrum struct {
	// Amplitude[i] is the amplitude, in watts, at (i+1) × Step hertz. Chance[i] is
	// its root mean square if the reported rhythms had random phases.
	Step              float64
	Amplitude, Chance []float64
	// Lines are the strongest peaks, the strongest first.
	Lines []Line
}

// Line is one peak of a Spectrum.
type Line struct {
	Period            time.Duration
	Amplitude, Chance site.Watts
}

// Loop sets one control loop's lag beside the lags at which it would pull jobs into step.
type Loop struct {
	Name string // "enforce", "allocate" or "scatter"
	// Lag is the age of the loop's inputs by the time that it acts, and Source says how it is known.
	Lag    time.Duration
	Source LagSource
	// Attractive[m-1] is the lag at which an uncorrected loop starts to attract
	// harmonic m of Period, the largest cohort's cycle.
	Period     time.Duration
	Attractive [Harmonics]time.Duration
	// Corrected is the part of the reporting jobs, from 0 to 1, for which the loop
	// makes up for its lag by acting on a prediction.
	Corrected float64
	// BackedOff reports that the loop has stopped acting because of its lag.
	BackedOff bool
}

// LagSource says how a loop's lag is known.
type LagSource string

// No node measures how late its sensors are, or how long a limit takes to act.
// Those times are taken from its configuration.
const (
	Measured       LagSource = "measured"
	PartlyMeasured LagSource = "partly measured"
	Configured     LagSource = "configured"
)
