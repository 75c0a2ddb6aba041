package reserve

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/test/openbug"
)

// One pod is slow to stop, and the other has failed. Both have replacements, and the site powers no third.
func TestAPodFindsItsGangsWattsThoughTheClaimCannotGrow(t *testing.T) {
	r := newRig(t, first, first, second)
	r.powers(state.WholeSite, 16)
	job := sized("job", 16)
	r.claim(job)
	r.run("job", 1, 0xff)
	job.Started, job.Accelerators, job.Placing = true, 24, 24
	r.claim(job)
	if got := r.Places(job.Gang); state.CountOf(got) != 16 {
		t.Errorf("its places are %+v", got)
	}
}

func TestPodsThatNeverLandShutNoLargerOneOut(t *testing.T) {
	r := newRig(t, first, first, first, first, second)
	r.divisible = true
	r.powers(1, 0)
	small, large := sized("small", 4), sized("large", 8)
	small.PerNode = 1
	r.claim(small)
	r.claim(small, large)
	r.want(Held, Watts)
	for range 5 {
		r.now = r.now.Add(landsWithin / 5)
		r.settle()
	}
	r.want(Held, Held)
}

func TestAGangsSmallPodsDoNotShutItsLargeOneOut(t *testing.T) {
	r := newRig(t, first, second, second, Pool{Feeder: 2})
	r.divisible = true
	r.powers(0, 8)
	r.powers(1, 2)
	r.powers(2, 0)
	mixed := sized("mixed", 10)
	mixed.Members = Members{8: 1, 1: 2}
	r.claim(mixed)
	r.want(Held)
	r.powers(1, 16)
	mixed.Started, mixed.Placing, mixed.Members, mixed.Allowed = true, 8, nil, NewNodeSet(2, 3, 4)
	r.claim(mixed)
	if got := r.Places(mixed.Gang); state.CountOf(got) < 8 {
		t.Errorf("its places are %+v", got)
	}
}

func TestASmallPodMayUseANodeThatIsPartlyBusy(t *testing.T) {
	r := newRig(t, first, second, Pool{Feeder: 2})
	r.divisible = true
	r.powers(2, 0)
	r.run("other", 2, 1)
	mixed := sized("mixed", 12)
	mixed.Members = Members{8: 1, 4: 1}
	r.claim(mixed)
	r.want(Held)
}

func TestGangsThatComeTogetherDoNotTakeTheNodesThatOneIsKeptTo(t *testing.T) {
	for name, c := range map[string]struct {
		smallFirst bool
		large      int
		second     site.Watts
		want       Verdict
	}{
		"small pods are free already":        {true, 16, 12, Watts},
		"large pods have the whole pool":     {false, 16, 12, Held},
		"a large pod has half the only pool": {false, 8, 0, Watts},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, first, first, second, second)
			r.divisible = true
			r.powers(1, c.second)
			earlier, later := sized("large", c.large, first, second), sized("small", 4, first, second)
			later.PerNode = 1
			if c.smallFirst {
				earlier, later = later, earlier
			}
			r.claim(earlier)
			r.claim(earlier, later)
			r.want(Held, c.want)
			if held := r.Reservation(later.Gang); held != nil && held.Shares[0].Feeder != 1 {
				t.Errorf("the later has %+v", held.Shares)
			}
		})
	}
}

func TestAPodsPlaceIsNotSplitBetweenTwoCells(t *testing.T) {
	for _, third := range []site.Watts{0, 7, 16} {
		r := newRig(t, first, second, Pool{Feeder: 2})
		r.divisible = true
		r.powers(0, 8)
		r.powers(1, 2)
		r.powers(2, 0)
		mixed := sized("mixed", 10)
		mixed.Members = Members{8: 1, 2: 1}
		r.claim(mixed)
		r.want(Held)
		r.powers(1, 8)
		r.powers(2, third)
		mixed.Started, mixed.Placing, mixed.Members, mixed.Allowed = true, 8, nil, NewNodeSet(2, 3)
		r.claim(mixed)
		if got := r.Places(mixed.Gang); !slices.ContainsFunc(got, func(s state.Share) bool { return s.Count >= 8 }) {
			t.Errorf("if the third feeder powers %v, its places are %+v", third, got)
		}
	}
}

func TestAPodThatMayLeaveItsGangsPoolIsGivenAPlace(t *testing.T) {
	r := newRig(t, first, second)
	r.divisible = true
	r.powers(1, 0)
	job := sized("job", 8, first, second)
	r.claim(job)
	r.powers(1, 8)
	job.Started, job.Placing, job.Allowed = true, 8, NewNodeSet(2)
	r.claim(job)
	if got := r.Places(job.Gang); len(got) != 1 || got[0].Feeder != 1 {
		t.Errorf("its places are %+v", got)
	}
}

func TestANewLeaderKeepsNoLargePodToNodesThatSmallOnesMayTake(t *testing.T) {
	r := newRig(t, first, first, second)
	r.divisible = true
	r.powers(1, 0)
	small, large := sized("small", 2, first), sized("large", 8, first)
	small.PerNode = 1
	r.claim(small)
	r.Planner = Planner{}
	r.claim(small, large)
	r.want(Held, Watts)
	r.run("small", 1, 3)
	r.want(Held, Held)
}

