package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

const (
	tier     = 8 // allocators
	tierFrom = 4 // the id of the first, after three controllers
)

// busyTier returns a site after 12 s of ordinary running, whose allocators each serve four feeders
// and are from now on 40% busy, and the cost of an answer at which they would be exactly busy.
func busyTier(t *testing.T, seed int) (w *World, full time.Duration) {
	t.Helper()
	w, err := New(parse(t, `{"seed": %d, "duration_s": 40, "site": {"cap_w": %d, "nodes": %d, "accelerators_per_node": 8, "feeders": %d},
		"jobs": [{"name": "a", "count": %d, "accelerators": 8}, {"name": "b", "count": %d, "accelerators": 16}]}`,
		seed, 12_000*crowd, crowd, 4*tier, crowd/2, crowd/4), Options{Allocators: tier})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(12 * time.Second)
	full = tier * time.Second / (13 * crowd) // A node asks 13 times a second.
	for i := range tier {
		w.Starve(full*4/10, ControllerProcess(site.ControllerID(tierFrom+i)))
	}
	return w, full
}

// crawl makes an allocator's machine like one whose host takes most of it, until undo. An answer
// costs it three and a half times as much, it stands still for up to 90 ms at a time, and its
// packets are held up for as long, or lost.
func crawl(w *World, random *rand.Rand, slow map[Process]bool, p Process, full, from, until time.Duration) {
	w.At(from, func() {
		slow[p] = true
		undo := w.Starve(full, p)
		w.At(until, func() { undo(); slow[p] = false })
	})
	stutter(w, random, p, from, until, 90*time.Millisecond, time.Second)
}

// stutter pauses a process for up to longest at a time, and up to apart from one pause to the next.
func stutter(w *World, random *rand.Rand, p Process, from, until, longest, apart time.Duration) {
	for at := from; at < until; at += time.Duration(random.Int64N(int64(apart))) {
		length := time.Duration(random.Int64N(int64(longest)))
		w.At(at, func() { w.At(at+length, w.Hit(scenario.Pause, p)) })
	}
}

// Every machine stutters, and two of the eight crawl.
func TestSlowAllocatorsCostNoLease(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= *overloadSeeds/2; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, full := busyTier(t, seed)
			random, slow := rand.New(rand.NewPCG(uint64(seed), 0)), map[Process]bool{}
			w.Link = func(from, to Process, random *rand.Rand) Fate {
				if !slow[from] && !slow[to] {
					return Fate{}
				}
				return Fate{Drop: random.Float64() < 0.02, Delay: time.Duration(min(random.ExpFloat64(), 6) * float64(15*time.Millisecond))}
			}
			for i, which := range random.Perm(tier)[:2] {
				crawl(w, random, slow, ControllerProcess(site.ControllerID(tierFrom+which)), full, time.Duration(21+4*i)*time.Second, 38*time.Second)
			}
			for i := range tier {
				stutter(w, random, ControllerProcess(site.ControllerID(tierFrom+i)), 13*time.Second, 39*time.Second, 40*time.Millisecond, 200*time.Millisecond)
			}
			if most := lapsed(finish(t, w), 0, 40); most > 0 {
				t.Errorf("%d nodes had no lease", most)
			}
		})
	}
}
