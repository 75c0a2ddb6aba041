package faults

import (
	"flag"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	seeds     = flag.Int64("seeds", 200, "how many seeds to run")
	firstSeed = flag.Int64("seed", 1, "the first of them")
	story     = flag.Bool("story", false, "print the site, each fault, and the controllers' state each second")
	linger    = flag.Duration("linger", 0, "go on for this long after each seed's jobs have finished")
	enough    = flag.Int64("failures", 5, "stop after this many failures")
)

// tally counts what the trials did, by name.
type tally map[string]int

// mustHappen keeps the search from passing by doing nothing.
var mustHappen = []string{
	"jobs acknowledged", "jobs run again", "reads checked", "offsets read", "stale reads checked", "grants confirmed",
	"trials within 1% of the cap", "lapses", "recounts", "snapshots", "changes of membership", "caps lowered",
	"preemptions", "nodes fenced", "members of arrays acknowledged", "looks at a feeder that imports",
}

// mustHappenIfRated is the same for the trials with a rating.
var mustHappenIfRated = []string{
	"lapses", "caps lowered", "ratings lowered", "ratings removed", "locks", "stalls",
	"looks at a draw over the cap", "looks at a bucket half spent", "looks at ballast",
}

func TestSearch(t *testing.T) { search(t, mustHappen, func(*trial) {}) }

// A bucket takes time to spend, so each trial goes on for a minute after its jobs have finished.
func TestRatedSearch(t *testing.T) {
	search(t, mustHappenIfRated, func(t *trial) { t.rated, t.lingers = true, max(t.lingers, time.Minute) })
}

// Its trials are longer, so it tries an eighth as many.
func TestSealedSearch(t *testing.T) {
	searchSome(t, (*seeds+7)/8, []string{"lapses", "caps lowered", "stalls", "looks at ballast", "looks at lent room"}, func(t *trial) { t.rated, t.sealed = true, true })
}

func TestUpgradeSearch(t *testing.T) { search(t, mustHappenInUpgrades, (*trial).startOld) }

func search(t *testing.T, mustHappen []string, prepare func(*trial)) {
	searchSome(t, *seeds, mustHappen, prepare)
}

func searchSome(t *testing.T, count int64, mustHappen []string, prepare func(*trial)) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // the live heap is tiny
	var (
		next, failures atomic.Int64
		workers        sync.WaitGroup
		adding         sync.Mutex
		total          = tally{}
	)
	try := func(seed int64) {
		trial := newTrial(seed)
		trial.lingers = *linger
		prepare(trial)
		if err := trial.run(); err != nil {
			failures.Add(1)
			t.Errorf("seed %d: %v", seed, err)
		}
		trial.noteDigest()
		adding.Lock()
		defer adding.Unlock()
		for name, count := range trial.tally {
			total[name] += count
		}
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := next.Add(1) - 1; n < count && failures.Load() < *enough; n = next.Add(1) - 1 {
				try(*firstSeed + n)
			}
		})
	}
	workers.Wait()
	// Some of what must happen does so in about one trial of 25, so a short search goes on until it has.
	lacks := func(name string) bool { return *seeds >= 100 && total[name] == 0 }
	for n := count; n < *seeds && !t.Failed() && slices.ContainsFunc(mustHappen, lacks); n++ {
		try(*firstSeed + n)
	}
	if t.Failed() {
		t.Fatalf("%d of %d failed; replay one with: go test ./test/faults -run %s -seeds 1 -seed SEED -story", failures.Load(), total["trials"], t.Name())
	}
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%12d %s", total[name], name)
	}
	for _, name := range mustHappen {
		if lacks(name) {
			t.Errorf("no %s", name)
		}
	}
}

func TestASeedReplays(t *testing.T) {
	for seed := range int64(4) {
		first, second := newTrial(seed), newTrial(seed)
		_, _ = first.run(), second.run() // the search judges them
		if !maps.Equal(first.tally, second.tally) || !slices.Equal(first.meter.changes[0], second.meter.changes[0]) {
			t.Errorf("seed %d went another way the second time", seed)
		}
	}
}

func TestAnOutbidCandidateDoesNotWaitOutItsBackOff(t *testing.T) {
	if err := newTrial(89061).run(); err != nil {
		t.Fatal(err)
	}
}

// A new agent sends no order until it knows whether the site is sealed, and its guard takes the allocation meanwhile.
func TestANewAgentCountsWhatItsGuardTakesForTheLast(t *testing.T) {
	for _, seed := range []int64{2000104, 2002017, 2002236} {
		if err := newTrial(seed).run(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestARaiseForIdleBallastIsChargedAtOnce(t *testing.T) {
	trial := newTrial(73504950)
	trial.rated = true
	if err := trial.run(); err != nil {
		t.Fatal(err)
	}
}

// These nodes never stop borrowing, so the least error in what they are charged adds up.
func TestANodeThatBorrowsForMinutesKeepsItsRating(t *testing.T) {
	for _, seed := range []int64{42, 59, 92} {
		trial := newTrial(seed)
		trial.rated, trial.lingers = true, 5*time.Minute
		if err := trial.run(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The cap holds these jobs near their floors, and the sensors read low, so little of any swing shows.
func TestJobsStartSoonUnderACapThatHidesTheirSwings(t *testing.T) {
	for _, seed := range []int64{41, 755} {
		trial := newTrial(seed)
		trial.rated = true
		if err := trial.run(); err != nil || trial.Now() > time.Minute {
			t.Errorf("seed %d ran for %v: %v", seed, trial.Now(), err)
		}
	}
}

// A job starts on an empty feeder, and at its floor already draws more than the feeder's part of the budget allows.
func TestABandUnderTheJobsFloorsRises(t *testing.T) {
	trial := newTrial(112)
	trial.rated = true
	if err := trial.run(); err != nil {
		t.Fatal(err)
	}
}
