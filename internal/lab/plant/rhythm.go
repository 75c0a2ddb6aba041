package plant

import (
	"math"
	"math/rand/v2"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// stage is a part of a job's cycle.
type stage uint8

const (
	computing stage = iota
	exchanging
	pausing // the extra time of a long pause
	stages
)

// rhythm is where a gang stands in its cycle.
type rhythm struct {
	cycle        int64
	stage        stage
	length, left float64       // of the stage, in full-speed seconds
	held         time.Duration // until when it waits, in its hook or for a stall to end
	jumped       time.Duration // when it was last thrown somewhere
	// A job that waits its turn for a long pause owes one from when it is due, and
	// takes it after the first exchange that ends at its turn or later.
	owes, takes bool
	turn        time.Duration
}

// stretch returns the natural draw, and the full-speed seconds until that changes.
func (g *gang) stretch() (natural, left float64) {
	switch group := g.job.Group; {
	case g.stage == pausing && g.length > 0:
		return group.PauseW(), g.left
	case g.stage != computing:
		return group.ExchangeW, g.left
	case len(group.Shape) == 0:
		return group.ComputeW, g.left
	default:
		part, after := group.Shape.At((g.left - nothing) / g.length)
		return group.ComputeW * part, g.left - after*g.length
	}
}

// nominal returns the stage's length without jitter.
func (g *gang) nominal() float64 {
	switch job, pause := g.job, g.job.Group.LongPause; {
	case g.stage == computing:
		return job.PeriodS * job.Duty
	case g.stage == exchanging:
		return job.PeriodS * (1 - job.Duty)
	case pause != nil && pause.WithinS == nil && g.pauseDue(), g.takes:
		return pause.Seconds
	default:
		return 0
	}
}

func (g *gang) pauseDue() bool { return (g.cycle+1)%int64(g.job.Group.LongPause.Every) == 0 }

// awaitTurn settles whether the exchange that is ending runs into a long pause. The
// job asks for its turn on one of its nodes, since every agent gives the same answer.
func (g *gang) awaitTurn() {
	pause, now := g.job.Group.LongPause, g.plant.now
	if pause == nil || pause.WithinS == nil {
		return
	}
	if g.pauseDue() && !g.owes {
		g.owes, g.turn = true, now
		if ask := g.plant.config.Turn; ask != nil {
			g.turn += ask(g.tasks[0].node.index, g.key.job, scenario.Seconds(*pause.WithinS))
		}
	}
	g.takes = g.owes && now >= g.turn
	g.owes = g.owes && !g.takes
}

// enter begins a stage. Its length depends only on the job and on which stage it
// is, so that plants which share a gang agree, and so do runs under two policies.
func (g *gang) enter(cycle int64, s stage) {
	g.cycle, g.stage = cycle, s
	g.length = g.nominal()
	if jitter := g.job.Group.Jitter; jitter > 0 && g.length > 0 {
		g.length *= math.Exp(jitter * normal(g.job.Seed, uint64(cycle)*uint64(stages)+uint64(s)))
	}
	if g.job.Driven {
		g.length = math.Inf(1)
	}
	g.left = g.length
}

// normal returns the n-th standard normal draw of a stream.
func normal(seed, n uint64) float64 {
	var source rand.PCG
	source.Seed(seed, n)
	source.Seed(source.Uint64(), source.Uint64())
	uniform := func() float64 { return (float64(source.Uint64()>>11) + 0.5) / (1 << 53) }
	return math.Sqrt(-2*math.Log(uniform())) * math.Cos(2*math.Pi*uniform())
}

// nextStage goes on to the next stage that takes any time, unless a stall keeps
// the exchange from ending.
func (g *gang) nextStage() {
	was := g.stage
	for {
		if g.stage == exchanging {
			g.awaitTurn()
		}
		if g.stage != pausing {
			g.enter(g.cycle, g.stage+1)
		} else if until := g.plant.stalledUntil(g.job.Group.Name); until > g.plant.now {
			g.held, g.left = until, 0
			break
		} else {
			g.enter(g.cycle+1, computing)
		}
		if g.length > 0 {
			break
		}
	}
	if g.stage == computing && g.leads {
		g.tell(News{Kind: cycled, Phase: g.cycle})
	}
	if g.stage == computing || was == computing {
		g.callHook(g.stage == computing)
	}
}

func (g *gang) callHook(compute bool) {
	p := g.plant
	if !g.job.Group.Hook || p.config.Edge == nil {
		return
	}
	var wait time.Duration
	for _, t := range g.tasks {
		wait = max(wait, p.config.Edge(p.now, t.node.index, g.key.job, compute))
	}
	if compute {
		g.wait(p.now + wait)
	}
}

func (g *gang) wait(until time.Duration) {
	if until > max(g.held, g.plant.now) {
		g.held = until
		g.tell(News{Kind: held, Phase: int64(g.held)})
	}
}

// jump puts the gang a part of its period into a cycle.
func (g *gang) jump(cycle int64, phase float64) {
	g.held, g.jumped, g.takes = 0, g.plant.now, false
	behind := phase * g.job.PeriodS
	for g.enter(cycle, computing); behind >= g.nominal() && g.stage < pausing; g.enter(cycle, g.stage+1) {
		behind -= g.nominal()
	}
	g.left = max(0, g.length-behind)
}

func (g *gang) lock(clusters int) {
	g.settle()
	cycle, was := g.cycle+1, g.stage == computing
	if pause := g.job.Group.LongPause; pause != nil {
		cycle += int64(pause.Every-1) - g.cycle%int64(pause.Every)
	}
	g.jump(cycle, g.job.Cluster(clusters))
	if compute := g.stage == computing; compute != was {
		g.callHook(compute)
	}
	g.update()
}

// Wait keeps a job waiting in its hook until an instant, for an agent that
// answers later than Config.Edge returns. It acts at the instant advanced to.
func (n *Node) Wait(job site.JobID, until time.Duration) {
	n.steer(job, func(g *gang) { g.wait(until) })
}

// Turn moves a job's turn for its long pause, for an agent that answers later than Config.Turn returns.
func (n *Node) Turn(job site.JobID, at time.Duration) {
	n.steer(job, func(g *gang) { g.turn = at })
}

// Drive sets the phase of a job that is [scenario.Job.Driven], at the instant advanced to.
func (n *Node) Drive(job site.JobID, compute bool) {
	n.steer(job, func(g *gang) {
		if g.enter(g.cycle, exchanging); compute {
			g.enter(g.cycle+1, computing)
		}
	})
}

func (n *Node) steer(job site.JobID, change func(*gang)) {
	for _, t := range n.live {
		if g := t.gang; t.Job == job && g.runs() {
			g.settle()
			change(g)
			g.update()
		}
	}
}

func (g *gang) phase() float64 {
	done := max(0, 1-(g.left-g.unsettled())/max(g.length, 1e-9))
	switch duty := g.job.Duty; g.stage {
	case computing:
		return duty * done
	case exchanging:
		return duty + (1-duty)*done
	default:
		return 1
	}
}
