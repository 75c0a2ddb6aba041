package guard_test

import (
	"errors"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/guard"
)

const ms = time.Millisecond

var errDevice = errors.New("device error")

type change struct {
	at    mono.Time
	watts site.Watts
}

// card is an accelerator that applies writes in order, and misbehaves on request.
// As in NVML, it reads back what was last written, unless it lags.
type card struct {
	inForce site.Watts
	pending []change
	asked   site.Watts
	least   site.Watts
	stepped int // writes toward the next least draw

	delay      time.Duration // from the return of a write until it is in force
	lags       bool          // it reads back the limit in force
	hangs      bool
	failReads  bool
	failWrites bool
	failLeast  bool
	applyFails bool // a write that returns an error takes effect all the same

	call    *guard.Call // the one that it is in
	returns mono.Time   // Never while it hangs
}

// most returns the highest limit that is in force or on its way.
func (c *card) most() site.Watts {
	most := c.inForce
	for _, p := range c.pending {
		most = max(most, p.watts)
	}
	if c.call != nil && c.call.Op == guard.SetLimit {
		most = max(most, c.call.Watts)
	}
	return most
}

// rig drives a guard and its cards in virtual time.
type rig struct {
	now    mono.Time
	hw     site.Hardware
	cards  []card
	guard  *guard.Guard
	status guard.Status
	seq    uint64
	least  []site.Watts // for the next orders

	// blocks draws the time for which a write blocks; writes go one at a time.
	blocks func() time.Duration
	// parallel has the writes go side by side instead.
	parallel bool
	queue    mono.Time // when the latest write returns
	log      []guard.Call

	// reads is how long each read blocks, on top of a write.
	reads time.Duration

	relative bool // least draws follow the limits

	// leastSteps is how many writes a least draw takes besides the last.
	leastSteps int

	writes, ticks int
	onWrite       func(accelerator int, watts site.Watts)
	onStep        func()
}

func hardware(accelerators int) site.Hardware {
	return site.Hardware{Accelerators: accelerators, Base: 500, Peak: 2000, Floor: 600, Actuation: 50 * ms}
}

func newRig(hw site.Hardware, set ...func(*rig)) *rig {
	r := &rig{now: mono.Time(time.Hour), hw: hw, cards: make([]card, hw.Accelerators), onStep: func() {}}
	for i := range r.cards {
		r.cards[i] = card{inForce: hw.Peak, asked: hw.Peak, delay: hw.Actuation}
	}
	for _, change := range set {
		change(r)
	}
	r.guard = guard.New(r.now, hw, r)
	if r.parallel {
		r.guard.WriteSideBySide()
	}
	return r
}

// floored returns a rig whose guard has finished starting.
func floored(hw site.Hardware, set ...func(*rig)) *rig {
	r := newRig(hw, set...)
	r.run(hw.Actuation + ms)
	for r.guard.Unfloored() != 0 {
		r.run(ms)
	}
	r.writes, r.ticks, r.log = 0, 0, nil
	return r
}

func (r *rig) Status(status guard.Status) { r.status = status }

// lagging makes every card read back the limit in force.
func lagging(r *rig) {
	for i := range r.cards {
		r.cards[i].lags = true
	}
}

// slowWrites makes each write block for a time, and gives the cards the rest of the bound as their delay.
func slowWrites(each time.Duration) func(*rig) {
	return func(r *rig) {
		r.blocks = func() time.Duration { return each }
		for i := range r.cards {
			r.cards[i].delay = max(r.hw.Actuation-time.Duration(len(r.cards))*each, 0)
		}
	}
}

// sideBySide is slowWrites for cards that do not wait for one another.
func sideBySide(each time.Duration) func(*rig) {
	return func(r *rig) {
		r.parallel, r.blocks = true, func() time.Duration { return each }
		for i := range r.cards {
			r.cards[i].delay = r.hw.Actuation - each
		}
	}
}

func (r *rig) Start(call guard.Call) (guard.Result, bool) {
	c := &r.cards[call.Accelerator]
	if c.call != nil {
		panic("two calls on one card")
	}
	if call.Op == guard.SetLimit && r.onWrite != nil {
		r.onWrite(call.Accelerator, call.Watts)
	}
	if !c.hangs && (call.Op == guard.Check || r.blocks == nil) {
		return call.On(r), true
	}
	c.call, c.returns = new(call), mono.Never
	if call.Op != guard.Check {
		r.log = append(r.log, call)
	}
	r.hang(call.Accelerator, c.hangs)
	return guard.Result{}, false
}

