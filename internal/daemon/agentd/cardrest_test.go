package agentd

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/session"
	"splay/internal/base/site"
	"splay/internal/daemon/nodelog"
	"splay/internal/daemon/runner"
)

// secondCard is a node whose first accelerator rests, and whose second has a reading that a test sets.
type secondCard struct{ atomic.Pointer[device.Reading] }

func (c *secondCard) Read(slot int) device.Reading {
	if slot == 0 {
		return device.Reading{Watts: 70}
	}
	return *c.Load()
}

func TestCardsRestOnlyIfEveryReadingOfTheSpanShowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const span = 10 * time.Second
		loaded := device.Reading{Watts: 120} // as with a program that does nothing
		sensors, cards := &secondCard{}, make([]nodelog.Card, 2)
		sensors.Store(&loaded)
		rest := newCardRest(sensors, func() []nodelog.Card { return cards }, site.Hardware{Accelerators: 2, Idle: 70, Peak: 700})
		expect := func(when string, slots site.Slots, want session.Idleness) {
			t.Helper()
			if got := rest.answer(t.Context(), runner.CardsQuestion{Slots: slots, Span: span}); got != want {
				t.Errorf("%s, the answer for the slots %b is %d; want %d", when, slots, got, want)
			}
		}
		expect("before any look", 0b11, session.MayWork)
		for name, reading := range map[string]device.Reading{
			"work": {Watts: 650}, "light work": {Watts: 150}, "work under a low limit": {Watts: 110, Limited: true},
			"a failed read": {Watts: math.NaN()}, "a blank": {},
		} {
			time.Sleep(span + time.Second)
			expect("at rest", 0b11, session.Idle)
			sensors.Store(&reading)
			time.Sleep(2 * restLookEvery)
			sensors.Store(&loaded)
			time.Sleep(span / 2)
			expect("after a moment of "+name, 0b11, session.MayWork)
			expect("after a moment of "+name, 0b01, session.Idle)
		}
		time.Sleep(span)
		cards[1].Utilisation = new(0.02)
		expect("with small kernels", 0b11, session.MayWork)
		cards = nil
		expect("with a driver that does not answer", 0b01, session.MayWork)
	})
}
