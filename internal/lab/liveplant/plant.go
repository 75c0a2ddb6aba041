// Package liveplant runs package plant in real time, as the hardware and the
// meter of agents that are other processes on the same machine. A site on several
// machines has one Plant on each.
//
// Sensors, limits and grants go through shared memory, the [Board]. What is rare
// (tasks starting and ending, the hook) goes over each agent's link.
package liveplant

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/child"
	"splay/internal/daemon/clock"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// Readout is what a plant has metered since the last one. Times are since time 0.
type Readout struct {
	Through time.Duration // no later readout has anything earlier
	Flows   []plant.Flow
	Holds   []Hold
	Floors  []Floor
	Orders  []StoreOrder
	News    []plant.News // for the other machines' plants
	// Stall is the longest that the sensors went without a refresh.
	Stall time.Duration
}

// Hold is a change or renewal of one node's grant.
type Hold struct {
	At   time.Duration
	Node int
	// The instants of Entitlement count from the run's start too.
	lease.Entitlement
	// NewAgent says that it is an agent's first. The lease of the last one stays in force until it expires.
	NewAgent bool
}

// Floor says that by At a node's limits had all come to their floor, or had left it.
type Floor struct {
	// Allocation says that it is the node's floor allocation that they have come within or left.
	Allocation bool
	At         time.Duration
	Node       int
	Above      bool
}

// Plant is one machine's part of the site. Its methods are safe for concurrent use.
type Plant struct {
	scenario *scenario.Scenario
	board    *Board
	first    int
	begun    atomic.Bool

	mu      sync.Mutex
	physics *plant.Plant
	store   *plant.Store // nil if the site has none
	nodes   []node
	jobs    map[site.JobID]*scenario.Job
	zero    mono.Time
	now     time.Duration
	readout Readout
	final   map[int]plant.Outcome // as they stood at the scenario's end
	// attempts are as they stood at the scenario's end too.
	attempts map[int][]plant.Attempt
}

type node struct {
	*plant.Node
	device  *Device
	link    *child.Link       // to its agent; nil while it has none
	stopped chan struct{}     // is closed when the agent has obeyed [Plant.StopAgent]
	ended   []wire.TaskStatus // as last told to the agent
	limits  []site.Watts      // as the physics reads them back, by accelerator
	floor   float64           // of one accelerator
	above   bool              // some limit is above the floor
	borrows bool              // its limits cost more than its floor allocation
	// allocation is the sum of the limits above their floors that this affords.
	allocation float64
	hardware   site.Hardware
	// reporter is as in the Device of its latest agent. That one's lease ends at expiry, and those of earlier ones by orphanExpiry.
	reporter             int64
	expiry, orphanExpiry mono.Time
	deadlines            []deadline // of its tasks that have any
}

// New returns the plant of count nodes from first, at time 0.
func New(s *scenario.Scenario, first, count int) (*Plant, error) {
	hasFiller := func(kind scenario.Kind) bool { return kind.Actual.Filler != scenario.NoFiller }
	if count < s.Site.Nodes && slices.ContainsFunc(s.AllKinds(), hasFiller) {
		return nil, errors.New("actual.filler needs every node on one machine, since machines do not tell each other their least draws")
	}
	board, err := newBoard(first, count, s.Site.AcceleratorsPerNode)
	if err != nil {
		return nil, err
	}
	p := &Plant{scenario: s, board: board, first: first, nodes: make([]node, count), jobs: map[site.JobID]*scenario.Job{}}
	config := plant.Config{
		Scenario: s, First: first, Count: count, Edge: p.edge, Turn: p.turn, WritesReturned: true, TimeRanks: true,
		Lookup: func(id site.JobID) *scenario.Job { return p.jobs[id] },
		Flow: func(flow *plant.Flow) {
			kept := *flow
			kept.Feeders = slices.Clone(flow.Feeders)
			p.readout.Flows = append(p.readout.Flows, kept)
			if p.store != nil {
				p.store.Load(flow.At, flow.DrawW)
			}
		},
	}
	if s.Site.Store != nil {
		p.store = plant.NewStore(s, nil)
	}
	if count < s.Site.Nodes {
		config.Forward = func(news plant.News) { p.readout.News = append(p.readout.News, news) }
	}
	p.physics = plant.New(config)
	kinds := s.AllKinds()
	for i := range p.nodes {
		hardware := s.HardwareOf(first + i)
		p.nodes[i] = node{
			Node: p.physics.Node(first + i), device: board.Device(first + i),
			limits: slices.Repeat([]site.Watts{hardware.Floor}, hardware.Accelerators), floor: float64(hardware.Floor), hardware: hardware,
		}
		p.nodes[i].device.describe(&hardware, kinds[s.KindOf(first+i)].Actual.WriteMS)
	}
	return p, nil
}

// BoardPath returns the name under which this user's other processes can open the board.
func (p *Plant) BoardPath() string { return p.board.path }

// Define tells which drawn job is behind an id.
func (p *Plant) Define(id site.JobID, job *scenario.Job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.jobs[id] = job
}

// Do acts on the physics between two steps.
func (p *Plant) Do(act func(*plant.Plant)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	act(p.physics)
}

// Outcomes returns what had become of each job at the scenario's end, or nil before then.
func (p *Plant) Outcomes() map[int]plant.Outcome {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.final
}

// Attempts returns each job's attempts as they stood at the scenario's end, or nil before then.
func (p *Plant) Attempts() map[int][]plant.Attempt {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.attempts
}

// Break is [plant.Plant.Break] at the present instant.
func (p *Plant) Break(fault scenario.JobFault) (node int, picked bool) {
	p.step()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.physics.Break(fault)
}

