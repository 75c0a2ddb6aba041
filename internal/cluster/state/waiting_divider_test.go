package state

import (
	"bytes"
	"testing"

	"splay/internal/base/site"
)

func TestAControllerFromASnapshotDividesAlikeOnceAWaitingNodesIdleDrawHasChanged(t *testing.T) {
	r := newRig(t, 2)
	r.ok(rewiring(rackOf("a", "n1", 0, 6000), rackOf("b", "n2", 1, 6000)))
	old := r.Node(1)
	waiting := *old
	waiting.Awaits = awaitsKeptCeilings
	r.putNode(old, &waiting)
	r.State = must(Decode(r.Encode()))
	r.ok(Command{LowerLimits: []LimitCap{{Name: "a", Watts: 5500}}})

	spec := waiting.NodeSpec
	spec.Mode = site.Adopt
	r.ok(Command{Enrol: &spec})
	restarted, cut := must(Decode(r.Encode())), Command{At: r.now, LowerLimits: []LimitCap{{Name: "a", Watts: 3000}}}
	r.Apply(&cut)
	restarted.Apply(&cut)
	if !bytes.Equal(r.Encode(), restarted.Encode()) {
		t.Errorf("one has %+v, and the other %+v", r.Division(), restarted.Division())
	}
}
