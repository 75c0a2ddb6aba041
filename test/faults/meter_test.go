package faults

import (
	"fmt"
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
)

// meter follows what each node holds, by the node's own word.
type meter struct {
	held []grant
	// orphaned is what a node's last agent was entitled to when it died. The guard may use it
	// until the next agent's first order has acted.
	orphaned []orphan
	excused  []time.Duration // a node's limits, until: somebody else has raised them
	dark     []time.Duration // a node is without power, until
	changes  [][]change      // by node
	book     *lease.Book     // the newest applied anywhere
	healed   *lease.Book     // that at the healing
	most     []site.Watts    // that each feeder's leases have covered since then
	fullest  float64         // the highest part of the cap that was granted

	baselines baselines
}

// grant is a node's entitlement in virtual time.
type grant struct {
	lease.Entitlement
	// expiry is the lease's, until its end has been counted.
	expiry time.Duration
	// stands is the same for the time in which the node has none by choice.
	stands time.Duration
}

func (g grant) at(now time.Duration) site.Watts { return g.At(mono.Time(now)) }

// changes returns the instants in a span at which the watts may change, in order, and then the span's end.
func (g grant) changes(from, to time.Duration) []time.Duration {
	instants := slices.DeleteFunc([]time.Duration{time.Duration(g.Until), time.Duration(g.From)}, func(at time.Duration) bool { return at <= from || at >= to })
	slices.Sort(instants)
	return append(instants, to)
}

func (g grant) String() string {
	return fmt.Sprintf("%d until %.3f, %d until %.3f, then %d", g.Watts, time.Duration(g.Until).Seconds(), g.Kept, time.Duration(g.From).Seconds(), g.Allocation)
}

// orphan is a dead agent's grant, which counts before ends.
type orphan struct {
	grant
	ends time.Duration
}

func (o orphan) at(now time.Duration) site.Watts {
	if now >= o.ends {
		return math.MinInt64 // under any grant
	}
	return o.grant.at(now)
}

type change struct {
	at    time.Duration
	watts site.Watts
}

func (t *trial) startMeter() {
	nodes := t.scenario.Site.Nodes
	t.meter = meter{
		held: make([]grant, nodes), orphaned: make([]orphan, nodes), excused: make([]time.Duration, nodes),
		dark: make([]time.Duration, nodes), changes: make([][]change, nodes), book: &lease.Book{},
		most: make([]site.Watts, t.scenario.Site.Feeders),
	}
	t.draws = draws{nodes: make([]nodeDraw, nodes), feeders: make([]debt, t.scenario.Site.Feeders)}
	t.Held = t.checkGrant
}

func (m *meter) record(node int, at time.Duration, watts site.Watts) {
	if log := m.changes[node]; len(log) == 0 || log[len(log)-1].watts != watts {
		m.changes[node] = append(log, change{at, watts})
	}
}

// closeUntil records what has become of a node's grant by an instant.
func (t *trial) closeUntil(node int, at time.Duration) {
	last := &t.meter.held[node]
	for _, changed := range last.changes(t.draws.nodes[node].counted, at) {
		t.meter.record(node, changed, last.at(changed))
	}
	t.countGrant(node, at)
	if last.expiry > 0 && last.expiry <= at {
		t.tally["lapses"]++
		if t.gentle {
			t.failf("node %d lost its lease at %v, with only one controller at fault", node, last.expiry)
		}
		last.expiry = 0
	}
	if last.stands > 0 && last.stands <= at {
		t.tally["standing nodes that lapsed"]++
		if t.gentle {
			t.failf("standing node %d went unanswered until %v, with only one controller at fault", node, last.stands)
		}
		last.stands = 0
	}
}

