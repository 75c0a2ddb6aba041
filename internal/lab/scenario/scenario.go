// Package scenario reads the description of a site, its jobs and what goes
// wrong, and makes the random draws that a virtual and a live run share.
package scenario

import (
	"math"
	"time"

	"splay/internal/base/site"
)

// Scenario is a checked file with its defaults filled in. Figures are in watts
// and seconds unless a name says otherwise. Nodes count from 0 here; node i is
// enrolled as [NodeID](i).
type Scenario struct {
	Name        string      `json:"name"`
	About       string      `json:"about"`
	Seed        int64       `json:"seed"`
	DurationS   float64     `json:"duration_s"`
	SettleS     float64     `json:"settle_s"`
	Site        Site        `json:"site"`
	Accelerator Accelerator `json:"accelerator"`
	Actual      Actual      `json:"actual,omitzero"`
	Kinds       []Kind      `json:"kinds,omitzero"` // beside that one, on the last nodes
	Network     Network     `json:"network"`
	Groups      []Group     `json:"jobs"`
	Events      []Event     `json:"events"`
}

// Site is the building and its feed.
type Site struct {
	CapW                float64     `json:"cap_w"`
	Nodes               int         `json:"nodes"`
	AcceleratorsPerNode int         `json:"accelerators_per_node"`
	NodeBaseW           float64     `json:"node_base_w"`
	NodeIdleW           float64     `json:"node_idle_w,omitzero"` // 0: its floor
	Controllers         int         `json:"controllers"`
	Feeders             int         `json:"feeders"`
	FeederCapW          float64     `json:"feeder_cap_w,omitzero"` // 0: none
	Surge               *Surge      `json:"surge,omitzero"`        // nil: the draw may never pass the grants
	SwingW              float64     `json:"swing_w,omitzero"`      // 0: the swing is bounded by 3 U
	SwingReady          bool        `json:"swing_ready,omitzero"`  // as `splay swing ready on`
	SwingSeal           string      `json:"swing_seal,omitzero"`   // as `splay swing seal`; "": auto
	Grid                []GridLimit `json:"grid,omitzero"`
	NodeMeter           *NodeMeter  `json:"node_meter,omitzero"` // nil: the nodes have none
	Store               *Store      `json:"store,omitzero"`      // nil: the feed has none

	// LimitsFromS, unless it is 0, is when the limits on the swing are set, on a site whose jobs run from time 0.
	LimitsFromS float64 `json:"limits_from_s,omitzero"`
	// IdleFeeders is how many feeders, the last ones, have none of those jobs.
	IdleFeeders int `json:"idle_feeders,omitzero"`

	Wiring  []Level  `json:"wiring,omitzero"` // from the top
	Sources *Sources `json:"sources,omitzero"`
}

// Surge is the feed's short-time rating: it may carry Ratio times its cap for
// Seconds, or a smaller excess for longer in proportion.
type Surge struct {
	Ratio   float64 `json:"ratio"`
	Seconds float64 `json:"seconds"`
}

// Accelerator is what the operator believes of the accelerators.
type Accelerator struct {
	PeakW           float64 `json:"peak_w"`
	FloorW          float64 `json:"floor_w"`
	IdleW           float64 `json:"idle_w"`
	SpeedCurve      Curve   `json:"speed_curve"`
	ActuationMS     float64 `json:"actuation_ms"`
	Overshoot       float64 `json:"overshoot"`
	SensorLagMS     float64 `json:"sensor_lag_ms"`
	SensorAverageMS float64 `json:"sensor_average_ms"`
	SensorNoise     float64 `json:"sensor_noise"`
	SensorError     float64 `json:"sensor_error"`
	Ballast         bool    `json:"ballast"`
}

// Network describes every link, and the processes' clocks.
type Network struct {
	DelayMS        float64 `json:"delay_ms"`
	JitterMS       float64 `json:"jitter_ms"`
	Loss           float64 `json:"loss"`
	TelemetryLagMS float64 `json:"telemetry_lag_ms"`
	ClockDriftPPM  float64 `json:"clock_drift_ppm"`
}

