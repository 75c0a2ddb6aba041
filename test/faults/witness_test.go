package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

const (
	// deadNodeTime is how soon after a node's death its job's attempt must be over: its task's term, and then its span.
	deadNodeTime = 15500 * ms
	// stillCalling is how much longer a node that its witnesses hear is waited for.
	stillCalling = time.Minute
	// dismissedAfter is the silence after which that wait begins. Such a node's last term begins only at its end.
	dismissedAfter = 6 * time.Second
	// calmTime is how long every task may take to be ended or renewed once all is well again.
	calmTime = 15 * time.Second
)

// The faults here last for longer than a task's term, which those of the other searches seldom do. So it tries a tenth as many.
func TestWitnessSearch(t *testing.T) {
	mustHappen := []string{"outages", "deaths", "storms", "restores", "tasks ended behind a partition", "attempts begun again"}
	searchSome(t, (*seeds+9)/10, mustHappen, func(t *trial) { t.instead = (&deadNodes{trial: t}).run })
}

// Two witnesses that were not being asked, and a third that had just restarted, all missed a node that was in touch.
func TestAWitnessThatHasJustStartedCostsNoJobAnAttempt(t *testing.T) {
	trial := newTrial(5220)
	trial.instead = (&deadNodes{trial: trial}).run
	if err := trial.run(); err != nil {
		t.Fatal(err)
	}
}

// This one has jobs with witnesses meet all else that the other searches have.
func TestVouchedSearch(t *testing.T) {
	searchSome(t, (*seeds+3)/4, []string{"lapses", "attempts with witnesses", "attempts lost with witnesses"}, func(t *trial) {
		t.clients.vouched, t.gentle = true, false
		switch t.seed % 8 {
		case 0:
			t.rated, t.sealed = true, true
		case 1, 2:
			t.curtailing = true
		case 3, 4:
			t.startOld()
		}
	})
}

// consent makes some of a vouched trial's jobs consent to witnesses, and last long enough to need them.
func (t *trial) consent(spec *state.Spec, group *scenario.Group) {
	if t.clients.vouched && t.random.IntN(2) == 0 {
		spec.RequeueAfter = state.MinRequeueAfter
		group.WorkS = &scenario.Range{Low: 0.5, High: 6}
	}
}

// strandForATerm cuts a node off for longer than the storm lasts, so that its tasks expire and are given up.
func (t *trial) strandForATerm() {
	node, span := t.node(), 6*time.Second+t.upTo(7*time.Second)
	t.say("strand node %d for %v", node, span)
	t.after(span, t.Isolate(false, sim.NodeProcess(node)))
}

// countWitnessed tallies the jobs at the end of a trial.
func (t *trial) countWitnessed() {
	for _, j := range t.clients.jobs {
		if job := j.find(t.newest.State); job != nil && job.Witnesses() > 0 {
			t.tally["attempts with witnesses"]++
			t.tally["attempts lost with witnesses"] += job.Losses
		}
	}
}

// deadNodes is a trial of endless jobs that consent to witnesses. It plays scenes, each from a calm site.
//
// Throughout, no task may run that the state has ended, and no two attempts may overlap. An outage of the controllers
// must stop no job, and a node's death must end its attempts in time.
type deadNodes struct {
	*trial
	servers, nodes []sim.Process
	perRack        int
	// placed has the tasks that the present cluster holds, and stranded the nodes that reach only other nodes.
	placed   map[placedTask]bool
	stranded map[int]bool
	founding consensus.ClusterID
	// sound says that no fault has come yet.
	sound bool
	// handing has when each job that is changing its witnesses began to.
	handing map[site.JobID]time.Duration
}

type placedTask struct {
	node    int
	job     site.JobID
	attempt uint32
}

func (d *deadNodes) run() error {
	if err := d.begin(pick(d.trial, 6, 8, 10)); err != nil {
		return err
	}
	for range 3 {
		pick(d.trial, d.outage, d.outage, d.death, d.death, d.longStorm, d.longStorm, d.restore)()
		d.calm()
	}
	return d.Err()
}

