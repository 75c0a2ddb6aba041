// Package record keeps the records of a run, and judges the promises by them.
// Virtual and live runs share it.
package record

import (
	"bufio"
	"io"
	"strconv"
	"time"

	"splay/internal/agenda"
	"splay/internal/plant"
	"splay/internal/scenario"
	"splay/internal/site"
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
}

// Meter builds the rows of power.csv. It has three inputs (Flow, Hold and Cap).
// Each comes in its own time order, and they may run ahead of one another.
type Meter struct {
	scenario *scenario.Scenario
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
	nodes    []holding
	expiries agenda.Queue
	lapsed   int
	longest  time.Duration
	grants   *bufio.Writer
}

// holding is one node's latest grant.
type holding struct {
	floor, watts site.Watts
	from, expiry time.Duration
	due          time.Duration // in expiries; never after expiry
	feeder       site.FeederID
	leased       bool
	lapsed       bool
	counted      int // rows before this one have counted its lapses
}

// NewMeter returns a meter at time 0. If grants is not nil, grants.csv is written
// to it as the run goes.
func NewMeter(s *scenario.Scenario, grants io.Writer) *Meter {
	m := &Meter{
		scenario: s, end: s.Duration(), rows: make([]Row, (s.Duration()+Interval-1)/Interval),
		cap: site.Watts(s.Site.CapW), granted: s.Floors(),
		feeders: make([]feeder, s.Site.Feeders), nodes: make([]holding, s.Site.Nodes),
	}
	for i := range m.nodes {
		hardware := s.HardwareOf(i)
		m.nodes[i] = holding{floor: hardware.NodeFloor(), feeder: s.Feeder(i), due: agenda.Never}
		m.feeders[s.Feeder(i)].granted += hardware.NodeFloor()
	}
	for i := range m.feeders {
		m.feeders[i].excessJ = make([]float64, len(m.rows))
	}
	if grants != nil {
		m.grants = bufio.NewWriterSize(grants, 1<<16)
		_, _ = m.grants.WriteString("node,from_s,until_s,watts\n") // Finish reports a failed write
	}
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
		row.DrawW += f.DrawW * share
		row.BallastW += f.BallastW * share
		row.Work += f.Work * seconds
		row.PeakW, row.LapsedOverFloorW = max(row.PeakW, f.DrawW), max(row.LapsedOverFloorW, f.OverFloorW)
	}
	if at < m.end {
		m.rows[at/Interval].Writes += next.Writes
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

// Hold records that from at a node (from 0) holds watts above its floor, until
// expiry or its next Hold. An expiry that is not after at says it has no lease.
func (m *Meter) Hold(at time.Duration, node int, watts site.Watts, expiry time.Duration) {
	if at >= m.end {
		return
	}
	m.follow(at)
	h := &m.nodes[node]
	if expiry <= m.held {
		m.lapse(node)
		return
	}
	if h.lapsed {
		h.lapsed, h.counted = false, max(h.counted, m.opened)
		m.lapsed--
	}
	m.set(node, watts)
	h.leased, h.expiry = true, expiry
	m.longest = max(m.longest, expiry-m.held)
	if expiry < h.due {
		h.due = expiry
		m.expiries.Set(node, expiry)
	}
}

// Granted returns the sum of the grants in force at the latest Hold, floors included.
func (m *Meter) Granted() site.Watts { return m.granted }

// follow lets the leases that run out before an instant do so.
func (m *Meter) follow(to time.Duration) {
	for node, at := m.expiries.First(); at < to; node, at = m.expiries.First() {
		h := &m.nodes[node]
		if h.due = h.expiry; h.expiry <= at {
			m.moveTo(at)
			m.lapse(node)
			h.due = agenda.Never
		}
		m.expiries.Set(node, h.due)
	}
	m.moveTo(to)
}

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
		row.GrantedW, row.LapsedNodes = m.granted, m.lapsed
		for i := range m.feeders {
			row.FeederGrantedW = max(row.FeederGrantedW, m.feeders[i].granted)
		}
	}
	m.held, m.raised = at, m.raised[:0]
}

func (m *Meter) lapse(node int) {
	m.set(node, 0)
	h := &m.nodes[node]
	if !h.leased {
		return
	}
	h.leased, h.lapsed = false, true
	m.lapsed++
	if m.held < startOf(m.opened) && h.counted < m.opened {
		m.rows[m.opened-1].LapsedNodes++
	}
}

// set ends a node's stretch and begins the next.
func (m *Meter) set(node int, watts site.Watts) {
	h := &m.nodes[node]
	if m.grants != nil && h.watts > 0 && m.held > h.from {
		line := strconv.AppendInt(m.grants.AvailableBuffer(), int64(node), 10)
		line = appendSeconds(append(line, ','), h.from)
		line = appendSeconds(append(line, ','), m.held)
		line = strconv.AppendInt(append(line, ','), int64(h.floor+h.watts), 10)
		_, _ = m.grants.Write(append(line, '\n')) // Finish reports a failed write
	}
	if watts > h.watts {
		m.raised = append(m.raised, h.feeder)
	}
	if feeder := &m.feeders[h.feeder]; watts != h.watts {
		m.enterGrants(feeder, m.held)
		feeder.granted += watts - h.watts
		m.granted += watts - h.watts
	}
	h.watts, h.from = watts, m.held
}

// appendSeconds writes an instant to the nanosecond, so that stretches which do
// not overlap do not seem to.
func appendSeconds(to []byte, t time.Duration) []byte {
	to = strconv.AppendInt(to, int64(t/time.Second), 10)
	point := len(to)
	to = strconv.AppendInt(to, int64(time.Second+t%time.Second), 10)
	to[point] = '.'
	return to
}

// Finish closes the records at the end of the run. The result lacks only the jobs.
func (m *Meter) Finish() (*Run, error) {
	m.Flow(&plant.Flow{At: m.end})
	m.Cap(m.end, 0)
	m.follow(m.end)
	for node := range m.nodes {
		m.set(node, 0)
	}
	m.finishFeeders()
	if last, part := &m.rows[len(m.rows)-1], m.end%Interval; part > 0 {
		last.DrawW *= float64(Interval) / float64(part)
		last.BallastW *= float64(Interval) / float64(part)
	}
	run := &Run{Scenario: m.scenario, Policy: "splay", Power: m.rows, LongestGrant: m.longest}
	if m.grants == nil {
		return run, nil
	}
	return run, m.grants.Flush()
}