// Collect returns what has been metered since the last call. Call it often: until then it piles up.
func (p *Plant) Collect() Readout {
	p.mu.Lock()
	defer p.mu.Unlock()
	readout := p.readout
	p.readout = Readout{Through: p.now}
	return readout
}

// Begin makes zero, an instant that has come, time 0, and keeps the plant up
// with the machine's clock until ctx ends.
func (p *Plant) Begin(ctx context.Context, zero mono.Time) {
	p.zero = zero
	p.step()
	p.begun.Store(true)
	go func() {
		ticker := time.NewTicker(p.stride())
		defer ticker.Stop()
		for ctx.Err() == nil {
			<-ticker.C
			p.step()
		}
	}()
}

// stride returns the time between two steps. Every step refreshes every sensor, so a large plant takes longer ones.
// They are longer still where the sensors hold each reading for several steps, as real ones do.
func (p *Plant) stride() time.Duration {
	const perAccelerator, stepsPerReading = 500 * time.Nanosecond, 4
	const shortest, longest, longestIfHeld = 2 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond
	bySize := time.Duration(len(p.nodes)*p.scenario.Site.AcceleratorsPerNode) * perAccelerator
	held := min(scenario.Millis(p.scenario.Actual.SensorHoldMS)/stepsPerReading, longestIfHeld)
	return max(min(bySize, longest), min(10*bySize, held), shortest)
}

func (p *Plant) step() {
	p.mu.Lock()
	defer p.mu.Unlock()
	through, end := clock.Now(), p.zero.Add(p.scenario.Duration())
	if p.final == nil {
		through = min(through, end)
	}
	p.takeWrites(through)
	now := through.Sub(p.zero)
	p.physics.Advance(now)
	if p.final == nil && through == end {
		p.final = p.physics.Outcomes()
		p.attempts = p.physics.Attempts()
	}
	elapsed := now - p.now
	p.readout.Stall = max(p.readout.Stall, elapsed)
	p.now, p.readout.Through = now, now

	var ended []wire.TaskStatus
	for i := range p.nodes {
		n := &p.nodes[i]
		n.supervise(through)
		raised := n.publish(elapsed)
		if above := raised > 0; above != n.above {
			n.above = above
			p.readout.Floors = append(p.readout.Floors, Floor{At: now, Node: p.first + i, Above: above})
		}
		if borrows := raised > n.allocation; borrows != n.borrows {
			n.borrows = borrows
			p.readout.Floors = append(p.readout.Floors, Floor{Allocation: true, At: now, Node: p.first + i, Above: borrows})
		}
		if ended = n.Ended(ended[:0]); !slices.Equal(ended, n.ended) && n.tell(&toAgent{Node: p.first + i, Ended: n.Dated(ended)}) {
			n.ended = slices.Clone(ended)
		}
	}
}

// publish refreshes the node's registers, and returns the sum of the limits in effect above their floors.
func (n *node) publish(elapsed time.Duration) (raised float64) {
	for i := range n.limits {
		n.device.publish(i, n.Read(i), elapsed, n.Hung(i), n.Lost(i), n.Vacant(i))
		// A writer keeps the read-back itself. The plant changes it only for a reset or a power cut.
		if limit, err := n.Limit(i); err == nil && limit != n.limits[i] {
			n.limits[i] = limit
			n.device.limits[i].Store(uint64(limit))
		}
		raised += n.LimitInEffect(i) - n.floor
	}
	return raised
}

// write gives the physics a write that has returned.
func (n *node) write(target int64, watts site.Watts) {
	accelerator := int(target &^ leastBit)
	// The device has vetted the write. One that a card's loss overtakes is dropped.
	if target&leastBit != 0 {
		_ = n.SetLeast(accelerator, watts)
	} else if n.SetLimit(accelerator, watts) == nil {
		n.limits[accelerator] = watts
	}
}

// takeWrites gives the physics and the meter what guards and agents have written, at the instants they did.
func (p *Plant) takeWrites(through mono.Time) {
	// A writer may have been held up between reading the clock and writing.
	since := func(at mono.Time) time.Duration { return max(at.Sub(p.zero), p.now) }
	holds := len(p.readout.Holds)
	for i := range p.nodes {
		n := &p.nodes[i]
		n.device.writes.drain(through, func(at mono.Time, numbers [holdWidth]int64) {
			n.At(since(at))
			n.write(numbers[0], site.Watts(numbers[1]))
		})
		n.device.holds.drain(through, func(at mono.Time, numbers [holdWidth]int64) {
			e := entitlementOf(numbers).On(func(t mono.Time) mono.Time { return t - p.zero })
			reporter := numbers[holdWidth-1]
			newAgent := reporter != n.reporter
			if newAgent {
				n.orphanExpiry = max(n.orphanExpiry, n.expiry)
			}
			n.reporter, n.expiry = reporter, e.Expiry
			n.Leased(since(at), time.Duration(max(e.Expiry, n.orphanExpiry)), e.Allocation)
			n.allocation = float64(e.Allocation) / (1 + n.hardware.Overshoot)
			p.readout.Holds = append(p.readout.Holds, Hold{since(at), p.first + i, e, newAgent})
		})
	}
	slices.SortStableFunc(p.readout.Holds[holds:], func(a, b Hold) int { return cmp.Compare(a.At, b.At) })
}

// SetPower switches a node, whose agent is not running. Off, it holds no grant.
func (p *Plant) SetPower(index int, on bool) {
	p.step()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.nodes[index-p.first].SetPower(on)
	if !on {
		p.nodes[index-p.first].Leased(p.now, 0, 0)
		p.readout.Holds = append(p.readout.Holds, Hold{p.now, index, record.Unpowered(p.scenario.HardwareOf(index)), false})
	}
}