// begin makes a site of so many nodes, and waits until its jobs run.
func (d *deadNodes) begin(nodes int) (err error) {
	d.perRack, d.allocators = 2, pick(d.trial, 0, 0, 2)
	delay := pick(d.trial, 0.5, 2, 10)
	text := fmt.Sprintf(`{"name": "dead-nodes", "seed": %d, "duration_s": 3600, "settle_s": 0,
  "site": {"cap_w": %d, "nodes": %d, "accelerators_per_node": 4, "controllers": %d, "feeders": %d,
           "wiring": [{"name": "rack", "nodes": %d, "hard_w": %d}]},
  "accelerator": {"peak_w": %d, "floor_w": %d},
  "network": {"delay_ms": %v, "jitter_ms": %[10]v, "loss": %v, "clock_drift_ppm": 2000},
  "jobs": [{"name": "plain", "count": 1, "accelerators": 1, "period_s": 5}]}`,
		d.seed, 4*nodes*peak, nodes, pick(d.trial, 3, 5), pick(d.trial, 1, 1, 2), d.perRack, 4*d.perRack*peak, peak, floor, delay, pick(d.trial, 0, 0, 0.01))
	if d.scenario, err = scenario.Parse([]byte(text)); err != nil {
		return err
	}
	if d.World, err = sim.New(d.scenario, sim.Options{Allocators: d.allocators}); err != nil {
		return err
	}
	d.say("%s\nwith %d allocators", text, d.allocators)
	d.controllers = slices.Clone(d.Members())
	all := d.processes()[1:]
	d.servers, d.nodes = all[:len(all)-nodes], all[len(all)-nodes:]
	d.storm.cuts = map[[2]sim.Process]int{}
	d.Link = d.storm.link
	d.placed, d.stranded, d.founding = map[placedTask]bool{}, map[int]bool{}, 1
	d.handing = map[site.JobID]time.Duration{}
	d.submit()
	d.sound = true
	d.watch()
	d.calm()
	d.sound = false
	for _, job := range d.consenting() {
		if job.Witnesses() != 5 {
			d.failf("on a sound site, job %d has the witnesses %v", job.ID, job.Panels)
		}
	}
	return nil
}

// submit adds jobs of one node, whose tasks the plant lets run on behind a partition, and a gang.
func (d *deadNodes) submit() {
	for i, accelerators := range []int{3, 3, 8} {
		group := scenario.DefaultGroup(peak)
		group.Name, group.User, group.Accelerators = "vouched", "ada", accelerators
		group.PeriodS = scenario.Range{Low: 5, High: 5}
		name := fmt.Sprint("vouched-", i)
		d.newJob(&group, name)
		spec := state.Spec{Name: name, User: "ada", Accelerators: accelerators, Shape: state.Even, RequeueAfter: state.MinRequeueAfter}
		d.At(time.Second, func() { d.Propose(state.Command{Submit: &state.Submit{Spec: spec, Key: name}}, func(state.Result) {}) })
	}
	wide := &state.SetSwing{Budget: new(site.Watts(10 * d.scenario.Site.CapW))} // so that no start waits for the ramp
	d.Propose(state.Command{By: "operator", SetSwing: wide}, func(state.Result) {})
	d.RunUntil(2 * time.Second)
}

func (d *deadNodes) wait(span time.Duration) { d.RunUntil(d.Now() + span) }

// consenting returns the jobs that have yet to finish, which one does only if it has lost too many nodes.
func (d *deadNodes) consenting() []*state.Job {
	jobs := slices.Collect(d.newest.State.Jobs(state.Queued, state.Running, state.Stopping))
	return slices.DeleteFunc(jobs, func(job *state.Job) bool { return job.Term() == 0 })
}

func (d *deadNodes) runs(task placedTask) bool {
	return d.Plant.Node(task.node).Runs(task.job, task.attempt)
}

func tasksOf(job *state.Job) (tasks []placedTask) {
	for _, piece := range job.Placement {
		tasks = append(tasks, placedTask{int(piece.Node) - 1, job.ID, job.AttemptNumber})
	}
	return tasks
}

