package runner

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// The gang has a second of its limit left. The controllers answer the rank's claim, and then go down.
func TestALateRankThatGetsNoAnswerKeepsItsGangsLimit(t *testing.T) {
	spec := shell(`exec sleep 600`)
	spec.Format2, spec.StopAfter, spec.Counted = true, time.Hour, time.Hour-time.Second
	r := newRig(t, spec, func(c *Config) {
		c.Report = func(context.Context, site.JobID, uint32, time.Duration) (Spec, error) {
			return Spec{}, errors.New("no controller answers")
		}
	})
	r.expectEnd(wire.TaskOverran, 143)
}

// The leader, which has skipped a restart, gives no order to stop.
func TestALateRankThatKeepsGettingAnswersIsStopped(t *testing.T) {
	r, _ := lateRank(t, func(int32) time.Duration { return time.Hour })
	r.expectEnd(wire.TaskOverran, 143)
}

func TestAReportThatTookLongIsFollowedByAnotherOnce(t *testing.T) {
	pause := time.Hour
	for i, c := range []struct{ took, want time.Duration }{
		{time.Millisecond, time.Hour}, {9 * time.Second, lateStart}, {9 * time.Second, time.Hour},
	} {
		if pause = pauseAfter(pause, c.took, time.Hour); pause != c.want {
			t.Errorf("after report %d, which took %v, it waits %v", i, c.took, pause)
		}
	}
}

func TestANewAgentSaysHowLongARankHasRun(t *testing.T) {
	spec := shell(`exec sleep 600`)
	spec.Format2, spec.StopAfter = true, time.Hour
	reports, since := new(atomic.Pointer[chan time.Duration]), time.Now()
	reports.Store(new(chan time.Duration))
	r := newRig(t, spec, func(c *Config) {
		c.Report = func(_ context.Context, _ site.JobID, _ uint32, ran time.Duration) (Spec, error) {
			select {
			case *reports.Load() <- ran:
			default:
			}
			return spec, nil
		}
	})
	var counted result
	r.await("a count", func() bool { return r.dir(key{12, 1}).load(draftFile, &counted) == nil && counted.Ran > time.Second })
	r.Close()
	first := make(chan time.Duration, 1)
	reports.Store(&first)
	r.open()
	r.assign()
	r.await("a report", func() bool { return len(first) > 0 })
	if ran := <-first; ran < counted.Ran || ran > time.Since(since) {
		t.Errorf("it says %v, after the supervisor had counted %v", ran, counted.Ran)
	}
}
