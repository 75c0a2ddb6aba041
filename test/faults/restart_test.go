package faults

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
	"splay/internal/power/wire"
)

// TestRestartSearch strikes the gangs of a site with a full queue, among partitions, elections, outages, restores,
// curtailments and seals. No two attempts may overlap. No job may take a struck gang's accelerators or, unless it is
// preemptible, a spare. Faults of the controllers alone may stop no job. In the end a job as large as the site must
// start, so no node and no watt has stayed held. Its trials are minutes long, so it tries a fiftieth as many.
func TestRestartSearch(t *testing.T) {
	mustHappen := []string{
		"restarts in place", "nodes replaced", "looks at a hold", "looks at a guest", "elections", "partitions", "outages", "restores", "curtailments", "seals",
	}
	searchSome(t, (*seeds+49)/50, mustHappen, func(t *trial) { t.instead = (&yard{trial: t}).run })
}

const (
	yardNodes = 12
	yardStorm = 150 * time.Second
	// sureHolds is how many of a gang's attempts hold their room however quickly each of them ends.
	sureHolds = 4
)

// yard is a trial of that search. It takes only the seed, the World and the tally from its trial.
type yard struct {
	*trial
	last   *state.State
	backup []byte
	undo   []func()
	// calm says that only the controllers are hit, and restoring that a restore is under way.
	calm, restoring bool
	// excused says that a curtailment or a restore has come, after which a gang may have to give up its room.
	excused bool
	// stops is nil but in [TestStopSearch].
	stops *stops
}

func (y *yard) run() error {
	y.calm = y.seed%5 == 0
	text := fmt.Sprintf(`{
  "name": "yard", "seed": %d, "duration_s": 7200, "settle_s": 0,
  "site": {"cap_w": %d, "nodes": %d, "accelerators_per_node": 4, "controllers": 3, "feeders": %d, "swing_w": 60000, "swing_seal": %q},
  "accelerator": {"peak_w": 2000, "floor_w": 600, "idle_w": 200},
  "jobs": [{"name": "giant", "count": 1, "accelerators": 20, "period_s": 3, "even": true, "priority": %d, "retries": 100, "spares": %d, "stall_after_s": 30, "setup_s": 2},
           {"name": "pair", "count": 1, "accelerators": 8, "period_s": 2, "even": true, "retries": 100, "spares": %d, "stall_after_s": 30},
           {"name": "waiting", "count": 12, "accelerators": %d, "even": true, "submit_s": 3, "work_s": [30, 300]},
           {"name": "filler", "count": 3, "accelerators": 4, "even": true, "submit_s": 2, "preemptible": true}]
}`, y.seed, yardNodes*4*pick(y.trial, 1400, 2000), yardNodes, pick(y.trial, 1, 2), pick(y.trial, "off", "on"),
		pick(y.trial, 0, 1), pick(y.trial, 0, 1, 2), pick(y.trial, 0, 1), pick(y.trial, 2, 4))
	y.say("%s", text)
	y.scenario = must(scenario.Parse([]byte(text)))
	y.World = must(sim.New(y.scenario, sim.Options{Images: y.stops != nil}))

	upsets := []func(time.Duration){y.elect, y.blackOut, y.isolateControllers}
	if !y.calm {
		others := []func(time.Duration){y.elect, y.blackOut, y.partition, y.restore, y.curtail, y.seal}
		upsets = []func(time.Duration){y.strike, y.strike, y.strike, pick(y.trial, others...), pick(y.trial, others...), pick(y.trial, others...)}
	}
	if y.stops != nil {
		y.submitThird()
		upsets = append(upsets, y.order, y.order)
	}
	if y.stops != nil && !y.calm {
		upsets = append(upsets, y.hang)
	}
	y.pass(10 * time.Second)
	y.backup = y.last.Encode()
	for y.Now() < yardStorm {
		pick(y.trial, upsets...)(time.Second + y.upTo(40*time.Second))
		y.pass(y.upTo(pick(y.trial, 3*time.Second, 30*time.Second)))
		if !y.restoring && y.random.IntN(2) == 0 {
			y.backup = y.last.Encode()
		}
	}
	y.say("heal")
	for _, undo := range y.undo {
		undo()
	}
	y.await("the restore's end", 5*time.Minute, func() bool { return !y.restoring })
	y.pass(15 * time.Second)
	y.finish()
	return y.Err()
}