// watch checks the invariant for as long as the trial lasts.
func (d *deadNodes) watch() {
	d.after(5*lookEvery, d.watch)
	for _, id := range d.controllers {
		if status, up := d.Status(id); up && status.Applied > d.newest.Index {
			d.newest = d.Controller(id).Stale(0)
			d.newest.Index = status.Applied
		}
	}
	for _, job := range d.consenting() {
		if !d.newest.State.HandingOver(job, 0) {
			delete(d.handing, job.ID)
		} else if d.handing[job.ID] == 0 {
			d.handing[job.ID] = d.Now()
			d.say("job %d is changing its witnesses to %v", job.ID, job.Panels)
		}
		for _, task := range tasksOf(job) {
			if job.State == state.Running && !d.placed[task] {
				d.placed[task] = true
				d.say("job %d, attempt %d, is on node %d, with the witnesses %v", task.job, task.attempt, task.node, job.Panels)
				if d.sound && job.Witnesses() != 5 { // those that it is given later would hide this
					d.failf("on a sound site, job %d began with the witnesses %v", job.ID, job.Panels)
				}
				d.tally["attempts begun again"] += min(int(task.attempt)-1, 1)
			}
		}
	}
	for task := range d.placed {
		if d.newest.State.Node(scenario.NodeID(task.node)).Holds(task.job, task.attempt) {
			continue
		}
		if d.runs(task) {
			d.failf("job %d, attempt %d, is recorded as over, and still runs on node %d", task.job, task.attempt, task.node)
		}
		if d.stranded[task.node] {
			d.tally["tasks ended behind a partition"]++
		}
		delete(d.placed, task)
	}
	for index, outcome := range d.Plant.Outcomes() {
		if outcome.Overlapped {
			d.failf("%s ran twice at once", d.Jobs[index].Name)
		}
	}
}

// calm undoes every fault, and requires every job to run again and stay so.
func (d *deadNodes) calm() {
	d.say("heal")
	for _, undo := range d.storm.undo {
		undo()
	}
	d.storm.undo = nil
	began, since := d.Now(), d.Now()
	for d.Now()-since < state.MinRequeueAfter {
		d.wait(500 * ms)
		for _, job := range d.consenting() {
			if job.State == state.Running && !slices.ContainsFunc(tasksOf(job), func(task placedTask) bool { return !d.runs(task) }) {
				continue
			}
			since = d.Now()
			if since-began > calmTime+rampWait {
				d.failf("job %d is still %v: %s", job.ID, job.State, d.Controller(d.Leader()).JobNews(job.ID).Why)
			}
		}
	}
}

// outage takes the controllers away in one of many ways. Some agents restart meanwhile, and a witness's node may be off.
func (d *deadNodes) outage() {
	d.tally["outages"]++
	before := d.consenting()
	span := 6*time.Second + d.upTo(20*time.Second)
	controllers := d.servers[:len(d.controllers)]
	targets := pick(d.trial, d.servers, controllers, controllers[len(controllers)/2:], d.servers[len(controllers):], d.some(slices.Clone(d.servers)))
	how := pick(d.trial, scenario.Kill, scenario.Pause, scenario.StallDisk, scenario.Isolate, scenario.Isolate)
	d.say("outage for %v: %s %v", span, how, targets)
	if how == scenario.Isolate {
		d.isolate(span, targets...)
	} else {
		d.lasts(span, d.Hit(how, targets...))
	}
	// The nodes of a large site are not all served again at once.
	if d.random.IntN(2) == 0 {
		d.cut(span+d.upTo(calmTime/2), d.some(slices.Clone(d.nodes)), d.servers)
	}
	for at := d.upTo(4 * time.Second); at < span-3*time.Second; at += 3*time.Second + d.upTo(3*time.Second) {
		node := pick(d.trial, d.nodes...)
		d.after(at, func() { d.lasts(d.upTo(time.Second), d.Hit(scenario.Kill, node)) })
	}
	if idle := d.idleNodes(); len(idle) > 0 && d.random.IntN(2) == 0 {
		d.lasts(span, d.Hit(scenario.PowerOff, pick(d.trial, idle...)))
	}
	d.wait(span + calmTime)
	for _, was := range before {
		is := d.newest.State.Job(was.ID)
		// One that began while most nodes were out has too few witnesses for all that.
		if was.Witnesses() == 5 && (is.State != state.Running || is.AttemptNumber != was.AttemptNumber) {
			d.failf("an outage of the controllers has stopped job %d: %v", was.ID, is.Events)
		}
	}
}

