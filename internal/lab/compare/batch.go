// Package compare runs a scenario many times over, under several policies, seeds
// or lags, and sets the results side by side in tables and plots.
package compare

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"splay/internal/base/site"
	"splay/internal/lab/policy"
	"splay/internal/lab/record"
	"splay/internal/lab/roofline"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// Batch says how to run many simulations.
type Batch struct {
	Policies []string
	Seeds    int // from the scenario's own on
	Parallel int
	Dir      string
	// Progress is told what part of the simulated time is done, by one goroutine at a time.
	Progress func(done float64)
}

// trial is one run.
type trial struct {
	scenario *scenario.Scenario
	policy   string
	dir      string // of its records, within the batch's

	run     *record.Run
	summary *record.Summary
	bounds  roofline.Bounds
}

// roofline returns the bound on goodput that the run was subject to, or 0 if there is none. Limits that
// add up to more than the cap, as those of the policy "fixed" do, escape the bound for grants. A draw over the cap
// escapes the physical one too.
func (t *trial) roofline() float64 {
	switch {
	case t.summary.FixedLimitW == 0 && !slices.Contains(t.summary.Broken(), "cap"):
		return t.bounds.Roofline
	case t.summary.SecondsOverCap == 0:
		return t.bounds.Physical
	default:
		return 0
	}
}

// trials returns a trial for each seed.
func (b *Batch) trials(s *scenario.Scenario, policy, dir string) []*trial {
	var trials []*trial
	for i := range b.Seeds {
		seeded := *s
		seeded.Seed += int64(i)
		trials = append(trials, &trial{scenario: &seeded, policy: policy, dir: filepath.Join(dir, fmt.Sprint("seed-", seeded.Seed))})
	}
	return trials
}

// run carries out the trials and writes their records.
func (b *Batch) run(ctx context.Context, trials []*trial) error {
	// splay's own runs are by far the longest, so they go first and count for more.
	weight := func(t *trial) int {
		switch t.policy {
		case "splay":
			return 20
		case "fixed": // it tries a dozen limits
			return 4
		default:
			return 1
		}
	}
	trials = slices.Clone(trials)
	slices.SortStableFunc(trials, func(a, b *trial) int { return weight(b) - weight(a) })
	var progress sync.Mutex
	var done, total float64
	for _, t := range trials {
		total += float64(weight(t)) * math.Ceil(t.scenario.DurationS)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(b.Parallel)
	for _, t := range trials {
		var options sim.Options
		options.Progress = func(time.Duration) {
			progress.Lock()
			defer progress.Unlock()
			done += float64(weight(t))
			b.Progress(done / total)
		}
		group.Go(func() (err error) {
			if t.run, err = policy.Run(ctx, t.policy, t.scenario, options); err != nil {
				return err
			}
			t.summary, t.bounds = t.run.Judge(), roofline.Of(t.scenario)
			dir := filepath.Join(b.Dir, t.dir)
			if err := os.MkdirAll(dir, 0o777); err != nil {
				return err
			}
			return t.run.Write(dir, t.summary)
		})
	}
	return group.Wait()
}

// Result is the worst of each measure over a policy's seeds.
type Result struct {
	Policy string
	// LagS is the lag that a sweep set.
	LagS                float64
	Goodput, SlowestJob float64
	KeptGoodput         float64
	Roofline            float64 // of the seed that gave Goodput; 0 if none bounds that run
	SwingW, UnitW       float64
	// RawSwingUnits is the whole swing in U, and SwingUnits is what the allowances leave of it.
	RawSwingUnits, SwingUnits float64
	PeakShare, OverShare      float64 // after settling: the highest draw ÷ the cap, and the part of the time over it
	BallastShare              float64
	FixedLimit                site.Watts // the lowest that the policy "fixed" chose
	Broken                    []string
}

func worstOf(trials []*trial) Result {
	worst := Result{Policy: trials[0].policy, FixedLimit: trials[0].run.FixedLimit, Goodput: math.Inf(1), SlowestJob: math.Inf(1)}
	worst.KeptGoodput = math.Inf(1)
	for _, t := range trials {
		s := t.summary
		if s.Goodput < worst.Goodput {
			worst.Roofline = t.roofline()
		}
		worst.Goodput, worst.SlowestJob = min(worst.Goodput, s.Goodput), min(worst.SlowestJob, s.SlowestJob)
		worst.SwingW, worst.SwingUnits, worst.UnitW = max(worst.SwingW, s.SwingW), max(worst.SwingUnits, s.SwingUnits), max(worst.UnitW, s.UnitW)
		worst.KeptGoodput = min(worst.KeptGoodput, s.KeptGoodput)
		worst.RawSwingUnits = max(worst.RawSwingUnits, s.RawSwingUnits)
		worst.BallastShare = max(worst.BallastShare, s.BallastShare)
		worst.FixedLimit = min(worst.FixedLimit, s.FixedLimitW)
		rows, over := t.run.Settled(), 0.0
		for _, row := range rows {
			if worst.PeakShare = max(worst.PeakShare, row.PeakW/float64(row.CapW)); row.OverCap() {
				over++
			}
		}
		worst.OverShare = max(worst.OverShare, over/float64(len(rows)))
		worst.Broken = append(worst.Broken, s.Broken()...)
	}
	slices.Sort(worst.Broken)
	worst.Broken = slices.Compact(worst.Broken)
	return worst
}
