package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// Limits on a scenario.
const (
	MaxNodes       = 250_000
	MaxJobs        = 1_000_000
	MaxEvents      = 1_000
	MaxControllers = 9
	MaxKinds       = 16
	MaxFeeders     = 512
	MaxDurationS   = 86_400
	MaxLagMS       = 60_000

	maxWatts     = 1e11
	maxDeviceW   = 1e6
	maxSpanS     = 1e9
	maxPriority  = 1000
	maxUserBytes = 128
	maxPoints    = 100 // of a speed curve or a shape
	maxProblems  = 10
)

// missing stands for a required number that the file has not given.
var missing = math.NaN()

// Defaults returns a scenario with every default. The fields that have none are still to be set.
func Defaults() *Scenario {
	return &Scenario{
		Seed: 1, DurationS: missing,
		Site: Site{CapW: missing, Controllers: 3, Feeders: 1},
		Accelerator: Accelerator{
			PeakW: 2000, FloorW: 600, IdleW: 300, ActuationMS: 50, SensorLagMS: 50, SensorNoise: 0.01, Ballast: true,
			SpeedCurve: Curve{{0, 0}, {0.3, 0.34}, {0.5, 0.71}, {0.6, 0.84}, {0.7, 0.91}, {0.8, 0.95}, {1, 1}},
		},
		Network: Network{DelayMS: 0.5, JitterMS: 0.2, TelemetryLagMS: 100, ClockDriftPPM: 200},
	}
}

// DefaultGroup returns a group with every default, for accelerators with that peak.
func DefaultGroup(peakW float64) Group {
	return Group{User: "default", PeriodS: Range{2, 6}, Duty: Range{0.6, 0.85}, Jitter: 0.01, ComputeW: peakW, ExchangeW: 500}
}

// complete fills in the defaults that depend on other fields, and checks the result.
func (s *Scenario) complete() error {
	for i := range s.Groups {
		if g := &s.Groups[i]; math.IsNaN(g.ComputeW) {
			g.ComputeW = s.Accelerator.PeakW
		}
	}
	for i := range s.Events {
		e := &s.Events[i]
		if e.Do == Lock && e.Clusters == 0 {
			e.Clusters = 1
		}
		if e.ForS == 0 {
			return fmt.Errorf("events[%d].for_s: must be over 0; leave it out for an event that is never undone", i)
		}
		if math.IsNaN(e.ForS) {
			e.ForS = 0
		}
	}
	return s.Check()
}

// checker collects the problems of the fields under one prefix after another.
type checker struct {
	prefix   string
	problems []error
}

func (c *checker) need(ok bool, field, format string, args ...any) {
	if !ok && len(c.problems) < maxProblems {
		c.problems = append(c.problems, fmt.Errorf("%s%s: %s", c.prefix, field, fmt.Sprintf(format, args...)))
	}
}

func (c *checker) within(field string, value, low, high float64) {
	c.need(!math.IsNaN(value), field, "required")
	c.need(math.IsNaN(value) || low <= value && value <= high, field, "must be from %.12g to %.12g, not %.12g", low, high, value)
}

func (c *checker) count(field string, value, high int) {
	c.need(value != 0, field, "required, and at least 1")
	if value != 0 {
		c.within(field, float64(value), 1, float64(high))
	}
}

func (c *checker) span(field string, r *Range, low, high float64) {
	if r == nil {
		return
	}
	c.need(r.Low <= r.High, field, "the low end %g is above the high end %g", r.Low, r.High)
	c.within(field, r.Low, low, high)
	if r.High != r.Low {
		c.within(field, r.High, low, high)
	}
}

func (c *checker) optional(field string, value *float64, high float64) {
	if value != nil {
		c.within(field, *value, 0, high)
	}
}

func (c *checker) curve(curve Curve) {
	c.need(len(curve) >= 2 && len(curve) <= maxPoints, "speed_curve", "needs from 2 to %d points", maxPoints)
	last := [2]float64{-1, 0}
	for i, point := range curve {
		field := fmt.Sprintf("speed_curve[%d]", i)
		c.need(min(point[0], point[1]) >= 0 && max(point[0], point[1]) <= 1, field, "both figures must be from 0 to 1, not %v", point)
		c.need(point[0] > last[0] && point[1] >= last[1], field, "the ratio must rise and the speed must not fall")
		last = point
	}
}

