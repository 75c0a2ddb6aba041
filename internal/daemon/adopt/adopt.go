// Package adopt is the part of a node that follows work which splay did not start. It finds
// the work, declares it to the controllers, and says when it has ended. It starts and ends
// no process, so nothing that happens to splay can harm a job.
//
// An [Adopter] stands where package runner does on other nodes. The agent gets its tasks from
// the controllers either way, and cannot tell the two apart.
package adopt

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/power/wire"
)

const (
	// lookEvery is how often the notes are read and compared with what was declared.
	lookEvery = 100 * time.Millisecond
	// askEvery is how often a node that still lacks a task, or whose call failed, asks again.
	askEvery = time.Second
	// gatherFor is how long work waits at its floor for the rest of its gang. A node that
	// comes later still joins, at the price of the gang's rhythm being learnt again.
	gatherFor = 2 * time.Second
	// shrinksAfter is how long a task keeps, and is billed for, accelerators that its gang has stopped using. A pod that replaces
	// another is usually there by then. Controllers that cannot shrink it yet are asked again every shrinkEvery.
	shrinksAfter, shrinkEvery = 5 * time.Second, time.Minute
	// freshFor is how long a call that brings new work is retried. It is then made anew, since it gives the work's age.
	freshFor = 3 * time.Second
)

// Work is this node's part of one job. Its fields are as in [splay/internal/cluster/state.Work].
type Work struct {
	Gang, Name, User string
	Project          string
	Priority         int32
	Slots            site.Slots
	Members, Total   int
	// Began is the date of its note, in nanoseconds since 1970, or 0 if it has none.
	Began int64
}

func (w Work) message(age time.Duration) *pb.Work {
	return &pb.Work{
		Gang: w.Gang, Name: w.Name, User: w.User, Project: w.Project, Priority: w.Priority,
		GpuMask: uint64(w.Slots), Members: uint32(w.Members), Total: uint32(w.Total), AgeS: max(age, 0).Seconds(),
	}
}

// Declare is the API's call Adopt.
type Declare func(context.Context, *pb.AdoptRequest) (*pb.AdoptResponse, error)

// Adopter keeps a node's tasks in line with the work on it. It is safe for concurrent use,
// and Run and Ended never block.
type Adopter struct {
	mu    sync.Mutex
	work  []Work
	seen  bool // work has been looked for at least once
	tasks []task
	fresh bool                  // tasks have changed since the last declaration
	gangs map[site.JobID]string // as the controllers last said
	began map[string]time.Time  // by gang: the earliest that its work is known to have been here
	// declared is the work of the last call that was answered, and told says that no call has been made since.
	declared []Work
	told     bool
	// withdraw ends the call that is under way, if it lists a gang that is not in this work. It may be nil.
	withdraw func([]Work)
	// adopted has the gangs of the present work that have had a task here.
	adopted map[string]bool
	// missed waits to be told, the oldest first. No entry is changed in place.
	missed []missed
	stays  []missed
	// Work was first looked for at firstSeen, and last at lastSeen.
	firstSeen, lastSeen time.Time
	blind               blindSpell
	// kept says that a [Keeper] reads the notes of ended jobs.
	kept bool

	// The rest belongs to the goroutine that declares.
	asked   time.Time
	offerAt time.Time            // before which missed work is no reason to call
	waiting map[string]time.Time // since when each gang has lacked a task here
	shrinks map[string]time.Time // when each gang is to give up what it has stopped using here
}

type task struct {
	wire.Task
	ended bool
}

// Run is as in [splay/internal/power/agent.Ports], but starts and stops nothing.
func (a *Adopter) Run(tasks []wire.Task) {
	a.mu.Lock()
	defer a.mu.Unlock()
	next := make([]task, len(tasks))
	for i, t := range tasks {
		next[i] = task{t, slices.ContainsFunc(a.tasks, func(old task) bool { return old.ended && old.Job == t.Job && old.Attempt == t.Attempt })}
	}
	a.tasks, a.fresh = next, true
	a.markEnded()
}

// Ended is as in [splay/internal/power/agent.Ports].
func (a *Adopter) Ended(into []wire.TaskStatus) []wire.TaskStatus {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, t := range a.tasks {
		if !t.ended || a.awaitsNotes() {
			continue
		}
		status := wire.TaskStatus{Job: t.Job, Attempt: t.Attempt, State: wire.TaskDone}
		if left, noted := a.blind.left[a.gangs[t.Job]]; noted {
			status.Ago = max(time.Since(left), 0)
		}
		into = append(into, status)
	}
	return into
}

// markEnded ends each task whose gang has left the node. One whose accelerators another gang has taken
// ends only once the controllers know that. By then they have given its job another attempt on what it
// still has, if they could, and then the end of this attempt changes nothing.
func (a *Adopter) markEnded() {
	for i := range a.tasks {
		t := &a.tasks[i]
		if gang, known := a.gangs[t.Job]; known && a.seen {
			here := hasGang(a.work, gang)
			ousted := slices.ContainsFunc(a.work, func(w Work) bool { return w.Gang != gang && w.Slots&t.Slots != 0 })
			t.ended = t.ended || !here || ousted && a.heard()
		}
	}
}

// heard reports whether the controllers have the node's present work.
func (a *Adopter) heard() bool { return a.told && slices.Equal(a.work, a.declared) }

// JobOn returns the job that has any of some accelerators.
func (a *Adopter) JobOn(slots site.Slots) (site.JobID, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, t := range a.tasks {
		if !t.ended && t.Slots&slots != 0 {
			return t.Job, true
		}
	}
	return 0, false
}

