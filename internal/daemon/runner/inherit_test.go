package runner

import (
	"context"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/power/wire"
)

func TestAJobFromBeforeAnUpgradeKeepsItsLimitThroughALongOutage(t *testing.T) {
	const limit = 2 * time.Second
	spec, before := shell("echo $$; exec sleep 1000"), clock.Now()
	spec.LimitUntold = true
	r := newRig(t, spec)
	pids := r.pids(1)
	r.Close()
	var started start
	must(t, r.dir(key{r.task.Job, r.task.Attempt}).load(startFile, &started))
	if began, _ := startTime(started.Supervisor); began < before.Add(-time.Second) || began > clock.Now() {
		t.Errorf("its limit counts from %v, and it began after %v", began, before)
	}

	spec.LimitUntold, spec.StopAfter = false, limit
	r.describe(spec)
	for range 2 { // the second agent has only the disk to say why it was stopped
		r.open()
		r.assign()
		r.expectEnd(wire.TaskOverran, 143)
		r.Close()
	}
	r.open()
	if r.expectGone(pids); clock.Now().Sub(before) < limit-10*time.Millisecond {
		t.Error("it was stopped early")
	}
}

// The first rank began an hour before this one.
func TestALateRankFromBeforeAnUpgradeKeepsItsGangsLimit(t *testing.T) {
	spec := shell("echo $$; exec sleep 1000")
	spec.LimitUntold = true
	r := newRig(t, spec, func(c *Config) {
		c.Report = func(context.Context, site.JobID, uint32, time.Duration) (Spec, error) {
			return Spec{StopAfter: time.Hour, Counted: time.Hour}, nil
		}
	})
	r.pids(1)
	r.Close()
	spec.LimitUntold, spec.StopAfter = false, time.Hour
	r.describe(spec)
	r.open()
	r.assign()
	r.expectEnd(wire.TaskOverran, 143)
}
