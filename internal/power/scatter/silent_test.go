package scatter

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

func TestJobsOnDeadNodesDoNotStopTheScatteringOfTheRest(t *testing.T) {
	f := newFleet()
	live := f.add(28, 10, 3, 3)
	for id := site.JobID(100); id < 140; id++ {
		f.Track(id, rhythm.Offset{})
		f.Report(f.now, 0, &wire.Report{Job: id, Size: 10, At: f.now, Rhythm: rhythm.Model{High: high, Low: low}})
	}
	f.run(silence.Seconds())
	f.lock(live, 1)
	f.run(40)
	if swing := f.run(10); swing > 2 {
		t.Errorf("the swing is still %.1f U", swing)
	}
	view := f.View()
	if loop := view.Loops[2]; loop.BackedOff || loop.Lag > 4*time.Second || view.Jobs != len(live) || math.Abs(float64(view.Unit)/f.unit()-1) > 0.1 {
		t.Errorf("%d jobs report, U is %v, and the loop is %+v", view.Jobs, view.Unit, loop)
	}
	if f.Plan(f.now.Add(time.Minute)); !f.View().Loops[2].BackedOff {
		t.Error("the loop does not say that it has stopped, though no job reports")
	}
}

func TestScatteringGoesOnJustAfterANodeDies(t *testing.T) {
	f := newFleet()
	f.add(28, 10, 3, 3)
	if f.run(40); f.View().Loops[2].BackedOff {
		t.Fatal("the loop has backed off though every job reports")
	}
	for id := site.JobID(100); id < 140; id++ {
		f.Track(id, rhythm.Offset{})
		f.Report(f.now, 0, &wire.Report{Job: id, Size: 10, At: f.now, Rhythm: rhythm.Model{High: high, Low: low}})
	}
	var off time.Duration
	for range silence / time.Second {
		if f.run(1); f.View().Loops[2].BackedOff {
			off += time.Second
		}
	}
	if off > 0 {
		t.Errorf("it was off for %v, though 28 jobs went on reporting", off)
	}
}
