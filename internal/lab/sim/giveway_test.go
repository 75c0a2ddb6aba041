package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/power/allocator"
)

var deadSeeds = flag.Int("dead-seeds", 36, "how many seeds TestSearchForALimitThatAFewDeadNodesPass runs")

// The floor and the peak of the nodes of these tests, which have eight accelerators.
const nodeFloorW, nodePeakW = 4800, 16_000

// busySite returns a site of full nodes at 15 s.
func busySite(t *testing.T, seal string, capW, nodes, feeders int) *World {
	return begin(t, 15, `{"duration_s": 90, "site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": %q, "nodes": %d, "feeders": %d, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": %[3]d, "accelerators": 8, "even": true, "duty": 0.99, "exchange_w": 1500}]}`, capW, seal, nodes, feeders)
}

// highestDraw returns the most that some nodes draw together from now until a time.
func (w *World) highestDraw(until time.Duration, nodes ...int) (highest float64) {
	for w.Now() < until {
		w.RunUntil(w.Now() + 20*time.Millisecond)
		highest = max(highest, w.drawOf(nodes))
	}
	return highest
}

func (w *World) drawOf(nodes []int) (sum float64) {
	for _, node := range nodes {
		watts, _ := w.Plant.Node(node).Draw()
		sum += watts
	}
	return sum
}

// exposure returns what the leader's status says of the silent nodes.
func (w *World) exposure() allocator.Exposure {
	status, _ := w.Status(w.Leader())
	return status.Counters.Exposure
}

// The cap has 28 kW for jobs, so 16.8 kW beside the silent node's peak. The three others have allocations of 7 kW.
func TestNodesGiveUpTheirAllocationsForASilentPeakThatNoLoansCover(t *testing.T) {
	const capW = 47_200
	for _, seal := range []string{"off", "on"} {
		for _, feeders := range []int{1, 2, 4} {
			t.Run(fmt.Sprintf("seal %s, %d feeders", seal, feeders), func(t *testing.T) {
				t.Parallel()
				w := busySite(t, seal, capW, 4, feeders)
				heal := w.Isolate(false, NodeProcess(0))
				w.RunUntil(20 * time.Second)
				draw := nodePeakW + w.highestDraw(30*time.Second, 1, 2, 3)
				if draw > capW || draw < 0.97*capW {
					t.Errorf("with the silent node at its peak the site draws %.0f W", draw)
				}
				if e := w.exposure(); e.Exposed != 0 || e.GivenWay < 3000 {
					t.Errorf("the status has %+v", e)
				}
				heal()
				w.RunUntil(45 * time.Second)
				const spans = 3 // A job's probe of its speed curve moves its limit by a twentieth for about one.
				limits := map[site.JobID]float64{}
				for range spans {
					for job, limit := range w.meanLimits() {
						limits[job] += limit / spans
					}
				}
				for job, limit := range limits {
					if limit < 1400 {
						t.Errorf("job %d has %.0f W once the node is heard again", job, limit)
					}
				}
			})
		}
	}
}

// The feeders' caps add up to the site's, so the room that the dead node's feeder makes under its own is enough.
func TestASoundFeederKeepsItsWattsWhenAnotherGivesWayUnderItsOwnCap(t *testing.T) {
	t.Parallel()
	const feederW = 47_200
	w := begin(t, 15, `{"duration_s": 40, "site": {"cap_w": %d, "feeder_cap_w": %d, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "feeders": 2, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 8, "accelerators": 8, "even": true, "duty": 0.99, "exchange_w": 1500}]}`, 2*feederW, feederW)
	before := w.highestDraw(20*time.Second, 4, 5, 6, 7)
	w.Isolate(false, NodeProcess(0))
	w.RunUntil(26 * time.Second)
	if after := w.highestDraw(31*time.Second, 4, 5, 6, 7); after < 0.98*before {
		t.Errorf("the sound feeder drew %.0f W, and now draws %.0f W", before, after)
	}
	if draw := nodePeakW + w.highestDraw(36*time.Second, 1, 2, 3, 4, 5, 6, 7); draw > 2*feederW {
		t.Errorf("with the dead node at its peak the site draws %.0f W", draw)
	}
}

