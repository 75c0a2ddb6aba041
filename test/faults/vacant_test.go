package faults

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/plant"
	"splay/internal/power/lease"
)

var mustHappenIfVacant = []string{"lapses", "caps lowered", "trials within 1% of the cap", "looks at a lent floor", "looks at a floor that others use", "looks at ballast", "looks at a light lender"}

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

// One task waits for the node's floor, a later one is taken because it is to stop, and the agent restarts.
func TestANewAgentHoldsBackWhatTheLastOneDid(t *testing.T) {
	trial := newTrial(31000142)
	trial.vacant = true
	if err := trial.run(); err != nil {
		t.Fatal(err)
	}
}

// vacateSite leaves about half of the nodes without a steady job, and states what they then draw.
func (t *trial) vacateSite() string {
	s := t.scenario
	s.Groups[0].Count = max(s.Groups[0].Count-s.Site.Nodes, 1)
	s.Site.NodeIdleW = s.Site.NodeBaseW + float64(s.Site.AcceleratorsPerNode)*pick(t, s.Accelerator.IdleW, s.Accelerator.IdleW, floor-50)
	if t.rated && t.random.IntN(3) > 0 { // Such jobs soon fill a bucket, and their nodes lend too.
		s.Groups[0].ComputeW, s.Site.Surge.Seconds = pick(t, 600.0, 950), pick(t, 3.0, 4)
	}
	return fmt.Sprintf("\nwith %d steady jobs of %v W, and nodes that idle at %v W", s.Groups[0].Count, s.Groups[0].ComputeW, s.Site.NodeIdleW)
}

// underFloor returns how far under its floor the grant of a node is that draws as an idle one, as watts that are not above 0.
func (t *trial) underFloor(node int) site.Watts {
	if watts, _ := t.Plant.Node(node).Draw(); watts > t.scenario.Site.NodeIdleW {
		return 0
	}
	watts, _ := t.holds(node)
	return min(watts, 0)
}

// checkFloors requires a node that lacks more of its floor than a rating covers to run no job, and to draw as an idle one.
// What it lent under a rating comes back within a pledge of that rating's end. checkLimits holds the site to the new rating meanwhile.
func (t *trial) checkFloors() {
	if ratio := t.meter.book.SurgeInForce().Ratio; ratio >= t.lately.ratio || t.Now() > t.lately.at+lease.LongestPledge {
		t.lately = ratioAt{max(ratio, 1), t.Now()}
	}
	var lent site.Watts
	for index, held := range t.meter.held {
		node, under, hardware := t.Plant.Node(index), held.at(t.Now()), t.scenario.HardwareOf(index)
		if under >= 0 {
			continue
		}
		lent -= under
		t.tally["looks at a lent floor"]++
		uncovered := func(grant site.Watts) bool {
			return float64(hardware.NodeFloor()+grant)*t.lately.ratio < float64(hardware.NodeFloor())
		}
		if runsAJob(node) {
			t.tally["looks at a light lender"]++
			if uncovered(under) {
				t.failf("node %d runs a job, and is %d W short of its floor", index, -under)
			}
		}
		withOrphan, _ := t.holds(index)
		if watts, _ := node.Draw(); watts > t.scenario.Site.NodeIdleW && uncovered(withOrphan) {
			t.failf("node %d draws %.0f W, and is %d W short of its floor", index, watts, -under)
		}
	}
	if t.Meter.Granted()+lent > t.Cap() {
		t.tally["looks at a floor that others use"]++
	}
}

func runsAJob(node *plant.Node) bool { return node.Since() > 0 && len(node.Ended(nil)) == 0 }

// ratioAt is the ratio of a rating, and when that was last in force.
type ratioAt struct {
	ratio float64
	at    time.Duration
}

// In this trial an agent restarts while its guard burns ballast for a job that waits.
func TestANewAgentOfAnIdleNodeLendsItsFloorOnlyOnceItDrawsAsAnIdleOne(t *testing.T) {
	trial := newTrial(811234)
	standing(trial)
	if err := trial.run(); err != nil {
		t.Fatal(err)
	}
}
