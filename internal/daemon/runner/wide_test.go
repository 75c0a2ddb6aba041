package runner

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/power/wire"
)

// wakings has a sample of a gang of 32,768 nodes wait for a release. It returns how long after that each asked, in order.
func wakings(answer func(ctx context.Context, untilRelease, within time.Duration) (bool, error)) []time.Duration {
	release := time.Now().Add(30 * time.Second)
	r := &Runner{config: Config{AwaitRelease: func(ctx context.Context, _ site.JobID, _ uint32, within time.Duration) (bool, error) {
		return answer(ctx, time.Until(release), within)
	}}}
	delays := make([]time.Duration, 1024)
	var ranks sync.WaitGroup
	for i := range delays {
		ranks.Go(func() {
			rank := &task{runner: r, Task: wire.Task{Nodes: 32_768}}
			time.Sleep(time.Duration(i) * 10 * time.Millisecond)
			for time.Now().Before(release) {
				rank.pauseAtBarrier(context.Background(), lastPause)
			}
			delays[i] = time.Since(release)
		})
	}
	ranks.Wait()
	time.Sleep(time.Minute) // for the last waits to end
	slices.Sort(delays)
	return delays
}

func TestTheRanksOfAWideGangAskSoonAfterItsReleaseButNotAllAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delays := wakings(func(ctx context.Context, untilRelease, within time.Duration) (bool, error) {
			return wait.For(ctx, min(untilRelease, within)) && untilRelease <= within, nil
		})
		if median, last := delays[len(delays)/2], slices.Max(delays); median < time.Second/2 || last > 2*time.Second {
			t.Errorf("half ask within %v, and all within %v", median, last)
		}
	})
}

func TestARankKeepsToItsPauseIfItsWaitFailsOrHangs(t *testing.T) {
	for _, hang := range []time.Duration{0, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			delays := wakings(func(ctx context.Context, _, _ time.Duration) (bool, error) {
				wait.For(ctx, hang)
				return false, errors.New("no answer")
			})
			if last := slices.Max(delays); last.Round(time.Second) != 8*time.Second {
				t.Errorf("if a wait fails after %v, the last rank asks after %v", hang, last)
			}
		})
	}
}
