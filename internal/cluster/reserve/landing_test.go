package reserve

import (
	"testing"

	"splay/internal/cluster/state"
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
