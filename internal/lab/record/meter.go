// Package record keeps the records of a run, and judges the promises by them.
// Virtual and live runs share it.
package record

import (
	"bufio"
	"io"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

// Interval is the time that one row of power.csv covers.
const Interval = 100 * time.Millisecond

// Row is a row of power.csv.
type Row struct {
	DrawW, PeakW, Work             float64
	GrantedW, CapW, FeederGrantedW site.Watts
	BallastW, LapsedOverFloorW     float64
	FeederPeakW, FeederDebtJ       float64
	Writes, LapsedNodes            int
	// StoreW is the mean power that a store gave, and StoreJ its charge at the end. DrawW and PeakW are after the store.
	StoreW, StoreJ float64
	// StandingNodes hold no lease by choice when the row begins.
	StandingNodes int
	// AbsentNodes have not yet had a lease when the row begins. They are not in power.csv.
	AbsentNodes int
}

// Meter builds the rows of power.csv. It has three inputs (Flow, Cap, and either Hold or Step).
// Each comes in its own time order, and they may run ahead of one another.
type Meter struct {
	scenario *scenario.Scenario
	joined   int // the nodes that have had a lease
	end      time.Duration
	rows     []Row

	flow plant.Flow // the latest

	capped time.Duration
	cap    site.Watts

	held     time.Duration // the instant that the grants have been followed to
	granted  site.Watts
	feeders  []feeder
	raised   []site.FeederID // feeders whose grants rose at this instant
	opened   int             // rows that the grants have reached
	lapsed   int
	standing int
	longest  time.Duration
	leases   *Leases
	grants   *bufio.Writer

	levels  []levelMeter
	sources *sourceMeter // nil if the site has none
	store   *plant.Store // nil if the site has none
}

// NewMeter returns a meter at time 0. If grants is not nil, grants.csv is written
// to it as the run goes.
func NewMeter(s *scenario.Scenario, grants io.Writer) *Meter {
	m := &Meter{
		scenario: s, end: s.Duration(), rows: make([]Row, (s.Duration()+Interval-1)/Interval),
		cap: site.Watts(s.Site.CapW), granted: s.Floors(),
		feeders: make([]feeder, s.Site.Feeders),
	}
	for i := range s.Site.Nodes {
		hardware := s.HardwareOf(i)
		m.feeders[s.Feeder(i)].granted += hardware.NodeFloor()
	}
	for i := range m.feeders {
		m.feeders[i].excessJ = make([]float64, len(m.rows))
	}
	m.levels, m.sources = newLevelMeters(s, len(m.rows)), newSourceMeter(s, len(m.rows))
	if s.Site.Store != nil {
		m.store = plant.NewStore(s, m.feed)
	}
	if grants != nil {
		m.grants = bufio.NewWriterSize(grants, 1<<16)
		_, _ = m.grants.WriteString("node,from_s,until_s,watts,standing\n") // Finish reports a failed write
		grants = m.grants
	}
	m.leases = NewLeases(s, 0, s.Site.Nodes, grants, m.Step)
	return m
}

// spans yields the rows that a stretch touches, and the seconds of it in each.
func (m *Meter) spans(from, to time.Duration) func(func(int, float64) bool) {
	return func(yield func(int, float64) bool) {
		for to = min(to, m.end); from < to; {
			row := int(from / Interval)
			next := min(to, startOf(row+1))
			if !yield(row, float64(next-from)/1e9) {
				return
			}
			from = next
		}
	}
}

// Flow records what the site draws and does from an instant on.
func (m *Meter) Flow(next *plant.Flow) {
	f, at := &m.flow, max(next.At, m.flow.At)
	for i, seconds := range m.spans(f.At, at) {
		row, share := &m.rows[i], seconds/Interval.Seconds()
		row.BallastW += f.BallastW * share
		row.Work += f.Work * seconds
		row.LapsedOverFloorW = max(row.LapsedOverFloorW, f.OverFloorW)
		if m.store == nil {
			row.DrawW += f.DrawW * share
			row.PeakW = max(row.PeakW, f.DrawW)
		}
	}
	if m.store != nil {
		m.store.Load(at, next.DrawW)
	}
	if at < m.end {
		m.rows[at/Interval].Writes += next.Writes
	}
	if m.sources != nil {
		m.sources.pass(f.At, min(at, m.end))
		for _, step := range next.Feeders {
			m.sources.drawW[step.Pair] += step.Watts
		}
	}
	for _, step := range next.Feeders {
		feeder := &m.feeders[step.Feeder]
		m.enterDraw(feeder, at)
		feeder.drawW += step.Watts
	}
	*f = *next
	f.At, f.Feeders = at, nil
}

// Cap records that a cap is in force from at: a raised one from the order, a
// lowered one from its acknowledgement.
func (m *Meter) Cap(at time.Duration, watts site.Watts) {
	for row := range m.spans(m.capped, at) {
		m.rows[row].CapW = max(m.rows[row].CapW, m.cap)
	}
	m.capped, m.cap = max(at, m.capped), watts
}

// Hold is [Leases.Hold] for any node of the site.
func (m *Meter) Hold(at time.Duration, node int, e lease.Entitlement) {
	m.leases.Hold(at, node, e)
}

// Step records a change in the grants of nodes that a [Leases] elsewhere follows.
func (m *Meter) Step(step Step) {
	m.moveTo(step.At)
	m.lapsed, m.longest = m.lapsed+step.Lapsed, max(m.longest, step.Longest)
	m.joined += step.Joined
	m.standing += step.Standing
	if step.Counted > 0 {
		row := &m.rows[step.At/Interval]
		row.LapsedNodes += step.Counted
		row.StandingNodes = min(row.StandingNodes, m.scenario.Site.Nodes-row.LapsedNodes)
	}
	for i := range m.levels {
		m.levels[i].step(&step)
	}
	if step.Watts > 0 {
		m.raised = append(m.raised, step.Feeder)
	}
	if feeder := &m.feeders[step.Feeder]; step.Watts != 0 {
		m.enterGrants(feeder, m.held)
		feeder.granted += step.Watts
		m.granted += step.Watts
	}
}

// List adds the rows of grants.csv that a [Leases] elsewhere has written.
func (m *Meter) List(rows []byte) {
	if m.grants != nil {
		_, _ = m.grants.Write(rows) // Finish reports a failed write
	}
}

// Granted returns the sum of the grants in force at the latest Hold, floors included.
func (m *Meter) Granted() site.Watts { return m.granted }

// moveTo counts an instant's grants only on leaving it, so that the order of
// simultaneous changes makes no peak.
func (m *Meter) moveTo(at time.Duration) {
	if at <= m.held {
		return
	}
	if m.held < startOf(m.opened) {
		row := &m.rows[m.opened-1]
		row.GrantedW = max(row.GrantedW, m.granted)
		for _, feeder := range m.raised {
			row.FeederGrantedW = max(row.FeederGrantedW, m.feeders[feeder].granted)
		}
	}
	for ; startOf(m.opened) < at; m.opened++ {
		row := &m.rows[m.opened]
		row.GrantedW, row.LapsedNodes, row.AbsentNodes = m.granted, m.lapsed, m.scenario.Site.Nodes-m.joined
		row.StandingNodes = m.standing
		for i := range m.feeders {
			row.FeederGrantedW = max(row.FeederGrantedW, m.feeders[i].granted)
		}
	}
	for i := range m.levels {
		m.levels[i].leave(m.held, at)
	}
	m.held, m.raised = at, m.raised[:0]
}

// Finish closes the records at the end of the run. The result lacks only the jobs.
func (m *Meter) Finish() (*Run, error) {
	m.Flow(&plant.Flow{At: m.end})
	m.Cap(m.end, 0)
	m.leases.Follow(m.end)
	m.moveTo(m.end)
	m.finishFeeders()
	if last, part := &m.rows[len(m.rows)-1], m.end%Interval; part > 0 {
		last.DrawW *= float64(Interval) / float64(part)
		last.BallastW *= float64(Interval) / float64(part)
		last.StoreW *= float64(Interval) / float64(part)
	}
	run := &Run{Scenario: m.scenario, Policy: "splay", Power: m.rows, LongestGrant: m.longest}
	m.addWiring(run)
	m.addStore(run)
	if m.grants == nil {
		return run, nil
	}
	return run, m.grants.Flush()
}

// Leases returns what the meter knows of the nodes' leases.
func (m *Meter) Leases() *Leases { return m.leases }