func (c *checker) shape(shape Shape) {
	c.need(len(shape) <= maxPoints, "shape", "has more than the limit of %d parts", maxPoints)
	sum := 0.0
	for i, part := range shape {
		field := fmt.Sprintf("shape[%d]", i)
		c.need(part[0] > 0, field, "the share of the length must be over 0, not %g", part[0])
		c.need(part[1] >= 0 && part[1] <= 10, field, "the part of compute_w must be from 0 to 10, not %g", part[1])
		sum += part[0]
	}
	// A person or a script may have rounded the shares.
	c.need(math.Abs(sum-1) <= 0.01, "shape", "the shares must add up to 1, not %.6g", sum)
}

// Check reports what is wrong with a scenario, a line for each field.
func (s *Scenario) Check() error {
	c := &checker{}
	// Later checks compute with the fields that earlier ones have passed.
	for _, check := range []func(*checker){s.checkFields, s.checkKinds, s.checkPower, s.checkGroups, s.checkEvents} {
		if check(c); c.problems != nil {
			break
		}
	}
	return errors.Join(c.problems...)
}

func (s *Scenario) checkFields(c *checker) {
	c.within("duration_s", s.DurationS, 0.1, MaxDurationS)
	c.need(s.SettleS >= 0 && !(s.SettleS >= s.DurationS), "settle_s", "must be from 0 to under duration_s, not %g", s.SettleS)
	c.need(s.Groups != nil, "jobs", "required")
	c.need(len(s.Events) <= MaxEvents, "events", "more than the limit of %d", MaxEvents)

	c.prefix = "site."
	c.within("cap_w", s.Site.CapW, 1, maxWatts)
	c.count("nodes", s.Site.Nodes, MaxNodes)
	c.count("accelerators_per_node", s.Site.AcceleratorsPerNode, site.MaxAccelerators)
	c.within("node_base_w", s.Site.NodeBaseW, 0, maxDeviceW)
	c.within("node_idle_w", s.Site.NodeIdleW, 0, maxDeviceW)
	for _, k := range s.AllKinds() {
		cards := float64(s.Site.AcceleratorsPerNode) * math.Ceil(k.Accelerator.IdleW)
		c.need(s.Site.NodeIdleW == 0 || s.Site.NodeIdleW >= cards, "node_idle_w", "less than the %v W that a node's idle accelerators alone draw", cards)
	}
	c.within("controllers", float64(s.Site.Controllers), 1, MaxControllers)
	c.within("feeders", float64(s.Site.Feeders), 1, float64(min(MaxFeeders, max(1, s.Site.Nodes))))
	c.within("idle_feeders", float64(s.Site.IdleFeeders), 0, float64(max(s.Site.Feeders-1, 0)))
	c.need(s.Site.LimitsFromS >= 0 && s.Site.LimitsFromS <= s.SettleS, "limits_from_s", "must be from 0 to settle_s, since the limits are judged from then")
	c.within("feeder_cap_w", s.Site.FeederCapW, 0, maxWatts)
	c.within("swing_w", s.Site.SwingW, 0, maxWatts)
	c.surge(s.Site.Surge)
	c.grid(&s.Site)
	c.wiring(&s.Site)
	c.nodeMeter(s.Site.NodeMeter)
	c.store(s.Site.Store)

	c.cards("", &s.Accelerator, &s.Actual)

	c.prefix = "network."
	c.within("delay_ms", s.Network.DelayMS, 0, MaxLagMS)
	c.within("jitter_ms", s.Network.JitterMS, 0, MaxLagMS)
	c.within("loss", s.Network.Loss, 0, 1)
	c.within("telemetry_lag_ms", s.Network.TelemetryLagMS, 0, MaxLagMS)
	c.within("clock_drift_ppm", s.Network.ClockDriftPPM, 0, 100_000)
}

func (c *checker) surge(surge *Surge) {
	if surge != nil {
		c.need(surge.Ratio > 1 && surge.Ratio <= 10, "surge.ratio", "must be over 1 and at most 10, not %g", surge.Ratio)
		c.need(surge.Seconds > 0 && surge.Seconds <= MaxDurationS, "surge.seconds", "must be over 0 and at most %d, not %g", MaxDurationS, surge.Seconds)
	}
}

func (c *checker) cards(prefix string, a *Accelerator, actual *Actual) {
	c.prefix = prefix + "accelerator."
	c.within("peak_w", a.PeakW, 1, maxDeviceW)
	c.need(a.FloorW >= 1 && a.FloorW <= a.PeakW, "floor_w", "must be from 1 to peak_w (%g), not %g", a.PeakW, a.FloorW)
	c.need(a.IdleW >= 0 && a.IdleW <= a.PeakW, "idle_w", "must be from 0 to peak_w (%g), not %g", a.PeakW, a.IdleW)
	c.within("actuation_ms", a.ActuationMS, 0, MaxLagMS)
	c.within("overshoot", a.Overshoot, 0, 1)
	c.within("sensor_lag_ms", a.SensorLagMS, 0, MaxLagMS)
	c.within("sensor_average_ms", a.SensorAverageMS, 0, MaxLagMS)
	c.within("sensor_noise", a.SensorNoise, 0, 1)
	c.within("sensor_error", a.SensorError, 0, 0.5)
	c.curve(a.SpeedCurve)

	c.prefix = prefix + "actual."
	actual.check(c)
}

