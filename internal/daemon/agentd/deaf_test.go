package agentd

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/guard"
	"splay/internal/power/wire"
	"splay/test/fulldisk"
)

// nextAgent has a health hand its deaf cards on through a file, and returns the health and the agent that go on from that.
func nextAgent(path string, last *health, known []agent.Deaf, unbound func(site.Slots) site.Watts) (*health, *agent.Agent) {
	counts := takeCounts(path, 0, 1)
	counts.deafen(last.deafCards([]wire.Task{{Job: 7, Slots: 0b11}}, known, unbound))
	counts.write(path)
	h := &health{}
	h.inherit(deafCardsAt(path), 2)
	hardware := site.Hardware{Accelerators: 2, Floor: 100, Peak: 700}
	return h, agent.New(1, agent.Config{Controllers: []site.ControllerID{1}, Hardware: hardware, Deaf: h.deafForAgent()}, nil)
}

func overdrawnBy500(s site.Slots) site.Watts { return 500 * site.Watts(s.Count()) }

func TestARestartForgetsNoCardThatIgnoresItsLimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), countsFile)
	h, now := &health{}, mono.Time(1)
	for end := now.Add(2 * deafAfter); now < end; now = now.Add(100 * time.Millisecond) {
		h.complete(now, &wire.Request{}, 0b10)
	}
	h, a := nextAgent(path, h, nil, overdrawnBy500)
	h, a = nextAgent(path, h, a.Deaf(), a.Unbound)
	reports := func(when string, unbound func(site.Slots) site.Watts, out site.Slots, watts site.Watts) {
		t.Helper()
		if r := h.withDeaf(h.complete(now, &wire.Request{}, 0), unbound); r.BadLimits != out || r.Failed != watts || len(h.floored()) > 0 {
			t.Errorf("%s, cards %b are bad and may cost %v, and %v count at their floors", when, r.BadLimits, r.Failed, h.floored())
		}
	}
	h.low.Store(0b11)
	reports("after two restarts", a.Unbound, 0b10, 500)
	reports("after its job", func(site.Slots) site.Watts { return 0 }, 0b10, 0)
	now = now.Add(deafFor + time.Minute)
	reports("after an hour", a.Unbound, 0, 0)
}

// It has overdrawn for long enough to count at its highest draw, but not to be out of service for the hour.
func TestARestartForgetsNoDeafCardThatIsInService(t *testing.T) {
	known := []agent.Deaf{{Slot: 1, Job: 7, Watts: 500, FlagsWork: true}}
	h, a := nextAgent(filepath.Join(t.TempDir(), countsFile), &health{}, known, overdrawnBy500)
	if !slices.Equal(a.Deaf(), known) || h.out() != 0 {
		t.Errorf("the next agent knows of %v, and has cards %b out of service", a.Deaf(), h.out())
	}
}

func TestACardThatIgnoredItsLimitIsBackOnceItIsReset(t *testing.T) {
	const before = 5_000_000_000
	for name, c := range map[string]struct {
		limit     site.Watts
		count     int64
		atDefault site.Slots
		out       site.Slots
	}{
		"nothing has changed":               {limit: 300, count: before + 1, out: 1},
		"it gives no count":                 {limit: 300, out: 1},
		"it was left at the default":        {limit: 700, count: before + 1, atDefault: 1, out: 1},
		"its count has begun again":         {limit: 300, count: 1000},
		"its limit is the default one anew": {limit: 300, atDefault: 1},
	} {
		last, next := &health{}, &health{atDefault: c.atDefault}
		last.counted[0].Store(before)
		last.ordered(&site.Hardware{Floor: 200, Peak: 700}, &guard.Order{Limits: []site.Watts{c.limit}})
		for now := mono.Time(1); now < mono.Time(2*deafAfter); now = now.Add(100 * time.Millisecond) {
			last.complete(now, &wire.Request{}, 1)
		}
		next.counted[0].Store(c.count)
		next.inherit(last.deafCards(nil, nil, func(site.Slots) site.Watts { return 0 }), 1)
		if next.out() != c.out {
			t.Errorf("%s: cards %b are out of service", name, next.out())
		}
	}
}

func TestAFullDiskForgetsNoCardThatIgnoresItsLimit(t *testing.T) {
	if !fulldisk.Apart(t) {
		return
	}
	path, cards := filepath.Join(t.TempDir(), countsFile), []deafCard{{Slot: 63, Until: 1 << 56, Watts: 1400, Job: 1e15 + 1, Millijoules: 1e14}}
	for _, want := range [][]deafCard{cards, nil} {
		counts := takeCounts(path, 0, 1)
		counts.deafen(want)
		fulldisk.While(t, func() { counts.write(path) })
		if got := deafCardsAt(path); !slices.Equal(got, want) {
			t.Errorf("the next agent knows of %v, and not %v", got, want)
		}
	}
}
