package runner

import (
	"context"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestATaskThatIsHeldUpPastItsDeadlineNeverBegins(t *testing.T) {
	spec := shell("touch began")
	spec.Timeout = 200 * time.Millisecond
	r := newRig(t, spec, func(c *Config) {
		fetch := c.Fetch
		c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			if claim == 0 { // the node is cut off
				return Spec{}, context.DeadlineExceeded
			}
			time.Sleep(spec.Timeout)
			return fetch(ctx, job, attempt, claim)
		}
	})
	r.expectEnd(wire.TaskLost, 0)
	// A command that is started races its kill, which may leave no trace but the log's.
	if r.touched("began") || !strings.Contains(r.output(), "not started") {
		t.Errorf("it was started; the log is %q", r.output())
	}
}

// heldUpRig's start takes all of its first deadline, and each later question is told whether it is abandoned.
func heldUpRig(t *testing.T, abandoned bool) *rig {
	spec := shell("touch began")
	spec.Timeout = 5 * time.Second
	return newRig(t, spec, func(c *Config) {
		fetch := c.Fetch
		c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			spec, err := fetch(ctx, job, attempt, claim)
			if claim != 0 {
				time.Sleep(spec.Timeout)
			}
			spec.Abandoned = abandoned && claim == 0
			return spec, err
		}
	})
}

func TestATaskThatIsHeldUpOnANodeInTouchGetsANewDeadline(t *testing.T) {
	heldUpRig(t, false).expectEnd(wire.TaskDone, 0)
}

func TestATaskThatIsAbandonedWhileHeldUpGetsNoNewDeadline(t *testing.T) {
	r := heldUpRig(t, true)
	r.expectEnd(wire.TaskLost, 0)
	r.expectOutput("not started")
}
