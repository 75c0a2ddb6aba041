package state

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
)

// underGridLimit has a node with ballast on each of four feeders, and is sealed to move by at most 4 kW in 5 s.
func underGridLimit(t *testing.T, before ...Command) wiredSite {
	s := wiredSite{New(DefaultLeast), t}
	for feeder := range site.FeederID(4) {
		spec := wiredNode(fmt.Sprint("n", feeder+1), 2000)
		spec.Feeder, spec.Hardware.Ballast = feeder, true
		s.must(Command{Enrol: spec})
	}
	for _, c := range before {
		s.must(c)
	}
	s.must(Command{SetSwing: &SetSwing{Limits: []corridor.Limit{{Window: 5 * time.Second, Watts: 4000}}}})
	s.must(Command{SetSwing: &SetSwing{Sealed: new(true)}})
	return s
}

// Each order takes 4 kW off one feeder, whose part of the limit is 1 kW, and a ramp may use half of that.
func TestAFeedersRampKeepsToItsPartOfALimitThatIsSetBeforeOrAfter(t *testing.T) {
	s := underGridLimit(t, curtailTo(4000, curtail.OnFeeder(0), time.Hour))
	s.must(curtailTo(4000, curtail.OnFeeder(1), time.Hour))
	s.must(curtailTo(4000, curtail.OnFeeder(2), 15*time.Second))
	for i, down := range []time.Duration{40 * time.Second, 40 * time.Second, 15 * time.Second} {
		if course := s.Curtailments()[i].Course; course.Down != down || course.Up != 40*time.Second {
			t.Errorf("order %d takes %v down and %v up, want %v and 40s", i+1, course.Down, course.Up, down)
		}
	}
}

func TestCurtailmentsThatStandTogetherShareABudget(t *testing.T) {
	s := wiredSite{newRig(t, 2).State, t}
	s.must(Command{SetSwing: &SetSwing{Budget: new(site.Watts(1000))}})
	s.must(curtailTo(8000, curtail.OnFeeder(0), 5*time.Hour))
	alone := s.Curtailments()[0].Course.Down
	s.must(curtailTo(8000, curtail.OnFeeder(1), 5*time.Hour))
	for _, c := range s.Curtailments() {
		if alone == 0 || (c.Course.Down-2*alone).Abs() > time.Second {
			t.Errorf("order %d takes %v, and the first took %v alone", c.ID, c.Course.Down, alone)
		}
	}
}

func TestNoNodeMayUnsealASiteThatHasAGridsLimit(t *testing.T) {
	s := underGridLimit(t)
	s.refuses(intoShadow(), "swing seal off")
	s.refuses(Command{Enrol: wiredNode("n5", 2000)}, "has no ballast")
	s.must(Command{SetSwing: &SetSwing{Sealed: new(false)}})
	s.must(intoShadow())
}
