package faults

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
	"splay/internal/power/allocator"
)

// patience is longer than any controller takes to answer.
const patience = controller.Timeout + time.Second

// clients are users and an operator who ask any controller, and write down what they hear.
type clients struct {
	// vouched says that some jobs have witnesses, and that a node is stranded for longer than their term.
	vouched bool

	fenced map[site.JobID]bool // had finished, unreported, on a node that was fenced
	jobs   []*job
	grants [][]porcupine.Operation // confirmed reads, by node
	seen   []sighting              // of the log, by rising time and index
}

type job struct {
	*scenario.Job

	id      site.JobID // 0 until acknowledged
	history []porcupine.Operation

	submit  *state.Submit // which an array's jobs share
	index   int           // in its array
	members []*job        // the rest of the array, if it is the first
}

type sighting struct {
	at    time.Duration
	index uint64
}

func (t *trial) startClients() {
	t.clients.fenced = map[site.JobID]bool{}
	t.clients.grants = make([][]porcupine.Operation, t.scenario.Site.Nodes)
	for _, row := range t.Jobs {
		j := &job{Job: row.Job, id: t.JobID(row.Index)}
		j.note(-1, 0, operation{verb: submit, done: true, saw: progress{id: j.id}})
		t.clients.jobs = append(t.clients.jobs, j)
	}
	t.every(900*ms, t.submitJob)
	t.every(2*time.Second, t.cancelJob)
	if !t.gentle && t.seed%2 == 0 {
		t.every(200*ms, t.fence)
	}
	if t.fencing {
		t.At(stormFrom+ms, func() { t.strandNode(t.upTo(5 * time.Second)) })
		t.every(50*ms, t.fence)
	}
	if t.clients.vouched {
		t.At(stormFrom+t.upTo(3*time.Second), t.strandForATerm)
	}
	t.every(700*ms, t.offsetJob)
	t.every(150*ms, func() { t.read(pick(t, t.controllers...), func(bool) {}) })
	t.every(500*ms, t.readStale)
	t.every(300*ms, t.readGrants)
}

// propose makes one try at a command about a job, and tells then what it saw.
// What is refused as having changed nothing stays out of the history, so that any
// effect of it is a violation.
func (t *trial) propose(j *job, verb verb, command state.Command, then func(op operation, refusal *state.Refusal)) {
	type answer struct {
		result state.Result
		err    error
		saw    progress
	}
	began := t.Now()
	unknown := j.note(began, never, operation{verb: verb})
	sim.Call(t.World, pick(t, t.controllers...), patience, func(c *controller.Controller, now mono.Time, reply func(answer)) {
		c.Propose(now, &command, func(result state.Result, err error) { reply(answer{result, err, j.in(c.State())}) })
	}, func(a answer, answered bool) {
		op := operation{verb: verb}
		switch {
		case !answered || errors.Is(a.err, controller.ErrUnknown):
			t.tally["outcomes unknown"]++
		case a.err != nil || a.result.Refusal != nil:
			t.tally["refusals"]++
			j.history[unknown].Input = operation{verb: nothing}
		default:
			op.done, op.saw = true, a.saw
			j.history[unknown].Input, j.history[unknown].Return = op, int64(t.Now())
			if verb != offset && a.result.Job != a.saw.id {
				t.failf("%s was acknowledged as job %d, and is job %d", j.Name, a.result.Job, a.saw.id)
			}
		}
		then(op, a.result.Refusal)
	})
}

func (t *trial) submitJob() {
	group := scenario.DefaultGroup(peak)
	group.Name, group.User, group.Accelerators = "churn", pick(t, "ada", "bo"), pick(t, 1, 1, 2, 3)
	group.PeriodS, group.WorkS = scenario.Range{Low: 0.5, High: 1}, &scenario.Range{Low: 0.1, High: 0.8}
	spec := t.drawSpec(&group)
	spec.Name = fmt.Sprint("churn-", len(t.Jobs))
	j := t.newJob(&group, spec.Name)
	if j.submit = (&state.Submit{Spec: spec, Key: spec.Name}); t.random.IntN(6) == 0 {
		t.addMembers(j, pick(t, 2, 3))
	}
	t.trySubmit(j, pick(t, 1, 3))
}

func (t *trial) newJob(group *scenario.Group, name string) *job {
	drawn := group.Draw(0, t.random)
	// The world only learns of the job: it would submit it after the end.
	drawn.Name, drawn.Submit = name, t.scenario.Duration()
	t.Submit(&drawn)
	j := &job{Job: &drawn}
	t.clients.jobs = append(t.clients.jobs, j)
	return j
}

func (t *trial) trySubmit(j *job, tries int) {
	t.propose(j, submit, state.Command{Submit: j.submit}, func(op operation, refusal *state.Refusal) {
		if op.done {
			j.id = op.saw.id
			t.tally["jobs acknowledged"]++
			for _, member := range j.members {
				member.id = j.id + site.JobID(member.index)
				t.tally["members of arrays acknowledged"]++
			}
		} else if refusal == nil && tries > 1 && t.Now() < stormUntil {
			t.trySubmit(j, tries-1)
		}
	})
}

func (t *trial) cancelJob() {
	if j := t.clients.jobs[len(t.clients.jobs)-1]; j.id != 0 && !j.Running {
		t.propose(j, cancel, state.Command{Cancel: &state.Cancel{Job: j.id}}, func(operation, *state.Refusal) {})
	}
}

