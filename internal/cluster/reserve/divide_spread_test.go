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
