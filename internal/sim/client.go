package sim

import (
	"cmp"
	"fmt"
	"time"

	"splay/internal/controller"
	"splay/internal/mono"
	"splay/internal/record"
	"splay/internal/scenario"
	"splay/internal/site"
	"splay/internal/state"
)

const (
	patience   = 700 * time.Millisecond // after which a client tries another controller
	retryPause = 50 * time.Millisecond
	auditTime  = time.Minute // for the controllers to answer after the run
)

// clients are the users and the operator.
type clients struct {
	sender
	favourite int // the member that answered last

	ids    map[int]site.JobID // by scenario.Job.Index, once acknowledged
	byID   map[site.JobID]int
	byName map[string]int
	doomed map[int]bool // cancelled before they were acknowledged

	caps    []site.Watts // ordered, and not known to be stored; the first is being sent
	orders  int
	inForce site.Watts
}

func (c *clients) init(w *World) {
	*c = clients{
		sender: sender{process: Client, random: w.scenario.Rand("clients", 0)},
		ids:    map[int]site.JobID{}, byID: map[site.JobID]int{}, byName: map[string]int{}, doomed: map[int]bool{},
		inForce: site.Watts(w.scenario.Site.CapW),
	}
}

func (c *clients) identify(index int, id site.JobID) { c.ids[index], c.byID[id] = id, index }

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
		w.control.inbox.push(delivery{at: w.now + trip + fate.Delay, order: w.clients.order(), do: do})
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
func (w *World) JobID(index int) site.JobID { return w.clients.ids[index] }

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
	w.Jobs[job.Index].Submitted = w.now
	w.Propose(state.Command{By: job.Group.User, Submit: &state.Submit{Spec: specOf(job), Key: job.Name}}, func(result state.Result) {
		row := &w.Jobs[job.Index]
		if result.Refusal != nil {
			row.State = record.Refused
			return
		}
		row.Acked, row.State = w.now, record.Queued
		w.clients.identify(job.Index, result.Job)
		if w.clients.doomed[job.Index] {
			w.Cancel(job.Index)
		}
	})
}

// Cancel cancels a job, by its Index, if it has been submitted.
func (w *World) Cancel(index int) {
	id, acked := w.clients.ids[index]
	if !acked {
		w.clients.doomed[index] = w.Jobs[index].Submitted != record.Never
		return
	}
	w.Propose(state.Command{By: "operator", Cancel: &state.Cancel{Job: id}}, func(result state.Result) {
		if row := &w.Jobs[index]; result.Refusal == nil && row.State != record.Cancelled {
			row.State, row.Ended = record.Cancelled, w.now
		}
	})
}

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

// Cap returns the cap in force: a raised one from its order, and a lowered one
// once a controller has told the operator that it holds.
func (w *World) Cap() site.Watts { return w.clients.inForce }

// SetCap has the operator order a site cap, after any earlier order is stored.
func (w *World) SetCap(watts site.Watts) {
	c := &w.clients
	c.orders++
	if watts > c.inForce {
		w.putInForce(watts)
	}
	if c.caps = append(c.caps, watts); len(c.caps) == 1 {
		w.sendCap()
	}
}

func (w *World) putInForce(watts site.Watts) {
	w.clients.inForce = watts
	w.Meter.Cap(w.now, watts)
}

func (w *World) sendCap() {
	c := &w.clients
	w.Propose(state.Command{By: "operator", SetCap: &state.SetCap{Watts: c.caps[0], Surge: w.scenario.Rating(), Key: fmt.Sprint("order-", c.orders-len(c.caps))}}, func(state.Result) {
		if c.caps = c.caps[1:]; len(c.caps) > 0 {
			w.sendCap()
		} else {
			w.awaitCap(c.orders)
		}
	})
}

// awaitCap asks until the latest order is in force, or another is made.
func (w *World) awaitCap(order int) {
	w.Read(func(view controller.View) {
		switch book := view.State.Book(); {
		case order != w.clients.orders:
		case book.InForce == book.Cap:
			w.putInForce(book.Cap)
		default:
			w.At(w.now+retryPause/2, func() { w.awaitCap(order) })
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
	defer func() { w.Jobs = jobs }()

	var final *state.State
	w.Read(func(view controller.View) { final = view.State })
	for end := w.now + auditTime; final == nil && w.now < end; w.runTasks() {
		w.now = min(w.now+w.network.delay, w.tasks.first())
		w.control.run(w.now)
	}
	for i := range jobs {
		if row := &jobs[i]; row.Acked != record.Never {
			row.State = w.stateOf(final, row)
		}
	}
}

// stateOf returns what a job's record says, for a job that the hardware is not running.
func (w *World) stateOf(final *state.State, row *record.Job) record.State {
	id := w.clients.ids[row.Index]
	if final == nil {
		return record.Lost
	}
	job := final.Job(id)
	switch {
	case job == nil && final.Forgotten(id):
		return row.State
	case job == nil || job.Name != row.Name:
		return record.Lost
	}
	switch cmp.Or(job.Next, job.State) {
	case state.Cancelled:
		return record.Cancelled
	case state.Failed, state.Done: // only the hardware can say that it is done
		return record.Failed
	default:
		return record.Queued
	}
}
