package sim

import (
	"testing"
	"time"

	"splay/internal/record"
	"splay/internal/scenario"
	"splay/internal/site"
)

const crowd = 300 // nodes

// crowded returns a site after 12 s of ordinary running, and the cost of an answer
// at which its controllers would be exactly busy.
func crowded(t *testing.T, seconds int) (w *World, controllers []Process, full time.Duration) {
	t.Helper()
	w, err := New(parse(t, `{"duration_s": %d, "site": {"cap_w": %d, "nodes": %d, "accelerators_per_node": 8, "feeders": 3},
		"jobs": [{"name": "a", "count": %d, "accelerators": 8}, {"name": "b", "count": %d, "accelerators": 16}]}`,
		seconds, 12_000*crowd, crowd, crowd/2, crowd/4), Options{})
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

// lapsed returns the fewest and the most nodes that had no lease between two instants.
func lapsed(run *record.Run, fromS, untilS float64) (fewest, most int) {
	fewest = crowd
	for _, row := range run.Power[int(10*fromS):int(10*untilS)] {
		fewest, most = min(fewest, row.LapsedNodes), max(most, row.LapsedNodes)
	}
	return fewest, most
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
	w, controllers, full := crowded(t, 65)
	w.Starve(full*9/10, controllers...)
	w.At(15*time.Second, func() { w.At(17*time.Second, w.Hit(scenario.Pause, controllers...)) })
	w.At(25*time.Second, func() { w.At(40*time.Second, w.Starve(5*full, controllers...)) })
	var agents []Process
	for node := range crowd {
		agents = append(agents, NodeProcess(node))
	}
	w.At(48*time.Second, func() { w.At(55*time.Second, w.Starve(200*time.Millisecond, agents...)) })
	run := finish(t, w)
	for _, span := range [][2]float64{{16, 17}, {30, 40}, {50, 55}} {
		if _, most := lapsed(run, span[0], span[1]); most < crowd/2 {
			t.Errorf("the fault before %v s lapsed only %d nodes", span[1], most)
		}
	}
	for _, span := range [][2]float64{{0, 15}, {17 + 5, 25}, {40 + 5, 48}, {55 + 5, 65}} {
		if _, most := lapsed(run, span[0], span[1]); most > 0 {
			t.Errorf("%d nodes had no lease between %v and %v s", most, span[0], span[1])
		}
	}
}

func TestTheNodesThatAnOverloadedSiteCanCarryKeepTheirLeases(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{150, 300} {
		w, controllers, full := crowded(t, 40)
		w.Starve(full*time.Duration(percent)/100, controllers...)
		// A lease is broken if its guard has had to begin lowering.
		var until [crowd]time.Duration
		broken := map[site.NodeID]bool{}
		w.Held = func(at time.Duration, node int, _ site.Watts, expiry time.Duration) {
			if lowered := until[node] - 75*time.Millisecond; at > lowered && lowered > 20*time.Second {
				broken[scenario.NodeID(node)] = true
			}
			until[node] = expiry
		}
		fewest, most := lapsed(finish(t, w), 20, 40)
		t.Logf("at %d%%: %d to %d nodes lapsed, and %d flapped", percent, fewest, most, len(broken))
		// A server that sheds nodes finds its capacity by letting one in now and then, so the few at the edge may flap.
		if carried := crowd - most; carried < crowd*100/percent || len(broken) > most/20 {
			t.Errorf("at %d%% of capacity, %d nodes kept leases and %d flapped", percent, carried, len(broken))
		}
	}
}
