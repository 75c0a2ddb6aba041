package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
)

// restartThree restarts all three controllers, with one step of all their wall clocks.
func restartThree(w *World, step time.Duration) {
	w.At(w.Now()+time.Second, w.Hit(scenario.PowerOff, ControllerProcess(1), ControllerProcess(2), ControllerProcess(3)))
	for id := site.ControllerID(1); id <= 3; id++ {
		w.StepWallClock(id, step)
	}
}

func TestLateNodesShowThreeControllersAStepOfTheClock(t *testing.T) {
	for _, c := range []struct {
		unheard  time.Duration
		election bool
	}{{5 * time.Second, false}, {45 * time.Second, false}, {45 * time.Second, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, _ := clockSite(t, 3)
			w.Propose(state.Command{Cancel: &state.Cancel{Job: 1}}, func(state.Result) {})
			w.RunUntil(w.Now() + curtailedFor)
			due := w.Now() + dueIn
			orderDates(w, "before", w.SiteTime())
			heal := w.Isolate(false, NodeProcess(0), NodeProcess(1))
			restartThree(w, 2*time.Hour)
			w.RunUntil(w.Now() + c.unheard)
			if c.election {
				w.At(w.Now()+5*time.Second, w.Hit(scenario.Kill, ControllerProcess(w.Leader())))
				w.RunUntil(w.Now() + 10*time.Second)
			}
			heal()
			// The nodes must have learnt of the step, or the next restart would make it again.
			for range 2 {
				w.RunUntil(w.Now() + 15*time.Second)
				if wrong := misdated(w, "before", due); wrong != nil {
					t.Fatal(wrong)
				}
				restartThree(w, 0)
			}
		})
	}
}
