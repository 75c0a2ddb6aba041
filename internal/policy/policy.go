// Package policy runs a scenario under splay, or under one of the usual ways of
// capping that splay is compared with. Those exist only here, and act straight
// on the plant: they have no network, lease or process that could fail.
package policy

import (
	"context"
	"fmt"
	"slices"
	"time"

	"splay/internal/plant"
	"splay/internal/record"
	"splay/internal/rig"
	"splay/internal/scenario"
	"splay/internal/sim"
	"splay/internal/site"
)

// Names lists the policies.
var Names = []string{"splay", "uncapped", "static", "reactive", "banded", "averaged"}

// period is how often a policy gets telemetry and may act.
const period = 100 * time.Millisecond

// Run simulates a scenario under the named policy.
func Run(ctx context.Context, name string, s *scenario.Scenario, options sim.Options) (*record.Run, error) {
	if name == "splay" {
		return sim.Run(ctx, s, options)
	}
	rule := rules[name]
	if rule == nil {
		return nil, fmt.Errorf("no policy is named %q", name)
	}
	return newDriver(s, rule, options.Options).run(ctx, name)
}

// driver runs a scenario under a rule.
type driver struct {
	*rig.Rig
	scenario *scenario.Scenario
	hardware site.Hardware
	domains  []*domain
	placer   placer
	lag      time.Duration
}

// domain is the nodes under one cap: a feeder if feeders have caps, else the site.
type domain struct {
	first, count int
	rule         rule
	capW         float64
	limit        site.Watts   // of every accelerator
	readings     []reading    // one a period, from time 0
	recent       []site.Watts // earlier limits that may still be in force
}

// reading is a domain's sensors at one instant.
type reading struct {
	drawW     float64
	computing int // accelerators that draw more than the floor allows, or are held back
}

func newDriver(s *scenario.Scenario, rule func() rule, options rig.Options) *driver {
	d := &driver{scenario: s, hardware: s.Hardware()}
	d.Rig = rig.New(plant.Config{Scenario: s, Lookup: func(id site.JobID) *scenario.Job { return d.Jobs[id-1].Job }}, options)
	for node := range s.Site.Nodes {
		if node == 0 || s.Site.FeederCapW > 0 && s.Feeder(node) != s.Feeder(node-1) {
			d.domains = append(d.domains, &domain{first: node, rule: rule(), limit: d.hardware.Floor})
		}
		d.domains[len(d.domains)-1].count++
	}
	d.placer.init(d.Rig, s)
	d.setConditions(0)
	return d
}

func (d *driver) run(ctx context.Context, name string) (*record.Run, error) {
	steps := d.scenario.Steps()
	for now := time.Duration(0); now < d.scenario.Duration(); now += period {
		for ; len(steps) > 0 && steps[0].At <= now; steps = steps[1:] {
			d.Plant.Advance(steps[0].At)
			d.happen(steps[0])
		}
		d.Plant.Advance(now)
		d.placer.tend(now)
		for _, domain := range d.domains {
			d.regulate(now, domain)
		}
		if now%time.Second == 0 {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			d.Second(now)
		}
	}
	d.Plant.Advance(d.scenario.Duration())
	return d.Finish(name)
}

func (d *driver) setConditions(now time.Duration) {
	s := d.scenario
	network, capW := s.Conditions(now)
	d.lag = scenario.Millis(network.TelemetryLagMS)
	for _, domain := range d.domains {
		domain.capW = capW * float64(domain.count) / float64(s.Site.Nodes)
		if s.Site.FeederCapW > 0 {
			domain.capW = min(domain.capW, s.Site.FeederCapW)
		}
	}
	// A lower cap counts as acknowledged once a rule has had the time to obey it.
	if _, before := s.Conditions(now - 1); capW < before {
		now += 2*period + d.hardware.Actuation
	}
	d.Meter.Cap(now, site.Watts(capW))
}

// happen carries out the events that concern the cap, the telemetry, the jobs or their power.
func (d *driver) happen(step scenario.Step) {
	switch e := &d.scenario.Events[step.Event]; {
	case e.Do == scenario.SetCap || e.Do == scenario.SetTelemetryLag:
		d.setConditions(step.At)
	case e.Do == scenario.PowerOff:
		for _, node := range d.scenario.TargetNodes(step.Event) {
			d.placer.power(node, step.Undo)
		}
	case step.Undo:
	case e.Do == scenario.Lock:
		d.Plant.Lock(e.Group, e.Clusters)
	case e.Do == scenario.Stall:
		d.Plant.Stall(e.Group, scenario.Seconds(e.AtS+e.ForS))
	case e.Do == scenario.Cancel:
		d.placer.cancel(step.At, e.Group)
	}
}

// regulate applies the rule, and records the limits as the grants that they amount to.
func (d *driver) regulate(now time.Duration, domain *domain) {
	hw := &d.hardware
	view := view{
		now: now, hardware: hw, accelerators: domain.count * hw.Accelerators,
		baseW: float64(domain.count) * float64(hw.Base), capW: domain.capW,
		read: func() reading { return d.read(domain) },
	}
	before := domain.limit
	domain.limit = site.Watts(min(max(domain.rule(&view), float64(hw.Floor)), float64(hw.Peak)))
	// Until a lower limit has taken effect, the one before it is what a node may draw.
	domain.recent = append(domain.recent, before)
	domain.recent = domain.recent[max(0, len(domain.recent)-1-int(hw.Actuation/period)):]
	highest := max(domain.limit, slices.Max(domain.recent))
	grant := hw.Base + hw.Cost(site.Watts(hw.Accelerators)*highest) - hw.NodeFloor()
	for i := domain.first; i < domain.first+domain.count; i++ {
		d.Hold(now, i, grant, now+2*period)
		node := d.Plant.Node(i)
		for a := 0; a < hw.Accelerators && (domain.limit != before || d.placer.rebooted[i]); a++ {
			_ = node.SetLimit(a, domain.limit) // it is within the device's range
		}
		d.placer.rebooted[i] = false
	}
}

// read samples the sensors, and returns the sample that telemetry has brought by now.
func (d *driver) read(domain *domain) reading {
	var sum reading
	quiet := float64(d.hardware.Floor) * (1 + d.hardware.Overshoot) * (1 + 4*d.hardware.SensorNoise)
	for i := domain.first; i < domain.first+domain.count; i++ {
		if d.placer.off[i] > 0 {
			continue
		}
		node := d.Plant.Node(i)
		sum.drawW += d.scenario.Site.NodeBaseW
		for a := range d.hardware.Accelerators {
			r := node.Read(a)
			if sum.drawW += r.Watts; r.Limited || r.Watts > quiet {
				sum.computing++
			}
		}
	}
	domain.readings = append(domain.readings, sum)
	return domain.readings[max(0, len(domain.readings)-1-int((d.lag+period/2)/period))]
}
