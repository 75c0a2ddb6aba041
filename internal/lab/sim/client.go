package sim

import (
	"cmp"
	"fmt"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/lab/rig"
	"splay/internal/lab/scenario"
)

const (
	patience   = 700 * time.Millisecond // after which a client tries another controller
	retryPause = 50 * time.Millisecond
	auditTime  = time.Minute // for the controllers to answer after the run
)

// clients are the users' end of the network. They are their [rig.Cluster].
type clients struct {
	sender
	world     *World
	favourite int // the member that answered last

	// These give a job's scenario.Job.Index.
	byID   map[site.JobID]int // once acknowledged
	byName map[string]int
}

func (c *clients) init(w *World) {
	*c = clients{
		sender: sender{process: Client, random: w.scenario.Rand("clients", 0)},
		world:  w, byID: map[site.JobID]int{}, byName: map[string]int{},
	}
	w.users = rig.NewUsers(w.scenario, c, &w.Jobs, w.Meter)
}

// Call is one request of a client, over the network. ask runs in the controller's
// process, and may only use that controller and call answer, then or later. done
// is called exactly once: with the answer, or with false at the timeout.
func Call[T any](w *World, id site.ControllerID, timeout time.Duration,
	ask func(c *controller.Controller, now mono.Time, answer func(T)), done func(T, bool),
) {
	finished := false
	finish := func(value T, answered bool) {
		if !finished {
			finished = true
			done(value, answered)
		}
	}
	w.At(w.now+timeout, func() { finish(*new(T), false) })
	arrive := func(l *life) {
		if l.allocator {
			return // It has no API.
		}
		ask(l.controller, l.local(), func(value T) {
			if trip, fate := w.route(&l.sender, Client); !fate.Drop {
				w.At(w.control.now+trip+fate.Delay, func() { finish(value, true) })
			}
		})
	}
	if trip, fate := w.route(&w.clients.sender, ControllerProcess(id)); !fate.Drop {
		do := func() { w.control.machine(id).receive(arrive) }
		w.control.deskOf(id).inbox.push(delivery{at: w.now + trip + fate.Delay, order: w.clients.order(), do: do})
	}
}

// insist calls one controller after another until one answers without an error.
func insist[T any](w *World, ask func(*controller.Controller, mono.Time, func(T, error)), done func(T)) {
	type answer struct {
		value T
		err   error
	}
	favourite, members := w.clients.favourite, w.control.members
	Call(w, members[favourite%len(members)], patience+8*(w.network.delay+w.network.jitter),
		func(c *controller.Controller, now mono.Time, reply func(answer)) {
			ask(c, now, func(value T, err error) { reply(answer{value, err}) })
		},
		func(a answer, answered bool) {
			if answered && a.err == nil {
				done(a.value)
				return
			}
			if w.clients.favourite == favourite {
				w.clients.favourite++
			}
			w.At(w.now+retryPause, func() { insist(w, ask, done) })
		})
}

// Propose sends a command until it has a final answer. It must be safe to repeat.
func (w *World) Propose(command state.Command, done func(state.Result)) {
	insist(w, func(c *controller.Controller, now mono.Time, answer func(state.Result, error)) {
		c.Propose(now, &command, func(result state.Result, err error) {
			if result.Refusal != nil && result.Refusal.Code == state.Full {
				err = result.Refusal
			}
			answer(result, err)
		})
	}, done)
}

// Read tries a linearizable read until one succeeds.
func (w *World) Read(done func(controller.View)) { insist(w, (*controller.Controller).Read, done) }

// Submit adds a job that the scenario does not have, to be submitted at its Submit
// time. It needs a Name of its own, which is NAME[INDEX] for an array's later jobs.
// What becomes of it shows in Jobs.
func (w *World) Submit(job *scenario.Job) {
	job.Running = false
	w.Add(job)
	w.enlist(job)
}

// JobID returns the id of a job, by its Index, once it is acknowledged; else 0.
func (w *World) JobID(index int) site.JobID { return w.users.ID(index) }