// To fill the first feeder with 5 and 3 would leave two pods of 4 for feeders that power 5 and 3.
func TestUnequalPodsThatOnlyJustFitAreNotTooLarge(t *testing.T) {
	r := newRig(t, first, second, Pool{Feeder: 2})
	r.divisible = true
	r.powers(0, 8)
	r.powers(1, 5)
	r.powers(2, 3)
	mixed := sized("mixed", 16)
	mixed.PerNode, mixed.Members = 5, Members{5: 1, 4: 2, 3: 1}
	r.claim(mixed)
	r.want(Held)
}

// These fit as 4, 5 five times, 4+4, 3+3+2, 3+2, 2+2+1, 2+2+1 and 3.
func TestPodsOfManySizesThatOnlyJustFitManyFeedersAreNotTooLarge(t *testing.T) {
	powers := []site.Watts{4, 5, 5, 5, 5, 5, 8, 8, 5, 5, 5, 3}
	var pools []Pool
	for i := range powers {
		pools = append(pools, Pool{Feeder: site.FeederID(i)})
	}
	r := newRig(t, pools...)
	r.divisible = true
	for i, count := range powers {
		r.powers(state.Cap(i), count)
	}
	mixed := sized("mixed", 63)
	mixed.PerNode, mixed.Members = 5, Members{5: 5, 4: 3, 3: 4, 2: 6, 1: 2}
	r.claim(mixed)
	if r.Reservation(mixed.Gang) == nil {
		t.Error("it has no reservation")
	}
}

// Each gang is made by filling the feeders to the brim, so it fits.
func TestGangsThatFillTheirFeedersExactlyFindTheirPacking(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		pools := make([]Pool, 2+random.IntN(40))
		for i := range pools {
			pools[i].Feeder = site.FeederID(i)
		}
		r := newRig(t, pools...)
		r.divisible = true
		members := Members{}
		for i := range pools {
			room := 3 + random.IntN(6)
			r.powers(state.Cap(i), site.Watts(room))
			for room > 0 {
				size := room - random.IntN(room)*random.IntN(2)
				members[size]++
				room -= size
			}
		}
		mixed := sized("mixed", members.Total())
		mixed.PerNode, mixed.Members = members.falling()[0], members
		r.claim(mixed)
		if r.Reservation(mixed.Gang) == nil {
			t.Errorf("seed %d: %v has no reservation on %d feeders", seed, members, len(pools))
		}
	}
}

// The same with four nodes on each feeder, and no member of under three accelerators to fill a gap with.
func TestGangsOfLargeMembersThatFillTheirFeedersFindTheirPacking(t *testing.T) {
	missed := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		feeders := 4 + random.IntN(20)
		var pools []Pool
		for i := range 4 * feeders {
			pools = append(pools, Pool{Feeder: site.FeederID(i / 4)})
		}
		r := newRig(t, pools...)
		r.divisible = true
		members := Members{}
		for i := range feeders {
			room := 0
			for range 2 + random.IntN(3) {
				size := 3 + random.IntN(6)
				members[size]++
				room += size
			}
			r.powers(state.Cap(i), site.Watts(room))
		}
		mixed := sized("mixed", members.Total())
		mixed.PerNode, mixed.Members = members.falling()[0], members
		r.claim(mixed)
		if r.Reservation(mixed.Gang) == nil {
			missed++
		}
	}
	openbug.Expect(t, "a tight packing is missed", missed > 0, "%d of 300 gangs that fit are called too large", missed)
}

func TestAPodIsReplacedInThePoolThatHasItsWatts(t *testing.T) {
	r := newRig(t, first, second)
	r.powers(0, 8)
	r.powers(1, 0)
	job := sized("job", 8, first, second)
	r.claim(job)
	r.powers(1, 16)
	job.Started, job.Placing = true, 8
	r.claim(job)
	if got := r.Places(job.Gang); len(got) != 1 || got[0].Feeder != 0 {
		t.Errorf("its places are %+v", got)
	}
}

func TestYoungerPodsThatNeverLandDoNotRenewAnOlderGangsWait(t *testing.T) {
	r := newRig(t, first, second)
	r.divisible = true
	r.powers(1, 7)
	claims := []Claim{sized("small", 1)}
	r.claim(claims...)
	claims = append(claims, sized("urgent", 8, first, second))
	for i := range 5 {
		claims = append(claims, sized(fmt.Sprint("later", i), 1))
		r.claim(claims...)
		r.now = r.now.Add(landsWithin / 4)
	}
	if r.Reservation("s/urgent") == nil {
		t.Error("it still waits")
	}
}

// Both are kept to the first feeder, one of whose two nodes is idle.
func TestTheNextPodsOfTwoJobsDoNotWaitForEachOther(t *testing.T) {
	r := newRig(t, first, first, second)
	r.divisible = true
	r.powers(1, 0)
	large, small := sized("large", 8, first, second), sized("small", 4, first, second)
	small.PerNode = 1
	r.claim(large)
	r.run("large", 1, 0xff)
	large.Started = true
	r.claim(large, small)
	r.run("small", 2, 0xf)
	r.run("large", 1, 0)
	r.run("small", 2, 0x7)
	large.Placing, small.Started, small.Placing = 8, true, 4
	r.claim(large, small)
	waits := r.Judge(r.State, &large).Verdict != Held && state.CountOf(r.Places(large.Gang)) < 8
	openbug.Expect(t, "a gang that is held back costs one that is ahead of it", waits, "the large pod has no place")
}