func (d *deadNodes) idleNodes() []sim.Process {
	return slices.DeleteFunc(slices.Clone(d.nodes), func(process sim.Process) bool {
		node, _ := process.Node()
		return len(d.newest.State.Node(scenario.NodeID(node)).Assignment.Tasks) > 0
	})
}

func (d *deadNodes) death() {
	if jobs := d.consenting(); len(jobs) > 0 {
		d.kill(pick(d.trial, jobs...))
	}
}

// kill takes away a job's node or its whole rack, by its power or its network.
func (d *deadNodes) kill(job *state.Job) {
	task := pick(d.trial, tasksOf(job)...)
	first := task.node - task.node%d.perRack
	dead := pick(d.trial, d.nodes[task.node:task.node+1], d.nodes[first:first+d.perRack])
	d.say("processes %v die", dead)
	within := deadNodeTime
	switch d.random.IntN(5) {
	case 0, 1:
		d.lasts(time.Hour, d.Hit(scenario.PowerOff, dead...))
	case 2, 3:
		d.lasts(time.Hour, d.Isolate(false, dead...))
	default:
		d.strandFromServers(time.Hour, dead...)
		within += dismissedAfter + stillCalling
	}
	mostAreLeft := func(panel state.Panel) bool {
		left := slices.DeleteFunc(slices.Clone(panel), func(id site.NodeID) bool { return slices.Contains(dead, d.nodes[id-1]) })
		return len(left) >= vouch.Quorum(len(panel))
	}
	panel, _ := job.PanelOf(0)
	endable := mostAreLeft(panel)
	// A dead task that had yet to confirm a new panel may still be asking the former one, so that needs a majority too.
	// It excuses nothing once the task has had time to confirm.
	for rank, task := range tasksOf(job) {
		handover, awaited := job.HandoverOf(uint32(rank))
		recent := d.Now()-d.handing[job.ID] < handoverTime
		if awaited && recent && len(handover.Former) > 0 && slices.Contains(dead, d.nodes[task.node]) {
			endable = endable && mostAreLeft(handover.Former)
		}
	}
	// A lost order or answer costs a repeat, and the slowest network a little more.
	slack := time.Duration(d.scenario.Network.Loss*100)*time.Second + 30*scenario.Millis(d.scenario.Network.DelayMS)
	d.wait(within + slack)
	if !endable {
		return
	}
	d.tally["deaths"]++
	if is := d.newest.State.Job(job.ID); is.AttemptNumber == job.AttemptNumber && is.State.Placed() {
		d.failf("job %d has been %v for %v: %s", job.ID, is.State, d.SiteTime().Sub(is.Since()), d.Controller(d.Leader()).JobNews(job.ID).Why)
	}
}

// cut drops all that passes between two sets of processes.
func (d *deadNodes) cut(span time.Duration, these, those []sim.Process) {
	for _, a := range these {
		for _, b := range those {
			for _, link := range [][2]sim.Process{{a, b}, {b, a}} {
				d.storm.cuts[link]++
				d.lasts(span, func() { d.storm.cuts[link]-- })
			}
		}
	}
}

// strandFromServers leaves some nodes in touch with all other nodes, so that only a dismissal can end their tasks.
func (d *deadNodes) strandFromServers(span time.Duration, nodes ...sim.Process) {
	d.cut(span, nodes, d.servers)
	for _, process := range nodes {
		node, _ := process.Node()
		d.stranded[node] = true
		d.lasts(span, func() { delete(d.stranded, node) })
	}
}

