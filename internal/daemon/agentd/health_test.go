package agentd

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/guard"
	"splay/internal/power/wire"
)

func TestWhichFaultsTakeACardOutOfServiceAndForHowLong(t *testing.T) {
	const card = 1 << 2
	for name, c := range map[string]struct {
		status        guard.Status
		request       wire.Request
		lasts, outFor time.Duration
	}{
		"hangs":              {guard.Status{Bad: card, Hung: card}, wire.Request{BadLimits: card}, 45 * time.Second, outFor},
		"fails":              {guard.Status{Bad: card}, wire.Request{BadLimits: card}, 2 * time.Second, outFor},
		"fails for a moment": {guard.Status{Bad: card}, wire.Request{BadLimits: card}, outAfter / 2, 0},
		"is reset":           {guard.Status{Bad: card, Changed: card}, wire.Request{BadLimits: card}, time.Minute, 0},
		"misreads":           {guard.Status{}, wire.Request{BadSensors: card}, time.Minute, 0},
		"overdraws briefly":  {guard.Status{}, wire.Request{BadLimits: card}, 2 * time.Second, outFor},
		"ignores its limit":  {guard.Status{}, wire.Request{BadLimits: card}, 2 * deafAfter, deafFor},
	} {
		var h health
		now, hardware := mono.Time(1), &site.Hardware{Accelerators: 8}
		h.guarded(now, hardware, c.status)
		for end := now.Add(c.lasts); now < end; now = now.Add(100 * time.Millisecond) {
			h.complete(now, &c.request, c.request.BadLimits)
		}
		h.guarded(now, hardware, guard.Status{})
		mended, sound := now, &wire.Request{}
		for h.complete(now, sound, 0).BadLimits == card && slices.Equal(h.outOfService(), []uint32{2}) {
			now = now.Add(time.Second)
		}
		if got := now.Sub(mended); got != c.outFor || sound.BadLimits != 0 || h.outOfService() != nil {
			t.Errorf("a card that %s is out for %v; want %v", name, got, c.outFor)
		}
	}
}

func TestAnActuationThatNoLeaseHasRoomForIsRefused(t *testing.T) {
	for ms, fits := range map[int]bool{0: true, 350: true, 351: false, -1: false} {
		config := Config{Controllers: []string{"c:1"}, Simulate: true, Hardware: Hardware{ActuationMS: &ms}}
		if err := config.Complete(); (err == nil) != fits {
			t.Errorf("%d ms: %v", ms, err)
		}
	}
}

func TestASensorSettingOutOfRangeIsRefusedByName(t *testing.T) {
	for name, hardware := range map[string][]Hardware{
		"sensor_noise":      {{SensorNoise: new(5.0)}, {SensorNoise: new(-0.1)}, {SensorNoise: new(math.NaN())}, {SensorNoise: new(math.Inf(1))}},
		"sensor_lag_ms":     {{SensorLagMS: new(-1)}, {SensorLagMS: new(math.MaxInt)}},
		"sensor_average_ms": {{SensorAverageMS: new(-1)}, {SensorAverageMS: new(math.MaxInt)}},
	} {
		for _, wrong := range hardware {
			config := Config{Controllers: []string{"c:1"}, Simulate: true, Hardware: wrong}
			if err := config.Complete(); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func TestOnlyACardThatIsKnownToBeAtItsFloorIsReportedSo(t *testing.T) {
	var h health
	hardware := &site.Hardware{Accelerators: 3, Floor: 100}
	want := func(when string, cards ...uint32) {
		t.Helper()
		if got := h.floored(); !slices.Equal(got, cards) {
			t.Errorf("%s, %v are floored; want %v", when, got, cards)
		}
	}
	h.condemned.Store(0b011)
	want("before any order")
	h.ordered(hardware, &guard.Order{Seq: 1, Limits: []site.Watts{100, 700, 100}})
	h.guarded(1, hardware, guard.Status{Seq: 1, Bad: 0b011})
	want("with one still at a job's limit", 0)
	h.ordered(hardware, &guard.Order{Seq: 2, Limits: []site.Watts{100, 100, 100}})
	h.guarded(2, hardware, guard.Status{Seq: 1, Bad: 0b011})
	want("before the guard has the lowering", 0)
	h.guarded(3, hardware, guard.Status{Seq: 2, Bad: 0b010, Stuck: 600})
	want("with that one stuck", 0)
	h.guarded(4, hardware, guard.Status{Seq: 2})
	want("once it is down", 0, 1)
	h.complete(5, &wire.Request{}, 0b001)
	h.complete(6, &wire.Request{}, 0)
	want("after one has overdrawn", 1)
}

// A new guard cannot read a lost card's limit, so it reports the card as stuck unless the last one has lived to say otherwise.
// It may have been reset meanwhile, and have failed again at its full limit.
func TestACardThatNoGuardHasWatchedIsNotReportedAsAtItsFloor(t *testing.T) {
	var h health
	hardware := &site.Hardware{Accelerators: 2, Floor: 100, Peak: 700}
	h.condemned.Store(0b01)
	h.ordered(hardware, &guard.Order{Seq: 1, Limits: []site.Watts{100, 100}})
	h.guarded(1, hardware, guard.Status{Seq: 1, Bad: 0b01, Stuck: 600})
	if floored := h.floored(); len(floored) > 0 {
		t.Errorf("%v are floored", floored)
	}
}

func TestACardIsReportedAsDeafForAsLongAsItIsOutOfService(t *testing.T) {
	var h health
	now, request := mono.Time(1), &wire.Request{}
	after := func(d time.Duration, overdrawing site.Slots) (watts site.Watts) {
		for end := now.Add(d); now < end; now = now.Add(100 * time.Millisecond) {
			watts = h.withDeaf(h.complete(now, request, overdrawing), func(s site.Slots) site.Watts { return 500 * site.Watts(s.Count()) }).Failed
		}
		return watts
	}
	got := []site.Watts{after(outAfter/2, 0b11), after(2*deafAfter, 0b11), after(deafFor/2, 0), after(deafFor, 0)}
	if want := []site.Watts{0, 1000, 1000, 0}; !slices.Equal(got, want) {
		t.Errorf("the node reports %v, want %v", got, want)
	}
}
