// Package policy runs a scenario under splay, or under one of the usual ways of
// capping that splay is compared with. Those exist only here, and act straight
// on the plant: they have no network, lease or process that could fail.
package policy

import (
	"context"
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/rig"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// Names lists the policies.
var Names = []string{"splay", "uncapped", "static", "reactive", "banded", "averaged", "fixed"}

// period is how often a policy gets telemetry and may act.
const period = 100 * time.Millisecond

// baseMean is how long a policy averages the difference between the nodes' meters and their cards' sensors.
// So it follows the cards as quickly as it would with no meters, and takes only the base from those.
const baseMean = 10 * time.Second

// Run simulates a scenario under the named policy.
func Run(ctx context.Context, name string, s *scenario.Scenario, options sim.Options) (*record.Run, error) {
	switch name {
	case "splay":
		return sim.Run(ctx, s, options)
	case "fixed":
		return runFixed(ctx, s, options.Options)
	}
	rule := rules[name]
	if rule == nil {
		return nil, fmt.Errorf("no policy is named %q", name)
	}
	return newDriver(s, rule, options.Options).run(ctx, name)
}

// Observe runs a scenario under a fixed limit, and shows the plant to look every 100 ms, as a logger would see it.
func Observe(ctx context.Context, s *scenario.Scenario, limit site.Watts, look func(now time.Duration, p *plant.Plant)) error {
	var d *driver
	d = newDriver(s, func() rule {
		return func(v *view) float64 {
			if v.fleet == d.domains[0].fleet {
				look(v.now, d.Plant)
			}
			return float64(limit)
		}
	}, rig.Options{})
	_, err := d.run(ctx, "uncapped")
	return err
}

// driver runs a scenario under a rule.
type driver struct {
	*rig.Rig
	scenario  *scenario.Scenario
	actuation time.Duration // of the slowest kind
	written   []site.Watts  // by node: the limit of its accelerators
	// grantsCap records the cap as the grants, in place of what the limits amount to.
	grantsCap bool
	domains   []*domain
	placer    placer
	lag       time.Duration
	now       time.Duration // of the latest event
	curtailed bool
}

// domain is the nodes under one cap: a feeder if feeders have caps, else the site.
type domain struct {
	*fleet
	first, count int
	rule         rule
	capW         float64
	limit        site.Watts   // of every accelerator
	readings     []reading    // one a period, from time 0
	recent       []site.Watts // earlier limits that may still be in force
	unusedW      float64      // how much of their stated bases the nodes' own meters show them not to draw
}

// reading is a domain's sensors at one instant.
type reading struct {
	drawW     float64
	computing float64 // accelerators that draw more than the floor allows, or are held back
}

func newDriver(s *scenario.Scenario, rule func() rule, options rig.Options) *driver {
	d := &driver{scenario: s, written: make([]site.Watts, s.Site.Nodes)}
	d.Rig = rig.New(plant.Config{Scenario: s, Lookup: func(id site.JobID) *scenario.Job { return d.Jobs[id-1].Job }}, options)
	for node := range s.Site.Nodes {
		if node == 0 || s.Site.FeederCapW > 0 && s.Feeder(node) != s.Feeder(node-1) {
			d.domains = append(d.domains, &domain{first: node, rule: rule()})
		}
		d.domains[len(d.domains)-1].count++
		hardware := s.HardwareOf(node)
		d.written[node], d.actuation = hardware.Floor, max(d.actuation, hardware.Actuation)
	}
	for _, domain := range d.domains {
		domain.fleet = newFleet(s, domain.first, domain.count)
		domain.limit = domain.floor
	}
	d.placer.init(d.Rig, s)
	network, capW := s.Conditions(0)
	d.SetNetwork(network)
	d.SetCap(site.Watts(capW))
	return d
}

func (d *driver) run(ctx context.Context, name string) (*record.Run, error) {
	steps, player := d.scenario.Steps(), d.scenario.Play(d)
	for now := time.Duration(0); now < d.scenario.Duration(); now += period {
		for ; len(steps) > 0 && steps[0].At <= now; steps = steps[1:] {
			d.now = steps[0].At
			d.Plant.Advance(d.now)
			player.Take(steps[0])
		}
		d.Plant.Advance(now)
		d.placer.tend(now)
		if d.curtailed {
			d.divide(now)
		}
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

// regulate applies the rule, and records the limits as the grants that they amount to.
func (d *driver) regulate(now time.Duration, domain *domain) {
	view := view{now: now, fleet: domain.fleet, capW: domain.capW, read: func() reading { return d.read(domain) }}
	// Until a lower limit has taken effect, the one before it is what a node may draw.
	domain.recent = append(domain.recent, domain.limit)
	domain.recent = domain.recent[max(0, len(domain.recent)-1-int(d.actuation/period)):]
	domain.limit = site.Watts(view.clamp(domain.rule(&view)))
	highest := max(domain.limit, slices.Max(domain.recent))
	for i := domain.first; i < domain.first+domain.count; i++ {
		kind := &domain.kinds[d.scenario.KindOf(i)]
		grant := kind.cost(highest) - kind.NodeFloor()
		if d.grantsCap {
			grant = (site.Watts(domain.capW) - domain.floors) / site.Watts(domain.count)
		}
		d.Hold(now, i, record.Lease(grant, now+2*period))
		// A node that is still writing the last limit skips to the newest when it is done.
		node, limit := d.Plant.Node(i), kind.limit(domain.limit)
		if limit == d.written[i] || d.placer.off[i] > 0 || node.WritesDone() > now {
			continue
		}
		for a := range kind.Accelerators {
			_ = node.SetLimit(a, limit) // it is within the device's range
		}
		d.written[i] = limit
	}
}

// read samples the sensors, and returns the sample that telemetry has brought by now.
func (d *driver) read(domain *domain) reading {
	var sum reading
	var unusedW float64
	for i := domain.first; i < domain.first+domain.count; i++ {
		if d.placer.off[i] > 0 {
			continue
		}
		node, kind := d.Plant.Node(i), &domain.kinds[d.scenario.KindOf(i)]
		quiet := float64(kind.Floor) * (1 + kind.Overshoot) * (1 + 4*kind.SensorNoise)
		statedW := kind.baseW
		for a := range kind.Accelerators {
			r := node.Read(a)
			statedW += r.Watts
			if r.Limited || r.Watts > quiet {
				sum.computing += kind.scale
			}
		}
		sum.drawW += statedW
		// A node that has no meter, or whose readings are nonsense, counts at its stated base.
		meteredW := node.ReadMeter()
		if meteredW > 0 && max(meteredW, statedW) < 2*float64(kind.NodePeak()) {
			unusedW += statedW - meteredW
		}
	}
	domain.unusedW += (unusedW - domain.unusedW) * float64(period) / float64(baseMean)
	sum.drawW -= domain.unusedW
	domain.readings = append(domain.readings, sum)
	return domain.readings[max(0, len(domain.readings)-1-int((d.lag+period/2)/period))]
}
