package sim

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"splay/internal/base/prefetch"
	"splay/internal/lab/agenda"
	"splay/internal/power/lease"
)

// turns says which windows a lane or a desk has been taken through.
type turns struct {
	claimed, finished atomic.Uint64 // the latest window taken, and done
	_                 [48]byte      // keeps the polling of those off the cache line of the rest
}

// claim reports whether the caller is the first to take a window.
func (t *turns) claim(window uint64) bool {
	return t.claimed.Load() == window-1 && t.claimed.CompareAndSwap(window-1, window)
}

// lane is a run of nodes that one goroutine takes through a window.
type lane struct {
	turns

	index int
	nodes []node
	queue agenda.Queue
	due   []int // in this window
	spare []*packet

	// These pass between the lane and the rest of the world, between windows.
	replies, requests []delivery
	holds             []hold
	given             []newTask
	_                 [64]byte
}

// hold is a node's report of its grant.
type hold struct {
	at          time.Duration
	node        int
	entitlement lease.Entitlement
}

func (l *lane) run(end, horizon time.Duration) {
	for _, d := range l.replies {
		prefetch.Value(d.packet.node)
	}
	for _, d := range l.replies {
		n := d.packet.node
		if !d.packet.call {
			n.awaited--
		}
		if d.at == agenda.Never {
			l.spare = append(l.spare, d.packet)
			continue
		}
		n.inbox.push(d)
		n.schedule()
	}
	l.replies = l.replies[:0]
	// The nodes cannot affect one another, so all that are due can be fetched together, and each run by itself.
	l.due = l.queue.Before(end, l.due[:0])
	for _, i := range l.due {
		prefetch.Value(&l.nodes[i])
	}
	for _, i := range l.due {
		prefetch.Slice(l.nodes[i].footprint)
	}
	for _, i := range l.due {
		n, at := &l.nodes[i], l.queue.At(i)
		n.fetch()
		for at < end || at < horizon && n.undisturbed(at) {
			at = n.step(at)
		}
		l.queue.Set(i, at)
	}
}

func (l *lane) packet() *packet {
	last := len(l.spare) - 1
	if last < 0 {
		return &packet{}
	}
	p := l.spare[last]
	l.spare = l.spare[:last]
	return p
}

// crew takes the lanes and the desks through one window after another.
type crew struct {
	world   *World
	lanes   []lane
	helpers int           // goroutines beside the caller's, for the first lanes
	soonest time.Duration // of the replies that were sent in the last window
	// holds are the reports that are being handed on, and later those whose time has yet to come.
	holds, later []hold
	firstLater   time.Duration

	_            [64]byte
	end, horizon time.Duration
	window       atomic.Uint64
	begun, ended bell
	_            [64]byte
}

// leastLane is the fewest nodes that are worth a goroutine.
const leastLane = 100

func (c *crew) init(w *World) {
	// One worker has the controllers, which are a quarter of the work. So it takes
	// a lane too only if the workers are few.
	workers := max(1, min(w.options.Workers, 1+len(w.nodes)/leastLane))
	c.helpers = workers - 1
	count := c.helpers
	if workers <= 3 {
		count = workers
	}
	c.world, c.lanes, c.soonest = w, make([]lane, count), agenda.Never
	for _, d := range w.control.desks {
		d.replies = make([][]delivery, count)
	}
	c.firstLater = agenda.Never
	c.begun.wake.L, c.ended.wake.L = new(sync.Mutex), new(sync.Mutex)
	for i := range c.lanes {
		l := &c.lanes[i]
		l.nodes = w.nodes[i*len(w.nodes)/count : (i+1)*len(w.nodes)/count]
		l.index = i
		l.claimed.Store(c.window.Load())
		for place := range l.nodes {
			l.nodes[place].lane, l.nodes[place].place = l, place
		}
	}
}

