// Package plant simulates accelerators and the jobs on them, and meters what
// they draw. It goes from one change to the next, with no time step, and has no
// clock or goroutine: a driver advances it, in virtual time or in real time.
// All times are since time 0 of the run.
package plant

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/agenda"
	"splay/internal/lab/scenario"
)

// Config says which nodes to simulate, and where their news goes. The callbacks
// are called from Advance, and from the methods that change a gang.
type Config struct {
	Scenario *scenario.Scenario
	// First and Count choose this plant's nodes; a Count of 0 means all.
	First, Count int
	// Lookup returns the drawn job behind an id, or nil if it is not known yet;
	// it is then asked again at the next Advance.
	Lookup func(site.JobID) *scenario.Job
	// Flow is told, in time order, of each change in what these nodes draw and do.
	// Its argument is overwritten once it returns.
	Flow func(*Flow)
	// Edge is a hooked job's call to the agent of each of its nodes. The job
	// waits the longest of the answers. It may be nil.
	Edge func(at time.Duration, node int, job site.JobID, compute bool) time.Duration
	// Turn is a job's question to an agent: for how long to work on before a long pause that
	// can wait as long as within. If it is nil, no job works on.
	Turn func(node int, job site.JobID, within time.Duration) time.Duration
	// Forward takes news of gangs that also run on other plants' nodes, for every
	// other plant's Hear, in order. It is nil if there is no other plant.
	Forward func(News)
	// WritesReturned says that the driver has itself spent the time for which each
	// write blocks, before it hands the write to a node.
	WritesReturned bool
	// TimeRanks keeps the instant at which each rank begins and stops, in [Attempt.Ranks].
	TimeRanks bool
}

// Plant is the physics of some or all of a site's nodes.
type Plant struct {
	config Config
	lag    time.Duration // of the quickest sensor

	now   time.Duration
	queue agenda.Queue // the nodes, then the places of running
	nodes []Node

	// Nodes that have been given something to do, possibly from many goroutines.
	stirred      []*Node
	stirredCount atomic.Int32

	gangs    map[attempt]*gang
	unknown  []*gang // complete, and waiting for Lookup
	running  []*gang // nil at a place that is listed in vacant
	vacant   []int
	outcomes map[int]*Outcome
	attempts map[attempt]*Attempt
	stalls   map[string]time.Duration // by group, until when

	// These are room for fetch.
	due      []int
	dueNodes []*Node
	dueGangs []*gang

	meter
}

// New returns a plant at time 0 with no job, and every limit at its floor.
func New(config Config) *Plant {
	s := config.Scenario
	count := cmp.Or(config.Count, s.Site.Nodes)
	p := &Plant{
		config: config, lag: agenda.Never, nodes: make([]Node, count), stirred: make([]*Node, count),
		gangs: map[attempt]*gang{}, outcomes: map[int]*Outcome{}, stalls: map[string]time.Duration{},
		attempts: map[attempt]*Attempt{}, meter: newMeter(s),
	}
	var models []*model
	for i, kind := range s.AllKinds() {
		m := newModel(s, i, &kind)
		if config.WritesReturned {
			m.writing = delay{}
		}
		models, p.lag = append(models, m), min(p.lag, m.lag)
	}
	if spec := s.Site.NodeMeter; spec != nil {
		p.lag = min(p.lag, scenario.Millis(spec.LagMS))
	}
	for i := range p.nodes {
		p.nodes[i].init(p, config.First+i, models[s.KindOf(config.First+i)])
	}
	return p
}

// Node returns one of the plant's nodes, by its index in the site.
func (p *Plant) Node(index int) *Node { return &p.nodes[index-p.config.First] }

// Slack returns how far the nodes may run ahead of the plant: see [Node.At].
func (p *Plant) Slack() time.Duration { return p.lag }

// Next returns the instant of the next change, for a driver to sleep until.
func (p *Plant) Next() time.Duration {
	_, at := p.first()
	return at
}

func (p *Plant) first() (id int, at time.Duration) {
	if p.stirredCount.Load() > 0 {
		for _, n := range p.stirred[:p.stirredCount.Swap(0)] {
			p.writes += n.writes
			n.stirred, n.writes = false, 0
			n.schedule()
		}
	}
	return p.queue.First()
}

// Advance runs the physics up to an instant.
func (p *Plant) Advance(to time.Duration) {
	p.unknown = slices.DeleteFunc(p.unknown, func(g *gang) bool { return g.over || g.start() })
	if p.Next() <= to {
		p.fetch(to)
	}
	for id, at := p.first(); at <= to; id, at = p.first() {
		p.moveTo(at)
		if id < len(p.nodes) {
			p.nodes[id].step()
		} else {
			p.running[id-len(p.nodes)].step()
		}
	}
	p.moveTo(to)
	p.measure()
}

// moveTo meters an instant only on leaving it, so that the order of simultaneous
// changes makes no peak.
func (p *Plant) moveTo(at time.Duration) {
	if at <= p.now {
		return
	}
	p.measure()
	p.report()
	p.now = at
}

// Stall keeps the exchanges of a group's jobs from ending before an instant. The
// group "" stands for all jobs.
func (p *Plant) Stall(group string, until time.Duration) {
	p.stalls[group] = max(p.stalls[group], until)
}

func (p *Plant) stalledUntil(group string) time.Duration { return max(p.stalls[""], p.stalls[group]) }

// Lock throws a group's running jobs into step, at the instant advanced to. The
// group "" stands for all jobs.
func (p *Plant) Lock(group string, clusters int) {
	for _, g := range p.running {
		if g != nil && g.trains() && !g.job.Driven && (group == "" || g.job.Group.Name == group) {
			g.lock(clusters)
		}
	}
}

// Beat is where a running job truly stands.
type Beat struct {
	Job *scenario.Job
	// Phase is the part of its period that is behind it, from 0 to 1.
	Phase float64
}

// Beats yields the running jobs that have a rhythm.
func (p *Plant) Beats(yield func(Beat) bool) {
	for _, g := range p.running {
		if g != nil && g.trains() && !g.job.Driven && !yield(Beat{g.job, g.phase()}) {
			return
		}
	}
}

// Outcome is what happened to one job on this plant's nodes.
type Outcome struct {
	Nodes   int                          // in its latest gang
	Attempt uint32                       // that gang's
	Cards   [scenario.MaxKinds + 1]int32 // that gang's on this plant, by scenario.KindOf
	On      []scenario.Part              // that gang's on this plant
	Started time.Duration                // its first start
	Ended   time.Duration                // its last end; negative while it runs
	Done    bool                         // it finished its work
	WorkS   float64                      // full-speed progress, over all attempts
	// Doubled is true if two attempts ran at once, one ran after the job was done,
	// or it was put on an accelerator that another job had.
	Doubled bool
	// Overlapped is Doubled without the running again.
	Overlapped bool
	Stints     []Stint // in order

	lostS float64 // the part of WorkS that faults have undone
}

// Outcomes returns an Outcome for each job that has started, by scenario.Job.Index.
func (p *Plant) Outcomes() map[int]Outcome {
	outcomes := make(map[int]Outcome, len(p.outcomes))
	for index, outcome := range p.outcomes {
		outcomes[index] = *outcome
	}
	for _, g := range p.running {
		if g != nil {
			outcome := outcomes[g.job.Index]
			outcome.WorkS += g.unsettled()
			outcomes[g.job.Index] = outcome
		}
	}
	return outcomes
}
