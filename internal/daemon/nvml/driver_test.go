//go:build nvml

package nvml

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/NVIDIA/go-nvml/pkg/nvml"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/daemon/nvml/nvmltest"
	"splay/internal/power/guard"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never true: %s", what)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func draws(t *testing.T, n Node, accelerator int, watts float64) {
	t.Helper()
	eventually(t, "it draws "+site.Watts(watts).String(), func() bool { return math.Abs(n.Read(accelerator).Watts-watts) < 0.03*watts })
}

// These go through cgo to a stand-in library, so they check the names, numbers and
// layouts that a mock takes on trust. A process can load only one, so they share
// it, and each uses cards of its own.
func TestOnAStandInDriver(t *testing.T) {
	driver := nvmltest.Install(t)
	cudaDriver = driver.Library
	library := nvml.New(nvml.WithLibraryPath(driver.Library))
	_, err := open(library)
	must(t, err)
	reopen := func(way Ballast) Node {
		return &node{library: library, way: way, cards: make([]atomic.Pointer[card], len(driver.Cards))}
	}
	cards := driver.Cards

	t.Run("a limit bites, on a plain card and on a module", func(t *testing.T) {
		cards[1].Module.Store(1)
		n := reopen("")
		for i := range 2 {
			cards[i].WantsW.Store(650)
			must(t, n.SetLimit(i, 300))
			draws(t, n, i, 300)
			card, err := n.Describe(i)
			limit, limitErr := n.Limit(i)
			if err != nil || limitErr != nil || limit != 300 || !n.Read(i).Limited || card.Module != (i == 1) || card.Lowest != 200 || card.Standard != 700 {
				t.Errorf("card %d is %+v, %v, with a limit of %v, %v", i, card, err, limit, limitErr)
			}
			if err := n.SetLimit(i, 199); err == nil || !strings.Contains(err.Error(), "Invalid Argument") {
				t.Errorf("a limit below the range: %v", err)
			}
		}
	})

	t.Run("a hung or lost card holds up no other", func(t *testing.T) {
		cards[0].Hung.Store(1)
		cards[2].Lost.Store(1)
		defer cards[0].Hung.Store(0)
		n := reopen("")
		floored, err := Floor(n, OpenOwnLimits(t.TempDir(), true))
		if floored != 6 || err == nil || !strings.Contains(err.Error(), "accelerator 0 does not answer") || !strings.Contains(err.Error(), "accelerator 2: GPU is lost") {
			t.Errorf("floored %d: %v", floored, err)
		}
		for i := 3; i < len(cards); i++ {
			if cards[i].LimitMW.Load() != 200_000 || cards[i].Persistent.Load() != 1 {
				t.Errorf("card %d is not at its lowest limit to stay", i)
			}
		}
		cards[2].Lost.Store(0)
		must(t, n.SetLimit(2, 700)) // a card that comes back opens
	})

	t.Run("polled sensors answer while a card hangs", func(t *testing.T) {
		sensors := Poll(t.Context(), reopen(""), 1)
		eventually(t, "a first reading", func() bool { return sensors.Read(0).Watts > 0 })
		cards[0].Hung.Store(1)
		defer cards[0].Hung.Store(0)
		eventually(t, "only that card reads as NaN", func() bool { return math.IsNaN(sensors.Read(0).Watts) && sensors.Read(3).Watts > 0 })
	})

	t.Run("a card that answers counts its energy", func(t *testing.T) {
		counters, first := Poll(t.Context(), reopen(""), 0), int64(0)
		eventually(t, "a first count", func() bool { first = counters.Millijoules(0); return first > 0 })
		eventually(t, "a higher count", func() bool { return counters.Millijoules(0) > first })
		cards[0].Hung.Store(1)
		defer cards[0].Hung.Store(0)
		eventually(t, "no count", func() bool { return counters.Millijoules(0) == 0 })
	})

	t.Run("Xid errors and MIG name their card", func(t *testing.T) {
		cards[3].MIG.Store(1)
		cards[4].XID.Store(79)
		n, seen := reopen(""), make(chan Xid, 1)
		go func() { _ = n.Watch(t.Context(), func(xid Xid) { seen <- xid }) }()
		found, err := Find(n)
		must(t, err)
		if xid := <-seen; xid != (Xid{4, 79}) || !xid.Fatal() || (Xid{4, 31}).Fatal() || !found.Cards[3].Partitioned || found.Cards[4].Partitioned {
			t.Errorf("saw %+v among %+v", xid, found.Cards)
		}
	})

	t.Run("ballast is refused unless a way was chosen", func(t *testing.T) {
		n := reopen("")
		if n.SetLeast(5, 0) != nil || n.SetLeast(5, 300) == nil {
			t.Error("want only a least draw of 0 to be taken")
		}
	})

	t.Run("the power floor follows the limit, and spares a worn circuit", func(t *testing.T) { holdsAPowerFloor(t, cards, reopen) })
	t.Run("a guard's call makes one write", func(t *testing.T) { stepsToAPowerFloor(t, &cards[4], reopen(PowerFloor)) })
	t.Run("the site's own smoothing is left alone", func(t *testing.T) { leavesOwnSmoothing(t, &cards[4], reopen(PowerFloor)) })
	t.Run("on every driver, whenever a guard is killed", func(t *testing.T) { searchSmoothing(t, cards, reopen) })

	t.Run("flooring clears the power floor that a killed guard has left", func(t *testing.T) { clearsWhatIsLeft(t, cards, reopen) })

	t.Run("a card that renders is not vacant", func(t *testing.T) {
		tenanted := reopen("").(device.Tenanted)
		cards[3].Renders.Store(1)
		defer cards[3].Renders.Store(0)
		if tenanted.Vacant(3) || !tenanted.Vacant(4) {
			t.Errorf("it is vacant: %v, and an empty one: %v", tenanted.Vacant(3), tenanted.Vacant(4))
		}
	})

	t.Run("the filler burns on the right card, and only what is missing", func(t *testing.T) {
		n := reopen(Filler)
		idle := func(what string) {
			eventually(t, what, func() bool {
				before := cards[6].Launches.Load()
				time.Sleep(300 * time.Millisecond)
				return cards[6].Launches.Load() == before
			})
		}
		must(t, n.SetLimit(6, 700))
		must(t, n.SetLeast(6, 400))
		draws(t, n, 6, 400)
		cards[6].WantsW.Store(650)
		idle("it yields to a job")
		must(t, n.SetLimit(6, 300))
		must(t, n.SetLeast(6, 400))
		idle("it yields to a job that is held under the least draw")
		cards[6].WantsW.Store(70)
		draws(t, n, 6, 270)
		must(t, n.SetLeast(6, 0))
		idle("it stops")
		if cards[1].Launches.Load() != 0 {
			t.Error("it burnt on the card that CUDA numbers alike")
		}
		cards[7].NoCUDA.Store(1)
		eventually(t, "a kernel that does not load is an error", func() bool { return n.SetLeast(7, 300) != nil })
	})
}

