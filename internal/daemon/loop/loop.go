// Package loop runs one state machine on one goroutine. Timers outrank urgent
// input, and that outranks traffic, so a flood can delay neither.
package loop

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
)

// Machine is the part of a state machine that the passing of time drives.
type Machine interface {
	Next() mono.Time
	Tick(now mono.Time)
}

// Step is one input to the machine. It runs on the loop's goroutine, and must not block.
type Step func(now mono.Time)

// ErrStopped reports that the loop ended before it ran a step.
var ErrStopped = errors.New("this process is stopping")

// Loop holds a machine's two bounded inboxes.
type Loop struct {
	clock           clock.Clock
	urgent, traffic chan Step
	stopped         chan struct{}
	queued          atomic.Bool // as in [Loop.Queued]
}

// New returns a loop whose inboxes hold the given numbers of steps.
func New(c clock.Clock, urgent, traffic int) *Loop {
	return &Loop{clock: c, urgent: make(chan Step, urgent), traffic: make(chan Step, traffic), stopped: make(chan struct{})}
}

// Urgent queues a step ahead of all traffic, or drops it if that inbox is full.
func (l *Loop) Urgent(step Step) bool { return l.offer(l.urgent, step) }

// Offer queues a step as traffic, or drops it if that inbox is full.
func (l *Loop) Offer(step Step) bool { return l.offer(l.traffic, step) }

func (l *Loop) offer(inbox chan<- Step, step Step) bool {
	select {
	case inbox <- step:
		l.queued.Store(true)
		return true
	default:
		return false
	}
}

// Must queues an urgent step that may not be lost, and waits for room.
func (l *Loop) Must(step Step) {
	select {
	case l.urgent <- step:
		l.queued.Store(true)
	case <-l.stopped:
	}
}

// Do runs a step as traffic and waits for it. If it returns an error, the step has not run and never will.
func (l *Loop) Do(ctx context.Context, step Step) error {
	done := make(chan struct{})
	select {
	case l.traffic <- func(now mono.Time) { step(now); close(done) }:
		l.queued.Store(true)
	case <-ctx.Done():
		return ctx.Err()
	case <-l.stopped:
		return ErrStopped
	}
	select {
	case <-done:
		return nil
	case <-l.stopped:
	}
	select {
	case <-done:
		return nil
	default:
		return ErrStopped
	}
}

// longestBatch ends a batch of costly steps early, since the tick that follows is what sends their work on.
const longestBatch = 5 * time.Millisecond

// Run drives m until ctx ends. It may be called once. Up to batch steps that are
// already waiting run between two ticks, for a machine that saves work that way.
func (l *Loop) Run(ctx context.Context, m Machine, batch int) {
	defer close(l.stopped)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for now := l.clock.Now(); ctx.Err() == nil; {
		if m.Next() <= now {
			m.Tick(now)
		}
		step := l.waiting()
		if step == nil {
			timer.Reset(clock.Sleep(now, m.Next()))
			select {
			case step = <-l.urgent:
			case step = <-l.traffic:
			case <-timer.C:
			case <-ctx.Done():
			}
		}
		now = l.clock.Now()
		for taken, began := 1, now; step != nil; taken++ {
			step(now)
			now = l.clock.Now()
			if taken == batch || now.Sub(began) >= longestBatch {
				break
			}
			step, now = l.waiting(), l.clock.Now()
		}
	}
}

// waiting returns the most pressing step that is already queued, or nil.
func (l *Loop) waiting() Step {
	select {
	case step := <-l.urgent:
		return step
	default:
	}
	select {
	case step := <-l.traffic:
		return step
	default:
		return nil
	}
}

// Relay carries values to a loop in order, without loss, and without ever
// blocking the sender, which is another loop. It is for what is rare.
type Relay[T any] struct {
	signal *Signal
	take   func(mono.Time, T)

	mu     sync.Mutex
	values []T
}

// NewRelay returns a Relay that calls take on a loop.
func NewRelay[T any](to *Loop, take func(mono.Time, T)) *Relay[T] {
	r := &Relay[T]{take: take}
	r.signal = NewSignal(to, r.deliver)
	return r
}

// Send queues a value.
func (r *Relay[T]) Send(value T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.values = append(r.values, value)
	r.signal.Raise()
}

func (r *Relay[T]) deliver(now mono.Time) {
	r.mu.Lock()
	values := r.values
	r.values = nil
	r.mu.Unlock()
	for _, value := range values {
		r.take(now, value)
	}
}

// Signal has a loop run one step after each time that it is raised. Raises that
// come before the step has begun share it. Raising never blocks.
type Signal struct {
	to     *Loop
	step   Step
	raised atomic.Bool
}

// NewSignal returns a Signal that runs step on a loop.
func NewSignal(to *Loop, step Step) *Signal {
	s := &Signal{to: to}
	s.step = func(now mono.Time) {
		s.raised.Store(false)
		step(now)
	}
	return s
}

// Raise queues the step, unless it is waiting already.
func (s *Signal) Raise() {
	if !s.raised.Swap(true) && !s.to.Urgent(s.step) {
		go s.to.Must(s.step)
	}
}
