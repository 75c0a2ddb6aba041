package sim

import (
	"context"
	"math/rand/v2"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/rig"
	"splay/internal/lab/scenario"
	"splay/internal/power/battery"
	"splay/internal/power/lease"
)

const (
	// warmUp is how long before time 0 the controllers start.
	warmUp = 5 * time.Second
	// leastDelay is the shortest trip on any link, and so the shortest window.
	leastDelay = 20 * time.Microsecond
	// longestWindow bounds how late a hook is answered on a slow network.
	longestWindow = time.Millisecond
	// plantStride is how far the plant may trail the nodes when it has no hook to call.
	plantStride = 2 * time.Millisecond
)

// Options tunes a run. Workers does not change its outcome.
type Options struct {
	rig.Options
	// Workers is how many goroutines share the work; 0 means 1.
	Workers int
	// SnapshotBytes is as in consensus.Config.
	SnapshotBytes int
	// Allocators is how many run beside the controllers, with the ids that follow theirs.
	Allocators int
	// Behind founds the site with a release that many versions before the newest: see [World.Install].
	Behind state.Version
	// Witnesses has the nodes keep the version of the membership and show it in their requests, as real ones do, and
	// the leader issue new ones. It matters only where most disks are rolled back, and costs a little time elsewhere.
	Witnesses bool
	// Images has the nodes wait for their tasks' images: see [patientPuller].
	Images bool
	// StuckAfter is as in controller.Config, but 0 means the default.
	StuckAfter time.Duration
	// StandFrom is as in controller.Config.
	StandFrom int
	// Cold has the site rise from its floors by the swing budget, as a real one would.
	Cold bool
	// Wiring, if it is not nil, replaces the scenario's.
	Wiring *state.Wiring
	// AsidePatience, unless it is 0, is the most real time for which a controller's side work, such as encoding a
	// snapshot, holds the World up. It is for a World that serves real clients, and such a run no longer replays.
	AsidePatience time.Duration
}

// World is a site in virtual time. Its methods are for use between runs, and in
// the functions given to At, Call and the like; all is at rest then.
type World struct {
	*rig.Rig
	// Link, if set, decides the fate of each packet that the scenario's network
	// would deliver. With more than one worker it is called concurrently.
	Link func(from, to Process, random *rand.Rand) Fate
	// Held, if set, is called after the Meter has taken each change or renewal of
	// a grant, in time order. It must not change the World. The entitlement's instants are in virtual time.
	Held func(at time.Duration, node int, entitlement lease.Entitlement)
	// Misread, if set, may change each reading of the store as that is taken.
	Misread func(*battery.Reading)
	Gateway Gateway

	scenario *scenario.Scenario
	options  Options
	now      time.Duration
	tasks    inbox // run between windows
	taskSeq  uint64
	err      error

	network network
	control control
	nodes   []node
	crew    crew
	clients clients
	users   *rig.Users
	stride  time.Duration
	// nextStride is when the plant is next advanced. Those instants are fixed, so they do not depend on how the nodes are run.
	nextStride time.Duration
	// scripted says that every fault is the scenario's, and so listed ahead. Nodes may then run up to horizon.
	scripted bool
	horizon  time.Duration
	heals    []func() // undo every fault so far
}

// Run simulates a scenario from start to end.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*record.Run, error) {
	w, err := New(s, options)
	if err != nil {
		return nil, err
	}
	w.scripted = true
	for w.now < s.Duration() && w.err == nil {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		w.RunUntil(w.now + time.Second)
	}
	return w.Finish()
}

