package plant

import (
	"math"
	"testing"
	"time"

	"splay/internal/lab/scenario"
)

func TestTheTrueBaseFollowsTheBusyCardsAndTheirDraw(t *testing.T) {
	s := scenarioWith(t, actual(`"base_w": [20, 70], "loss": 0.01`), "")
	b := newBench(Config{Scenario: s})
	expect := func(at time.Duration, node int, want float64) {
		t.Helper()
		b.Advance(at)
		got, _ := b.Node(node).Draw()
		near(t, "the draw at "+at.String(), got, want)
	}
	expect(0, 0, 600+20+6)
	b.Node(0).Run(member(0, 1))
	b.Node(1).Run(member(1, 1))
	b.limit(t, 2000, 2000, 2000)
	expect(time.Second, 0, 4000+100) // 110 W would pass the stated base
	expect(time.Second, 1, 2300+45+23)
	expect(2500*ms, 0, 1000+70+10)
}

func TestANodesMeterShowsEachWindowsMeanLateAndWrongByItsOwnFactor(t *testing.T) {
	for _, spec := range []scenario.NodeMeter{{EveryMS: 1000, LagMS: 500, Error: 0.03}, {EveryMS: 250}, {EveryMS: 100, LagMS: 1750, Error: 0.1}} {
		s := scenarioWith(t, actual(`"base_w": [20, 70]`), "")
		s.Site.NodeMeter = &spec
		b := newBench(Config{Scenario: s})
		n := b.Node(0)
		n.Run(member(0, 1))
		b.Node(1).Run(member(1, 1))
		b.limit(t, 2000, 2000, 2000)
		gain, phase, every, lag := n.nodeMeter.gain, n.nodeMeter.end, scenario.Millis(spec.EveryMS), scenario.Millis(spec.LagMS)
		if math.Abs(gain-1) > spec.Error || spec.Error > 0 && gain == 1 {
			t.Errorf("%+v: the factor is %v", spec, gain)
		}
		var joules []float64 // by the millisecond
		for now := time.Duration(0); now < 20*time.Second; now += ms {
			b.Advance(now)
			joules = append(joules, n.Joules())
			if now < lag+2*every || now%(70*ms) != 0 {
				continue
			}
			end := now - lag - (now-lag-phase)%every
			want := gain * (joules[end/ms] - joules[(end-every)/ms]) / every.Seconds()
			if got := n.ReadMeter(); math.Abs(got-want) > 1+3300/spec.EveryMS {
				t.Fatalf("%+v: at %v it shows %v W, want %.0f", spec, now, got, want)
			}
		}
	}
}
