package sim

import (
	"flag"
	"fmt"
	"maps"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
	"splay/test/openbug"
)

const crowd = 300 // nodes

var overloadSeeds = flag.Int("overload-seeds", 4, "how many seeds to overload a site on")

// crowded returns a site after 12 s of ordinary running, and the cost of an answer
// at which its controllers would be exactly busy.
func crowded(t *testing.T, seed, seconds int) (w *World, controllers []Process, full time.Duration) {
	t.Helper()
	w, err := New(parse(t, `{"seed": %d, "duration_s": %d, "site": {"cap_w": %d, "nodes": %d, "accelerators_per_node": 8, "feeders": 3},
		"jobs": [{"name": "a", "count": %d, "accelerators": 8}, {"name": "b", "count": %d, "accelerators": 16}]}`,
		seed, seconds, 12_000*crowd, crowd, crowd/2, crowd/4), Options{})
	if err != nil {
		t.Fatal(err)
	}
	answered := func() (total uint64) {
		for _, id := range w.Members() {
			status, _ := w.Status(id)
			total += status.Counters.Requests
		}
		return total
	}
	w.RunUntil(8500 * time.Millisecond)
	before := answered()
	w.RunUntil(12500 * time.Millisecond)
	for _, id := range w.Members() {
		controllers = append(controllers, ControllerProcess(id))
	}
	return w, controllers, time.Duration(len(controllers)) * 4 * time.Second / time.Duration(answered()-before)
}

// lapsed returns the most nodes that had no lease between two instants.
func lapsed(run *record.Run, fromS, untilS float64) (most int) {
	for _, row := range run.Power[int(10*fromS):int(10*untilS)] {
		most = max(most, row.LapsedNodes)
	}
	return most
}