// longStorm strands some nodes, and shakes the witnesses and the leader while those are being given up.
func (d *deadNodes) longStorm() {
	d.tally["storms"]++
	const length = 30 * time.Second
	ahead := pick(d.trial, 0, stillCalling)
	for range 1 + d.random.IntN(3) {
		node := pick(d.trial, d.nodes...)
		d.say("strand %v", node)
		d.strandFromServers(ahead+10*time.Second+d.upTo(length), node)
	}
	d.wait(ahead)
	gap := pick(d.trial, time.Second, 3*time.Second, 8*time.Second)
	for end := d.Now() + length; d.Now() < end; d.wait(d.upTo(2 * gap)) {
		span, node := d.upTo(pick(d.trial, 300*ms, 3*time.Second, 12*time.Second)), pick(d.trial, d.nodes...)
		kind := d.random.IntN(8)
		d.say("fault %d for %v, with %v", kind, span, node)
		switch kind {
		case 0, 1:
			d.lasts(span, d.Hit(pick(d.trial, scenario.Kill, scenario.Kill, scenario.Pause, scenario.PowerOff), node))
		case 2:
			d.lasts(span, d.Hit(pick(d.trial, scenario.Kill, scenario.Pause, sim.Busy), sim.ControllerProcess(d.Leader())))
		case 3:
			d.isolate(span, d.some(d.processes())...)
		case 4:
			d.isolate(span, append(d.some(slices.Clone(d.nodes)), pick(d.trial, d.servers...))...)
		case 5:
			d.strandFromServers(span, node)
		case 6:
			d.cut(span, []sim.Process{node}, d.some(slices.Clone(d.nodes)))
		default:
			d.garble(span / 2)
		}
	}
}

// restore founds a new cluster from a backup that a death has outdated, while one busy node reaches only its witnesses.
func (d *deadNodes) restore() {
	backup := d.newest.State.Encode()
	if d.random.IntN(2) == 0 {
		d.death()
		d.calm()
	}
	jobs := d.consenting()
	if len(jobs) == 0 {
		return
	}
	d.tally["restores"]++
	d.restoreWithout(backup, pick(d.trial, tasksOf(pick(d.trial, jobs...))...).node)
}

// restoreWithout founds a new cluster, which one node does not reach until the site is next calm.
func (d *deadNodes) restoreWithout(backup []byte, late int) {
	d.say("restore, without node %d", late)
	d.strandFromServers(time.Hour, d.nodes[late])
	restart := d.Hit(scenario.Kill, d.servers...)
	d.wait(d.upTo(8 * time.Second))
	d.founding++
	if err := d.Refound(d.founding, must(genesis.Restore(backup, d.SiteTime(), 0, d.random.Uint64()))); err != nil {
		d.failf("%v", err)
	}
	restart()
	d.newest.Index = 0
	d.newest.State = must(state.Decode(backup))
	clear(d.placed)
	for node := range d.nodes {
		if node != late {
			d.checkIn(node)
		}
	}
	confirm := &state.ConfirmCap{Watts: site.Watts(d.scenario.Site.CapW), Force: true}
	d.Propose(state.Command{By: "operator", ConfirmCap: confirm}, func(state.Result) {
		d.Propose(state.Command{By: "operator", ReleaseQueue: &state.ReleaseQueue{}}, func(state.Result) {})
	})
	d.wait(5*time.Second + d.upTo(20*time.Second))
	d.storm.undo = append(d.storm.undo, func() { d.checkIn(late) })
}

// checkIn does what a node's daemon does when it meets a restored cluster.
func (d *deadNodes) checkIn(node int) {
	spec := d.newest.State.Node(scenario.NodeID(node)).NodeSpec
	d.Refit(node, sim.Setup{ID: scenario.NodeID(node), Hardware: spec.Hardware})
	d.Propose(state.Command{Enrol: &spec}, func(state.Result) {})
	var settle func()
	settle = func() {
		if !d.Inspect(node).Assigned {
			d.after(500*ms, settle)
			return
		}
		d.Propose(state.Command{Enrol: &spec, Settles: true}, func(state.Result) {})
		d.RereadPanels(node)
	}
	d.after(500*ms, settle)
}
