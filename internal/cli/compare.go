//go:build linux

package cli

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"splay/internal/lab/compare"
	"splay/internal/lab/policy"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

const (
	mostSeeds = 100
	mostLags  = 100
)

// batchFlags are those of the commands that simulate a scenario many times.
type batchFlags struct {
	scenarioFlags
	batch compare.Batch
}

func (f *batchFlags) add(cmd *cobra.Command, policies []string, seeds int) {
	f.scenarioFlags.add(cmd)
	cmd.Flags().StringSliceVar(&f.batch.Policies, "policies", policies, "policies to run")
	cmd.Flags().IntVar(&f.batch.Seeds, "seeds", seeds, "how many seeds to run, from the first on; the worst is shown")
	cmd.Flags().IntVar(&f.batch.Parallel, "workers", runtime.GOMAXPROCS(0), "runs at a time")
}

// findings are what a batch has to say.
type findings interface{ Print(w io.Writer) error }

// run checks the flags, loads the scenario, and prints what do reports.
func (f *batchFlags) run(cmd *cobra.Command, path string, do func(*scenario.Scenario) (findings, error)) error {
	b := &f.batch
	for i, name := range b.Policies {
		if err := checkPolicy("--policies", name); err != nil {
			return err
		}
		if slices.Contains(b.Policies[:i], name) {
			return badInput(fmt.Errorf("--policies: %s is named twice", name))
		}
	}
	switch {
	case len(b.Policies) == 0:
		return badInput(errors.New("--policies: name at least one"))
	case b.Seeds < 1 || b.Seeds > mostSeeds:
		return badInput(fmt.Errorf("--seeds: must be from 1 to %d, not %d", mostSeeds, b.Seeds))
	case b.Parallel < 1:
		return badInput(fmt.Errorf("--workers: must be at least 1, not %d", b.Parallel))
	}
	s, err := f.load(cmd, path)
	if err != nil {
		return err
	}
	defer f.release()
	line := newProgressLine(cmd)
	b.Dir, b.Progress = f.out, func(done float64) { line.show("%.0f%% simulated", 100*done) }
	report, err := do(s)
	line.clear()
	if errors.Is(err, sim.ErrRefused) {
		return badInput(err)
	} else if err != nil {
		return err
	}
	if err := report.Print(cmd.OutOrStdout()); err != nil {
		return err
	}
	seeds := fmt.Sprint("seed ", s.Seed)
	if b.Seeds > 1 {
		seeds = fmt.Sprintf("the worst of seeds %d to %d", s.Seed, s.Seed+int64(b.Seeds)-1)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "simulated; %s; plots and records in %s\n", seeds, f.out)
	if table, ok := report.(*compare.Report); ok && slices.ContainsFunc(table.Results, func(r compare.Result) bool { return r.Policy == "splay" && len(r.Broken) > 0 }) {
		return errors.New("splay broke a promise")
	}
	return nil
}

func compareCommand() *cobra.Command {
	var f batchFlags
	cmd := &cobra.Command{
		Use:   "compare SCENARIO --out DIR",
		Short: "Simulate a scenario under every policy, side by side",
		Long: `Simulate a scenario under splay and under the usual ways of capping, print the
results beside the roofline, and plot the draw, the coherence, and goodput
against swing. Exits 1 only if splay itself broke a promise.`,
		Example: "  splay compare scenarios/small.json --out compared",
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.run(cmd, args[0], func(s *scenario.Scenario) (findings, error) {
				return f.batch.Compare(cmd.Context(), s)
			})
		},
	}
	f.add(cmd, policy.Names, 3)
	return cmd
}

func sweepCommand() *cobra.Command {
	var f batchFlags
	var name string
	var values []float64
	var names []string
	for _, lag := range compare.Lags {
		names = append(names, lag.Name)
	}
	cmd := &cobra.Command{
		Use:   "sweep SCENARIO --out DIR",
		Short: "Plot swing and goodput against a lag",
		Long: `Simulate a scenario at one value of a lag after another, and plot the swing and the
goodput against it. Exits 1 only if splay itself broke a promise.`,
		Example: "  splay sweep scenarios/twins-lag.json --out swept\n  splay sweep scenarios/small.json --out swept --lag sensor --values 0,0.5,1",
		RunE: func(cmd *cobra.Command, args []string) error {
			which := slices.Index(names, name)
			if which < 0 {
				return badInput(fmt.Errorf("--lag: %q is not one of %s", name, strings.Join(names, ", ")))
			}
			lag := &compare.Lags[which]
			if len(values) == 0 {
				values = lag.Usual
			}
			values = slices.Compact(slices.Sorted(slices.Values(values)))
			if longest := scenario.MaxLagMS / 1000.0; len(values) > mostLags || !(values[0] >= 0 && values[len(values)-1] <= longest) {
				return badInput(fmt.Errorf("--values: want at most %d lags, each from 0 to %g seconds", mostLags, longest))
			}
			return f.run(cmd, args[0], func(s *scenario.Scenario) (findings, error) {
				return f.batch.Sweep(cmd.Context(), s, lag, values)
			})
		},
	}
	f.add(cmd, []string{"reactive", "splay"}, 1)
	cmd.Flags().StringVar(&name, "lag", names[0], "the lag to vary: "+strings.Join(names, ", "))
	cmd.Flags().Float64SliceVar(&values, "values", nil, "its values in `seconds` (default: a range that suits it)")
	return cmd
}
