package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"splay/internal/base/units"
	"splay/internal/cli/analyze"
	"splay/internal/cli/remote"
)

// planFlags say what a scenario needs and logs do not show.
type planFlags struct {
	path                          string
	cap, base, peak, floor, surge string
	nodes, perNode                int
}

func (f *planFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.path, "scenario", "", "also write a scenario of the site to this new `file`, for splay compare")
	flags.StringVar(&f.cap, "cap", "", "the feed's `power`, such as 2MW; a scenario needs it")
	flags.StringVar(&f.surge, "surge", "", "the feed's short-time `rating`, such as 1.25x10s")
	flags.IntVar(&f.nodes, "nodes", 0, "the `number` of nodes behind the feed (default: those that were logged)")
	flags.IntVar(&f.perNode, "gpus-per-node", 0, "the `number` of GPUs in a node (default: those of the largest log)")
	flags.StringVar(&f.base, "base", "", "the `power` that a node draws beside its GPUs (default 0)")
	flags.StringVar(&f.peak, "peak", "", "a GPU's highest limit, as a `power` (default: the most that a job drew)")
	flags.StringVar(&f.floor, "floor", "", "a GPU's lowest limit, as a `power` (default: 30% of the highest)")
}

func (f *planFlags) parse() (plan analyze.Plan, err error) {
	switch {
	case f.path == "" && *f != planFlags{}:
		return plan, errors.New("the flags that describe the site are for a scenario: give --scenario FILE too")
	case f.path != "" && f.cap == "":
		return plan, errors.New("--cap: a scenario needs the feed's power, which logs do not show")
	}
	plan.Nodes, plan.PerNode = f.nodes, f.perNode
	for _, flag := range []struct {
		name, text string
		watts      *float64
	}{{"cap", f.cap, &plan.CapW}, {"base", f.base, &plan.BaseW}, {"peak", f.peak, &plan.PeakW}, {"floor", f.floor, &plan.FloorW}} {
		if *flag.watts, err = units.ParseWatts(cmp.Or(flag.text, "0")); err != nil {
			return plan, fmt.Errorf("--%s: %w", flag.name, err)
		}
	}
	if plan.Surge, err = units.ParseSurge(cmp.Or(f.surge, "none")); err != nil {
		return plan, fmt.Errorf("--surge: %w", err)
	}
	return plan, nil
}

// write replaces no file, since the name may be that of a log, or of a scenario that has been corrected by hand.
func (f *planFlags) write(cmd *cobra.Command, result *analyze.Result, plan analyze.Plan) error {
	s, assumed, err := result.Scenario(plan)
	if err != nil {
		return badInput(fmt.Errorf("no scenario was written: %w", err))
	}
	text, err := s.JSON()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return badInput(fmt.Errorf("--scenario: %w", err))
	}
	_, err = file.Write(append(text, '\n'))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	notes, path := cmd.ErrOrStderr(), remote.Plain(f.path)
	fmt.Fprintf(notes, "\nWrote %s, with %d busy GPUs. It assumes that:\n", path, s.Busy())
	for _, assumption := range assumed {
		fmt.Fprintln(notes, "  -", assumption)
	}
	fmt.Fprintf(notes, "To see what splay would gain: splay compare %s --gain --out gain\n", path)
	return nil
}
