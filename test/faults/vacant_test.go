package faults

import (
	"fmt"
	"testing"

	"splay/internal/base/site"
	"splay/internal/lab/plant"
)

var mustHappenIfVacant = []string{"lapses", "caps lowered", "trials within 1% of the cap", "looks at a lent floor", "looks at a floor that others use", "looks at ballast"}

// A third of its trials have a rating and ballast too, and a quarter have named limits.
func TestVacantSearch(t *testing.T) {
	searchSome(t, (*seeds+1)/2, mustHappenIfVacant, func(t *trial) {
		t.vacant, t.rated = true, t.seed%3 == 0
		t.metered = t.seed%6 == 0
		if t.seed%4 == 1 {
			t.wired = &wired{}
		}
	})
}

// A task that is told to stop before it starts is taken at once, and the feeder's fill applies to it.
func TestANodeThatLacksItsFloorBurnsNothingForATaskThatNeverStarts(t *testing.T) {
	trial := newTrial(3100233)
	trial.vacant, trial.rated, trial.wired = true, true, &wired{}
	if err := trial.run(); err != nil {
		t.Fatal(err)
	}
}

// vacateSite leaves about half of the nodes without a steady job, and states what they then draw.
func (t *trial) vacateSite() string {
	s := t.scenario
	s.Groups[0].Count = max(s.Groups[0].Count-s.Site.Nodes, 1)
	s.Site.NodeIdleW = s.Site.NodeBaseW + float64(s.Site.AcceleratorsPerNode)*pick(t, s.Accelerator.IdleW, s.Accelerator.IdleW, floor-50)
	return fmt.Sprintf("\nwith %d steady jobs, and nodes that idle at %v W", s.Groups[0].Count, s.Site.NodeIdleW)
}

// underFloor returns how far under its floor a node's grant is, as watts that are not above 0.
func (t *trial) underFloor(node int) site.Watts {
	watts, _ := t.holds(node)
	return min(watts, 0)
}

// checkFloors requires a node that lacks any of its floor to run no job, and to draw no more than its grant.
func (t *trial) checkFloors() {
	var lent site.Watts
	for index, held := range t.meter.held {
		node, under := t.Plant.Node(index), held.at(t.Now())
		if under >= 0 {
			continue
		}
		lent -= under
		t.tally["looks at a lent floor"]++
		if runsAJob(node) {
			t.failf("node %d runs a job, and is %d W short of its floor", index, -under)
		}
		if watts, _ := node.Draw(); watts > t.scenario.Site.NodeIdleW && t.underFloor(index) < 0 {
			t.failf("node %d draws %.0f W, and is %d W short of its floor", index, watts, -under)
		}
	}
	if t.Meter.Granted()+lent > t.Cap() {
		t.tally["looks at a floor that others use"]++
	}
}

func runsAJob(node *plant.Node) bool { return node.Since() > 0 && len(node.Ended(nil)) == 0 }