func (s *Scenario) checkPower(c *checker) {
	c.prefix = "site."
	c.need(s.Site.CapW >= float64(s.Floors()), "cap_w", "%.12g is under the sum of the nodes' floors, %d", s.Site.CapW, s.Floors())
	floors := make([]site.Watts, s.Site.Feeders)
	for node := range s.Site.Nodes {
		hardware := s.HardwareOf(node)
		floors[s.Feeder(node)] += hardware.NodeFloor()
	}
	fullest := slices.Max(floors)
	c.need(s.Site.FeederCapW == 0 || s.Site.FeederCapW >= float64(fullest),
		"feeder_cap_w", "%.12g is under the sum of the floors on a feeder, %d", s.Site.FeederCapW, fullest)
}

func (s *Scenario) checkGroups(c *checker) {
	jobs, running, names := 0, 0, map[string]bool{}
	for i := range s.Groups {
		g := &s.Groups[i]
		c.prefix = fmt.Sprintf("jobs[%d].", i)
		c.need(g.Name != "", "name", "required")
		c.need(strings.IndexAny(g.Name, "=+-@") != 0 && !strings.ContainsFunc(g.Name, unicode.IsControl),
			"name", "%.40q must be one line, and not begin with =, +, - or @, which a spreadsheet would run in jobs.csv", g.Name)
		c.need(g.Name == "" || !names[g.Name], "name", "%.40q names an earlier group too", g.Name)
		names[g.Name] = true
		c.need(g.User != "" && len(g.User) <= maxUserBytes && !strings.ContainsFunc(g.User, unicode.IsControl),
			"user", "must be one line of 1 to %d bytes", maxUserBytes)
		c.within("priority", float64(g.Priority), -maxPriority, maxPriority)
		c.need(!g.Protected || !g.Preemptible, "protected", "a job cannot be both protected and preemptible")
		c.need(g.PowerLevelW == 0 || g.Protected, "power_level_w", "only a protected job can state one")
		c.need(g.PowerLevelW == 0 || g.PowerLevelW >= 1 && g.PowerLevelW <= float64(state.MaxPowerLevel),
			"power_level_w", "must be from 1 to %d, not %g", state.MaxPowerLevel, g.PowerLevelW)
		c.count("count", g.Count, MaxJobs)
		c.count("accelerators", g.Accelerators, MaxNodes*site.MaxAccelerators)
		c.span("period_s", &g.PeriodS, 0.01, MaxDurationS)
		c.span("duty", &g.Duty, 0.001, 1)
		c.within("jitter", g.Jitter, 0, 1)
		c.within("compute_w", g.ComputeW, 1, maxDeviceW)
		c.within("exchange_w", g.ExchangeW, 0, maxDeviceW)
		if g.Shape != nil {
			c.shape(g.Shape)
		}
		if g.SpeedCurve != nil {
			c.curve(g.SpeedCurve)
		}
		c.span("work_s", g.WorkS, 0.001, maxSpanS)
		c.span("submit_s", g.SubmitS, 0, maxSpanS)
		c.recovery(g)
		if pause := g.LongPause; pause != nil {
			c.count("long_pause.every", pause.Every, 1_000_000)
			c.within("long_pause.seconds", pause.Seconds, 0.001, MaxDurationS)
			c.optional("long_pause.draw_w", pause.DrawW, maxDeviceW)
			c.optional("long_pause.within_s", pause.WithinS, 3600)
		}
		if c.problems != nil {
			continue
		}
		jobs += g.Count
		if g.SubmitS == nil {
			running += g.Count * g.Accelerators
		}
	}
	c.prefix = ""
	c.need(jobs <= MaxJobs, "jobs", "%d in all, more than the limit of %d", jobs, MaxJobs)
	c.need(running <= s.Accelerators(), "jobs",
		"those running at time 0 need %d accelerators and the site has %d; give some a submit_s", running, s.Accelerators())
}

