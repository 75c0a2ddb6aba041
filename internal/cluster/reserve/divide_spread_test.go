package reserve

import (
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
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

func TestAWideWorkloadOfUnequalPodsStarts(t *testing.T) {
	for _, c := range []struct {
		pods   Members
		powers [2]site.Watts
		starts bool
	}{
		{Members{4: 2, 2: 2}, [2]site.Watts{6, 6}, true},
		{Members{4: 1, 3: 2}, [2]site.Watts{6, 4}, true},
		{Members{4: 1, 3: 2}, [2]site.Watts{8, 2}, false},
		{Members{4: 1, 3: 2}, [2]site.Watts{5, 5}, false},
	} {
		r := newRig(t, first, second)
		r.powers(0, c.powers[0])
		r.powers(1, c.powers[1])
		mixed := sized("mixed", c.pods.Total(), first, second)
		mixed.PerNode, mixed.Divisible, mixed.Members = 4, true, c.pods
		r.claim(mixed)
		r.settle()
		if got := r.Reservation("s/mixed"); (got != nil) != c.starts {
			t.Errorf("%v has the reservation %+v", c, got)
		}
	}
}

func TestUnequalPodsThatWereDividedCanBePlaced(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		pods := Members{}
		for range 2 + random.IntN(3) {
			pods[1+random.IntN(8)] += 1 + random.IntN(40)
		}
		var rooms []int
		for rest := pods; rest.Total() > 0; {
			some := rest.fullest(slices.Repeat([]int{8}, 8), 1+random.IntN(40))
			rest, rooms = rest.without(some), append(rooms, some.Total())
		}
		for _, size := range pods.falling() { // as the check for Kueue takes them
			slices.Sort(rooms)
			parts := pods.Pack(rooms)
			if parts == nil {
				t.Fatalf("%v are not packed into %v", pods, rooms)
			}
			for i, part := range parts {
				rooms[i] -= size * part[size]
			}
			delete(pods, size)
		}
	}
}

func TestALargePodIsNotKeptToNodesThatSmallOnesMaySpreadOver(t *testing.T) {
	r := newRig(t, first, first, second, second)
	r.divisible = true
	r.powers(1, 12)
	a, b := sized("a", 8, first, second), sized("b", 8, first, second)
	a.PerNode, b.PerNode = 4, 8
	r.claim(a, b)
	r.want(Held, Held)
	if small, large := r.Reservation("s/a").Shares[0], r.Reservation("s/b").Shares[0]; small.Feeder == 0 && large.Feeder == 0 {
		t.Errorf("they have %+v and %+v", small, large)
	}
}

func TestAWorkloadIsNotKeptToAcceleratorsThatItsSchedulerCannotUse(t *testing.T) {
	third := Pool{Feeder: 2}
	r := newRig(t, first, second, third)
	r.powers(1, 8)
	r.powers(2, 1)
	r.request.Usable = map[site.NodeID]int{1: 7}
	a := sized("a", 8, first, second, third)
	a.PerNode = 8
	r.claim(a)
	r.want(Held)
	if share := r.Reservation("s/a").Shares[0]; share.Feeder != 1 {
		t.Errorf("it has %+v", share)
	}
}
