package plant

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/agenda"
	"splay/internal/lab/scenario"
)

// Flow is what a plant's nodes draw and do from an instant until the next Flow.
type Flow struct {
	At       time.Duration
	DrawW    float64
	BallastW float64 // the part of DrawW that is burnt as ballast
	Work     float64 // accelerator-seconds of full-speed progress a second
	// OverFloorW is the most that any node with no lease draws above its floor.
	OverFloorW float64
	// Writes and Feeders are what has happened since the Flow before.
	Writes  int
	Feeders []FeederStep
}

// FeederStep is a change in the draw of one feeder's nodes that have the same sources. Steps add up without rounding.
type FeederStep struct {
	Feeder site.FeederID
	Pair   int // of sources, as [scenario.Sources.Pair] gives it
	Watts  float64
}

// Sums are kept in integers, so that they do not drift over millions of changes.
const (
	unitsPerWatt = 1 << 16
	unitsPerWork = 1 << 30
)

// meter adds up the nodes' draws.
type meter struct {
	changed         []*Node // since they were last measured
	total, reported totals
	writes          int      // since the last report
	feeders         []feeder // by feeder, and within that by pair of sources
	pairs           int
	moved           []int // since the last report
	// overFloor has minus each node's share.overFloor for a time, so the first is the highest.
	overFloor agenda.Queue
	watts     [site.MaxAccelerators]float64 // room for one node's draws
	flow      Flow
}

func newMeter(s *scenario.Scenario) meter {
	pairs := max(len(s.Site.Sources.Pairs()), 1)
	return meter{feeders: make([]feeder, s.Site.Feeders*pairs), pairs: pairs}
}

// totals are in units.
type totals struct{ draw, ballast, work, overFloor int64 }

type feeder struct {
	step  int64 // in units, since the last report
	moved bool
}

// share is a node's part of the totals, in units.
type share struct {
	draw, ballast, overFloor int64
	feeder                   int // its place in meter.feeders
	changed                  bool
	// The node had drawn joules by since.
	joules float64
	since  time.Duration
}

// change notes that the node's draw may have changed at this instant.
func (n *Node) change() {
	if !n.changed {
		n.changed = true
		n.plant.changed = append(n.plant.changed, n)
	}
}

func (p *Plant) measure() {
	for _, n := range p.changed {
		n.changed = false
		n.measure()
	}
	p.changed = p.changed[:0]
}

// measure works out what each card draws, for the sensors and for the totals.
func (n *Node) measure() {
	p, watts := n.plant, n.plant.watts[:len(n.cards)]
	var limited site.Slots
	var draw, ballast, busy float64
	for i := range n.cards {
		card := n.cards[i].draw(n.model)
		if card.limited {
			limited |= 1 << i
		}
		watts[i], draw, ballast = card.watts, draw+card.watts, ballast+card.ballast
		if n.cards[i].regime != nil {
			busy++
		}
	}
	draw += n.model.baseW(busy/float64(len(n.cards)), draw)
	if n.off {
		clear(watts)
		draw, ballast, limited = 0, 0, 0
	}
	n.history.record(p.now, watts, limited, p.now-n.model.memory)
	if n.counters != nil {
		n.counters.take(p.now, watts)
	}
	n.account(draw, ballast)
}

// Draw returns the node's true draw, and the part of it that is ballast, at the instant
// that the plant has advanced to. It is for meters.
func (n *Node) Draw() (watts, ballast float64) {
	return float64(n.draw) / unitsPerWatt, float64(n.ballast) / unitsPerWatt
}

// Joules returns all that the node has drawn until that instant.
func (n *Node) Joules() float64 { return n.joulesAt(n.plant.now) }

// joulesAt returns all that the node will have drawn by an instant, if its draw does not change.
func (n *Node) joulesAt(at time.Duration) float64 {
	return n.joules + float64(n.draw)/unitsPerWatt*(at-n.since).Seconds()
}

// account replaces the node's share of the totals.
func (n *Node) account(draw, ballast float64) {
	p := n.plant
	if n.nodeMeter != nil {
		n.closeWindows(p.now)
	}
	next := share{draw: int64(draw * unitsPerWatt), ballast: int64(ballast * unitsPerWatt), feeder: n.feeder, joules: n.Joules(), since: p.now}
	if over := draw - n.model.floorW - n.lease.allocationW; !n.lease.held && over > 0 {
		next.overFloor = int64(over * unitsPerWatt)
	}
	if next.overFloor != n.overFloor {
		p.overFloor.Set(n.index-p.config.First, -time.Duration(next.overFloor))
		_, highest := p.overFloor.First()
		p.total.overFloor = -int64(highest)
	}
	if step := next.draw - n.draw; step != 0 {
		f := &p.feeders[n.feeder]
		if !f.moved {
			p.moved = append(p.moved, n.feeder)
		}
		f.step, f.moved = f.step+step, true
		p.total.draw += step
	}
	p.total.ballast += next.ballast - n.ballast
	n.share = next
}

// report tells Config.Flow of the present, if that is news.
func (p *Plant) report() {
	if p.total == p.reported && p.writes == 0 && len(p.moved) == 0 {
		return
	}
	watts := func(units int64) float64 { return float64(units) / unitsPerWatt }
	f := &p.flow
	f.At, f.DrawW, f.BallastW, f.OverFloorW = p.now, watts(p.total.draw), watts(p.total.ballast), watts(p.total.overFloor)
	f.Work, f.Writes, f.Feeders = float64(p.total.work)/unitsPerWork, p.writes, f.Feeders[:0]
	for _, id := range p.moved {
		f.Feeders = append(f.Feeders, FeederStep{site.FeederID(id / p.pairs), id % p.pairs, watts(p.feeders[id].step)})
		p.feeders[id] = feeder{}
	}
	p.reported, p.writes, p.moved = p.total, 0, p.moved[:0]
	p.config.Flow(f)
}
