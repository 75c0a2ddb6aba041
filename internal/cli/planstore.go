//go:build linux

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"splay/internal/lab/plan"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

type planStoreFlags struct {
	units, workers int
	efficiency     percentFlag
	lag            time.Duration
	stopsAtOnce    bool
	save, output   string
}

func planStoreCommand() *cobra.Command {
	f := planStoreFlags{efficiency: 0.9}
	cmd := &cobra.Command{
		Use:   "store SCENARIO",
		Short: "Find what size of battery a site needs, and what it would save",
		Long: `Simulate a scenario with no store and with twelve sizes of one, and name the smallest that no
larger one beats by much. If the scenario has a store, the flags default to its figures.`,
		Example: "  splay plan store site.json --lag 5ms --save with-store.json",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.IntVar(&f.units, "units", 4, "its equal parts, of which one is kept spare")
	flags.Var(&f.efficiency, "efficiency", "the part of what it takes in that it gives back")
	flags.DurationVar(&f.lag, "lag", 2*time.Millisecond, "how long it takes to follow a step of the load")
	flags.BoolVar(&f.stopsAtOnce, "stops-at-once", false, "only its starts are late")
	flags.StringVar(&f.save, "save", "", "write the site, with the store that it needs, to this scenario `file`")
	flags.IntVar(&f.workers, "workers", runtime.GOMAXPROCS(0), "runs at a time")
	flags.StringVarP(&f.output, "output", "o", "text", "`format`: text or json")
	flags.SortFlags = false
	return cmd
}

// kind returns the store that the flags describe, over the scenario's own if it has one.
func (f *planStoreFlags) kind(cmd *cobra.Command, own *scenario.Store) scenario.Store {
	kind := *cmp.Or(own, &scenario.Store{})
	applies := func(flag string) bool { return own == nil || cmd.Flags().Changed(flag) }
	if applies("units") {
		kind.Units = f.units
	}
	if applies("efficiency") {
		kind.Efficiency = float64(f.efficiency)
	}
	if applies("lag") {
		kind.LagMS = float64(f.lag) / float64(time.Millisecond)
	}
	if applies("stops-at-once") {
		kind.StopsAtOnce = f.stopsAtOnce
	}
	kind.PowerW, kind.EnergyJ = 1, 1 // the plan tries its own
	return kind
}

func (f *planStoreFlags) run(cmd *cobra.Command, path string) error {
	if f.workers < 1 {
		return badInput(fmt.Errorf("--workers: must be at least 1, not %d", f.workers))
	}
	s, err := scenario.Load(path)
	if err := cmp.Or(err, checkOutput(f.output)); err != nil {
		return badInput(err)
	}
	q := &plan.StoreQuestion{Scenario: s, Kind: f.kind(cmd, s.Site.Store), Workers: f.workers}
	if err := q.Kind.Description().Check(); err != nil {
		return badInput(err)
	}
	line := newProgressLine(cmd)
	q.Progress = func(done float64) { line.show("%.0f%% simulated", 100*done) }
	p, err := plan.SizeStore(cmd.Context(), q)
	line.clear()
	if errors.Is(err, sim.ErrRefused) {
		return badInput(err)
	} else if err != nil {
		return err
	}
	if f.output == "json" {
		err = printJSON(cmd, p)
	} else {
		err = p.Print(cmd.OutOrStdout())
	}
	if f.save != "" {
		err = errors.Join(err, saveScenario(f.save, p.Scenario))
	}
	return err
}