func finish(t *testing.T, w *World) *record.Run {
	t.Helper()
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func TestEveryLeaseIsBackSoonAfterAnOverload(t *testing.T) {
	t.Parallel()
	w, controllers, full := crowded(t, 1, 65)
	w.Starve(full*9/10, controllers...)
	w.At(15*time.Second, func() { w.At(17*time.Second, w.Hit(scenario.Pause, controllers...)) })
	w.At(25*time.Second, func() { w.At(40*time.Second, w.Starve(5*full, controllers...)) })
	var agents []Process
	for node := range crowd {
		agents = append(agents, NodeProcess(node))
	}
	w.At(48*time.Second, func() { w.At(55*time.Second, w.Starve(300*time.Millisecond, agents...)) })
	run := finish(t, w)
	for _, span := range [][2]float64{{16, 17}, {30, 40}, {50, 55}} {
		if most := lapsed(run, span[0], span[1]); most < crowd/2 {
			t.Errorf("the fault before %v s lapsed only %d nodes", span[1], most)
		}
	}
	for _, span := range [][2]float64{{0, 15}, {17 + 5, 25}, {40 + 5, 48}, {55 + 5, 65}} {
		if most := lapsed(run, span[0], span[1]); most > 0 {
			t.Errorf("%d nodes had no lease between %v and %v s", most, span[0], span[1])
		}
	}
}

func TestTheFirstServerToRecoverTakesNoOthersFeeder(t *testing.T) {
	t.Parallel()
	w, controllers, full := crowded(t, 1, 30)
	w.Starve(full/2, controllers...)
	w.At(20*time.Second, w.Starve(5*full, controllers[0]))
	w.At(22*time.Second, w.Starve(5*full, controllers[1:]...))
	for at := 20 * time.Second; at < 27*time.Second; at += time.Second {
		w.RunUntil(at)
		if status, _ := w.Status(w.Members()[0]); status.Counters.Primaries != 1 {
			t.Fatalf("at %v it has %d feeders of 3", at, status.Counters.Primaries)
		}
	}
	if most := lapsed(finish(t, w), 22+5, 30); most > 0 {
		t.Errorf("%d nodes had no lease 5 s after the last server recovered", most)
	}
}

// onSeeds runs a test of a site at so many percent of its capacity, from 12.5 s to 40 s.
func onSeeds(t *testing.T, percent int, test func(t *testing.T, w *World)) {
	t.Helper()
	for seed := 1; seed <= *overloadSeeds; seed++ {
		t.Run(fmt.Sprintf("seed %d at %d%%", seed, percent), func(t *testing.T) {
			t.Parallel()
			w, controllers, full := crowded(t, seed, 40)
			w.Starve(full*time.Duration(percent)/100, controllers...)
			test(t, w)
		})
	}
}

// speed returns the site's goodput between two instants.
func speed(run *record.Run, fromS, untilS float64) (goodput float64) {
	s := &run.Scenario.Site
	for _, row := range run.Power[int(10*fromS):int(10*untilS)] {
		goodput += row.Work / float64(s.Nodes*s.AcceleratorsPerNode) / (untilS - fromS)
	}
	return goodput
}

// equalCap is the goodput of the crowded site under an equal fixed limit, less the 0.01 that any fault may cost.
const equalCap = 0.948 - 0.01

// expectEqualCap requires the jobs to be as fast from 20 s on as under an equal cap, and no node's limits to keep going down and up.
func expectEqualCap(t *testing.T, w *World) {
	t.Helper()
	var lowered [crowd]time.Duration // when each must next start down, if it is borrowing
	breaks := map[site.NodeID]int{}
	w.Held = func(at time.Duration, node int, e lease.Entitlement) {
		if at > lowered[node] && lowered[node] > 20*time.Second {
			breaks[scenario.NodeID(node)]++
		}
		if lowered[node] = time.Duration(e.Until) - 75*time.Millisecond; at > lowered[node] {
			lowered[node] = 0
		}
	}
	if goodput := speed(finish(t, w), 20, 40); goodput < equalCap {
		t.Errorf("the goodput is %.3f", goodput)
	}
	maps.DeleteFunc(breaks, func(_ site.NodeID, count int) bool { return count <= 1 })
	if len(breaks) > 0 {
		t.Errorf("%d nodes went onto their allocations more than once", len(breaks))
	}
}

func TestAnOverloadedSiteIsAsFastAsUnderAnEqualCap(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{150, 300} {
		onSeeds(t, percent, expectEqualCap)
	}
}

// stall pauses each controller in turn, twice in a second.
func stall(w *World, length time.Duration) {
	for at := 13 * time.Second; at < 39*time.Second; at += 500 * time.Millisecond {
		paused := ControllerProcess(w.Members()[int(at/time.Second)%len(w.Members())])
		w.At(at, func() { w.At(at+length, w.Hit(scenario.Pause, paused)) })
	}
}

// At twice its capacity a server can nearly carry all at the slowest pace, and a stall then tips it over.
func TestAnOverloadThatWaversMakesNoNodeComeAndGo(t *testing.T) {
	t.Parallel()
	onSeeds(t, 200, func(t *testing.T, w *World) {
		stall(w, 40*time.Millisecond)
		expectEqualCap(t, w)
	})
}

// Each stall is long enough for the others to send the nodes to their standby.
func TestAFullStandbyCostsItsOwnNodesNothing(t *testing.T) {
	t.Parallel()
	onSeeds(t, 300, func(t *testing.T, w *World) {
		stall(w, 80*time.Millisecond)
		expectEqualCap(t, w)
	})
}

func TestAnOverloadWithLongStallsMakesNoNodeComeAndGo(t *testing.T) {
	t.Parallel()
	w, controllers, full := crowded(t, 1, 40)
	w.Starve(2*full, controllers...)
	stall(w, 150*time.Millisecond)
	expectEqualCap(t, w)
}

// expectCarried requires so many nodes to have leases at every instant from 20 s on.
func expectCarried(t *testing.T, w *World, least int) {
	t.Helper()
	carried := crowd - lapsed(finish(t, w), 20, 40)
	t.Logf("%d nodes kept leases", carried)
	if carried < least {
		t.Errorf("want %d", least)
	}
}

func TestTheNodesThatAnOverloadedSiteCanCarryKeepTheirLeases(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{150, 300} {
		onSeeds(t, percent, func(t *testing.T, w *World) { expectCarried(t, w, crowd*100/percent) })
	}
}

func TestAFullStandbyKeepsItsOwnNodes(t *testing.T) {
	t.Parallel()
	onSeeds(t, 300, func(t *testing.T, w *World) {
		stall(w, 80*time.Millisecond)
		expectCarried(t, w, crowd/3)
	})
}

// lapsedInBursts returns the most nodes that have no lease once an overload of 150% stands. A starved
// process collects its garbage every so often, and has half of its speed meanwhile. It keeps up in between.
func lapsedInBursts(t *testing.T, every time.Duration) (most int) {
	t.Helper()
	for seed := 1; seed <= 2; seed++ {
		w, controllers, full := crowded(t, seed, 40)
		w.Starve(full*3/2, controllers...)
		for at := 15 * time.Second; at < 39*time.Second; at += every {
			w.At(at, func() { w.At(at+700*time.Millisecond, w.Starve(full*3/2, controllers...)) })
		}
		most = max(most, lapsed(finish(t, w), 20, 40))
	}
	return most
}

func TestAnOverloadThatComesInBurstsCostsFewLeasesOnceItStands(t *testing.T) {
	t.Parallel()
	if most := lapsedInBursts(t, 4*time.Second); most > crowd/50 {
		t.Errorf("%d nodes had no lease at once", most)
	}
}

func TestAnOverloadWithLongLullsCostsFewLeasesOnceItStands(t *testing.T) {
	t.Parallel()
	most := lapsedInBursts(t, 12*time.Second)
	openbug.Expect(t, "a feeder that is let go in a lull loses leases in the next burst", most > crowd/50, "%d nodes had no lease at once", most)
}