func (w *World) enlist(job *scenario.Job) {
	w.clients.byName[job.Name] = job.Index
	if job.Group.Hook {
		w.stride = 0
	}
	if !job.Running {
		w.At(job.Submit, func() { w.submit(job) })
	}
}

func (w *World) submit(job *scenario.Job) {
	w.users.Submitted(job.Index)
	w.Propose(state.Command{By: job.Group.User, Submit: &state.Submit{Spec: job.Spec(), Key: job.Name}}, func(result state.Result) {
		if result.Refusal != nil {
			w.users.Answered(job.Index, 0)
			return
		}
		w.clients.byID[result.Job] = job.Index
		w.users.Answered(job.Index, result.Job)
	})
}

// Cancel cancels a job, by its Index, if it has been submitted.
func (w *World) Cancel(index int) { w.users.Cancel(index) }

// lookup finds the job behind an id. One may start before its client has heard the id.
func (w *World) lookup(id site.JobID) *scenario.Job {
	if index, known := w.clients.byID[id]; known {
		return w.Jobs[index].Job
	}
	for _, m := range w.control.all {
		if m.life == nil || m.life.controller == nil { // it is down, or only an allocator
			continue
		}
		if job := m.life.controller.State().Job(id); job != nil {
			name := job.Name
			if job.Index > 0 {
				name = fmt.Sprintf("%s[%d]", name, job.Index)
			}
			if index, known := w.clients.byName[name]; known {
				return w.Jobs[index].Job
			}
		}
	}
	return nil
}

// Cap is [rig.Users.Cap].
func (w *World) Cap() site.Watts { return w.users.Cap() }

// SetCap is [rig.Users.SetCap].
func (w *World) SetCap(watts site.Watts) { w.users.SetCap(watts) }

func (c *clients) Now() time.Duration { return c.world.now }

func (c *clients) Cancel(id site.JobID, cancelled func()) {
	c.world.Propose(state.Command{By: "operator", Cancel: &state.Cancel{Job: id}}, func(result state.Result) {
		if result.Refusal == nil {
			cancelled()
		}
	})
}

func (c *clients) SetCap(n int, watts site.Watts, stored func()) {
	order := &state.SetCap{Watts: watts, Surge: c.world.scenario.Rating(), Key: fmt.Sprint("order-", n)}
	c.world.Propose(state.Command{By: "operator", SetCap: order}, func(state.Result) { stored() })
}

// AwaitCap waits for what the API's SetCap does, which is more than that the grants fit.
func (c *clients) AwaitCap(wanted func() bool, holds func(site.Watts)) {
	w := c.world
	w.Read(func(view controller.View) {
		switch {
		case !wanted():
		case view.State.Bound(state.WholeSite).InForce():
			holds(view.State.Book().Ordered())
		default:
			w.At(w.now+retryPause/2, func() { c.AwaitCap(wanted, holds) })
		}
	})
}

// audit asks the controllers what became of the acknowledged jobs. The run is
// over: the nodes stand still, every fault is undone, the network is sound, and only the question is asked.
func (w *World) audit() {
	for _, heal := range w.heals {
		heal()
	}
	w.Link, w.tasks = nil, nil
	w.network.set(scenario.Network{DelayMS: 1})
	jobs := w.Jobs
	w.Jobs = append([]record.Job(nil), jobs...) // answers that come now are too late for the records

	var final *state.State
	w.Read(func(view controller.View) { final = view.State })
	for end := w.now + auditTime; final == nil && w.now < end; w.runTasks() {
		w.now = min(w.now+w.network.delay, w.tasks.first())
		for _, d := range w.control.desks {
			d.run(w.now)
		}
		w.control.handOver()
	}
	w.Jobs = jobs
	w.users.Audit(func(id site.JobID) rig.Memory {
		if final == nil {
			return rig.Memory{}
		}
		job := final.Job(id)
		if job == nil {
			return rig.Memory{Retired: final.Forgotten(id)}
		}
		end := cmp.Or(job.Next, job.State)
		return rig.Memory{Name: job.Name, Cancelled: end == state.Cancelled, Ended: end == state.Failed || end == state.Done}
	})
}