// Group is a number of jobs drawn from one description.
type Group struct {
	Name         string     `json:"name"`
	Count        int        `json:"count"`
	Accelerators int        `json:"accelerators"`
	User         string     `json:"user"`
	Priority     int32      `json:"priority"`
	Preemptible  bool       `json:"preemptible,omitempty"`
	Protected    bool       `json:"protected,omitempty"`
	PowerLevelW  float64    `json:"power_level_w,omitempty"` // of a protected job; 0: the peak
	Even         bool       `json:"even,omitempty"`          // placed as users' jobs are by default, and not split
	PeriodS      Range      `json:"period_s"`
	Duty         Range      `json:"duty"`
	Jitter       float64    `json:"jitter"`
	ComputeW     float64    `json:"compute_w"`
	ExchangeW    float64    `json:"exchange_w"`
	Shape        Shape      `json:"shape,omitzero"`       // nil: level
	SpeedCurve   Curve      `json:"speed_curve,omitzero"` // nil: the accelerator's
	LongPause    *LongPause `json:"long_pause,omitzero"`
	Hook         bool       `json:"hook"`
	WorkS        *Range     `json:"work_s,omitzero"`   // nil: for ever
	Start        Start      `json:"start,omitzero"`    // for jobs running at time 0
	SubmitS      *Range     `json:"submit_s,omitzero"` // nil: running at time 0

	// SetupS is how long an attempt that starts after time 0 idles once its last rank has begun.
	SetupS float64 `json:"setup_s,omitzero"`
	// CheckpointS is the full-speed work between two saves. With 0, a fault loses no work.
	CheckpointS float64 `json:"checkpoint_s,omitzero"`
	Retries     int     `json:"retries,omitzero"`
	Spares      int     `json:"spares,omitzero"`
	StallAfterS float64 `json:"stall_after_s,omitzero"`
}

// LongPause makes every n-th exchange longer.
type LongPause struct {
	Every   int      `json:"every"`
	Seconds float64  `json:"seconds"`
	DrawW   *float64 `json:"draw_w,omitzero"` // nil: as in an exchange
	// WithinS, if set, makes the job work on until its turn, for that long at most.
	WithinS *float64 `json:"within_s,omitzero"`
}

// Range is an interval from which each job draws one value.
type Range struct{ Low, High float64 }

// Start is the number of evenly spaced clusters that a group starts in; 0 scatters it.
type Start int

// PauseW returns the natural draw in the extra time of a long pause.
func (g *Group) PauseW() float64 {
	if g.LongPause == nil || g.LongPause.DrawW == nil {
		return g.ExchangeW
	}
	return *g.LongPause.DrawW
}

// SwingW returns how far one job's natural draw falls below that of its compute phase.
func (g *Group) SwingW() float64 {
	return float64(g.Accelerators) * max(0, g.ComputeW-min(g.ExchangeW, g.PauseW()))
}

// Seconds converts a figure of the file to a duration.
func Seconds(s float64) time.Duration { return time.Duration(math.Round(s * 1e9)) }

// Millis converts a figure of the file whose name ends in _ms.
func Millis(ms float64) time.Duration { return Seconds(ms / 1e3) }

// NodeID returns the identity under which a node is enrolled.
func NodeID(node int) site.NodeID { return site.NodeID(node + 1) }

// Duration returns the length of the run.
func (s *Scenario) Duration() time.Duration { return Seconds(s.DurationS) }

// Accelerators returns how many accelerators the site has.
func (s *Scenario) Accelerators() int { return s.Site.Nodes * s.Site.AcceleratorsPerNode }

// Feeder returns the feeder that a node is on.
func (s *Scenario) Feeder(node int) site.FeederID {
	return site.FeederID(node * s.Site.Feeders / s.Site.Nodes)
}
