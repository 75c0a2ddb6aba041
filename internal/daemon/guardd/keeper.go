package guardd

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/child"
	"splay/internal/daemon/loop"
	"splay/internal/daemon/pidlock"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
)

const (
	// A guard answers every order, and never waits for a card before it does. One
	// that has been silent for half of standInAfter is asked again. After all of it,
	// or sooner if the lease would have no time left, the keeper floors the node
	// itself. A guard that was only short of processor time then puts the limits
	// back; one that stays silent until frozenAfter is ended.
	standInAfter = 220 * time.Millisecond
	frozenAfter  = time.Second
	// glance is the most silence that one look may count, so that an agent which
	// was itself frozen does not blame its guard.
	glance = 50 * time.Millisecond

	startWithin = 30 * time.Second // NVML can take seconds to start
	restartGap  = time.Second      // between guards that end before they answer
)

// Keeper is the agent's side of a guard. It floors the node while the guard is
// silent or gone, ends one that has frozen, and starts another. Order, Next and Tick belong to the
// agent's loop.
type Keeper struct {
	// Floored is called on the agent's loop when the keeper floors the node in a guard's place.
	Floored func(mono.Time)
	// Keeps reports, as Run's context ends, whether the node is to keep its allocation.
	Keeps func() bool
	// Restarts reports, at the same time, whether another agent is about to start.
	Restarts func() bool

	config Config
	limits device.Limits
	inbox  *loop.Loop
	status func(mono.Time, guard.Status)

	process *child.Process // nil while no guard is up
	link    *child.Link
	latest  guard.Order
	absent  guard.Status // what answers the orders, if it is Absent
	looked  mono.Time
	silence time.Duration
	standIn time.Duration // standInAfter, or what the lease leaves

	// flooring marks the cards that are in a call from the keeper.
	flooring []atomic.Bool
	// recorded has the cards that the guard's flooredRecord names.
	recorded atomic.Uint64
}

// NewKeeper returns a Keeper that calls status on inbox. It writes to limits only
// while no guard answers, and only the floor.
func NewKeeper(config Config, limits device.Limits, inbox *loop.Loop, status func(mono.Time, guard.Status)) *Keeper {
	return &Keeper{
		config: config, limits: limits, inbox: inbox, status: status, Floored: func(mono.Time) {}, Keeps: func() bool { return false },
		Restarts: func() bool { return false },
		standIn:  min(standInAfter, lease.Term-config.Hardware.Actuation-guard.Margin),
		flooring: make([]atomic.Bool, config.Hardware.Accelerators),
	}
}

// Order passes an order on. If no guard is up, the next one gets it.
func (k *Keeper) Order(order *guard.Order) {
	k.latest = *order
	k.latest.Limits, k.latest.Least = slices.Clone(order.Limits), slices.Clone(order.Least)
	k.latest.Standing, k.latest.Fade.Widths = slices.Clone(order.Standing), slices.Clone(order.Fade.Widths)
	k.latest.Unaided = slices.Clone(order.Unaided)
	if k.process != nil {
		k.link.Supersede(order)
	}
}

// Next returns when Tick is due.
func (k *Keeper) Next() mono.Time {
	if k.owesAnswer() {
		return 0
	}
	if k.process == nil {
		return mono.Never
	}
	return k.looked.Add(k.gap())
}

func (k *Keeper) owesAnswer() bool { return k.absent.Absent && k.absent.Seq != k.latest.Seq }

// answerAlone has the keeper answer orders until a guard is up, so that the agent can hand its watts
// back. No card can be raised, and those that could not be floored are charged at the peak.
func (k *Keeper) answerAlone(unfloored site.Slots) {
	hw := &k.config.Hardware
	stuck := hw.Cost(site.Watts(unfloored.Count()) * (hw.Peak - hw.Floor))
	k.absent = guard.Status{Absent: true, Charged: stuck, Stuck: stuck, Bad: 1<<hw.Accelerators - 1}
}

// gap returns the time from one look to the next.
func (k *Keeper) gap() time.Duration {
	if k.silence < k.standIn/2 {
		return k.standIn/2 - k.silence
	}
	if k.silence < k.standIn {
		return min(glance, k.standIn-k.silence)
	}
	return glance
}

// Tick looks at how long the guard has been silent. It may be called early.
func (k *Keeper) Tick(now mono.Time) {
	if k.owesAnswer() {
		k.absent.Seq = k.latest.Seq
		k.status(now, k.absent)
	}
	if k.process == nil {
		return
	}
	before := k.silence
	k.silence += min(now.Sub(k.looked), k.gap())
	k.looked = now
	switch passed := func(limit time.Duration) bool { return before < limit && k.silence >= limit }; {
	case passed(frozenAfter):
		k.end()
	case passed(k.standIn):
		slog.Warn("the guard is late to answer; flooring the node meanwhile")
		go k.floor()
		k.Floored(now)
	case passed(k.standIn / 2):
		k.link.Supersede(&k.latest)
	}
}

func (k *Keeper) end() {
	slog.Error("the guard does not answer; ending it", "pid", k.process.PID())
	k.process.Signal(syscall.SIGKILL)
	// One that is stuck in the driver may take long to die, and the floor cannot wait for that.
	conn := k.process.Conn
	time.AfterFunc(glance, func() { _ = conn.Close() })
	k.process = nil
}

