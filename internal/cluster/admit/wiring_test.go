package admit

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wiring"
	"splay/internal/cluster/state"
)

// wire puts each two nodes of a rig of 8 in a rack that can power 8 of their 16 accelerators.
func (r *rig) wire() {
	var tree wiring.Tree
	for n := 0; n < 8; n += 2 {
		if n%4 == 0 {
			tree.Limits = append(tree.Limits, wiring.Limit{Name: fmt.Sprint("row", n/4), Depth: 1, Hard: 1e6, Feeder: new(site.FeederID(n / 4))})
		}
		tree.Limits = append(tree.Limits, wiring.Limit{Name: fmt.Sprint("rack", n/2), Depth: 2, Hard: 16*600 + 8*400, Nodes: []string{fmt.Sprintf("n[%d-%d]", n, n+1)}})
	}
	r.apply(state.Command{SetWiring: &state.SetWiring{Tree: tree}})
}

func TestJobsGoToTheRacksThatCanPowerThem(t *testing.T) {
	for _, shape := range []state.Shape{state.Split, state.Even} {
		for _, size := range []int{2, 8, 16, 32} {
			r := newRig(t, 8, 8, 2)
			r.shape = shape
			r.wire()
			for range 32 / size {
				r.await(r.submit("u", 0, size, time.Minute), time.Second, nil)
			}
			last := r.submit("u", 0, size, 0)
			if r.run(time.Second, nil); r.started(last) || !strings.Contains(r.why(last), "under the cap of rack") {
				t.Errorf("shape %d, size %d: one job too many says %q", shape, size, r.why(last))
			}
			r.await(last, 61*time.Second, nil)
		}
	}
}