// offsetJob does what the planner does, which in so short a run seldom has cause.
func (t *trial) offsetJob() {
	j := t.clients.jobs[t.random.IntN(2)]
	order := state.SetOffset{Job: j.id, Seq: j.in(t.newest.State).offset.Seq + 1, Delay: t.upTo(100 * ms), From: t.newest.At}
	t.propose(j, offset, state.Command{Offsets: []state.SetOffset{order}}, func(op operation, _ *state.Refusal) {
		if op.done && op.saw.stage == running && op.saw.offset.Seq < order.Seq {
			t.failf("offset %d of %s was acknowledged and not stored", order.Seq, j.Name)
		}
	})
}

func (t *trial) read(id site.ControllerID, then func(served bool)) {
	began := t.Now()
	sim.Call(t.World, id, patience, func(c *controller.Controller, now mono.Time, reply func(controller.View)) {
		c.Read(now, func(view controller.View, _ error) { reply(view) })
	}, func(view controller.View, answered bool) {
		served := answered && !view.Stale
		defer then(served)
		if !served {
			return
		}
		t.tally["reads checked"]++
		if seen := t.clients.seen; len(seen) == 0 || view.Index > seen[len(seen)-1].index {
			t.clients.seen = append(t.clients.seen, sighting{t.Now(), view.Index})
		}
		for _, j := range t.clients.jobs {
			saw := j.in(view.State)
			j.note(began, t.Now(), operation{verb: read, done: true, saw: saw})
			t.tally["offsets read"] += int(min(saw.offset.Seq, 1))
		}
	})
}

// readStale requires a stale answer to hold all that was seen before its stated age.
func (t *trial) readStale() {
	sim.Call(t.World, pick(t, t.controllers...), ms, func(c *controller.Controller, now mono.Time, _ func(bool)) {
		view := c.Stale(now)
		if !view.Ready {
			return
		}
		t.tally["stale reads checked"]++
		const drift = 1.0025
		applied := c.Status(now).Applied // unlike the view's index, it counts entries that hold no command
		since := t.Now() - time.Duration(drift*float64(view.Age))
		if !view.Stale || slices.ContainsFunc(t.clients.seen, func(s sighting) bool { return s.at < since && s.index > applied }) {
			t.failf("a stale read at index %d is older than its stated %v", view.Index, view.Age)
		}
	}, func(bool, bool) {})
}

func (t *trial) readGrants() {
	var nodes []site.NodeID
	for node := range t.scenario.Site.Nodes {
		nodes = append(nodes, scenario.NodeID(node))
	}
	began := t.Now()
	sim.Call(t.World, pick(t, t.controllers...), patience, func(c *controller.Controller, now mono.Time, reply func(allocator.Answer)) {
		c.Grants(now, nodes, false, reply)
	}, func(answer allocator.Answer, _ bool) {
		for node, grant := range answer.Grants {
			if !grant.Stale {
				t.tally["grants confirmed"]++
				above := grant.Watts - new(t.scenario.Hardware()).NodeFloor()
				t.clients.grants[node] = append(t.clients.grants[node], porcupine.Operation{Output: above, Call: int64(began), Return: int64(t.Now())})
			}
		}
	})
}

// readAll ends every history with a read from each member.
func (t *trial) readAll() {
	t.countWitnessed()
	served := map[site.ControllerID]bool{}
	for deadline := t.Now() + 10*time.Second; ; t.RunUntil(t.Now() + 100*ms) {
		left := slices.DeleteFunc(t.newest.Members.Voters(), func(id site.ControllerID) bool { return served[id] })
		if len(left) == 0 {
			return
		}
		if t.Now() > deadline {
			t.failf("controllers %v serve no read", left)
		}
		for _, id := range left {
			t.read(id, func(ok bool) { served[id] = served[id] || ok })
		}
	}
}

// unfinished returns a job that has yet to do what it should, or "".
func (t *trial) unfinished() string {
	t.catchUp()
	outcomes := t.Plant.Outcomes()
	for _, j := range t.clients.jobs {
		outcome, started := outcomes[j.Index]
		stored := j.find(t.newest.State)
		switch {
		case outcome.Overlapped:
			t.failf("%s ran twice at once, or on another job's accelerators", j.Name)
		// A node that is fenced or given up cannot say what it had finished.
		case outcome.Doubled && !t.clients.fenced[stored.ID] && (stored.Term() == 0 || stored.Losses == 0):
			t.failf("%s ran again after it was done", j.Name)
		case stored == nil && (j.id != 0 || started):
			t.failf("%s was acknowledged or started, and is lost", j.Name)
		case stored == nil || stored.State == state.Cancelled && (!started || outcome.Ended >= 0):
		case stored.State == state.Done && !outcome.Done:
			t.failf("%s is recorded as done, and did not finish its work", j.Name)
		case stored.State == state.Done || stored.State == state.Failed && stored.Losses > state.MaxLosses:
		case j.Running && stored.State == state.Running && started && outcome.Ended < 0:
		default:
			why := ""
			if leader := t.Controller(t.Leader()); leader != nil {
				why = leader.JobNews(stored.ID).Why
			}
			return fmt.Sprintf("%s is still %v: %s", j.Name, stored.State, why)
		}
	}
	return ""
}