// New returns a world at time 0: the controllers are up, the running jobs are
// placed, and the agents are about to start. The scenario's submissions and
// events are scheduled.
func New(s *scenario.Scenario, options Options) (*World, error) {
	w := &World{scenario: s, options: options, now: -warmUp, nextStride: -warmUp}
	w.Rig = rig.New(plant.Config{Scenario: s, Lookup: w.lookup, Edge: w.edge, Turn: w.turn}, options.Options)
	w.stride = min(plantStride, w.Plant.Slack())
	w.control.desks = []*desk{&w.control.desk}
	w.network.set(s.Network)
	w.clients.init(w)
	founded, err := w.found()
	if err != nil {
		return nil, err
	}
	w.RunUntil(0)
	for _, c := range w.control.all {
		c.first = c.disk.Clone()
	}

	w.nodes = make([]node, s.Site.Nodes)
	w.crew.init(w)
	for i := range w.nodes {
		w.nodes[i].init(w, i, founded.Node(scenario.NodeID(i)).Assignment.Tasks)
	}
	for _, job := range w.Jobs {
		w.enlist(job.Job)
	}
	w.schedule()
	w.At(0, w.second)
	return w, w.err
}

// Now returns the virtual time.
func (w *World) Now() time.Duration { return w.now }

// Err returns why a controller halted, if one did.
func (w *World) Err() error { return w.err }

// At has do called at an instant, or as soon as possible if that has passed.
func (w *World) At(at time.Duration, do func()) {
	w.taskSeq++
	w.tasks.push(delivery{at: at, order: w.taskSeq, do: do})
}

// RunUntil advances virtual time, but not past the scenario's end.
func (w *World) RunUntil(until time.Duration) {
	until = min(until, w.scenario.Duration())
	defer w.crew.hire()()
	for w.now < until {
		if w.tasks.first() <= w.now || w.now >= w.nextStride {
			w.advancePlant()
		}
		w.runTasks()
		w.control.handOver()
		w.crew.collect(w.now)
		from := max(w.now, min(w.control.next(), w.crew.next()))
		if w.stride == 0 {
			from = min(from, max(w.now, w.Plant.Next()))
		}
		end := min(from+min(w.network.delay, longestWindow), w.tasks.first(), until)
		if w.stride > 0 {
			end = min(end, w.nextStride)
		} else if from > w.now && from < end {
			w.now = from // the plant catches up before any node reads it
			continue
		}
		w.crew.run(&w.control, end, min(w.horizon, w.tasks.first(), until))
		w.now = end
	}
	w.advancePlant()
}

func (w *World) runTasks() {
	for w.tasks.first() <= w.now {
		w.tasks.pop().do()
		w.horizon = w.now // until the plant has taken in whatever that did
	}
}

func (w *World) advancePlant() {
	w.nextStride = (w.now + warmUp).Truncate(w.stride) + w.stride - warmUp
	if w.nodes != nil {
		w.Plant.Advance(w.now)
	}
	if w.scripted && w.stride > 0 {
		w.horizon = w.now + w.Plant.Slack()
	}
}

// second samples the extra columns. Those named leader_ are beliefs, not measurements.
func (w *World) second() {
	w.At(w.now+time.Second, w.second)
	w.Second(w.now)
	c := w.Controller(w.Leader())
	if c == nil {
		return
	}
	news, leads := c.SiteNews()
	if !leads {
		return
	}
	var level, line, expected float64
	for _, feeder := range news.Feeders {
		level += feeder.Level / float64(len(news.Feeders))
		line += float64(feeder.Line - feeder.Unused)
		expected += float64(feeder.Expected)
	}
	w.Note(w.now, "leader", float64(w.Leader()))
	w.Note(w.now, "leader_level", level)
	w.Note(w.now, "leader_line_w", line)
	w.Note(w.now, "leader_expected_w", expected)
	w.Note(w.now, "leader_unit_w", float64(news.Unit))
	if view := news.Coherence; view != nil {
		w.Note(w.now, "leader_rhythmic_jobs", float64(view.Rhythmic))
		w.Note(w.now, "leader_delayed_s", view.Delayed.Seconds())
		if len(view.Cohorts) > 0 {
			w.Note(w.now, "leader_r1", view.Cohorts[0].Order[0])
			w.Note(w.now, "leader_ripple_w", float64(view.Cohorts[0].Ripple))
		}
	}
}

// Finish runs to the scenario's end and returns the records. The world is of no use afterwards.
func (w *World) Finish() (*record.Run, error) {
	if w.err == nil {
		w.RunUntil(w.scenario.Duration())
	}
	if w.err != nil {
		return nil, w.err
	}
	w.audit()
	return w.Rig.Finish("splay")
}
