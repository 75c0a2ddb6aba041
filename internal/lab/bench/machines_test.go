package bench

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/lab/testbed"
)

func TestTheFindingsTellAStalledMachineFromAStarvedServer(t *testing.T) {
	calm := func(busy float64) []testbed.Second {
		return slices.Repeat([]testbed.Second{{Load: testbed.Load{Busy: busy}, Stall: 10 * time.Millisecond}}, 20)
	}
	machines := []testbed.History{
		{Address: "a:1", Nodes: 100, Seconds: calm(0.3)},
		{Address: "b:1", Nodes: 100, Seconds: calm(0.4)},
		{Address: "c:1", Servers: []testbed.Name{{Role: testbed.Controller, N: 1}}, Seconds: calm(0.1)},
		{Address: "d:1", Servers: []testbed.Name{{Role: testbed.Allocator, N: 101}}, Seconds: calm(0.5)},
		{Address: "lost:1", Servers: []testbed.Name{{Role: testbed.Allocator, N: 102}}},
	}
	a, b, d := machines[0].Seconds, machines[1].Seconds, machines[3].Seconds
	a[3].Stall, a[3].Stolen, a[4].Lapses, a[5].Lapses = 600*time.Millisecond, 0.5, 70, 30
	d[11].Stolen, b[12].Lapses = 0.7, 4

	var got []string
	line := func(label, format string, args ...any) { got = append(got, label+": "+fmt.Sprintf(format, args...)) }
	describeMachines(line, machines, 2)
	describeLapses(line, machines)
	want := []string{
		"machines: 2 with agents: 40% busy at the median, at most 40%",
		"machines: 1 with controllers: 10% busy at the median, at most 10%",
		"machines: 1 with allocators: 50% busy at the median, at most 50%",
		"starved: 2 machines lost over 20% of some second to their hosts; the worst was d:1 (allocator-101), at 70%",
		"lapses: 100 from 4 to 6 s on a:1, which stood still for up to 600 ms and lost 50% to its host; of the servers' machines, the worst was c:1 (controller-1), at 0%",
		"lapses: 4 from 12 to 13 s on b:1, which stood still for up to 10 ms and lost 0% to its host; of the servers' machines, the worst was d:1 (allocator-101), at 70%",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}