// Follow looks for work and declares it until ctx ends. While find fails, the last work stands.
func (a *Adopter) Follow(ctx context.Context, find func() ([]Work, error), declare Declare) {
	// Work goes on ending, and its watts on being freed, while a call to the controllers waits.
	go wait.Repeat(ctx, lookEvery, "cannot tell what work is on this node", func() error { //nolint:errcheck // no error here is fatal
		work, err := find()
		if err == nil {
			a.found(work)
		}
		return err
	})
	_ = wait.Repeat(ctx, lookEvery, "cannot declare this node's work, so new work stays at its floor", func() error {
		err := a.declare(ctx, time.Now(), declare)
		if err != nil {
			wait.For(ctx, askEvery)
		}
		return err
	})
}

func (a *Adopter) found(work []Work) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if !a.seen {
		a.firstSeen, a.adopted = now, map[string]bool{}
	}
	if now.Sub(a.lastSeen) > blindAfter {
		a.blind.extend(a.lastSeen, now)
	}
	began := map[string]time.Time{}
	for _, w := range work {
		began[w.Gang] = a.beginningOf(w, now)
		delete(a.blind.left, w.Gang)
	}
	a.followStays(work, began, now)
	a.work, a.seen, a.began, a.lastSeen = work, true, began, now
	// A call's retries would adopt a job again after its end. The controllers refuse the copies already sent.
	if a.withdraw != nil {
		a.withdraw(work)
	}
	a.markEnded()
}

// declare calls the controllers if they have something to hear or to explain.
func (a *Adopter) declare(ctx context.Context, now time.Time, declare Declare) error {
	call, hangUp := context.WithCancel(ctx)
	defer hangUp()
	work, request := a.request(now, hangUp)
	if request == nil {
		return nil
	}
	patient := call
	if len(request.GetMissed()) > 0 || slices.ContainsFunc(work, func(w Work) bool { return !hasGang(a.lastDeclared(), w.Gang) }) {
		var stop func()
		patient, stop = context.WithTimeout(call, freshFor)
		defer stop()
	}
	response, err := declare(patient, request)
	switch {
	case err != nil && call.Err() != nil: // the next call has the present work
		return nil
	case err != nil:
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.declared, a.told, a.gangs = work, true, map[site.JobID]string{}
	for _, t := range response.GetTasks() {
		a.gangs[site.JobID(t.GetJob())] = t.GetGang()
		if hasGang(work, t.GetGang()) && hasGang(a.work, t.GetGang()) {
			a.adopted[t.GetGang()] = true
		}
	}
	if offered := len(request.GetMissed()); response.GetMissedRecorded() {
		a.missed = a.missed[offered:]
	} else if offered > 0 {
		a.offerAt = now.Add(offerEvery)
	}
	a.markEnded()
	return nil
}

func (a *Adopter) lastDeclared() []Work {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.declared
}

// request returns the call that is due, if one is.
func (a *Adopter) request(now time.Time, hangUp func()) ([]Work, *pb.AdoptRequest) {
	a.mu.Lock()
	defer a.mu.Unlock()
	request, waiting := &pb.AdoptRequest{Missed: a.offer(now)}, map[string]time.Time{}
	for _, w := range a.work {
		request.Work = append(request.Work, w.message(now.Sub(a.began[w.Gang])))
		if slices.ContainsFunc(a.tasks, func(t task) bool { return !t.ended && a.gangs[t.Job] == w.Gang && w.Slots&^t.Slots == 0 }) {
			continue
		}
		if waiting[w.Gang] = a.waiting[w.Gang]; waiting[w.Gang].IsZero() {
			waiting[w.Gang] = now
		}
		request.Overdue = request.GetOverdue() || now.Sub(waiting[w.Gang]) >= gatherFor
	}
	a.waiting = waiting
	unexplained := slices.ContainsFunc(a.tasks, func(t task) bool { _, known := a.gangs[t.Job]; return !known })
	again := (len(waiting) > 0 || unexplained) && (a.fresh || now.Sub(a.asked) >= askEvery)
	owed := len(request.GetMissed()) > 0 && !now.Before(a.offerAt)
	shrinks := a.shrinksNow(now)
	request.Overdue = request.GetOverdue() || shrinks
	if !a.seen || a.heard() && !again && !owed && !shrinks {
		return nil, nil
	}
	a.asked, a.fresh, a.told = now, false, false
	listed := a.work
	a.withdraw = func(present []Work) {
		if slices.ContainsFunc(listed, func(w Work) bool { return !hasGang(present, w.Gang) }) {
			hangUp()
		}
	}
	return listed, request
}

// shrinksNow reports whether it is time to ask for some task to be made as small as its work. The caller holds the lock.
func (a *Adopter) shrinksNow(now time.Time) (due bool) {
	shrinks := map[string]time.Time{}
	for _, t := range a.tasks {
		gang := a.gangs[t.Job]
		if used := slotsOf(a.work, gang); t.ended || used == 0 || t.Slots&^used == 0 {
			continue
		}
		at, known := a.shrinks[gang]
		switch {
		case !known:
			at = now.Add(shrinksAfter)
		case !now.Before(at):
			at, due = now.Add(shrinkEvery), true
		}
		shrinks[gang] = at
	}
	a.shrinks = shrinks
	return due
}

func hasGang(work []Work, gang string) bool {
	return slices.ContainsFunc(work, func(w Work) bool { return w.Gang == gang })
}
