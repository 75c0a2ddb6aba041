package ramp

import (
	"math"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// threeFeeders is a leader of feeders that run 100, 50 and 150 jobs, with swings of different sizes.
type threeFeeders struct {
	*Governor
	now site.Time
}

func newThreeFeeders() *threeFeeders {
	s := &threeFeeders{running(300), start}
	s.SetPlaced([]site.Watts{100 * 20_000, 50 * 20_000, 150 * 20_000})
	return s
}

// hear takes some feeders' telemetry for a while, and returns the last advice.
func (s *threeFeeders) hear(d time.Duration, feeders ...site.FeederID) (advice []level.Steering) {
	summaries := []level.Summary{seen(100, 0.2, 1e6), seen(50, 0.5, 1e6), seen(150, 1, 1e6)}
	for end := s.now.Add(d); s.now < end; s.now = s.now.Add(100 * time.Millisecond) {
		for _, id := range feeders {
			s.Observe(&wire.Telemetry{From: 1, Feeder: id, At: s.now, Nodes: 10, Level: summaries[id]})
		}
		advice = s.Steering(s.now, 3, 1e7)
	}
	return advice
}

func (s *threeFeeders) elect(last []level.Steering) {
	s.TakeOver()
	s.Inherit(s.now, s.now, last)
}

func TestAFeederThatIsNotHeardKeepsItsPartAndItsSwing(t *testing.T) {
	for name, lose := range map[string]func(*threeFeeders, []level.Steering){
		"by the same leader": func(*threeFeeders, []level.Steering) {},
		"by a new leader":    (*threeFeeders).elect,
		"but for an allocator that has lost it": func(s *threeFeeders, last []level.Steering) {
			s.elect(last)
			s.Observe(&wire.Telemetry{From: 2, Feeder: 2, At: s.now})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newThreeFeeders()
			before := s.hear(5*time.Second, 0, 1, 2)
			lose(s, before)
			for second := 2; second < 180; second += 2 {
				advice := s.hear(2*time.Second, 0)
				if len(advice) != 3 || advice[0].Part+advice[1].Part+advice[2].Part > 1+1e-9 {
					t.Fatalf("after %d s the advice is %+v", second, advice)
				}
				for id, now := range advice {
					if was := before[id]; math.Abs(now.Part/was.Part-1) > 0.02 || math.Abs(now.Squares/was.Squares-1) > 0.02 {
						t.Fatalf("after %d s feeder %d has part %g and squares %g, and it had %g and %g", second, id, now.Part, now.Squares, was.Part, was.Squares)
					}
				}
			}
		})
	}
}

func TestAFeederThatIsNotHeardGivesUpWhatItsEndedJobsHad(t *testing.T) {
	s := newThreeFeeders()
	s.elect(s.hear(5*time.Second, 0, 1, 2))
	s.SetPlaced([]site.Watts{100 * 20_000, 50 * 20_000, 0})
	if advice := s.hear(5*time.Second, 0, 1); advice[2].Part < 0.49 || advice[0].Squares != seen(50, 0.5, 0).Squares {
		t.Errorf("as its draw falls it has part %g, and another is told of squares of %g", advice[2].Part, advice[0].Squares)
	}
	if advice := s.hear(time.Minute, 0, 1); advice[2].Part > 0.01 {
		t.Errorf("a minute later it still has part %g", advice[2].Part)
	}
}

func TestAdviceFromLongAgoWidensNoBand(t *testing.T) {
	s := newThreeFeeders()
	last := s.hear(5*time.Second, 0, 1, 2)
	s.TakeOver()
	s.Inherit(s.now, s.now.Add(-time.Hour), last)
	advice := s.hear(2*time.Second, 0)
	if advice[0].Squares != 0 || slices.ContainsFunc(advice, func(a level.Steering) bool { return a.Part < 0.16 }) {
		t.Errorf("the advice is %+v", advice)
	}
}
