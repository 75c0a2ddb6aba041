package faults

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// givesWayWithin is how long a sound cluster may take to make room for the peak of a machine that has been cut off.
const givesWayWithin = 5 * time.Second

// TestDeadNodeSearch cuts one machine off at a time, among changes of every kind of limit, new jobs, elections, outages and restores.
// TestLimitSearch has the same judge, but seldom only one machine amiss.
func TestDeadNodeSearch(t *testing.T) {
	searchSome(t, (*seeds+3)/4, []string{"looks at a full limit beside a dead peak", "elections", "outages"}, func(trial *trial) {
		trial.instead = func() error { return runHallWith(t, trial, actor.directDeaths) }
	})
}

// In each of these trials a cut was once in force before the other machines had given way.
func TestACutLeavesRoomForADeadNodesPeakAsSoonAsItIsInForce(t *testing.T) {
	for _, seed := range []int64{1002, 1213, 1218, 1226} {
		trial := newTrial(seed)
		trial.instead = func() error { return runHallWith(t, trial, actor.directDeaths) }
		if err := trial.run(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func (a actor) directDeaths() {
	a.giveAddresses()
	a.orders = []func(actor){actor.cutCap, pick(a.trial, actor.cutLimit, actor.cutOutageCap, actor.curtailSome)}
	a.sleep(2 * time.Second) // for the first wiring to come into force
	a.backUp()
	a.spawn(func(a actor) {
		a.repeat(12*time.Second, []func(actor){actor.elect, actor.elect, actor.blackOut, actor.restore})
	})
	a.spawn(func(a actor) { a.repeat(5*time.Second, []func(actor){actor.submitJob}) })
	a.spawn(func(a actor) { a.repeat(5*time.Second, a.orders) })
	for {
		m := pick(a.trial, a.machines...)
		m.note(a, "nodes silenced")
		m.cutOff = true
		a.sleep(givesWayWithin + a.upTo(25*time.Second))
		m.cutOff = false
		a.sleep(a.upTo(3 * time.Second))
	}
}

// deadWatch follows the one machine that is cut off, while nothing else is amiss.
type deadWatch struct {
	dead  *machine
	since time.Duration
}

// onlyDead returns the machine that is cut off, if the controllers are sound and every other machine is heard and obeys.
func (h *hall) onlyDead() (dead *machine) {
	if h.troubled || h.restoring {
		return nil
	}
	for _, m := range h.machines {
		plain := m.Mode == site.Schedule && m.founding == h.founding && m.dead == 0
		amiss := m.off || m.bad || m.deaf || m.revoked || m.rising || m.moving || m.foreign > 0
		if !plain || amiss || m.cutOff && dead != nil {
			return nil
		}
		if m.cutOff {
			dead = m
		}
	}
	return dead
}

// canCover reports whether a bound has room for a dead machine's peak beside the others' floors.
func (h *hall) canCover(p promise) bool {
	leader := h.Controller(h.Leader())
	if leader == nil {
		return false
	}
	watts, book := p.watts, leader.State().Book()
	switch p.kind { // The promise may be looser than the order that stands, if a call has failed.
	case "site":
		watts = min(watts, float64(book.Cap))
	case "feeder":
		watts = min(watts, float64(cmp.Or(book.Feeders[p.number].Cap, state.NoCap)))
	}
	return machinePeak+(h.beneath(p.bound)-1)*machineFloor < watts
}

// judgeDead holds each cap, rack and curtailment of those to its promise with a dead machine at its peak, unless that alone passes it.
func (h *hall) judgeDead() {
	w, dead := &h.deadWatch, h.onlyDead()
	if dead != w.dead {
		*w = deadWatch{dead: dead, since: h.Now()}
	}
	if dead == nil || h.Now()-w.since < givesWayWithin {
		return
	}
	if err := h.passedBeside(dead); err != nil {
		h.fail(err)
	}
}

// passedBeside describes a promise that would be broken now if a dead machine drew its peak, or returns nil.
func (h *hall) passedBeside(dead *machine) error {
	for _, p := range h.promises {
		judged := slices.Contains([]string{"site", "feeder", "rack"}, p.kind) && !p.changing
		holdsNow := p.from <= h.Now() && h.Now() < p.until
		if !judged || !holdsNow || !p.carries(dead) || !h.canCover(p) {
			continue
		}
		load := float64(machinePeak)
		for _, m := range h.machines {
			if m != dead && p.carries(m) {
				draw, _ := m.draw(h)
				load += draw
			}
		}
		if load > 0.97*p.watts {
			h.tally["looks at a full limit beside a dead peak"]++
		}
		if load > p.watts+1 {
			return fmt.Errorf("at %v: with %s at its peak %v would draw %.0f W, and %s promised %.0f W:%s",
				h.Now(), dead.name, p.bound, load, p.by, p.watts, h.describeMachines(p.bound))
		}
	}
	return nil
}
