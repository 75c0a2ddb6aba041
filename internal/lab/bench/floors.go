package bench

import (
	"math"
	"time"

	"splay/internal/lab/liveplant"
	"splay/internal/lab/scenario"
	"splay/internal/lab/testbed"
	"splay/internal/power/lease"
)

// floors holds, by node, when the plant saw its limits leave their floor and come
// back to it. They start there, so the odd places are the returns.
type floors map[int][]time.Duration

// crossings holds those of the hardware's floor, which is where a node with no guard must go, and those of the floor allocation.
type crossings struct{ hardware, allocation floors }

// Floor implements [testbed.Meter].
func (c crossings) Floor(floor liveplant.Floor) {
	f := c.hardware
	if floor.Allocation {
		f = c.allocation
	}
	f[floor.Node] = append(f[floor.Node], floor.At)
}

// never is the time to the floor of a node that did not get there.
const never = time.Duration(math.MaxInt64)

// trials returns how long each node took to its floor after each fault that must
// send it there. A node that was there throughout is no trial.
func (c crossings) trials(hits []hit, end time.Duration) map[string][]time.Duration {
	trials := map[string][]time.Duration{}
	for _, h := range hits {
		until := end
		if h.ForS > 0 {
			until = min(end, scenario.Seconds(h.AtS+h.ForS))
		}
		did := map[scenario.Action]string{scenario.Isolate: " cut off", scenario.Kill: " killed", scenario.Pause: " frozen"}[h.Do]
		if did == "" || !h.Target.HitsNodes() || until-h.at < lease.Term {
			continue
		}
		for _, name := range h.names {
			f := c.allocation
			if name.Role == testbed.Guard {
				f = c.hardware
			}
			// A guard is replaced at once, and the node may then rise again.
			if took, tried := f.toFloor(name.N, h.at, until, name.Role == testbed.Guard); tried {
				trials[string(name.Role)+did] = append(trials[string(name.Role)+did], took)
			}
		}
	}
	return trials
}

// toFloor returns how long after from the node came to its floor: for the first
// time, or else to stay there up to until.
func (f floors) toFloor(node int, from, until time.Duration, first bool) (took time.Duration, tried bool) {
	above := false
	for i, at := range f[node] {
		// If it was at its floor as its guard was hit, it is the next guard that raises it.
		if at > until || first && !above && at >= from {
			break
		}
		if above = i%2 == 0; !above && at >= from {
			if took, tried = at-from, true; first {
				break
			}
		}
	}
	if above {
		return never, true
	}
	return took, tried
}
