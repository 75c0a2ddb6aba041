package faults

import (
	"fmt"
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

// draws follows the true draw against the grants.
type draws struct {
	site    debt
	feeders []debt
	nodes   []nodeDraw
}

type nodeDraw struct {
	debt
	leased time.Duration // when it last had a lease, or an agent and an allocation
	// Its grants above the floor came to grantedJ by counted.
	grantedJ float64
	counted  time.Duration
	excessJ  float64 // all that it had drawn by the last look, less its floor and grants
	// It had drawn joules by the last look, and drawnJ since the one before.
	joules, drawnJ float64
	// Its debt would have been statedDebtJ when it was last looked at, if it drew its whole stated base.
	statedDebtJ float64
	looked      time.Duration
}

// countGrant adds up a node's grant until an instant. It is called before each change.
func (t *trial) countGrant(node int, at time.Duration) {
	n, held, orphaned := &t.draws.nodes[node], t.meter.held[node], t.meter.orphaned[node]
	ends := slices.Concat(held.changes(n.counted, at), orphaned.changes(n.counted, at), []time.Duration{orphaned.ends})
	slices.Sort(ends)
	for _, end := range ends {
		if end = min(end, at); end > n.counted {
			n.grantedJ += float64(max(held.at(n.counted), orphaned.at(n.counted))) * (end - n.counted).Seconds()
			n.counted = end
		}
	}
}

// debt is the energy drawn beyond the grants, as a part of what the rating allows.
// It keeps that part when the allowance changes.
type debt struct{ part, allowanceJ float64 }

// add enters one look's excess under a cap and its rating, and reports whether the
// allowance is passed. With no rating the limits bound the draw, and the debt is
// paid off at the last allowance.
func (d *debt) add(excessJ, capW float64, surge site.Surge) bool {
	if surge.Rated() {
		d.allowanceJ = (surge.Ratio - 1) * capW * surge.Duration.Seconds()
	}
	if d.allowanceJ > 0 {
		d.part = max(d.part+excessJ/d.allowanceJ, 0)
	}
	return d.part > 1
}

// surged returns the most that a rating lets anything draw under a cap or a grant.
func surged(watts site.Watts, surge site.Surge) site.Watts {
	return site.Watts(math.Ceil(float64(watts) * max(surge.Ratio, 1)))
}

// rateSite gives the site a rating that a storm can use up, sensors that are as wrong
// as they are stated to be, and often a swing budget that takes ballast to keep.
func (t *trial) rateSite() string {
	s := t.scenario
	s.Site.Surge = &scenario.Surge{Ratio: pick(t, 1.1, 1.25, 2), Seconds: pick(t, 0.3, 1, 3)}
	s.Site.SwingW = pick(t, 0, 0.1, 0.3) * s.Site.CapW
	s.Site.SwingSeal = "off"
	if t.sealed {
		s.Site.SwingW, s.Site.SwingSeal = max(s.Site.SwingW, 0.1*s.Site.CapW), "on"
	}
	s.Accelerator.SensorError = pick(t, 0, 0.05, 0.3)
	s.Actual.SensorOffset = s.Accelerator.SensorError * pick(t, -1.0, -1, 1)
	s.Actual.SensorHoldMS = pick(t, 0.0, 50)
	return fmt.Sprintf("\nrated %v, swing %v W, sensors %+v off and held %v ms", s.Rating(), s.Site.SwingW, s.Actual.SensorOffset, s.Actual.SensorHoldMS)
}

// shakeTheDraw throws the jobs into step, stalls them, or orders another rating.
func (t *trial) shakeTheDraw() {
	switch s := t.scenario; t.random.IntN(3) {
	case 0:
		t.say("lock")
		t.tally["locks"]++
		t.Plant.Lock("steady", 1)
	case 1:
		span := t.upTo(2 * time.Second)
		t.say("stall for %v", span)
		t.tally["stalls"]++
		t.Plant.Stall("", t.Now()+span)
	default:
		old := s.Rating()
		s.Site.Surge = pick(t, nil, &scenario.Surge{Ratio: 1.05, Seconds: 2}, &scenario.Surge{Ratio: 1.25, Seconds: 0.3}, &scenario.Surge{Ratio: 2, Seconds: 1})
		if t.say("rate the site %v", s.Rating()); old.Rated() && s.Site.Surge == nil {
			t.tally["ratings removed"]++
		} else if !old.Within(s.Rating()) {
			t.tally["ratings lowered"]++
		}
		t.SetCap(t.meter.book.Cap)
	}
}

// surgeOf returns the rating that an operator is told is in force on a feeder's nodes.
func (t *trial) surgeOf(f *lease.Feeder) site.Surge {
	surge := t.meter.book.SurgeInForce()
	if f.Cap != 0 {
		surge = surge.Min(f.SurgeInForce())
	}
	return surge
}

// holds returns the watts above its floor that a node or its guard holds, and whether that is under a covered lease.
func (t *trial) holds(node int) (site.Watts, bool) {
	held, orphaned, now := t.meter.held[node], t.meter.orphaned[node], t.Now()
	return max(held.at(now), orphaned.at(now)), mono.Time(now) < max(held.Until, orphaned.Until)
}

// covered returns how far above the floor a node's limits may be.
func (t *trial) covered(node int) site.Watts {
	watts, leased := t.holds(node)
	if !leased {
		return watts
	}
	floors := new(t.scenario.Hardware()).NodeFloor()
	return surged(floors+watts, t.surgeOf(&t.meter.book.Feeders[t.scenario.Feeder(node)])) - floors
}

// checkDraw holds the energy drawn beyond the grants to the rating: on the site, on
// each feeder with a cap, and on each node to its part of those, since that is what
// keeps the others whatever the rest do. The limits bound the draw of an instant.
func (t *trial) checkDraw() {
	d, book, now := &t.draws, t.meter.book, t.Now()
	floors := float64(new(t.scenario.Hardware()).NodeFloor())
	if t.sealed && t.newest.State != nil && len(t.newest.State.Lending().Loans) > 0 {
		t.tally["looks at lent room"]++
	}
	var siteW, siteExcessJ float64
	feederExcessJ := make([]float64, len(d.feeders))
	for node := range d.nodes {
		watts, ballast := t.Plant.Node(node).Draw()
		t.countGrant(node, now)
		n := &d.nodes[node]
		excessJ := t.Plant.Node(node).Joules() - floors*now.Seconds() - n.grantedJ - n.excessJ
		n.excessJ += excessJ
		n.drawnJ, n.joules = t.Plant.Node(node).Joules()-n.joules, t.Plant.Node(node).Joules()
		standing, leased := t.holds(node)
		// Only an agent that runs burns ballast with no lease, to land on its allocation or while it has leave to stand.
		held := &t.meter.held[node]
		if _, up := t.Epoch(node); leased || up && (held.Allocation > 0 || max(held.expiry, held.stands) > now) {
			n.leased = now
		}
		if ballast > 0 {
			if t.tally["looks at ballast"]++; now > n.leased+lease.Term && (!t.sealed || t.meter.held[node].Allocation == 0) { // a sealed node keeps its least draws with its allocation
				t.failf("node %d burns %.0f W of ballast, %v after its lease", node, ballast, now-n.leased)
			}
		}
		if now < t.meter.excused[node] {
			continue
		}
		if standing > 0 && !leased {
			t.tally["looks at a node on its allocation"]++
		}
		if watts > floors+float64(max(standing, 0)) && !leased {
			t.failf("node %d draws %.0f W above its floor with no lease, and may draw %v", node, watts-floors, standing)
		}
		id := t.scenario.Feeder(node)
		siteW, siteExcessJ, feederExcessJ[id] = siteW+watts, siteExcessJ+excessJ, feederExcessJ[id]+excessJ
		rating := book.Feeders[id].Loosest
		if n.add(excessJ, floors*rating.FloorShare(), rating.Surge) {
			t.failf("node %d has drawn more than its %.0f J beyond its grants", node, n.allowanceJ)
		}
		if t.metered && t.spendsUnusedBase(n, excessJ) {
			t.tally["looks at a node that has spent its unused base"]++
		}
		if n.part > 0.5 {
			t.tally["looks at a bucket half spent"]++
		}
	}
	if d.site.add(siteExcessJ, float64(t.Cap()), book.SurgeInForce()) {
		t.failf("the site has drawn more than its %.0f J beyond the grants", d.site.allowanceJ)
	}
	for id := range d.feeders {
		if f := &book.Feeders[id]; f.InForce == 0 {
			d.feeders[id] = debt{}
		} else if d.feeders[id].add(feederExcessJ[id], float64(f.InForce), t.surgeOf(f)) {
			t.failf("feeder %d has drawn more than its %.0f J beyond the grants", id, d.feeders[id].allowanceJ)
		}
	}
	if siteW > float64(t.Cap()) {
		t.tally["looks at a draw over the cap"]++
	}
}
