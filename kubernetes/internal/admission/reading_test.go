package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	pb "splay/api/splayv1"
)

func TestNodesAreReadAgainOnceOneHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.splay.nodes = []*pb.NodeRoom{{Name: "n1"}}
		for _, cordoned := range []bool{false, true} {
			r.add(r.nodes, fmt.Sprintf(`{"kind": "Node", "metadata": {"name": "n1"}, "spec": {"unschedulable": %t}}`, cordoned))
			if err := r.readPools(t.Context(), time.Now()); err != nil || r.pools.named["n1"].Spec.Unschedulable != cordoned {
				t.Errorf("that it is cordoned is not read as %v: %v", cordoned, err)
			}
			time.Sleep(poolsFor / 2)
		}
	})
}
