package plant

import (
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

// attempt names one run of a job.
type attempt struct {
	job site.JobID
	nth uint32
}

// gang is an attempt's tasks, which move as one.
type gang struct {
	plant   *Plant
	regime  regime
	slowest float64 // the lowest of ceilings, while it runs

	key      attempt
	ceilings []float64 // by rank: that of the member's slowest card, as in regime; 0 until it has joined
	joined   int
	tasks    []*task // the members on this plant's nodes
	size     int     // their accelerators
	leads    bool    // rank 0 is among them
	intruder bool    // one was put on an accelerator that was taken
	over     bool

	// settingUp is true until the instant ready, for a gang whose job has a set-up.
	settingUp bool
	ready     time.Duration
	// broken is true once a fault has stopped the gang's progress for good. Its members then end one by one.
	broken bool
	fallen []uint32 // the ranks that a crash or the loss of a node has picked

	// all has the ceilings, and own only those of the members on this plant. It is nil if there is no other plant.
	all, own tournament
	// leasts has each member's highest least draw, negated. It is nil unless a member's ballast is a filler.
	leasts tournament

	// These are set while it runs.
	job     *scenario.Job
	outcome *Outcome
	place   int
	rhythm
	speed   float64
	settled time.Duration // up to when its progress is counted
	work    int64         // its share of the plant's, in units
	curve   scenario.Curve
	filling *model // of a member whose ballast is a filler
}

// gang finds or begins the gang of an attempt.
func (p *Plant) gang(key attempt, nodes uint32) *gang {
	g := p.gangs[key]
	if g == nil {
		g = &gang{plant: p, key: key, ceilings: make([]float64, nodes), all: newTournament(nodes)}
		if p.config.Forward != nil {
			g.own = newTournament(nodes)
		}
		p.gangs[key] = g
	}
	return g
}

// join adds a member, whose task is nil if it is on another plant.
func (g *gang) join(rank uint32, t *task, ceiling float64) {
	if g.ceilings[rank] != 0 {
		return
	}
	g.setCeiling(rank, ceiling)
	g.joined++
	if t != nil {
		g.tasks = append(g.tasks, t)
		g.size += t.Slots.Count()
		g.leads = g.leads || rank == 0
		g.tellJoined(rank, ceiling)
		g.noteLeast(t)
	}
	if g.joined == len(g.ceilings) && g.size > 0 && !g.start() {
		g.plant.unknown = append(g.plant.unknown, g)
	}
}

// start sets a complete gang running, unless its job is not known yet.
func (g *gang) start() bool {
	p := g.plant
	if g.job = p.config.Lookup(g.key.job); g.job == nil {
		return false
	}
	if g.outcome = p.outcomes[g.job.Index]; g.outcome == nil {
		g.outcome = &Outcome{Started: p.now}
		p.outcomes[g.job.Index] = g.outcome
	}
	o := g.outcome
	o.Overlapped = o.Overlapped || o.Ended < 0 || g.intruder
	o.Doubled = o.Doubled || o.Overlapped || o.Done
	o.Nodes, o.Attempt, o.Ended = len(g.ceilings), g.key.nth, -1
	o.Stints = append(o.Stints, Stint{o.Attempt, o.WorkS, g.size})
	clear(o.Cards[:])
	o.On = make([]scenario.Part, 0, len(g.tasks))

	if last := len(p.vacant) - 1; last >= 0 {
		g.place, p.vacant = p.vacant[last], p.vacant[:last]
	} else {
		g.place, p.running = len(p.running), append(p.running, nil)
	}
	p.running[g.place] = g
	for _, t := range g.tasks {
		t.occupy()
		o.Cards[t.node.model.kind] += int32(t.Slots.Count())
		o.On = append(o.On, scenario.Part{Node: int32(t.node.index), Accelerators: int32(t.Slots.Count())})
	}
	g.curve = p.config.Scenario.CurveOf(g.job.Group)
	g.slowest = g.all.lowest()
	g.settled = p.now
	p.attempts[g.key].Running = p.now
	if p.now > 0 && g.job.Group.SetupS > 0 {
		g.settingUp = true
		g.ready = p.now + scenario.Seconds(g.job.Group.SetupS)
	} else {
		g.beginTraining()
	}
	g.update()
	return true
}

// beginTraining puts the gang into its first cycle.
func (g *gang) beginTraining() {
	phase := g.job.Phase
	if g.plant.now > 0 {
		phase = 0
	}
	g.settingUp = false
	g.jump(int64(g.job.Cycle), phase)
	if phase == 0 {
		g.callHook(true)
	}
}

// trains reports whether a running gang goes through its cycles.
func (g *gang) trains() bool { return !g.settingUp && !g.broken }

// remaining returns the full-speed seconds that the job still needs, as of the last settling. Lost work is done again.
func (g *gang) remaining() float64 { return g.job.WorkS - g.outcome.WorkS + g.outcome.lostS }

// end stops the gang. Members that were not themselves stopped hang until they
// are, as real ones do; the loss or the finish of one is that of all.
func (g *gang) end(how wire.TaskState, local bool) {
	if g.over {
		return
	}
	p := g.plant
	g.over = true
	delete(p.gangs, g.key)
	if local {
		g.tell(News{Kind: ended, Value: float64(how)})
	}
	if how != wire.TaskStopped {
		for _, t := range g.tasks {
			t.end(how)
		}
	}
	if g.job == nil {
		return
	}
	g.settle()
	if how == wire.TaskLost {
		g.loseUnsaved()
	}
	g.outcome.Ended, g.outcome.Done = p.now, g.outcome.Done || how == wire.TaskDone
	g.setSpeed(0)
	p.queue.Set(len(p.nodes)+g.place, math.MaxInt64)
	p.running[g.place], p.vacant = nil, append(p.vacant, g.place)
	for _, t := range g.tasks {
		t.vacate()
	}
}

func (g *gang) runs() bool { return g.job != nil && !g.over }

// limit takes a change in the limits of one of this plant's members.
func (g *gang) limit(rank uint32, ceiling float64) {
	if g.ceilings[rank] != ceiling && !g.over {
		g.tellCeiling(rank, ceiling)
		g.setCeiling(rank, ceiling)
	}
}

func (g *gang) setCeiling(rank uint32, ceiling float64) {
	g.ceilings[rank] = ceiling
	g.all.set(rank, ceiling)
	if !g.runs() {
		return
	}
	slowest := g.slowest
	g.slowest = g.all.lowest()
	// A limit that does not bind, before or after, changes nothing.
	if g.slowest != slowest && min(slowest, g.slowest) < g.regime.natural {
		g.settle()
		g.update()
	}
}

// unsettled returns the full-speed seconds of progress that are not counted yet.
func (g *gang) unsettled() float64 { return g.speed * float64(g.plant.now-g.settled) / 1e9 }

func (g *gang) settle() {
	progress := g.unsettled()
	g.left -= progress
	g.outcome.WorkS += progress
	g.settled = g.plant.now
}

// nothing is the seconds of progress that count as none, since instants are
// rounded to the nanosecond.
const nothing = 2e-9

// step is called when the phase, a part of it, a wait, the set-up or the work runs out.
func (g *gang) step() {
	g.settle()
	if g.settingUp {
		g.beginTraining()
	}
	if g.remaining() <= nothing {
		g.end(wire.TaskDone, true)
		return
	}
	if g.left <= nothing {
		g.nextStage()
	}
	g.update()
}

// update works out the speed and the draw from the phase and the limits.
func (g *gang) update() {
	p, group := g.plant, g.job.Group
	if g.broken {
		g.adopt(unhindered(group.ExchangeW), 0, math.MaxInt64)
		return
	}
	if g.settingUp {
		g.adopt(regime{idle: true}, 0, g.ready)
		return
	}
	natural, left := g.stretch()
	r, speed, due := unhindered(natural), 1.0, g.held
	switch {
	case p.now < g.held && g.stage == computing:
		r, speed = unhindered(group.ExchangeW), 0
	case p.now < g.held:
		speed = 0
	case g.slowest < natural:
		ratio := g.slowest / natural
		speed, r.slowest, r.need = g.curve.Speed(ratio), g.slowest, g.slowest
		if low, high := g.curve.Plateau(ratio); low < high {
			r.slowest, r.need = max(g.slowest, high*natural), low*natural
		}
		r.need = max(r.need, min(natural, group.ExchangeW))
	}
	if g.leasts != nil && p.now >= g.held && g.stage != pausing {
		r.kernels = true
		speed *= 1 - g.fillersShare(min(natural, g.slowest))
	}
	if p.now >= g.held {
		const farthest = 1e9 // seconds
		seconds := min(left, g.remaining()) / max(speed, 1/farthest)
		due = p.now + time.Duration(math.Ceil(max(0, min(seconds, farthest))*1e9))
	}
	g.adopt(r, speed, due)
}

// adopt sets what the gang draws and how fast it works, until its next step is due.
func (g *gang) adopt(r regime, speed float64, due time.Duration) {
	if r != g.regime {
		g.regime = r
		for _, t := range g.tasks {
			t.node.change()
		}
	}
	g.setSpeed(speed)
	g.plant.queue.Set(len(g.plant.nodes)+g.place, due)
}

func (g *gang) setSpeed(speed float64) {
	work := int64(speed * float64(g.size) * unitsPerWork)
	g.plant.total.work += work - g.work
	g.speed, g.work = speed, work
}
