package runner

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// lateRig's first claim is answered late, and again answers each repeat of it.
func lateRig(t *testing.T, script string, again func(*Spec) error) *rig {
	spec := shell(script)
	spec.Format2, spec.StopAfter = true, time.Hour
	var first atomic.Uint64
	return newRig(t, spec, func(c *Config) {
		fetch := c.Fetch
		c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			spec, _ := fetch(ctx, job, attempt, claim)
			if claim == 0 { // a running task asks for its gang's limit
				return spec, nil
			}
			if first.CompareAndSwap(0, claim) {
				time.Sleep(lateStart + 50*time.Millisecond)
				return spec, nil
			}
			if claim != first.Load() {
				t.Errorf("the claim %d is followed by %d", first.Load(), claim)
			}
			err := again(&spec)
			return spec, err
		}
	})
}

func TestACommandThatIsHeldUpPastItsStopNeverBegins(t *testing.T) {
	r := lateRig(t, "touch began", func(spec *Spec) error { spec.Abandoned = true; return nil })
	r.expectEnd(wire.TaskUnstarted, 0)
	if _, err := os.Stat(filepath.Join(r.scratch, "began")); err == nil {
		t.Error("it began")
	}
}

func TestACommandThatBeginsLateRepeatsItsClaimUntilItIsHeard(t *testing.T) {
	var repeats atomic.Int32
	r := lateRig(t, "echo $$; exec sleep 600", func(*Spec) error {
		if repeats.Add(1) < 3 {
			return errors.New("no majority")
		}
		return nil
	})
	r.pids(1)
	r.await("the claim is heard", func() bool { return repeats.Load() == 3 })
}
