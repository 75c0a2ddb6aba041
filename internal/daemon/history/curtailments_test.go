package history

import (
	"slices"
	"testing"
	"time"

	"splay/internal/cluster/state"
)

// The order is given after the backup, so the restored cluster does not have it, and nobody can end it.
func TestACurtailmentThatARestoreHasForgottenEndsWithTheRestore(t *testing.T) {
	r := newRig(t)
	r.order(700_000, 0, day)
	backup := slices.Clone(r.orders)
	r.draw(10*second, 600_000)
	restore := func(orders int) millis {
		r.kill(10 * second)
		r.orders, r.founded = backup[:orders], r.now.time()
		r.draw(20*second, 600_000)
		return r.now - 20*second
	}
	forgotten := restore(0)
	remembered := restore(1) // from a later backup
	dueIn := func(from, to millis) (due []float64) {
		for _, c := range must(r.reader().Report(from.time(), to.time())).GetCurtailments() {
			due = append(due, c.GetDueS())
		}
		return due
	}
	if due := dueIn(forgotten, remembered); len(due) > 0 {
		t.Errorf("while no cluster had it, it was due for %v s", due)
	}
	if due := dueIn(midnight, r.now); !slices.Equal(due, []float64{20, 20}) {
		t.Errorf("it was due for %v s", due)
	}
}

func TestACurtailmentThatHeldAcrossAStepOfTheClockIsListedOnce(t *testing.T) {
	const step = 2 * time.Hour
	r := newRig(t)
	r.order(700_000, 0, hour)
	r.draw(10*second, 600_000)
	r.kill(2 * hour)
	moved := r.orders[0] // as a [state.ClockStep] leaves it
	moved.Ordered, moved.Course.Until = moved.Ordered.Add(step), moved.Course.Until.Add(step)
	moved.Step, moved.FirstOrdered = 1, r.orders[0].Ordered
	r.orders = []state.Curtailment{moved}
	r.draw(10*second, 600_000)
	listed := must(r.reader().Report(midnight.time(), r.now.time())).GetCurtailments()
	if len(listed) != 1 || listed[0].GetUntil().AsTime().UnixNano() != int64(moved.Course.Until) {
		t.Errorf("it is listed as %v", listed)
	}
}