// The 4.2 kW that the others must give up are more than the swing budget.
func TestASealedSiteGivesWayWithinItsSwingBudget(t *testing.T) {
	for name, limits := range map[string]string{
		"the site's cap": `"cap_w": 47200`,
		"a rack":         `"cap_w": 64000, "wiring": [{"name": "rack", "nodes": 4, "hard_w": 47200}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := begin(t, 900, `{"duration_s": 1200, "settle_s": 840, "site": {%s, "swing_w": 4000, "swing_seal": "on", "nodes": 4, "accelerators_per_node": 8},
				"jobs": [{"name": "a", "count": 4, "accelerators": 8, "even": true, "duty": 0.99, "exchange_w": 1500}]}`, limits)
			w.Isolate(false, NodeProcess(0))
			w.RunUntil(910 * time.Second)
			over := nodePeakW + w.highestDraw(915*time.Second, 1, 2, 3) - 47_200
			if e := w.exposure(); over <= 0 || float64(max(e.Exposed, e.BeneathLimits)) < over {
				t.Errorf("at first the peak would pass the limit by %.0f W, and the status has %+v", over, e)
			}
			w.RunUntil(1150 * time.Second)
			over = nodePeakW + w.highestDraw(1190*time.Second, 1, 2, 3) - 47_200
			if e := w.exposure(); over > 0 || e.Exposed+e.BeneathLimits > 0 {
				t.Errorf("in the end the peak would pass the limit by %.0f W, and the status has %+v", over, e)
			}
			if swing := recordOf(t, w).Judge().SwingW; swing > 4000 {
				t.Errorf("the swing was %.0f W", swing)
			}
		})
	}
}

func TestNodesHaveTheirWattsBackOnceADeadOneIsDeclaredOff(t *testing.T) {
	t.Parallel()
	w := busySite(t, "off", 47_200, 4, 1)
	before := w.highestDraw(20*time.Second, 1, 2, 3)
	w.Hit(scenario.Kill, NodeProcess(0))
	w.RunUntil(30 * time.Second)
	w.Propose(state.Command{Down: &state.Down{Node: 1}}, func(state.Result) {})
	w.RunUntil(40 * time.Second)
	if after := w.highestDraw(45*time.Second, 1, 2, 3); after < before {
		t.Errorf("they drew %.0f W, and now draw %.0f W", before, after)
	}
}

// The cap has 10 kW above the floors, and the silent node's peak alone is 11.2 kW. To floor the other node would prove nothing.
func TestTheStatusSaysWhenASilentPeakAlonePassesTheCap(t *testing.T) {
	t.Parallel()
	w := busySite(t, "off", 19_600, 2, 1)
	w.Isolate(false, NodeProcess(0))
	w.RunUntil(25 * time.Second)
	if e := w.exposure(); e.Uncoverable < 1150 || e.Uncoverable > 1250 || e.Exposed < 6000 || e.GivenWay != 0 {
		t.Errorf("the status has %+v", e)
	}
	if draw := w.highestDraw(30*time.Second, 1); draw < 9500 {
		t.Errorf("the other node draws only %.0f W", draw)
	}
}

// The others could make room for these peaks, but only by giving up half of what they have above their floors.
func TestNobodyGivesWayInAWidePartition(t *testing.T) {
	for _, seal := range []string{"off", "on"} {
		t.Run("seal "+seal, func(t *testing.T) {
			t.Parallel()
			const nodes, allocationW = 12, nodeFloorW + 7000
			w := busySite(t, seal, nodes*allocationW, nodes, 2)
			var undo []func()
			for node := range 5 {
				undo = append(undo, w.Isolate(false, NodeProcess(2*node)))
			}
			w.RunUntil(18 * time.Second)
			for i, heal := range undo { // They come back within a second, and the last few must not be taken for dead.
				w.At(30*time.Second+time.Duration(i)*50*time.Millisecond, heal)
			}
			heard := []int{1, 3, 5, 7, 9, 10, 11}
			for w.Now() < 35*time.Second {
				if draw := w.highestDraw(w.Now()+200*time.Millisecond, heard...); draw < 0.93*float64(len(heard)*allocationW) {
					t.Fatalf("at %v the nodes that are heard draw %.0f W", w.Now(), draw)
				}
				if e := w.exposure(); w.Now() < 30*time.Second && (e.Exposed < 20_000 || e.GivenWay != 0) {
					t.Fatalf("at %v the status has %+v", w.Now(), e)
				}
			}
		})
	}
}

func TestNobodyGivesWayForAgentsThatRestartInTurn(t *testing.T) {
	t.Parallel()
	w := busySite(t, "off", 47_200, 4, 1)
	for turn := range 8 {
		restart := w.Hit(scenario.Kill, NodeProcess(turn%4))
		w.At(w.Now()+2*time.Second, restart)
		for range 22 {
			w.RunUntil(w.Now() + 100*time.Millisecond)
			if e := w.exposure(); e.GivenWay != 0 {
				t.Fatalf("at %v the status has %+v", w.Now(), e)
			}
		}
	}
}

// The rack has 10 kW above the floors, and the dead node's peak alone is 11.2 kW.
func TestTheStatusSaysWhenANamedLimitRestsOnADeadNode(t *testing.T) {
	t.Parallel()
	w := begin(t, 15, `{"duration_s": 40,
		"site": {"cap_w": 64000, "nodes": 4, "accelerators_per_node": 8, "swing_w": 1000000, "swing_seal": "off", "wiring": [{"name": "rack", "nodes": 2, "hard_w": 19600}]},
		"jobs": [{"name": "a", "count": 4, "accelerators": 8, "even": true, "duty": 0.99, "exchange_w": 1500}]}`)
	w.Isolate(false, NodeProcess(0))
	w.RunUntil(25 * time.Second)
	if e := w.exposure(); e.BeneathLimits < 6000 || e.Exposed != 0 {
		t.Errorf("the status has %+v", e)
	}
}

// deadSite is a small site of TestSearchForALimitThatAFewDeadNodesPass. Each of its limits has groupSize neighbouring nodes.
type deadSite struct {
	text             string
	nodes, groupSize int
	limitW           float64
	// paced says that a narrow corridor may let the nodes down only in steps.
	paced bool
}

// drawDeadSite returns a site that is bound by its own cap, its feeders' caps or its racks, by turns.
func drawDeadSite(seed int, random *rand.Rand) deadSite {
	s := deadSite{nodes: oneOf(random, 4, 8, 12)}
	s.groupSize = s.nodes
	each, feeders := nodeFloorW+oneOf(random, 4000, 5500, 7000, 9000), oneOf(random, 1, 1, 2, 4)
	limits := fmt.Sprintf(`"cap_w": %d`, s.nodes*each)
	switch seed % 3 {
	case 1:
		s.groupSize, feeders = 4, s.nodes/4
		limits = fmt.Sprintf(`"cap_w": %d, "feeder_cap_w": %d`, s.nodes*nodePeakW, 4*each)
	case 2:
		s.groupSize, feeders = 4, oneOf(random, 1, s.nodes/4, s.nodes/2)
		limits = fmt.Sprintf(`"cap_w": %d, "wiring": [{"name": "rack", "nodes": 4, "hard_w": %d}]`, s.nodes*nodePeakW, 4*each)
	}
	s.limitW = float64(s.groupSize * each)
	size := oneOf(random, 2, 8)
	jobs := (s.nodes - oneOf(random, 0, 0, 1, 2)) * 8 / size
	swingW, seal := oneOf(random, 1_000_000, 1_000_000, 30_000), oneOf(random, "off", "off", "on")
	s.paced = seal == "on" && swingW < 1_000_000
	s.text = fmt.Sprintf(`{"seed": %d, "duration_s": 90,
		"site": {%s, "swing_w": %d, "swing_seal": %q, "nodes": %d, "feeders": %d, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": %d, "accelerators": %d, "duty": %v, "exchange_w": %d},
			{"name": "urgent", "count": 1, "accelerators": %[8]d, "priority": 5, "protected": %[11]v, "duty": 0.99, "exchange_w": 1500}]}`,
		seed, limits, swingW, seal, s.nodes, feeders,
		jobs-1, size, oneOf(random, 0.99, 0.8), oneOf(random, 1500, 700), random.IntN(3) == 0)
	return s
}

// A few nodes of a busy site die, and later the leader does. With the dead nodes at their peaks, every limit holds that has room for those alone.
func TestSearchForALimitThatAFewDeadNodesPass(t *testing.T) {
	for seed := range *deadSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 1150))
			s := drawDeadSite(seed, random)
			w := begin(t, 10, "%s", s.text)
			if seed%3 == 0 && random.IntN(4) == 0 {
				outageCap := site.Watts(s.nodes * (nodeFloorW + 1000))
				w.Propose(state.Command{SetOutageCap: &state.SetOutageCap{Watts: outageCap}}, func(state.Result) {})
			}
			w.RunUntil(20 * time.Second)
			dead := random.Perm(s.nodes)[:1+random.IntN(s.nodes/3)]
			for _, node := range dead {
				if random.IntN(2) == 0 {
					w.Isolate(false, NodeProcess(node))
				} else {
					w.Hit(scenario.Kill, NodeProcess(node))
				}
			}
			w.RunUntil(26 * time.Second)
			s.check(t, w, dead, 34*time.Second)
			w.Hit(scenario.Kill, ControllerProcess(w.Leader()))
			if s.paced { // Its check goes by the next leader's status.
				w.RunUntil(38 * time.Second)
			}
			s.check(t, w, dead, 44*time.Second)
		})
	}
}

// check holds each limit to the invariant from now until a time. A site that is paced must say what it has yet to give up.
func (s deadSite) check(t *testing.T, w *World, dead []int, until time.Duration) {
	t.Helper()
	for w.Now() < until {
		w.RunUntil(w.Now() + 20*time.Millisecond)
		for first := 0; first < s.nodes; first += s.groupSize {
			var heard []int
			for node := first; node < first+s.groupSize; node++ {
				if !slices.Contains(dead, node) {
					heard = append(heard, node)
				}
			}
			peaks := float64((s.groupSize - len(heard)) * nodePeakW)
			coverable := peaks+float64(len(heard)*nodeFloorW) < s.limitW
			allowed := s.limitW + 1
			if s.paced {
				allowed += float64(max(w.exposure().Exposed, w.exposure().BeneathLimits))
			}
			if draw := peaks + w.drawOf(heard); coverable && draw > allowed {
				t.Fatalf("at %v, with nodes %v at their peaks, the limit over node %d has %.0f W of %.0f W, and the status %+v, on %s",
					w.Now(), dead, first, draw, s.limitW, w.exposure(), s.text)
			}
		}
	}
}
