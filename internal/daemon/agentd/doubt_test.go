package agentd

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/guard"
	"splay/internal/power/wire"
)

// Until the node names a card, the controllers start jobs on it, and on its watts.
func TestACardCountsAsFailedFromItsFirstFault(t *testing.T) {
	h, hardware := health{doubted: make(chan struct{}, 1)}, &site.Hardware{Accelerators: 2}
	if got := h.doubtful(2); len(got) != 2 {
		t.Errorf("before the guard has looked, only %v are doubtful", got)
	}
	for now := mono.Time(1); now < mono.Time(3*outAfter); now = now.Add(100 * time.Millisecond) {
		h.guarded(now, hardware, guard.Status{Bad: 0b01, Stuck: 600})
		if got := slices.Concat(h.doubtful(2), h.outOfService()); !slices.Equal(got, []uint32{0}) {
			t.Fatalf("after %v the node names %v", time.Duration(now), got)
		}
		h.complete(now, &wire.Request{BadLimits: 0b01}, 0)
	}
	if len(h.doubted) == 0 {
		t.Error("the report waits for its turn")
	}
}

func TestAPassingFaultLeavesACardInServiceAndSoonBeyondDoubt(t *testing.T) {
	var h health
	now, hardware := mono.Time(1), &site.Hardware{Accelerators: 2}
	h.guarded(now, hardware, guard.Status{})
	h.complete(now, &wire.Request{}, 0b10)
	if got := h.doubtful(2); !slices.Equal(got, []uint32{1}) || h.out() != 0 {
		t.Errorf("%v are doubtful, and %v out of service", got, h.outOfService())
	}
	h.complete(now.Add(outAfter), &wire.Request{}, 0)
	if got := h.doubtful(2); got != nil || h.out() != 0 {
		t.Errorf("later %v are doubtful, and %v out of service", got, h.outOfService())
	}
}

func TestTheFirstJudgementAndANewFaultAreEachReportedAtOnce(t *testing.T) {
	var h health
	for i, c := range []struct {
		bad     site.Slots
		reports int
	}{{0, 1}, {0, 0}, {0b01, 1}, {0b01, 0}} {
		h.doubted = make(chan struct{}, 1)
		h.guarded(1, &site.Hardware{Accelerators: 2}, guard.Status{Bad: c.bad})
		if len(h.doubted) != c.reports {
			t.Errorf("status %d brings %d reports, want %d", i, len(h.doubted), c.reports)
		}
	}
}
