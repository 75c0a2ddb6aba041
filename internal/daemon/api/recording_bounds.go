package api

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/history"
	"splay/internal/power/corridor"
	"splay/internal/power/telemetry"
	"splay/internal/power/wiring"
)

// Every reading is late, and a meter's may be very late. This file remembers the limits, so that each is judged by those of its own time.

// mostBounds is how many changes are remembered.
const mostBounds = 128

// limitsThen are all the limits that held from some time. They never change.
type limitsThen struct {
	from         site.Time
	site         history.Cap
	feeders      []history.Cap
	grid, alerts []corridor.Limit
	tree         *wiring.Tree
	limits       []history.Cap // by element of the tree; there are none until it is divided
	metered      []state.Metered
}

func boundsOf(replicated *state.State) *limitsThen {
	book := replicated.Book()
	b := &limitsThen{
		site: history.Cap{InForce: book.FeedInForce() % state.NoCap, Ordered: book.Ordered() % state.NoCap, Surge: book.SurgeInForce(), Rated: book.Standing().Rated},
		grid: replicated.Limits(), alerts: alertLevels(replicated),
		tree: replicated.Tree(), limits: limitCaps(replicated), metered: replicated.Division().Metered,
	}
	for id := range book.Feeders {
		page := &book.Feeders[id]
		b.feeders = append(b.feeders, history.Cap{InForce: page.InForce, Ordered: page.Ordered(), Surge: page.SurgeInForce(), Rated: page.Standing().Rated})
	}
	if replicated.Unaccounted() {
		b.site.InForce = 0
		for id := range b.feeders {
			b.feeders[id].InForce = 0
		}
	}
	return b
}

// alertLevels returns the levels of `splay swing alert` as limits.
func alertLevels(replicated *state.State) (levels []corridor.Limit) {
	swing := replicated.Swing()
	for _, level := range []corridor.Limit{
		{Window: time.Second, Watts: swing.Second},
		{Window: telemetry.SwingWindow, FromHz: swing.Band.LowHz, ToHz: swing.Band.HighHz, Watts: swing.Band.Limit},
	} {
		if level.Watts > 0 && level.Check() == nil {
			levels = append(levels, level)
		}
	}
	return levels
}

// limitCaps returns the cap of each element of the tree. One that is lowered has no rating.
func limitCaps(replicated *state.State) []history.Cap {
	division, inForce, ordered := replicated.Division(), replicated.LimitsInForce(), map[string]site.Watts{}
	// The steps towards a curtailment are nobody's order, and the curtailment has its own series.
	for _, order := range division.Lowered {
		i, _ := replicated.Tree().Find(order.Name)
		hard := replicated.Tree().Elements[i].Hard
		if order.Cause == state.ByCurtailment {
			order.Watts = hard
		}
		ordered[order.Name] = min(order.Watts, cmp.Or(ordered[order.Name], hard))
	}
	for _, order := range replicated.CapsUnderFloors() {
		ordered[order.Scope.Limit] = order.Course.Watts
	}
	caps := make([]history.Cap, len(division.Shares))
	for i := range caps {
		e, c := &replicated.Tree().Elements[i], &caps[i]
		c.InForce, c.Ordered = inForce[i], cmp.Or(ordered[e.Name], division.Shares[i].Cap)
		if c.InForce >= e.Hard {
			c.Surge = e.Surge
		}
		if c.Ordered >= e.Hard {
			c.Rated = e.Surge
		}
	}
	return caps
}

func capAt(caps []history.Cap, i int) history.Cap {
	if i >= len(caps) {
		return history.Cap{}
	}
	return caps[i]
}

// limit returns the cap of a named limit, if it had one.
func (b *limitsThen) limit(name string) history.Cap {
	if len(b.limits) > 0 {
		if i, known := b.tree.Find(name); known {
			return b.limits[i]
		}
	}
	return history.Cap{}
}

// timeline has the latest bounds of one term in the lead. It is safe for concurrent use.
type timeline struct {
	mu     sync.Mutex
	past   []*limitsThen
	seen   *state.State
	looked site.Time
}

// note takes the state as it is now. A change is dated by the look before, so no reading after a raise meets the lower cap.
func (t *timeline) note(now site.Time, replicated *state.State) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now < t.looked && t.looked.Sub(now) < clockStep { // a later look has overtaken this one
		return
	}
	from, changed := min(t.looked, now), replicated != t.seen
	t.looked, t.seen = now, replicated
	if !changed {
		return
	}
	next := boundsOf(replicated)
	next.from = from
	if n := len(t.past); n > 0 && slices.Equal(t.past[n-1].limits, next.limits) {
		last := t.past[n-1]
		next.limits = last.limits // they are most of the memory
		if last.site == next.site && last.tree == next.tree && slices.Equal(last.feeders, next.feeders) &&
			slices.Equal(last.grid, next.grid) && slices.Equal(last.alerts, next.alerts) && slices.Equal(last.metered, next.metered) {
			return
		}
	}
	t.past = append(slices.Delete(t.past, 0, max(len(t.past)+1-mostBounds, 0)), next)
}

// at returns the bounds of some time, or the earliest that are remembered, or empty ones.
func (t *timeline) at(when site.Time) *limitsThen {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, b := range slices.Backward(t.past) {
		if b.from <= when || i == 0 {
			return b
		}
	}
	return &limitsThen{}
}

func (t *timeline) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.past, t.seen, t.looked = nil, nil, 0
}
