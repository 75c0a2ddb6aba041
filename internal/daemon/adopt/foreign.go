package adopt

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/power/wire"
)

const (
	// foreignEvery is how often a node that adopts nothing looks for work that splay did not start.
	foreignEvery = time.Second
	// foreignAfter is how long such work must last. A task's own processes may outlast it by a moment.
	foreignAfter = 5 * time.Second
)

// Foreign notices work that splay did not start, on a node in mode schedule. Such work runs at the floor,
// and most often means that the mode was left out. Assign and Slots are safe for concurrent use.
type Foreign struct {
	// free are the accelerators that have no task. None is free until the node has been told its tasks.
	free, found atomic.Uint64
	since       [site.MaxAccelerators]time.Time // when each accelerator's work was first seen
}

// Assign takes the node's tasks.
func (f *Foreign) Assign(tasks []wire.Task) {
	free := ^site.Slots(0)
	for i := range tasks {
		free &^= tasks[i].Slots
	}
	f.free.Store(uint64(free))
}

// Slots returns the accelerators that have such work.
func (f *Foreign) Slots() site.Slots { return site.Slots(f.found.Load() & f.free.Load()) }

// Watch looks at the notes, and at the processes of each accelerator that has no task, until ctx ends.
func (f *Foreign) Watch(ctx context.Context, notes *Notes, list func(accelerator int) ([]int, error)) {
	for wait.For(ctx, foreignEvery) {
		f.look(time.Now(), notes, list)
	}
}

func (f *Foreign) look(now time.Time, notes *Notes, list func(int) ([]int, error)) {
	var noted, found site.Slots
	work, _ := notes.Read() // a node in this mode needs no notes
	for _, w := range work {
		noted |= w.Slots
	}
	computes := func(accelerator int) bool {
		pids, _ := list(accelerator) // the agent reports a card that fails
		return slices.ContainsFunc(pids, func(pid int) bool { return !isGuard(statOf(pid)) })
	}
	for i := range notes.Cards {
		switch bit := site.Slots(1) << i; {
		case site.Slots(f.free.Load())&bit == 0 || noted&bit == 0 && !computes(i):
			f.since[i] = time.Time{}
		case f.since[i].IsZero():
			f.since[i] = now
		case now.Sub(f.since[i]) >= foreignAfter:
			found |= bit
		}
	}
	if f.found.Swap(uint64(found)) == 0 && found != 0 {
		slog.Error("work that splay did not start is held at the floor; if another scheduler has this node, set mode: adopt or mode: shadow",
			"accelerators", slices.Collect(found.All))
	}
}