// hang makes a card's calls block, or lets them go on.
func (r *rig) hang(accelerator int, hangs bool) {
	c := &r.cards[accelerator]
	if c.hangs = hangs; hangs || c.call == nil || c.returns != mono.Never {
		return
	}
	if c.returns = r.now; r.blocks != nil && c.call.Op != guard.Check {
		if r.parallel {
			r.queue = r.now
		}
		r.queue = max(r.queue, r.now).Add(r.blocks())
		if c.call.Op == guard.SetLimit {
			r.queue = r.queue.Add(3 * r.reads)
		}
		c.returns = r.queue
	}
}

func (r *rig) LeastFollowsLimit() bool { return r.relative }

func (r *rig) SetLeast(accelerator int, watts site.Watts) error {
	c := &r.cards[accelerator]
	if c.failWrites || c.failLeast {
		return errDevice
	}
	c.least = watts
	return nil
}

func (r *rig) StepLeast(accelerator int, watts site.Watts) (bool, error) {
	c := &r.cards[accelerator]
	if c.stepped++; watts > 0 && c.stepped <= r.leastSteps {
		return true, nil
	}
	c.stepped = 0
	return false, r.SetLeast(accelerator, watts)
}

func (r *rig) SetLimit(accelerator int, watts site.Watts) error {
	r.writes++
	c := &r.cards[accelerator]
	if !c.failWrites || c.applyFails {
		c.pending, c.asked = append(c.pending, change{r.now.Add(c.delay), watts}), watts
	}
	if c.failWrites {
		return errDevice
	}
	return nil
}

func (r *rig) Limit(accelerator int) (site.Watts, error) {
	c := &r.cards[accelerator]
	if c.failReads {
		return 0, errDevice
	}
	if c.lags {
		return c.inForce, nil
	}
	return c.asked, nil
}

func (r *rig) reset(accelerator int) {
	c := &r.cards[accelerator]
	c.inForce, c.asked, c.pending = r.hw.Peak, r.hw.Peak, nil
}

func (r *rig) advance(to mono.Time) {
	r.now = to
	for i := range r.cards {
		c := &r.cards[i]
		for len(c.pending) > 0 && c.pending[0].at <= to {
			c.inForce = c.pending[0].watts
			c.pending = c.pending[:copy(c.pending, c.pending[1:])]
		}
	}
}

func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); ; r.onStep() {
		next, returning := r.guard.Next(), -1
		for i := range r.cards {
			if c := &r.cards[i]; c.call != nil && c.returns <= next {
				next, returning = c.returns, i
			}
		}
		if next > end {
			r.advance(end)
			r.onStep()
			return
		}
		r.advance(max(r.now, next))
		if returning >= 0 {
			call := r.cards[returning].call
			r.cards[returning].call = nil
			var clock mono.Time
			r.guard.Returned(r.now, returning, call.Timed(r, func() mono.Time { clock = clock.Add(r.reads); return clock }))
			continue
		}
		r.guard.Tick(r.now)
		r.ticks++
		if r.guard.Next() <= r.now {
			panic("the guard is still due after a tick")
		}
	}
}

func (r *rig) order(budget site.Watts, lease time.Duration, limits ...site.Watts) {
	r.seq++
	r.guard.Order(r.now, &guard.Order{Seq: r.seq, Limits: limits, Budget: budget, Expiry: r.now.Add(lease), Least: r.least})
	r.onStep()
}

func (r *rig) inForce() []site.Watts {
	limits := make([]site.Watts, len(r.cards))
	for i := range r.cards {
		limits[i] = r.cards[i].inForce
	}
	return limits
}

func (r *rig) cost(limits site.Watts) site.Watts {
	return r.hw.Base + r.hw.Cost(limits) - r.hw.NodeFloor()
}

// exposure returns what the cards can truly cost, now or later, above the floor.
func (r *rig) exposure() site.Watts {
	var sum site.Watts
	for i := range r.cards {
		sum += r.cards[i].most()
	}
	return r.cost(sum)
}
