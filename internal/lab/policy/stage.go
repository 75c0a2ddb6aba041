package policy

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// A driver is a [scenario.Stage] on which only the cap, the telemetry, the jobs and their power can change.

// SetCap takes the cap from the scenario.
func (d *driver) SetCap(site.Watts) {
	s, now := d.scenario, d.now
	_, capW := s.Conditions(now)
	d.divide(now)
	// A lower cap counts as acknowledged once a rule has had the time to obey it.
	if _, before := s.Conditions(now - 1); capW < before {
		now += 2*period + d.actuation
	}
	d.Meter.Cap(now, site.Watts(capW))
}

// Curtail has the cap follow the curtailments' ramps from now on. No rule stops a job, so none goes under the floors.
func (d *driver) Curtail(int) { d.curtailed = true }

// divide gives the domains their parts of the cap.
func (d *driver) divide(now time.Duration) {
	s := d.scenario
	_, capW := s.Conditions(now)
	capW = min(capW, max(s.Curtailed(now, now+2*period+d.actuation), float64(s.Floors())))
	accelerators := 0.0
	for _, domain := range d.domains {
		accelerators += domain.accelerators
	}
	for _, domain := range d.domains {
		domain.capW = float64(domain.floors) + (capW-float64(s.Floors()))*domain.accelerators/accelerators
		if s.Site.FeederCapW > 0 {
			domain.capW = min(domain.capW, s.Site.FeederCapW)
		}
	}
}

func (d *driver) SetNetwork(n scenario.Network)           { d.lag = scenario.Millis(n.TelemetryLagMS) }
func (d *driver) Cancel(group string)                     { d.placer.cancel(d.now, group) }
func (d *driver) Lock(group string, clusters int)         { d.Plant.Lock(group, clusters) }
func (d *driver) Stall(group string, until time.Duration) { d.Plant.Stall(group, until) }
func (d *driver) Leader() site.ControllerID               { return 1 }

// Break tells the placer at once of a crash or a lost node, as no real scheduler is told. It hears of no hang.
func (d *driver) Break(fault scenario.JobFault) (node int, picked bool) {
	node, picked = d.Plant.Break(fault)
	if picked {
		d.placer.restart(d.now, fault)
	}
	return node, picked
}

func (d *driver) Strike(fault scenario.Fault) (undo func()) {
	if fault.Do != scenario.PowerOff {
		return func() {}
	}
	power := func(on bool) {
		for _, node := range fault.Nodes {
			d.placer.power(node, on)
			d.written[node] = d.scenario.HardwareOf(node).Floor
		}
	}
	power(false)
	return func() { power(true) }
}