// pass runs the site for a time, and judges each state that the leader shows.
func (y *yard) pass(span time.Duration) {
	for until := y.Now() + span; y.Now() < until && y.Err() == nil; {
		y.RunUntil(y.Now() + 100*ms)
		if status, up := y.Status(y.Leader()); up && status.Ready && status.Applied > y.newest.Index {
			y.newest.Index = status.Applied
			next := y.Controller(y.Leader()).Stale(0).State
			if y.last != nil {
				y.judge(y.last, next)
			}
			y.last, y.newest.State = next, next
		}
	}
}

func (y *yard) await(what string, limit time.Duration, done func() bool) {
	for until := y.Now() + limit; !done() && y.Err() == nil; y.pass(time.Second) {
		if y.Now() > until {
			y.failf("%v have passed without %s", limit, what)
		}
	}
}

func (y *yard) judge(before, after *state.State) {
	if y.stops != nil {
		y.judgeStops(before, after)
	}
	for index := range 2 {
		was, gang := before.Job(y.JobID(index)), after.Job(y.JobID(index))
		if y.calm && gang.AttemptNumber > 1 {
			y.failf("the controllers' faults alone have stopped job %d: %v", gang.ID, gang.Events)
		}
		if gang.AttemptNumber == was.AttemptNumber+1 && slices.Equal(gang.Placement, was.Placement) {
			y.tally["restarts in place"]++
		} else if gang.AttemptNumber == was.AttemptNumber+1 {
			y.tally["nodes replaced"]++
		}
		y.judgeHold(after, gang)
		for _, id := range gang.SpareNodes {
			if gang.State == state.Running && was.AttemptNumber == gang.AttemptNumber && slices.Contains(was.SpareNodes, id) {
				y.judgeSpare(before.Node(id), after.Node(id), after)
			}
		}
	}
}

func (y *yard) judgeHold(s *state.State, gang *state.Job) {
	struck := gang.State == state.Queued || gang.State == state.Stopping && gang.Next == state.Queued
	if !struck || y.excused || gang.AttemptNumber > sureHolds {
		return
	}
	y.tally["looks at a hold"]++
	for _, piece := range gang.Placement {
		for _, task := range s.Node(piece.Node).Assignment.Tasks {
			if task.Job != gang.ID && task.Slots&piece.Slots != 0 {
				y.failf("job %d has accelerators of job %d, which is %v, on node %d", task.Job, gang.ID, gang.State, piece.Node)
			}
		}
	}
}

func (y *yard) judgeSpare(before, after *state.Node, s *state.State) {
	for _, task := range after.Assignment.Tasks {
		if s.Job(task.Job).Preemptible {
			y.tally["looks at a guest"]++
		} else if !slices.ContainsFunc(before.Assignment.Tasks, func(old wire.Task) bool { return old.Job == task.Job }) {
			y.failf("job %d has started on node %d, which is a spare", task.Job, after.ID)
		}
	}
}

func (y *yard) finish() {
	for index, job := range y.Jobs[2:] {
		if job.Name != "third" {
			y.Cancel(2 + index)
		}
	}
	if y.stops != nil {
		y.finishStops()
	}
	y.await("both gangs running", 20*time.Minute, func() bool {
		return y.last.Job(y.JobID(0)).State == state.Running && y.last.Job(y.JobID(1)).State == state.Running || y.outOfTries()
	})
	y.Cancel(0)
	y.Cancel(1)
	var whole site.JobID
	spec := state.Spec{User: "last", Accelerators: 4 * yardNodes, Shape: state.Even}
	y.Propose(state.Command{Submit: &state.Submit{Spec: spec, Key: "whole"}}, func(result state.Result) { whole = result.Job })
	y.await("the start of a job as large as the site", 20*time.Minute, func() bool {
		return y.last.Job(whole) != nil && y.last.Job(whole).AttemptNumber > 0
	})
	for index, attempts := range y.Plant.Attempts() {
		// Two restores may number their attempts in either order.
		slices.SortFunc(attempts, func(a, b plant.Attempt) int { return cmp.Compare(a.Started, b.Started) })
		for i := 1; i < len(attempts); i++ {
			if ended := attempts[i-1].Ended; ended < 0 || ended > attempts[i].Started {
				y.failf("two attempts of %s overlap: %+v", y.Jobs[index].Name, attempts)
			}
		}
	}
}

// outOfTries reports whether so many nodes have lost a gang that it has failed.
func (y *yard) outOfTries() bool {
	failed := func(index int) bool {
		job := y.last.Job(y.JobID(index))
		return job.State == state.Failed && len(job.LostOn) > state.MaxLosses
	}
	return failed(0) || failed(1)
}

func (y *yard) lasts(span time.Duration, undo func()) {
	y.undo = append(y.undo, undo)
	y.after(span, undo)
}

