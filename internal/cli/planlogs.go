//go:build linux

package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"splay/internal/base/site"
	"splay/internal/cli/analyze"
	"splay/internal/cli/fit"
	"splay/internal/cli/remote"
	"splay/internal/lab/plan"
	"splay/internal/lab/scenario"
	"splay/internal/power/guard"
)

// fitFlags say what logs do not show of a site.
type fitFlags struct {
	base, usualBase, floor wattsFlag
	peaks                  []float64
	perNode                int
	overshoot              percentFlag
	actuation              time.Duration
	measured               []string
}

func (f *fitFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Var(&f.base, "base", "the most that a node draws beside its accelerators (default, with logs: half of their peaks)")
	flags.Var(&f.usualBase, "usual-base", "what a busy node really draws beside its accelerators (default: from half of the base to all of it)")
	flags.Func("peak", "an accelerator's highest `power` limit; repeat it for each kind (default, with logs: from the readings)", func(text string) error {
		var peak wattsFlag
		err := peak.Set(text)
		f.peaks = append(f.peaks, float64(peak))
		return err
	})
	flags.Var(&f.floor, "floor", "an accelerator's lowest limit (default: a third of its peak)")
	flags.IntVar(&f.perNode, "per-node", 0, "a node's `accelerators` (default: as seen)")
	flags.Var(&f.overshoot, "overshoot", "how far an accelerator may pass its limit (default: as an agent has it)")
	flags.DurationVar(&f.actuation, "actuation", 0, "the longest `time` to lower a node's limits (default: as an agent has it)")
	flags.StringArrayVar(&f.measured, "measured", nil, "the jobs' mean speed under a fixed limit, as `LIMIT=SPEED`: 500W=95%; may be repeated")
}

func (f *fitFlags) facts(cmd *cobra.Command, capW wattsFlag) (fit.Facts, error) {
	facts := fit.Facts{
		CapW: float64(capW), FloorW: float64(f.floor), PerNode: f.perNode,
		ActuationMS: float64(f.actuation.Milliseconds()),
	}
	peaks := slices.Compact(slices.Sorted(slices.Values(f.peaks)))
	if n := len(peaks); n > 0 {
		facts.PeakW, facts.LowerPeaksW = peaks[n-1], peaks[:n-1]
	}
	if cmd.Flags().Changed("base") {
		facts.BaseW = new(float64(f.base))
	}
	if cmd.Flags().Changed("usual-base") {
		facts.UsualBaseW = new(float64(f.usualBase))
	}
	if cmd.Flags().Changed("overshoot") {
		facts.Overshoot = new(float64(f.overshoot))
	}
	switch {
	case capW == 0:
		return facts, errors.New("--cap: required, unless the plan is of a scenario; give what the feed allows the nodes, as in --cap 60MW")
	case f.perNode < 0 || f.perNode > site.MaxAccelerators:
		return facts, fmt.Errorf("--per-node: must be from 1 to %d, not %d", site.MaxAccelerators, f.perNode)
	case f.actuation < 0 || f.actuation > guard.MaxActuation:
		return facts, fmt.Errorf("--actuation: a lease has room for 0 to %v, not %v", guard.MaxActuation, f.actuation)
	}
	for _, text := range f.measured {
		var limit wattsFlag
		var speed percentFlag
		watts, percent, _ := strings.Cut(text, "=")
		if errors.Join(limit.Set(watts), speed.Set(percent)) != nil {
			return facts, fmt.Errorf("--measured: %q is not a limit and a speed, as in 500W=95%%", text)
		}
		facts.Trials = append(facts.Trials, &fit.Trial{Limit: site.Watts(limit), Speed: float64(speed)})
	}
	return facts, nil
}

// fromLogs gives the question the cases that logs allow, and returns what they assume.
func (f *planFlags) fromLogs(cmd *cobra.Command, q *plan.Question, read func() ([]analyze.Source, error)) ([]string, error) {
	facts, err := f.fit.facts(cmd, f.cap)
	if err != nil {
		return nil, err
	}
	if len(f.trials) > 0 && len(facts.Trials) > 0 {
		return nil, errors.New("give --trial or --measured, and not both")
	}
	sources, err := read()
	if err != nil {
		return nil, err
	}
	quick, slow, err := analyze.Describe(sources)
	if err != nil {
		return nil, err
	}
	for _, text := range f.trials {
		trial, err := f.readTrial(cmd, text, quick)
		if err != nil {
			return nil, fmt.Errorf("--trial: %w", err)
		}
		facts.Trials = append(facts.Trials, trial)
	}
	return fromWorkloads(cmd, q, quick, slow, facts)
}

// readTrial reads the logs that were taken under a limit, and from them gives the jobs of free their speeds.
func (f *planFlags) readTrial(cmd *cobra.Command, text string, free *analyze.Workload) (*fit.Trial, error) {
	var limit wattsFlag
	watts, pattern, _ := strings.Cut(text, "=")
	if limit.Set(watts) != nil || pattern == "" {
		return nil, fmt.Errorf("%q is not a limit and its logs, as in 500W='limited/*.csv'", text)
	}
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		return nil, fmt.Errorf("no file matches %q", pattern)
	}
	logs := logFlags{Options: f.logs.Options, separate: f.logs.separate}
	sources, err := logs.sources(cmd, paths)
	if err != nil {
		return nil, err
	}
	limited, _, err := analyze.Describe(sources)
	if err != nil {
		return nil, err
	}
	return fit.NewTrial(site.Watts(limit), free, limited)
}

func fromWorkloads(cmd *cobra.Command, q *plan.Question, quick, slow *analyze.Workload, facts fit.Facts) (assumed []string, err error) {
	facts.Slowdown = q.Slowdown
	fitted, err := fit.Fit(cmd.Context(), quick, slow, facts)
	if err != nil {
		return nil, err
	}
	q.Cases, q.Guess, q.NoSwing = []*scenario.Scenario{fitted.Cautious, fitted.Hopeful}, fitted.Guess, fitted.NoSwing
	q.Rivals = fitted.Rivals
	for _, sentence := range fitted.Assumed {
		assumed = append(assumed, remote.Plain(sentence))
	}
	return assumed, nil
}

// saveScenario writes the first case, with as many nodes as splay fits.
func saveScenario(path string, s *scenario.Scenario) error {
	text, err := s.JSON()
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o666)
}