// checkGrant runs at every change or renewal of a grant.
func (t *trial) checkGrant(at time.Duration, node int, e lease.Entitlement) {
	m, expiry := &t.meter, time.Duration(e.Expiry)
	t.closeUntil(node, at)
	t.checkStanding(at, node, e)
	var stands time.Duration
	switch {
	case time.Duration(e.Stands) > at:
		expiry, stands = 0, time.Duration(e.Stands)
	case expiry <= at:
		expiry = min(m.held[node].expiry, at)
	}
	if o := &m.orphaned[node]; o.ends == never {
		o.ends = max(time.Duration(o.Until), at+t.scenario.HardwareOf(node).Actuation+guard.Margin)
	}
	m.held[node] = grant{e, expiry, stands}
	m.record(node, at, m.held[node].at(at))
	t.tally["grants checked"]++
	if expiry-at > 500*ms {
		t.failf("node %d has a lease of %v", node, expiry-at)
	}
	t.checkSums(at, t.scenario.Feeder(node))
}

// checkSums requires the grants to fit the cap that the operator was told, and a feeder's to fit the charge that Raft has for it.
func (t *trial) checkSums(at time.Duration, id site.FeederID) {
	m := &t.meter
	t.followBook()
	var all, leased, lent site.Watts
	for node, held := range m.held {
		all += held.at(at)
		if t.scenario.Feeder(node) == id {
			leased += held.at(at)
			lent -= min(held.at(at), 0)
		}
	}
	granted, limit := t.scenario.Floors()+all, min(t.Cap(), m.book.InForce)
	if granted > limit {
		t.failf("grants of %d W exceed the cap of %d W", granted, limit)
	}
	if t.wired != nil {
		t.checkWiring(at)
	}
	m.fullest = max(m.fullest, float64(granted)/float64(limit))
	if at > stormUntil+lease.Term {
		floors := m.book.Feeders[id].Floors
		m.most[id] = max(m.most[id], surged(floors+leased+lent, t.surgeOf(&m.book.Feeders[id]))-floors)
	}
	if all > m.book.Charges() {
		t.failf("the feeders have leased %d W, and are charged %d W", all, m.book.Charges())
	}
	if leased > m.book.Feeders[id].Charge {
		t.tally["looks at a feeder that imports"]++
	}
	if charge := m.book.Feeders[id].Carries(); leased > charge {
		t.failf("feeder %d has leased %d W, and is charged %d W", id, leased, charge)
	}
}

func (t *trial) followBook() {
	for _, id := range t.controllers {
		if c := t.Controller(id); c != nil && c.State().Book().Version > t.meter.book.Version {
			t.meter.book = c.State().Book().Clone()
			if t.wired != nil {
				t.followWiring(c.State())
			}
			if err := t.meter.book.Check(); err != nil {
				t.failf("%v", err)
			}
		}
	}
}

// checkLimits requires the limits in the hardware to fit what each node's grant covers, and so
// a node without a lease to be within its allocation. It also catches watts that exist twice
// even when nobody happens to want the second lot.
func (t *trial) checkLimits() {
	m, now := &t.meter, t.Now()
	t.followBook()
	for id := range m.book.Feeders { // A node takes its allocation with no word.
		t.checkSums(now, site.FeederID(id))
	}
	var total site.Watts
	for index := range m.held {
		t.closeUntil(index, now)
		minted := m.book.Feeders[t.scenario.Feeder(index)].Minted
		if epoch, up := t.Epoch(index); up && epoch != 0 && epoch < minted && m.held[index].expiry > now && m.held[index].Watts > 0 {
			t.failf("node %d still holds watts of epoch %d, which epoch %d has minted again", index, epoch, minted)
		}
		node, raised := t.Plant.Node(index), site.Watts(0)
		for accelerator := range t.scenario.Site.AcceleratorsPerNode {
			raised += site.Watts(node.LimitInEffect(accelerator)) - floor
		}
		total += t.underFloor(index)
		if now < m.excused[index] {
			continue
		}
		if covered := t.covered(index); raised > max(covered, 0) {
			t.failf("node %d has its limits %d W above the floor, and its grant covers %d W", index, raised, covered)
		}
		total += raised
	}
	if total += t.scenario.Floors(); total > surged(t.Cap(), m.book.SurgeInForce()) {
		t.failf("limits of %d W exceed the cap of %d W, whose rating is %v", total, t.Cap(), m.book.SurgeInForce())
	}
}