func (y *yard) strike(span time.Duration) {
	y.strikeWith(pick(y.trial, scenario.Crash, scenario.Crash, scenario.LoseNode, scenario.LoseNode, scenario.Hang), span)
}

func (y *yard) strikeWith(do scenario.Action, span time.Duration) {
	fault := scenario.JobFault{Do: do, Pick: y.random.Uint32()}
	fault.Group = pick(y.trial, "giant", "giant", "pair")
	node, picked := y.Plant.Break(fault)
	y.say("%s of %s, on node %d: %v", fault.Do, fault.Group, node, picked)
	if y.stops != nil {
		y.noteStrike(fault)
	}
	if picked && fault.Do == scenario.LoseNode {
		y.lasts(pick(y.trial, span, yardStorm), y.Hit(scenario.PowerOff, sim.NodeProcess(node)))
	}
}

func (y *yard) members() (all []sim.Process) {
	for _, id := range y.Members() {
		all = append(all, sim.ControllerProcess(id))
	}
	return all
}

func (y *yard) elect(span time.Duration) {
	y.say("kill the leader for %v", span)
	y.tally["elections"]++
	y.lasts(span, y.Hit(scenario.Kill, sim.ControllerProcess(y.Leader())))
}

func (y *yard) blackOut(span time.Duration) {
	y.say("kill all controllers for %v", span)
	y.tally["outages"]++
	y.lasts(span, y.Hit(scenario.Kill, y.members()...))
}

func (y *yard) isolateControllers(span time.Duration) {
	y.say("cut the controllers off for %v", span)
	y.lasts(span, y.Isolate(false, y.members()...))
}

func (y *yard) partition(span time.Duration) {
	all := y.members()
	for node := range yardNodes {
		all = append(all, sim.NodeProcess(node))
	}
	odds := pick(y.trial, 2, 6)
	side := slices.DeleteFunc(all, func(sim.Process) bool { return y.random.IntN(odds) > 0 })
	y.say("cut off %v for %v", side, span)
	y.tally["partitions"]++
	y.lasts(span, y.Isolate(false, side...))
}

func (y *yard) curtail(span time.Duration) {
	floors := float64(y.scenario.Floors())
	watts := site.Watts(floors + (y.scenario.Site.CapW-floors)*pick(y.trial, 0.3, 0.7))
	y.say("curtail to %v for %v", watts, span)
	y.excused = true
	order := &state.Curtail{Key: fmt.Sprint(y.Now()), Intervals: []state.Interval{{Watts: watts, In: pick(y.trial, 0, 20*time.Second), For: span}}}
	y.Propose(state.Command{Curtail: order}, func(result state.Result) {
		if result.Refusal == nil {
			y.tally["curtailments"]++
		}
	})
}

func (y *yard) seal(time.Duration) {
	sealing := pick(y.trial, state.SealAlways, state.SealNever)
	y.say("set the seal to %v", sealing)
	y.Propose(state.Command{SetSwing: &state.SetSwing{Sealing: &sealing}}, func(state.Result) { y.tally["seals"]++ })
}

// restore founds a new cluster from the last backup, and plays the operator and the nodes' daemons until the queue is released.
func (y *yard) restore(time.Duration) {
	if y.restoring {
		return
	}
	y.say("restore")
	y.restoring, y.excused = true, true
	y.tally["restores"]++
	revive := y.Hit(scenario.Kill, y.members()...)
	first := must(genesis.Restore(y.backup, y.SiteTime(), 0, y.random.Uint64()))
	if err := y.Refound(consensus.ClusterID(1+y.tally["restores"]), first); err != nil {
		y.failf("%v", err)
	}
	y.last, y.newest.Index = first.Clone(), 0
	y.after(2*time.Second, revive)
	y.after(3*time.Second, y.checkIn)
}

// checkIn settles each node that has an assignment from the new cluster and has had the time to end its other tasks.
func (y *yard) checkIn() {
	if y.last.Total().Unsettled == 0 {
		confirm := state.Command{ConfirmCap: &state.ConfirmCap{Watts: y.last.Book().Ordered(), Force: true}}
		y.Propose(confirm, func(state.Result) {
			y.Propose(state.Command{ReleaseQueue: &state.ReleaseQueue{}}, func(state.Result) { y.restoring = false })
		})
		return
	}
	for node := range y.last.Nodes(0) {
		if node.Unsettled && y.Inspect(int(node.ID)-1).Version >= node.Assignment.Version {
			y.RereadPanels(int(node.ID) - 1)
			y.after(2*time.Second, func() { y.Propose(state.Command{Enrol: &node.NodeSpec, Settles: true}, func(state.Result) {}) })
		}
	}
	y.after(3*time.Second, y.checkIn)
}
