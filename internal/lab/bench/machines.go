package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"splay/internal/lab/testbed"
)

const (
	// A machine is starved in a second of which its host takes more than starvedAbove.
	starvedAbove = 0.2
	// mostBouts is how many bouts of lapses the findings list.
	mostBouts = 8
)

// describeMachines says how busy each kind of machine was from a second on, and what their hosts took.
func describeMachines(line printer, machines []testbed.History, from int) {
	busy, starved := map[string][]float64{}, 0
	var kinds []string
	for i := range machines {
		seconds := during(&machines[i], from, len(machines[i].Seconds)-2) // The last has not ended.
		if len(seconds) == 0 {
			continue
		}
		var sum float64
		for _, second := range seconds {
			sum += second.Busy
		}
		kind := string(testbed.Agent)
		if machines[i].Nodes == 0 && len(machines[i].Servers) > 0 {
			kind = string(machines[i].Servers[0].Role)
		}
		if busy[kind] = append(busy[kind], sum/float64(len(seconds))); len(busy[kind]) == 1 {
			kinds = append(kinds, kind)
		}
		if worst(seconds).Stolen > starvedAbove {
			starved++
		}
	}
	for _, kind := range kinds {
		slices.Sort(busy[kind])
		n := len(busy[kind])
		line("machines", "%d with %ss: %.0f%% busy at the median, at most %.0f%%", n, kind, 100*busy[kind][n/2], 100*busy[kind][n-1])
	}
	if starved > 0 {
		line("starved", "%d machines lost over %.0f%% of some second to their hosts; the worst was %s",
			starved, 100*starvedAbove, mostStarved(machines, from, len(machines[0].Seconds)))
	}
}

// bout is a run of seconds in each of which some of one machine's nodes lost their leases.
type bout struct {
	machine     *testbed.History
	first, last int
	lapses      int
}

// describeLapses lists the largest bouts, each with how its own machine and the servers' fared.
// That tells a machine that stood still from a fault of the lease plane.
func describeLapses(line printer, machines []testbed.History) {
	var bouts []bout
	for i := range machines {
		m := &machines[i]
		for at, second := range m.Seconds {
			if second.Lapses == 0 {
				continue
			}
			if at == 0 || m.Seconds[at-1].Lapses == 0 {
				bouts = append(bouts, bout{machine: m, first: at})
			}
			b := &bouts[len(bouts)-1]
			b.last, b.lapses = at, b.lapses+second.Lapses
		}
	}
	slices.SortStableFunc(bouts, func(a, b bout) int { return b.lapses - a.lapses })
	servers := slices.DeleteFunc(slices.Clone(machines), func(m testbed.History) bool { return m.Nodes > 0 })
	for _, b := range bouts[:min(len(bouts), mostBouts)] {
		own, others := worst(during(b.machine, b.first-1, b.last)), ""
		if len(servers) > 0 {
			others = "; of the servers' machines, the worst was " + mostStarved(servers, b.first-1, b.last)
		}
		line("lapses", "%d from %d to %d s on %s, which stood still for up to %d ms and lost %.0f%% to its host%s",
			b.lapses, b.first, b.last+1, name(b.machine), own.Stall/time.Millisecond, 100*own.Stolen, others)
	}
	if len(bouts) > mostBouts {
		rest := 0
		for _, b := range bouts[mostBouts:] {
			rest += b.lapses
		}
		line("lapses", "%d more, in %d smaller bouts", rest, len(bouts)-mostBouts)
	}
}

// during returns those of a machine's seconds from first to last that it has.
func during(m *testbed.History, first, last int) []testbed.Second {
	end := max(min(last+1, len(m.Seconds)), 0)
	return m.Seconds[min(max(first, 0), end):end]
}

// worst returns the longest stall of some seconds, and the most of one that was stolen.
func worst(seconds []testbed.Second) (w testbed.Second) {
	for _, second := range seconds {
		w.Stall, w.Stolen = max(w.Stall, second.Stall), max(w.Stolen, second.Stolen)
	}
	return w
}

// mostStarved describes the machine, of at least one, whose host took the most of a second from first to last.
func mostStarved(machines []testbed.History, first, last int) string {
	stolen := func(m testbed.History) float64 { return worst(during(&m, first, last)).Stolen }
	m := slices.MaxFunc(machines, func(a, b testbed.History) int { return cmp.Compare(stolen(a), stolen(b)) })
	return fmt.Sprintf("%s, at %.0f%%", name(&m), 100*stolen(m))
}

func name(m *testbed.History) string {
	if m.Nodes > 0 || len(m.Servers) == 0 {
		return cmp.Or(m.Address, "this machine")
	}
	var servers []string
	for _, server := range m.Servers {
		servers = append(servers, server.String())
	}
	return fmt.Sprintf("%s (%s)", m.Address, strings.Join(servers, ", "))
}
