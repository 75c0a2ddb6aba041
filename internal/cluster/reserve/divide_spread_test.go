package reserve

import (
	"slices"
	"testing"

	"splay/test/openbug"
)

func TestAGangThatCouldLandAnywhereIsNotSqueezedOntoTooFewNodes(t *testing.T) {
	r := newRig(t, first, second)
	r.divisible = true
	r.powers(0, 6)
	r.powers(1, 6)
	a, b := sized("a", 4, first, second), sized("b", 4, first, second)
	a.PerNode, b.PerNode = 2, 2
	r.claim(a, b)
	r.want(Held, Held)
	for _, share := range slices.Concat(r.Reservation("s/a").Shares, r.Reservation("s/b").Shares) {
		if share.Node != 0 && share.Count > 2 {
			t.Errorf("two members must share a node: %+v", share)
		}
	}
}

// The check for Kueue does not call a workload of unequal pods divisible.
func TestAWideWorkloadOfUnequalPodsStarts(t *testing.T) {
	r := newRig(t, first, second)
	r.powers(0, 6)
	r.powers(1, 6)
	mixed := sized("mixed", 12, first, second) // 4, 4, 2 and 2
	mixed.PerNode = 4
	r.claim(mixed)
	r.settle()
	openbug.Expect(t, "unequal pods are not divided", r.Reservation("s/mixed") == nil, "it has no reservation on an idle site")
}
