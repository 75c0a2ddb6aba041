package agentd

import (
	"path/filepath"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/guard"
	"splay/internal/power/wire"
)

func TestARestartForgetsNoCardThatIgnoresItsLimit(t *testing.T) {
	path, tasks := filepath.Join(t.TempDir(), countsFile), []wire.Task{{Job: 7, Slots: 0b11}}
	seen := func(s site.Slots) site.Watts { return 500 * site.Watts(s.Count()) }
	resting := func(site.Slots) site.Watts { return 0 }
	h, now := &health{}, mono.Time(1)
	for end := now.Add(2 * deafAfter); now < end; now = now.Add(100 * time.Millisecond) {
		h.complete(now, &wire.Request{}, 0b10)
	}
	for _, unbound := range []func(site.Slots) site.Watts{seen, resting} {
		counts := takeCounts(path, 0, 1)
		counts.deafen(h.deafCards(tasks, unbound))
		counts.write(path)
		h = &health{}
		h.inherit(deafCardsAt(path), 2)
		h.assigned(tasks)
	}
	reports := func(when string, out site.Slots, watts site.Watts) {
		t.Helper()
		if r := h.withDeaf(h.complete(now, &wire.Request{}, 0), resting); r.BadLimits != out || r.Failed != watts || len(h.floored()) > 0 {
			t.Errorf("%s, cards %b are bad and may cost %v, and %v count at their floors", when, r.BadLimits, r.Failed, h.floored())
		}
	}
	h.low.Store(0b11)
	reports("after two restarts", 0b10, 500)
	if order := h.besideInherited(&guard.Order{Standing: []site.Watts{400, 400}}, 100); order.Standing[0] != 100 {
		t.Errorf("the guard is left limits of %v", order.Standing)
	}
	h.assigned(nil)
	reports("after its job", 0b10, 0)
	now = now.Add(deafFor + time.Minute)
	reports("after an hour", 0, 0)
}
