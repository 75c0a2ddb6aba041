package plant

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/lab/agenda"
	"splay/internal/power/wire"
)

// Node is one node's hardware. Its methods act at the later of the instant given
// to At and the one that the plant has advanced to. Different nodes may be used
// from different goroutines at once, though not while the plant itself is.
type Node struct {
	// The fields are grouped by who uses them, since a large run spends most of its
	// time waiting for memory. First come those of the plant's Advance.
	plant *Plant `footprint:"-"`
	model *model `footprint:"-"`
	// The node's methods only list what is to happen; the plant's Advance does it.
	todo    []order `footprint:"-"`
	cards   []card  `footprint:"-"`
	live    []*task `footprint:"-"` // those that have begun and not ended
	index   int
	lease   lease
	stirred bool
	off     bool
	share
	history   history
	nodeMeter *nodeMeter `footprint:"-"` // nil if it has none

	present  time.Duration
	faults   faults
	broken   func(accelerator int) device.Reading // nil while the sensors are sound
	counters *counters                            // nil until an agent has asked for them
	sensors  []sensor
	source   rand.PCG
	random   rand.Rand

	written [][controls]site.Watts // by card: the latest, which is what reads back
	serial  uint64                 // of the latest write
	returns time.Duration          // when the latest write's call returns
	writes  int                    // those that the plant has yet to count

	// listed are the tasks of the latest Run, and ends counts the node's that have ended.
	listed []*task `footprint:"-"`
	ends   int
	known  map[attempt]*task
}

// order is something that is to happen on a node.
type order struct {
	at   time.Duration
	do   action
	task *task
	write
}

type action uint8

const (
	applyWrite action = iota
	beginTask
	stopTask
	expireTask
	powerOff
	powerOn
)

func (n *Node) init(p *Plant, index int, m *model) {
	const usualMoments = 4
	s, count := p.config.Scenario, m.Accelerators
	*n = Node{
		plant: p, model: m, index: index, known: map[attempt]*task{},
		cards: make([]card, count), sensors: make([]sensor, count), written: make([][controls]site.Watts, count),
		history: history{make([]moment, 0, usualMoments), make([]float64, 0, usualMoments*count), count},
		lease:   lease{review: agenda.Never}, share: share{feeder: int(s.Feeder(index))*p.pairs + s.Site.Sources.Pair(index)},
	}
	seeds := s.Rand("sensors", index)
	n.source.Seed(seeds.Uint64(), seeds.Uint64())
	n.random = *rand.New(&n.source)
	for i := range count {
		n.cards[i].appetite, n.sensors[i] = m.scale*factor(m.CardSpread, seeds), newSensor(m, seeds)
		n.written[i][limit], n.cards[i].inEffect[limit] = m.Floor, float64(m.Floor)
		n.cards[i].obey(m)
	}
	n.measure()
	if spec := s.Site.NodeMeter; spec != nil {
		watts, _ := n.Draw()
		n.nodeMeter = newNodeMeter(spec, watts, s.Rand("node meter", index))
	}
}

// At sets the node's present. Nothing is lost while that is ahead of the plant by
// no more than [Plant.Slack], except that Ended answers as of the plant's time.
func (n *Node) At(now time.Duration) { n.present = now }

func (n *Node) now() time.Duration { return max(n.present, n.plant.now) }

// SetPower switches the node. Off, it draws nothing and its tasks are lost. It
// comes back with its limits at the floor and no least draw.
func (n *Node) SetPower(on bool) {
	now := n.now()
	if on {
		n.order(order{at: now, do: powerOn})
		return
	}
	n.order(order{at: now, do: powerOff})
	n.force(limit, n.model.Floor)
	n.force(least, 0)
	n.returns = min(n.returns, now)
}

func (n *Node) order(o order) {
	i := len(n.todo)
	for i > 0 && n.todo[i-1].at > o.at {
		i--
	}
	n.todo = slices.Insert(n.todo, i, o)
	n.stir()
}

// stir has the plant look at the node again before it next advances.
func (n *Node) stir() {
	if !n.stirred {
		n.stirred = true
		n.plant.stirred[n.plant.stirredCount.Add(1)-1] = n
	}
}

func (n *Node) schedule() {
	at := n.lease.review
	if len(n.todo) > 0 {
		at = min(at, n.todo[0].at)
	}
	n.plant.queue.Set(n.index-n.plant.config.First, at)
}

// step carries out all that is due.
func (n *Node) step() {
	now := n.plant.now
	if n.lease.review <= now && n.lease.check(now) {
		n.change()
	}
	for len(n.todo) > 0 && n.todo[0].at <= now {
		o := n.todo[0]
		n.todo = slices.Delete(n.todo, 0, 1)
		switch o.do {
		case applyWrite:
			n.apply(o.write)
		case beginTask:
			n.begin(o.task)
		case stopTask:
			o.task.leave(wire.TaskStopped)
		case expireTask:
			o.task.leave(wire.TaskLost)
		case powerOff, powerOn:
			n.off = o.do == powerOff
			for n.off && len(n.live) > 0 {
				n.live[0].leave(wire.TaskLost)
			}
			n.change()
		}
	}
	n.schedule()
}

// lowest returns the lowest ceiling of some cards.
func (n *Node) lowest(slots site.Slots) float64 {
	lowest := math.Inf(1)
	for i := range slots.All {
		if ceiling := n.cards[i].ceiling; ceiling < lowest {
			lowest = ceiling
		}
	}
	return lowest
}