// checkAdmissions requires that, if a job has started between two states, all the
// jobs can compute at the least level under some cap ordered in that time, or are no shorter of it than a cut had left them.
func (t *trial) checkAdmissions(before, after *state.State) {
	need, started := t.scenario.Floors(), false
	for job := range after.Jobs(state.Running, state.Stopping) {
		for _, piece := range job.Placement {
			if after.Node(piece.Node).Holds(job.ID, job.AttemptNumber) {
				need += site.Watts(piece.Slots.Count()) * t.trueNeed(job, piece.Node, before, after)
			}
		}
		if old := before.Job(job.ID); old == nil || old.AttemptNumber < job.AttemptNumber {
			started = true
			if job.AttemptNumber > 1 {
				t.tally["jobs run again"]++
			}
		}
	}
	for node := range after.Nodes(0) {
		if len(node.Assignment.Tasks) == 0 {
			need -= node.Hardware.Gap()
		}
	}
	budget := before.Book().Cap
	if before.Book().Lowered() { // a curtailment may have let it rise meanwhile
		budget = max(budget, after.Book().Cap)
	}
	for _, order := range after.CapChanges()[len(before.CapChanges()):] {
		if order.Feeder == nil {
			budget = max(budget, order.New)
		}
	}
	budget = max(budget, t.meter.baselines.allow(before, after))
	if started && need > budget {
		t.failf("a job was admitted over budget: the jobs need %d W, and the cap is %d W", need, budget)
	}
}

// trueNeed returns what one of a job's accelerators needs to compute at the least level. Every job here could use its peak,
// so only a rating lowers that: for a job that has been measured, to its mean draw by the duty that the plant plays.
func (t *trial) trueNeed(job *state.Job, node site.NodeID, states ...*state.State) site.Watts {
	measured := slices.ContainsFunc(states, func(s *state.State) bool { return s.Node(node).DrawOf(job.ID) != nil })
	rated := slices.ContainsFunc(states, func(s *state.State) bool { return s.Book().Surge.Rated() })
	if !measured || !rated {
		return least - floor
	}
	played := t.Jobs[slices.IndexFunc(t.Jobs, func(j record.Job) bool { return j.Name == job.Name })]
	return max(site.Watts(played.Duty*least+(1-played.Duty)*played.Group.ExchangeW)-floor, 0)
}

// unpowered returns what keeps the site from having its power back, or "".
func (t *trial) unpowered() string {
	book, want := t.meter.book, site.Watts(t.scenario.Site.CapW)
	if t.storm.changing || t.Cap() != want || book.Cap != want || book.InForce != want {
		return "the caps are not as last ordered"
	}
	for node, held := range t.meter.held {
		if max(held.expiry, held.stands) <= t.Now() {
			return fmt.Sprintf("node %d has no lease", node)
		}
	}
	for id, feeder := range book.Feeders {
		if feeder.Minted < t.meter.healed.Feeders[id].Epoch {
			return fmt.Sprintf("feeder %d is still being counted", id)
		}
	}
	usable := book.Charges()
	for _, id := range t.newest.Members.Voters() {
		status, _ := t.Status(id)
		usable -= status.Counters.Frozen
	}
	if spare := want - t.scenario.Floors(); usable < spare*9/10 {
		return fmt.Sprintf("only %v of %v are in use or free", usable, spare)
	}
	return ""
}

// starved returns a feeder that has never since the healing given its jobs most of its share, or "".
func (t *trial) starved() string {
	if t.scenario.Accelerator.SensorError > 0.1 { // then nobody can tell what the jobs want
		return ""
	}
	for id := range t.meter.book.Feeders {
		if t.starves(id) {
			return fmt.Sprintf("feeder %d has leased at most %v of the %v that its jobs could have", id, t.meter.most[id], t.wanted(id))
		}
	}
	return ""
}

// wanted returns how much of its share a feeder's jobs could use.
func (t *trial) wanted(feeder int) site.Watts {
	lightest := site.Watts(t.scenario.Groups[0].ComputeW)
	return min(t.meter.book.Feeders[feeder].Share, t.underCeilings(feeder), site.Watts(t.newest.State.Feeders()[feeder].Used)*(lightest-floor))
}

func (t *trial) starves(feeder int) bool { return t.meter.most[feeder] < t.wanted(feeder)*3/4 }
