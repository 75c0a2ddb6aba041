package harness

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/daemon/controllerd"
)

func TestCuts(t *testing.T) {
	type party = controllerd.Party
	inside, alsoInside, outside, user := party{Controller: 1}, party{Node: 7}, party{Controller: 2}, party{}
	for _, oneWay := range []bool{false, true} {
		var f faults
		f.Store(&Conditions{Cuts: []Cut{{Controllers: []site.ControllerID{1}, Nodes: []site.NodeID{3, 7}, OneWay: oneWay}}})
		for _, c := range []struct {
			from, to party
			want     bool
		}{
			{inside, alsoInside, true},
			{outside, party{Node: 4}, true},
			{inside, outside, false},
			{alsoInside, outside, false},
			{inside, user, false},
			{outside, inside, oneWay},
			{outside, alsoInside, oneWay},
		} {
			if _, arrived := f.Cross(c.from, c.to); arrived != c.want {
				t.Errorf("one way %v: from %v to %v arrived = %v", oneWay, c.from, c.to, arrived)
			}
		}
	}
}
