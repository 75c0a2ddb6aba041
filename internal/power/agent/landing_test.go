package agent

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/power/level"
)

func TestALandingPutsItsLeastDrawOut(t *testing.T) {
	l := landing{began: mono.Time(time.Second), least: 0.5, leastRate: 0.01}
	for since, want := range map[time.Duration]float64{0: 0.5, 20 * time.Second: 0.3, time.Minute: 0} {
		var offer level.Offer
		l.hold(l.began.Add(since), &offer, false, 0)
		if math.Abs(float64(offer.Least)-want) > 1e-6 {
			t.Errorf("after %v the least draw is %.3f of peak, want %.3f", since, offer.Least, want)
		}
	}
}

func TestALandingBurnsLessAsThePledgesEnd(t *testing.T) {
	began := mono.Time(time.Second)
	pledgeEnds := began.Add(time.Second)
	fillAt := func(l landing, since time.Duration) float32 {
		var offer level.Offer
		l.hold(pledgeEnds.Add(since), &offer, false, pledgeEnds)
		return offer.Fill
	}
	rated := landing{began: began, fill: 0.5}
	unrated := landing{began: began, fill: 0.5, eases: true}
	first, middle, last := fillAt(unrated, 0), fillAt(unrated, easesFor/2), fillAt(unrated, easesFor)
	if first > 0.2 || middle <= first || middle >= last || last != 0.5 {
		t.Errorf("the fill goes from %.2f by %.2f to %.2f", first, middle, last)
	}
	if fill := fillAt(rated, 0); fill != 0.5 {
		t.Errorf("under a rating the fill is %.2f", fill)
	}
}

func TestANodeLeavesItsLandingWithNoStep(t *testing.T) {
	l := landing{began: mono.Time(time.Second), fill: 0.6, even: 0.7}
	left := l.began.Add(10 * time.Second)
	l.hold(left, &level.Offer{}, false, 0)
	for since, want := range map[time.Duration][2]float64{0: {0.7, 0.6}, takeOff / 2: {0.85, 0.3}, takeOff: {1, 0}} {
		offer := level.Offer{Level: 1, Wide: 1}
		l.leave(left.Add(since), &offer)
		if math.Abs(float64(offer.Level)-want[0]) > 1e-6 || math.Abs(float64(offer.Fill)-want[1]) > 1e-6 || offer.Wide != offer.Level {
			t.Errorf("after %v the level is %.2f and the fill %.2f, want %v", since, offer.Level, offer.Fill, want)
		}
	}
}