func clearsWhatIsLeft(t *testing.T, cards *[8]nvmltest.Card, reopen func(Ballast) Node) {
	for i := range cards {
		cards[i].SmoothingLife.Store(100)
	}
	must(t, reopen(PowerFloor).SetLeast(5, 350))
	dir := t.TempDir()
	must(t, new(Survey).RecordBallast(dir, PowerFloor))
	if floored, err := Floor(reopen(""), OpenOwnLimits(dir, true)); floored != len(cards) || cards[5].Smoothing.Load() != 0 {
		t.Errorf("floored %d (%v), and smoothing is %d", floored, err, cards[5].Smoothing.Load())
	}
}

func holdsAPowerFloor(t *testing.T, cards *[8]nvmltest.Card, reopen func(Ballast) Node) {
	n := reopen(PowerFloor)
	if n.SetLeast(5, 350) == nil {
		t.Error("a card with no power smoothing took a floor")
	}
	cards[5].SmoothingLife.Store(100)
	cards[5].HysteresisMS.Store(10_000)
	must(t, n.SetLimit(5, 700))
	must(t, n.SetLeast(5, 350))
	draws(t, n, 5, 350)
	if c := &cards[5]; min(c.RampUp.Load(), c.RampDown.Load()) < 1e7 || c.HysteresisMS.Load() != holdMS {
		t.Error("the preset has kept its own ramps or hysteresis")
	}
	cards[5].SmoothingCalls.Store(0)
	must(t, n.SetLimit(5, 500))
	must(t, n.SetLeast(5, 350)) // as a guard does
	if percent, calls := cards[5].FloorPercent.Load(), cards[5].SmoothingCalls.Load(); !n.LeastFollowsLimit() || percent != 70 || calls != 3 {
		t.Errorf("the floor is %d%% of the new limit after %d calls; want 70%% after 3", percent, calls)
	}
	must(t, n.SetLeast(5, 0))
	draws(t, n, 5, 70)
	cards[5].SmoothingLife.Store(9)
	if err := n.SetLeast(5, 350); err == nil || cards[5].Smoothing.Load() != 0 {
		t.Errorf("a worn circuit is used: %v", err)
	}
}

// The limit and the least draw both change on the way.
func stepsToAPowerFloor(t *testing.T, card *nvmltest.Card, n Node) {
	card.SmoothingLife.Store(100)
	for _, change := range []struct{ limit, least site.Watts }{{500, 350}, {700, 420}} {
		must(t, n.SetLimit(4, 700))
		call := guard.Call{Accelerator: 4, Op: guard.SetLeast, Watts: 350}
		for step, more := 0, true; more; step++ {
			card.SmoothingCalls.Store(0)
			result := call.On(n)
			if calls := card.SmoothingCalls.Load(); result.Err != nil || calls > 2 || step > 20 {
				t.Fatalf("step %d made %d calls, where there is room for a read and a write: %v", step, calls, result.Err)
			}
			if more = result.Unfinished; step == 0 && change.limit != 700 {
				must(t, n.SetLimit(4, change.limit))
			}
			call.Watts = change.least
		}
		if percent := card.FloorPercent.Load(); percent != uint32(100*change.least/change.limit) || card.Smoothing.Load() != 1 {
			t.Errorf("after %+v the floor is %d%%, and smoothing is %d", change, percent, card.Smoothing.Load())
		}
	}
	must(t, n.SetLeast(4, 0))
}

func leavesOwnSmoothing(t *testing.T, card *nvmltest.Card, n Node) {
	card.SmoothingLife.Store(100)
	card.Preset.Store(1)
	card.Smoothing.Store(1)
	defer card.Smoothing.Store(0)
	must(t, n.SetLeast(4, 0)) // as every guard does first
	if err := n.SetLeast(4, 350); err == nil || card.Smoothing.Load() != 1 || card.Preset.Load() != 1 {
		t.Errorf("smoothing is %d with preset %d: %v", card.Smoothing.Load(), card.Preset.Load(), err)
	}
}