// Run keeps a guard running until ctx ends, and then has it leave the node at its floor or its allocation, and stop.
func (k *Keeper) Run(ctx context.Context) error {
	k.config.Legacy.Floored = k.config.flooredCards()
	for ; ctx.Err() == nil; k.config.Legacy = k.afterDeath() {
		// A guard that is stuck in the driver dies only when its call returns. It starts
		// no other, so the floor need not wait for that.
		err := End(k.config.Dir, func() {
			if k.config.Legacy.Fallback.Allocation == 0 {
				k.floor()
			}
		})
		if errors.Is(err, pidlock.ErrLingers) {
			slog.Error("the node stays at its floor", "error", err)
			continue
		} else if err != nil {
			return err
		}
		answered, err := k.runGuard(ctx)
		if ctx.Err() == nil {
			slog.Error("the guard has gone; the node is at its floor until another is up", "error", err)
		}
		if answered {
			continue
		}
		if unfloored := k.floor(); wait.For(ctx, restartGap) { // in which the floors take effect
			k.inbox.Must(func(mono.Time) { k.answerAlone(unfloored) })
		}
	}
	return nil
}

// afterDeath returns what a guard that has died leaves to the next: no allocation, but the cards that had failed at their floors.
// That one starts at once, before any could be reset and fail again. A guard that never answers passes nothing on.
func (k *Keeper) afterDeath() guard.Legacy {
	return guard.Legacy{Floored: site.Slots(k.recorded.Swap(0))}
}

// runGuard starts a guard, and returns when it has exited and the node is floored.
func (k *Keeper) runGuard(ctx context.Context) (answered bool, err error) {
	options := child.Options{Args: []string{"guard"}, Output: os.Stderr}
	if k.config.ExitWithStdin {
		options.Stdin = os.Stdin
	}
	// A guard whose record the next agent needs is left running, as if this one had died.
	handsOver := sync.OnceValue(func() bool { return k.Restarts() && k.recorded.Load() != 0 })
	process, err := child.Start(options)
	if err != nil {
		return false, err
	}
	var stays atomic.Bool
	defer context.AfterFunc(ctx, func() {
		if !handsOver() {
			stays.Store(k.dismiss(process.Signal))
		}
		if handsOver() || stays.Load() {
			_ = process.Conn.Close()
		}
	})()
	link := child.NewLink(process.Conn, backlog)
	link.Send(new(k.config))
	tooSlow := time.AfterFunc(startWithin, process.Kill)
	defer tooSlow.Stop()
	child.Each(link, func(status *guard.Status) {
		first := !answered
		answered = true
		tooSlow.Stop()
		k.recorded.Store(uint64(status.Floored))
		k.inbox.Must(func(now mono.Time) {
			// No order goes to a guard before it is watched.
			if first {
				k.process, k.link, k.absent = process, link, guard.Status{}
				link.Supersede(&k.latest)
			}
			k.looked, k.silence = now, 0
			k.status(now, *status)
		})
	})
	if ctx.Err() != nil && handsOver() {
		k.floor()
		return answered, nil
	}
	if stays.Load() || ctx.Err() != nil && process.Err() == nil && Allocated(k.config.Dir) {
		return answered, nil
	}
	k.floor()
	_ = forgetLegacy(k.config.Dir)
	k.inbox.Must(func(now mono.Time) {
		k.process = nil
		k.Floored(now)
	})
	return answered, process.Err()
}

// dismiss tells a guard to stop, and later makes it. The agent's loop has ended, so nothing
// would notice that the guard is frozen, and the keeper floors the node unless that has soon taken its allocation.
//
// It reports whether the guard stays on, to follow a curtailment's ramp. That guard stops by itself at the ramp's end.
func (k *Keeper) dismiss(signal func(syscall.Signal)) (stays bool) {
	kill := time.AfterFunc(k.config.Hardware.Actuation+2*time.Second+lease.Term+lease.Notice, func() { signal(syscall.SIGKILL) })
	if k.Keeps() {
		signal(leaveSignal)
		for deadline := time.Now().Add(k.standIn); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
			if file, ok := readLegacy(k.config.Dir); ok {
				return file.ramps(k.config.Clock.Now()) && WithinAllocation(k.config.Dir) && kill.Stop()
			}
		}
	}
	signal(syscall.SIGTERM)
	k.floor()
	return false
}

// floor sets every card to its floor, all at once, and waits for those that answer in time.
// It returns the cards that it has not seen to take it.
func (k *Keeper) floor() (unfloored site.Slots) {
	done, calls := make(chan site.Slots, len(k.flooring)), 0
	unfloored = 1<<len(k.flooring) - 1
	for i := range k.flooring {
		if !k.flooring[i].CompareAndSwap(false, true) {
			continue // it hangs in an earlier call, which floors it if it ever returns
		}
		calls++
		go func() {
			floored := site.Slots(1) << i
			if err := k.limits.SetLimit(i, k.config.Hardware.Floor); err != nil {
				floored = 0
				slog.Error("cannot floor an accelerator", "accelerator", i, "error", err)
			}
			k.flooring[i].Store(false)
			done <- floored
		}()
	}
	for late := time.After(lease.Term); calls > 0; calls-- {
		select {
		case floored := <-done:
			unfloored &^= floored
		case <-late:
			return unfloored
		}
	}
	return unfloored
}

// PID returns the process id of the guard of the node whose directory is dir, or 0 if it has none.
func PID(dir string) (int, error) { return pidlock.Holder(lockPath(dir)) }

// Locks returns the paths of those that a node's guard and its backstop hold.
func Locks(dir string) []string { return []string{lockPath(dir), backstopLockPath(dir)} }
