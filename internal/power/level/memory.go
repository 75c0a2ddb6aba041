package level

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
)

// Memory is what a feeder's allocator knows of the last minute and its nodes do not. The other allocators
// keep the latest, so that one which takes the feeder over holds the same band and burns the same ballast.
type Memory struct {
	// Age is 0 unless it is passed on by an allocator that had it from another.
	Age time.Duration `wire:"1"`
	// Seconds is the band's history, the latest first.
	Seconds []Second `wire:"2"`
	// Nodes is how many had a lease, and Draw is what they drew.
	Nodes int     `wire:"3"`
	Draw  float64 `wire:"4"`

	// These are as in band.
	Top         float64 `wire:"5"`
	Bottom      float64 `wire:"6"`
	LostFor     float64 `wire:"7"`
	ReleasedFor float64 `wire:"8"`
	SinceStart  float64 `wire:"9"`

	// Paused, Spread and Alarm are the stallWatch's, and Usual, Over and Under are the observer's.
	Paused float64 `wire:"12"`
	Spread float64 `wire:"13"`
	Alarm  float64 `wire:"14"`
	Usual  float64 `wire:"15"`
	Over   float64 `wire:"16"`
	Under  float64 `wire:"17"`
	// Least, Readiness and Cushion are as in Offer.
	Least     float32 `wire:"18"`
	Readiness float32 `wire:"19"`
	Cushion   float32 `wire:"20"`
	// SinceDip and RecurFor are as in dips.
	SinceDip float64 `wire:"21"`
	RecurFor float64 `wire:"22"`
	// Stuck and Before are the stallWatch's too.
	Stuck  float64 `wire:"23"`
	Before float64 `wire:"24"`
	// Deferred is as in Offer.
	Deferred float32 `wire:"25"`
	// Held is as in fall.
	Held bool `wire:"28"`
}

// Second is one second of a band's history, with the fields of second.
type Second struct {
	Low         float32 `wire:"1"`
	High        float32 `wire:"2"`
	Budget      float32 `wire:"3"`
	StartBudget float32 `wire:"4"`
	Running     float32 `wire:"5"`
	Ended       float32 `wire:"6"`
	Part        float32 `wire:"7"`
	Unseen      float32 `wire:"8"`
}

// inheritance is the latest Memory of a feeder, and when it was made.
type inheritance struct {
	Memory
	at mono.Time
	// due says that the feeder was another allocator's then, or has lost its nodes since.
	due bool
}

// Memory returns what a successor would need, or nil if this allocator knows of no band.
func (f *Feeder) Memory(now mono.Time) *Memory {
	b := &f.band
	serving := b.begun && now.Sub(f.planned) <= silence
	if last := f.inherited; last.fresh(now) && (last.due || !serving) {
		last.Age = now.Sub(last.at)
		return &last.Memory
	}
	if !serving {
		return nil
	}
	m := &Memory{
		Seconds: make([]Second, len(b.seconds)), Nodes: f.survey.nodes, Draw: f.wobble.draw,
		Top: b.top, Bottom: b.bottom, LostFor: b.lostFor, ReleasedFor: b.releasedFor, SinceStart: b.sinceStart,
		SinceDip: b.dips.since, RecurFor: b.dips.recurFor,
		Paused: f.stall.usual, Spread: f.stall.spread, Alarm: f.stall.alarm, Stuck: f.stall.stuck, Before: f.stall.before,
		Usual: f.observer.usual, Over: f.observer.over, Under: f.observer.under,
		Least: f.offer.Least, Readiness: f.offer.Readiness, Cushion: f.offer.Cushion, Deferred: f.offer.Deferred,
		Held: b.fall.held,
	}
	for ago := range m.Seconds {
		s := b.back(ago)
		m.Seconds[ago] = Second{
			float32(s.low), float32(s.high), float32(s.budget), float32(s.startBudget), float32(s.running), float32(s.ended), float32(s.part), float32(s.unseen),
		}
	}
	return m
}

// Remember keeps a copy of the Memory of the allocator that serves the feeder, which may be this one.
func (f *Feeder) Remember(now mono.Time, m *Memory) {
	at := now.Add(-m.Age)
	if len(m.Seconds) == 0 || m.Nodes <= 0 || m.Age > 0 && f.inherited.fresh(now) && at.Sub(f.inherited.at) < silence {
		return
	}
	f.inherited = inheritance{*m, at, !f.band.begun || now.Sub(f.planned) > silence || 2*f.survey.nodes <= m.Nodes}
	f.inherited.Seconds = slices.Clone(m.Seconds)
}

func (i *inheritance) fresh(now mono.Time) bool { return i.Nodes > 0 && now.Sub(i.at) < memoryLasts }

// inherit goes on from the last allocator's Memory, once most of its nodes are here. A feeder whose
// power is only now returning has no band to go on with. Nor has one whose jobs fell to their floors.
func (f *Feeder) inherit(now mono.Time, r *round) {
	m := &f.inherited
	if !m.due || !m.fresh(now) || 2*r.nodes <= m.Nodes {
		return
	}
	if m.due = false; r.returning() || f.floored() {
		return
	}
	f.band.resume(&m.Memory, now.Sub(m.at), min(float64(r.nodes)/float64(m.Nodes), 1))
	f.stall = stallWatch{usual: m.Paused, spread: m.Spread, alarm: m.Alarm, stuck: m.Stuck, before: m.Before}
	f.observer.usual, f.observer.over, f.observer.under = m.Usual, m.Over, m.Under
	f.readiness.standIn, f.readiness.cushion = float64(m.Readiness), float64(m.Cushion)
}

// resume sets the band to a Memory of some time ago, for a part of its nodes. The others will join.
func (b *band) resume(m *Memory, ago time.Duration, part float64) {
	*b = band{
		begun: true, lowest: math.Inf(1), top: m.Top, bottom: m.Bottom,
		lostFor: m.LostFor - ago.Seconds(), releasedFor: m.ReleasedFor - ago.Seconds(), sinceStart: m.SinceStart + ago.Seconds(),
		dips: dips{m.SinceDip, m.RecurFor - ago.Seconds()}, fall: fall{held: m.Held, running: float64(m.Seconds[0].Running)},
	}
	for back := range b.seconds {
		s := m.Seconds[min(max(back-int(ago/time.Second), 0), len(m.Seconds)-1)]
		*b.back(back) = second{
			low: float64(s.Low), high: float64(s.High), budget: float64(s.Budget), startBudget: float64(s.StartBudget),
			running: part * float64(s.Running), ended: float64(s.Ended), part: float64(s.Part), unseen: float64(s.Unseen),
		}
	}
	b.join((part - 1) * m.Draw)
}
