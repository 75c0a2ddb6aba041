// Package cpushare holds a kind of work to a share of the process's processors, and divides that share fairly.
//
// Go's scheduler has no priorities. A goroutine that a datagram wakes waits behind every one that can run,
// and while any can, the sockets are looked at only every 10 ms. So urgent work can come first only if the
// rest is kept from being runnable. That is this package's invariant:
//
//	At most ceil(share) tasks have a turn at once, and no turn begins while the tasks
//	have used more than share × the time that has passed, plus one burst.
//
// The package is cooperative. A task computes only during a turn, pauses before it waits for anything, and
// calls [Task.Yield] in a long loop. A turn is charged by the clock, so a process that is short of processors
// for any other reason gives the tasks less.
//
// Turns go by start-time fair queueing (Goyal, Vin and Cheng, 1996) at two levels: to the class that has used
// least, and within it to the caller that has used least. One that has been idle gains no credit by it. So
// a caller with one small task waits for about one turn, however many tasks the others have.
//
// journal/readers-take-turns.md has the measurements.
package cpushare

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"
)

const (
	// burst is how much of the share may be saved up. It must be well over a timer's resolution, which is 1 ms.
	burst = 10 * time.Millisecond
	// longestRest bounds the debt, so that a process which was frozen during a turn does not go on to rest as long.
	longestRest = 250 * time.Millisecond
	// quantum is how long a turn lasts before Yield ends it.
	quantum = 2 * time.Millisecond
)

// ErrBusy reports that a task got no first turn in time.
var ErrBusy = errors.New("no turn came in time")

// Scheduler gives out turns. It starts no goroutine but for its timer.
type Scheduler struct {
	share float64

	mu      sync.Mutex
	free    int           // turns that may yet be under way at once
	balance time.Duration // of processor time; no turn begins while it is negative
	settled time.Time     // when the balance was last brought up to date
	resting bool          // a timer will dispatch
	root    *account
}

// New returns a Scheduler that keeps its tasks to so many processors, which may be a fraction of one.
func New(share float64) *Scheduler {
	return &Scheduler{share: share, free: int(math.Ceil(share)), root: newAccount(nil, "")}
}

// Task is one piece of work, such as a call. Its methods are safe for concurrent use, and do nothing on nil.
type Task struct {
	scheduler *Scheduler
	caller    *account
	granted   chan struct{} // has a value once the task has been given a turn
	began     time.Time     // of its turn; it is written before that value is sent

	mu     sync.Mutex
	pauses int // that have yet to be resumed; the task has a turn while there is none
	ended  bool
}

// Begin waits for a new task's first turn. It fails with [ErrBusy] if that takes over patience, or ctx ends.
// Otherwise the task must be ended.
func (s *Scheduler) Begin(ctx context.Context, class, caller string, patience time.Duration) (*Task, error) {
	s.mu.Lock()
	t := &Task{scheduler: s, caller: s.root.open(class).open(caller), granted: make(chan struct{}, 1)}
	place := t.caller.tasks.PushBack(t)
	t.caller.enqueue()
	s.dispatch()
	s.mu.Unlock()

	select {
	case <-t.granted:
		return t, nil
	case <-ctx.Done():
	case <-time.After(patience):
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-t.granted: // it came just now
		return t, nil
	default:
	}
	t.caller.tasks.Remove(place)
	t.caller.dequeue()
	t.caller.close()
	return nil, ErrBusy
}

// Pause ends the task's turn, and returns a function that waits for its next. Pauses may nest or overlap:
// only the last to be resumed waits. That wait has no limit, since tasks that gave up together would then
// all run together. It is short, as a task that has begun goes ahead of its caller's new ones.
func (t *Task) Pause() (resume func()) {
	if t == nil {
		return func() {}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.pauses == 0 && !t.ended {
		t.release()
	}
	t.pauses++
	return sync.OnceFunc(t.resume)
}

func (t *Task) resume() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pauses--
	if t.pauses > 0 || t.ended {
		return
	}
	s := t.scheduler
	s.mu.Lock()
	t.caller.tasks.PushFront(t)
	t.caller.enqueue()
	s.dispatch()
	s.mu.Unlock()
	<-t.granted
}

// Yield lets other tasks in, if this one has had its turn for long enough.
func (t *Task) Yield() {
	if t == nil {
		return
	}
	t.mu.Lock()
	due := t.pauses == 0 && time.Since(t.began) >= quantum
	t.mu.Unlock()
	if due {
		resume := t.Pause()
		resume()
	}
}

// Charge counts processor time that was spent for the task outside its turns, such as on another goroutine.
func (t *Task) Charge(cost time.Duration) {
	if t == nil {
		return
	}
	s := t.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settle(cost)
	t.caller.charge(cost)
}

// End ends the task. It may be called more than once.
func (t *Task) End() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended {
		return
	}
	t.ended = true
	if t.pauses == 0 {
		t.release()
	}
	t.scheduler.mu.Lock()
	defer t.scheduler.mu.Unlock()
	t.caller.close()
}

// release ends the task's turn, and charges for it.
func (t *Task) release() {
	s, cost := t.scheduler, time.Since(t.began)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settle(cost)
	t.caller.charge(cost)
	s.free++
	s.dispatch()
}

// settle adds what has been earned since the last time, and takes off a cost. The caller holds mu.
func (s *Scheduler) settle(cost time.Duration) {
	now := time.Now()
	earned := s.shareOf(min(now.Sub(s.settled), time.Minute))
	s.balance = min(max(s.balance+earned-cost, -s.shareOf(longestRest)), s.shareOf(burst))
	s.settled = now
}

func (s *Scheduler) shareOf(span time.Duration) time.Duration {
	return time.Duration(s.share * float64(span))
}

// dispatch begins as many turns as may begin, or sets the timer for when the next may. The caller holds mu.
func (s *Scheduler) dispatch() {
	for s.free > 0 && !s.resting && s.root.waiting() {
		s.settle(0)
		if s.balance < 0 {
			s.resting = true
			time.AfterFunc(time.Duration(math.Ceil(float64(-s.balance)/s.share)), s.wake)
			return
		}
		caller := s.root.next().next()
		t := caller.tasks.Remove(caller.tasks.Front()).(*Task)
		caller.dequeue()
		s.free--
		t.began = s.settled
		t.granted <- struct{}{}
	}
}

func (s *Scheduler) wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.resting = false
	s.dispatch()
}
