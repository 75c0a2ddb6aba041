package cpushare

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The tests run in virtual time, where to sleep during a turn stands for computing.

// TestRandomTasksKeepToTheShare searches for a break of the package's invariant, a task that never
// ends, and anything left over, among tasks that nest their pauses, give up, and end while paused.
func TestRandomTasksKeepToTheShare(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) { runRandomTasks(t, seed) })
	}
}

func runRandomTasks(t *testing.T, seed uint64) {
	const longest = 3 * time.Millisecond
	share := []float64{0.25, 0.5, 1, 1.5, 4}[seed%5]
	s, slots, began := New(share), int64(math.Ceil(share)), time.Now()
	var running, used atomic.Int64
	compute := func(span time.Duration) {
		if n := running.Add(1); n > slots {
			t.Errorf("seed %d: %d tasks run at once on a share of %v", seed, n, share)
		}
		// The turns under way are charged only when they end.
		allowed := s.shareOf(time.Since(began)+burst) + time.Duration(slots)*longest
		if spent := time.Duration(used.Load()); spent > allowed {
			t.Errorf("seed %d: %v has been used after %v on a share of %v", seed, spent, time.Since(began), share)
		}
		time.Sleep(span)
		used.Add(int64(span))
		running.Add(-1)
	}
	var tasks sync.WaitGroup
	for i := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, i))
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		tasks.Go(func() {
			time.Sleep(upTo(50 * time.Millisecond))
			ctx, cancel := context.WithTimeout(t.Context(), upTo(time.Second))
			defer cancel()
			task, err := s.Begin(ctx, fmt.Sprint(random.IntN(3)), fmt.Sprint(random.IntN(5)), upTo(time.Second))
			if err != nil {
				return
			}
			defer task.End()
			for range random.IntN(6) {
				compute(upTo(longest))
				outer, inner := task.Pause(), task.Pause()
				time.Sleep(upTo(longest))
				inner()
				if random.IntN(10) == 0 {
					task.End()
					outer()
					return
				}
				outer()
			}
		})
	}
	tasks.Wait()
	if s.free != int(slots) || len(s.root.children) > 0 || s.root.waiting() {
		t.Errorf("seed %d: %d of %d turns are free, and %d classes are left", seed, s.free, slots, len(s.root.children))
	}
}

// flood keeps so many tasks of one caller computing until ctx ends, and adds up their time.
func flood(ctx context.Context, s *Scheduler, class, caller string, tasks int, turn time.Duration) *atomic.Int64 {
	used := new(atomic.Int64)
	for range tasks {
		go func() {
			for ctx.Err() == nil {
				task, err := s.Begin(ctx, class, caller, time.Hour)
				if err != nil {
					return
				}
				time.Sleep(turn)
				used.Add(int64(turn))
				task.End()
			}
		}()
	}
	return used
}

// withFloods runs a test whose floods end with it.
func withFloods(t *testing.T, test func(*testing.T, context.Context)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		test(t, ctx)
		stop()
		time.Sleep(time.Second)
	})
}

func TestTheShareIsUsedInFullAndDividedByClassAndThenByCaller(t *testing.T) {
	withFloods(t, func(t *testing.T, ctx context.Context) {
		s := New(0.5)
		many := flood(ctx, s, "user", "bob", 200, 5*time.Millisecond)
		few := flood(ctx, s, "user", "ada", 2, time.Millisecond)
		operator := flood(ctx, s, "operator", "root", 2, time.Millisecond)
		time.Sleep(8 * time.Second)
		for used, want := range map[*atomic.Int64]time.Duration{many: time.Second, few: time.Second, operator: 2 * time.Second} {
			if got := time.Duration(used.Load()); (got - want).Abs() > want/20 {
				t.Errorf("a caller had %v of 8 s, want %v", got, want)
			}
		}
	})
}

func TestASmallTaskWaitsForAboutOneTurn(t *testing.T) {
	withFloods(t, func(t *testing.T, ctx context.Context) {
		s := New(0.5)
		flood(ctx, s, "user", "bob", 1000, 5*time.Millisecond)
		time.Sleep(time.Second)
		task, err := s.Begin(ctx, "user", "ada", 25*time.Millisecond)
		if err != nil {
			t.Error(err)
		}
		task.End()
	})
}

func TestAnIdleCallerSavesUpNothing(t *testing.T) {
	withFloods(t, func(t *testing.T, ctx context.Context) {
		s := New(1)
		early := flood(ctx, s, "user", "bob", 2, time.Millisecond)
		time.Sleep(10 * time.Second)
		before := early.Load()
		flood(ctx, s, "user", "ada", 2, time.Millisecond)
		time.Sleep(time.Second)
		if got := time.Duration(early.Load() - before); got < 450*time.Millisecond {
			t.Errorf("the earlier caller had %v of the next second", got)
		}
	})
}

func TestALongTaskThatYieldsLetsOthersInAndOneThatDoesNotHasThemRefused(t *testing.T) {
	for _, yields := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			long, _ := s.Begin(t.Context(), "user", "bob", time.Second)
			outcome := make(chan error, 1)
			go func() {
				task, err := s.Begin(t.Context(), "user", "ada", 10*time.Millisecond)
				task.End()
				outcome <- err
			}()
			for range 100 {
				time.Sleep(time.Millisecond)
				if yields {
					long.Yield()
				}
			}
			long.End()
			if err := <-outcome; errors.Is(err, ErrBusy) == yields {
				t.Errorf("yields is %v, and the other task got %v", yields, err)
			}
		})
	}
}

func TestTimeSpentElsewhereIsChargedButAFreezeIsNotMadeUpFor(t *testing.T) {
	for cost, want := range map[time.Duration]time.Duration{50 * time.Millisecond: 90 * time.Millisecond, time.Hour: longestRest} {
		synctest.Test(t, func(t *testing.T) {
			task, _ := New(0.5).Begin(t.Context(), "user", "bob", time.Second)
			defer task.End()
			resume, began := task.Pause(), time.Now()
			task.Charge(cost)
			resume()
			if got := time.Since(began); got != want {
				t.Errorf("after a charge of %v the task rested for %v, want %v", cost, got, want)
			}
		})
	}
}