// hire starts the helpers, and returns what stops them.
func (c *crew) hire() (dismiss func()) {
	var dismissed atomic.Bool
	var workers sync.WaitGroup
	for i := range c.helpers {
		workers.Go(func() {
			for seen := uint64(0); !dismissed.Load(); {
				c.begun.await(func() bool { return c.window.Load() != seen || dismissed.Load() })
				seen = c.window.Load()
				c.take(&c.lanes[i], seen)
				allocators := c.world.control.desks[1:]
				for next := range allocators {
					c.takeDesk(allocators[(i+next)%len(allocators)], seen)
				}
				c.ended.ring()
			}
		})
	}
	return func() {
		dismissed.Store(true)
		c.begun.ring()
		workers.Wait()
	}
}

// take runs a lane through a window unless somebody else has begun to.
func (c *crew) take(l *lane, window uint64) {
	if l.claim(window) {
		l.run(c.end, c.horizon)
		l.finished.Store(window)
	}
}

func (c *crew) takeDesk(d *desk, window uint64) {
	if d.claim(window) {
		d.run(c.end)
		d.finished.Store(window)
	}
}

// next returns when the first node, or a report of one, is due.
func (c *crew) next() time.Duration {
	next := c.firstLater
	for i := range c.lanes {
		l := &c.lanes[i]
		_, at := l.queue.First()
		next = min(next, at, c.soonest)
	}
	return next
}

// collect hands on what the nodes have sent, and what they have reported up to an instant.
func (c *crew) collect(until time.Duration) {
	w := c.world
	for i := range c.lanes {
		l := &c.lanes[i]
		for _, d := range l.requests {
			w.control.deskOf(d.packet.controller).inbox.push(d)
		}
		c.later = append(c.later, l.holds...)
		l.requests, l.holds = l.requests[:0], l.holds[:0]
		for _, task := range l.given {
			w.claim(task)
		}
		l.given = l.given[:0]
	}
	later := c.later[:0]
	c.firstLater = agenda.Never
	for _, h := range c.later {
		if h.at <= until {
			c.holds = append(c.holds, h)
		} else {
			later, c.firstLater = append(later, h), min(c.firstLater, h.at)
		}
	}
	c.later = later
	slices.SortStableFunc(c.holds, func(a, b hold) int { return cmp.Or(cmp.Compare(a.at, b.at), a.node-b.node) })
	for _, h := range c.holds {
		w.Hold(h.at, h.node, h.entitlement)
		if w.Held != nil {
			w.Held(h.at, h.node, h.entitlement)
		}
	}
	c.holds = c.holds[:0]
}

// run takes the lanes, and meanwhile the desks, up to end. A node that nothing can disturb goes on toward horizon.
func (c *crew) run(control *control, end, horizon time.Duration) {
	c.end, c.horizon = end, horizon
	window := c.window.Add(1)
	c.begun.ring()
	control.run(end)
	allocators := control.desks[1:]
	for _, d := range slices.Backward(allocators) {
		c.takeDesk(d, window)
	}
	for i := len(c.lanes) - 1; i >= 0; i-- {
		c.take(&c.lanes[i], window)
	}
	for _, d := range allocators {
		c.ended.await(func() bool { return d.finished.Load() == window })
	}
	c.soonest = agenda.Never
	for i := range c.lanes {
		l := &c.lanes[i]
		c.ended.await(func() bool { return l.finished.Load() == window })
		for _, d := range control.desks {
			l.replies = append(l.replies, d.replies[i]...)
			d.replies[i] = d.replies[i][:0]
		}
		for _, d := range l.replies {
			c.soonest = min(c.soonest, d.at)
		}
	}
	c.collect(end)
}

// bell is a condition variable that polls for a moment first, because a window
// often takes less time than waking a goroutine would.
type bell struct {
	wake     sync.Cond
	sleepers atomic.Int32
}

const polling = 200 * time.Microsecond

func (b *bell) await(ready func() bool) {
	if ready() {
		return
	}
	for began := time.Now(); time.Since(began) < polling; {
		if ready() {
			return
		}
	}
	b.wake.L.Lock()
	defer b.wake.L.Unlock()
	for b.sleepers.Add(1); !ready(); {
		b.wake.Wait()
	}
	b.sleepers.Add(-1)
}

// ring is called after whatever may make a waiter ready.
func (b *bell) ring() {
	if b.sleepers.Load() > 0 {
		b.wake.L.Lock()
		defer b.wake.L.Unlock()
		b.wake.Broadcast()
	}
}