// takes lists the fields that each action reads.
var takes = map[Action][]string{
	SetCap: {"cap_w"}, SetTelemetryLag: {"lag_ms"}, SetNetwork: {"delay_ms", "jitter_ms", "loss"},
	Curtail: {"cap_w", "ramp_s", "notice_s"}, Cancel: {"group"}, Stall: {"group"}, Lock: {"group", "clusters"}, Isolate: {"target", "one_way"},
	Kill: {"target"}, Pause: {"target"}, StallDisk: {"target"}, Wipe: {"target"}, Rollback: {"target"},
	PowerOff: {"target"}, BadSensor: {"target"}, FreezeMeter: {"target"}, ResetLimits: {"target"}, LoseSource: {"source"},
	HangCard: {"target"}, LoseCard: {"target"}, DeafenCard: {"target"},
	Crash: {"group"}, Hang: {"group"}, LoseNode: {"group"}, LoseStore: {"units"}, MuteStore: {},
}

func (s *Scenario) checkEvents(c *checker) {
	floors := float64(s.Floors())
	for i := range s.Events {
		e := &s.Events[i]
		c.prefix = fmt.Sprintf("events[%d].", i)
		c.within("at_s", e.AtS, 0, maxSpanS)
		c.within("for_s", e.ForS, 0, maxSpanS)
		fields, known := takes[e.Do]
		c.need(known, "do", "%.40q is not an action; they are %v", e.Do, slices.Sorted(maps.Keys(takes)))
		if !known {
			continue
		}
		for _, field := range []struct {
			name            string
			given, required bool
		}{
			{"cap_w", e.CapW != 0, true}, {"lag_ms", e.LagMS != nil, true}, {"group", e.Group != "", e.Do != Stall},
			{"target", e.Target != Target{}, true}, {"clusters", e.Clusters != 0, false}, {"one_way", e.OneWay, false}, {"source", e.Source != nil, true},
			{"delay_ms", e.DelayMS != nil, false}, {"jitter_ms", e.JitterMS != nil, false}, {"loss", e.Loss != nil, false},
			{"ramp_s", e.RampS != 0, false}, {"notice_s", e.NoticeS != 0, false}, {"units", e.Units != 0, false},
		} {
			taken := slices.Contains(fields, field.name)
			c.need(taken || !field.given, field.name, "%s takes no such field", e.Do)
			c.need(!taken || field.given || !field.required, field.name, "required by %s", e.Do)
		}
		c.need(e.Do != Stall || e.ForS > 0, "for_s", "required by %s", e.Do)
		c.within("cap_w", e.CapW, 0, maxWatts)
		c.within("ramp_s", e.RampS, 0, maxRampS)
		c.within("notice_s", e.NoticeS, 0, maxSpanS)
		c.need(e.Do != Curtail || e.CapW >= 1, "cap_w", "must be at least 1")
		if e.Do == SetCap {
			c.need(e.CapW >= floors, "cap_w", "%.12g is under the sum of the nodes' floors, %.12g, so it could never be in force; a curtail event may go under them", e.CapW, floors)
		}
		c.optional("lag_ms", e.LagMS, MaxLagMS)
		c.optional("delay_ms", e.DelayMS, MaxLagMS)
		c.optional("jitter_ms", e.JitterMS, MaxLagMS)
		c.optional("loss", e.Loss, 1)
		c.need(e.Clusters >= 0, "clusters", "must be at least 1, not %d", e.Clusters)
		named := func(g Group) bool { return g.Name == e.Group }
		c.need(e.Group == "" || slices.ContainsFunc(s.Groups, named), "group", "no group of jobs is named %.40q", e.Group)
		s.checkTarget(c, e)
		s.checkSource(c, e)
		s.checkJobFault(c, e)
		s.checkStoreFault(c, e)
	}
}

func (s *Scenario) checkTarget(c *checker, e *Event) {
	switch n := e.Target.N; e.Target.Kind {
	case Follower:
		c.need(s.Site.Controllers > 1, "target", "a site with one controller has no follower")
	case Controllers:
		c.need(n >= 1 && n <= s.Site.Controllers, "target", "%s, but the site has %d controllers", e.Target, s.Site.Controllers)
	case Nodes:
		c.need(n >= 1 && n <= s.Site.Nodes, "target", "%s, but the site has %d nodes", e.Target, s.Site.Nodes)
	case Feeder:
		c.need(n >= 0 && n < s.Site.Feeders, "target", "%s, but the feeders are 0 to %d", e.Target, s.Site.Feeders-1)
	default:
	}
	c.need(e.Do != FreezeMeter || s.Site.NodeMeter != nil, "do", "%s needs site.node_meter", e.Do)
	if e.Do == PowerOff || e.Do == BadSensor || e.Do == FreezeMeter || e.Do == ResetLimits || e.Do.HitsOneCard() {
		c.need(e.Target.ControllerCount() == 0, "target", `%s hits nodes: want "nodes:K" or "feeder:I"`, e.Do)
	}
}
