//go:build linux

package cli

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/base/units"
	"splay/internal/cli/remote"
	"splay/internal/cli/wiringfile"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/daemon/archive"
	"splay/internal/daemon/backupfile"
	"splay/internal/daemon/controllerd"
	"splay/internal/power/ramp"
)

// loadController reads the configuration of the controller that a command runs on.
type loadController func() (*controllerd.Config, error)

// found writes the state that build returns to the controller's empty data directory, and the history, which may be nil.
func found(cmd *cobra.Command, load loadController, history controllerd.History, build func(now site.Time, key *auth.Cluster) (*state.State, error)) error {
	config, err := load()
	if err != nil {
		return err
	}
	key, err := config.Key()
	if err != nil {
		return daemonError(err)
	}
	first, err := build(site.Time(time.Now().UnixNano()), key)
	if err != nil {
		return badInput(err)
	}
	for id := range config.Peers {
		if first.Allocators()[id] != "" {
			return badInput(fmt.Errorf("peers: %d is the id of an allocator in the backup; give that controller another", id))
		}
	}
	founding := controllerd.NewFounding(first.Encode())
	founding.History = history
	if err := controllerd.Found(config, founding); err != nil {
		return daemonError(err)
	}
	budget := "3 U"
	if set := first.Swing().Budget; set > 0 {
		budget = set.String()
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Founded a cluster of %d controllers in %s, with %d nodes and a cap of %v. The swing budget is %s a minute.\n"+
		"Start them all; the others need empty data directories.\n",
		len(config.Peers), config.DataDir, first.Total().Nodes, first.Book().Cap, budget)
	return handOverToken(cmd.OutOrStdout(), config, key, first.FounderEra())
}

// wiringFlag adds --wiring to a command, and returns a function that reads the file, or returns nil if none is given.
func wiringFlag(cmd *cobra.Command, usage string) func() (*state.Wiring, error) {
	path := cmd.Flags().String("wiring", "", usage)
	return func() (*state.Wiring, error) {
		if !cmd.Flags().Changed("wiring") {
			return nil, nil //nolint:nilnil // a site need have none
		}
		wiring, err := wiringfile.Read(*path)
		if err != nil {
			return nil, badInput(fmt.Errorf("--wiring: %w", err))
		}
		return wiring, nil
	}
}

// swingRequired is the refusal of a founding that chooses no swing budget. It takes the suggested budget.
const swingRequired = `required. It says how far the site's draw may rise or fall in a minute.

  --swing WATTS  a fixed budget. Give your grid operator's limit on the ramp, if there is one.
  --swing auto   3 U, which is three times the root of the running jobs' summed squared swings. It is small while
                 few jobs run, so a site that fills can take an hour, and one that drains can burn ballast for hours.

If your grid operator names no limit, try --swing %s for this cap.
"splay plan" suggests a figure for your own jobs, and "splay swing set" changes the budget at any time`

// foundingSwing reads the value of --swing. It returns nil for auto, which is what a new state has.
func foundingSwing(text string, siteCap site.Watts) (*state.SetSwing, error) {
	if text == "" {
		return nil, fmt.Errorf(swingRequired, units.Argument(ramp.SuggestedBudget(siteCap, 0)))
	}
	budget, err := units.ParseSwingBudget(text)
	switch {
	case err != nil || budget == 0:
		return nil, err
	case budget > state.NoCap:
		return nil, fmt.Errorf("%s is more than the limit of %v", text, site.Watts(state.NoCap))
	}
	return &state.SetSwing{Budget: new(site.Watts(budget))}, nil
}

func foundCommand(load loadController) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "found --cap WATTS --swing WATTS|auto",
		Short:   "Found a new cluster in this controller's empty data directory; run it on one controller only",
		Example: "  splay controller found --cap 60MW --swing 6MW",
		Args:    cobra.NoArgs,
	}
	capText := cmd.Flags().String("cap", "", "the site's power cap, such as 60MW (required)")
	swingText := cmd.Flags().String("swing", "", "how far the draw may move in a minute, such as 6MW, or auto for 3 U, which follows the jobs (required)")
	surgeText := cmd.Flags().String("surge", "none", remote.SurgeUsage)
	least := cmd.Flags().Float64("least-level", state.DefaultLeast, "admit a job only if every job could still compute at this `part` of peak")
	readWiring := wiringFlag(cmd, "a `file` that lists the nodes which may enrol; see splay wiring apply --help")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *capText == "" {
			return badInput(errors.New("--cap: required"))
		}
		watts, err := units.ParseWatts(*capText)
		if err != nil {
			return badInput(fmt.Errorf("--cap: %w", err))
		}
		surge, err := units.ParseSurge(*surgeText)
		if err != nil {
			return badInput(fmt.Errorf("--surge: %w", err))
		}
		swing, err := foundingSwing(*swingText, site.Watts(watts))
		if err != nil {
			return badInput(fmt.Errorf("--swing: %w", err))
		}
		wiring, err := readWiring()
		if err != nil {
			return err
		}
		if wiring == nil {
			wiring = &state.Wiring{}
		}
		return found(cmd, load, nil, func(now site.Time, key *auth.Cluster) (*state.State, error) {
			return genesis.Found(genesis.Site{At: now, Cap: site.Watts(watts), Surge: surge, Swing: swing, Least: *least, Wiring: *wiring}, key.ID())
		})
	}
	return cmd
}

// afterRestore is what an operator has left to do.
const afterRestore = `
The cluster comes up holding: the nodes that reach it go to their floors, and no job starts.
  1. Revoke again each token and node that was revoked after the backup. If people sign in, run "splay provider set"
     with your latest description. Nobody can until then, since a group may have lost its role after the backup.
  2. Check "splay cap", correct the caps, order any newer curtailment again, and run "splay cap confirm WATTS".
     If the site has no wiring, add --nodes and your own list of every machine that may be powered on.
  3. Check "splay jobs", cancel those that were cancelled or ran after the backup, and run "splay release".
`

// checkGeneration refuses a key that is older than some node's.
func checkGeneration(first *state.State, key *auth.Cluster) error {
	for node := range first.Nodes(0) {
		if node.Key > uint32(key.Newest().Generation()) {
			return fmt.Errorf("the cluster's key has been rotated since this %s was written, and node %s would not match it; use the latest", auth.KeyFile, node.Name)
		}
	}
	return nil
}

func restoreCommand(load loadController) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore BACKUP",
		Short: "Found a cluster that carries on from a backup; run it on one controller only",
		Long: `Found a cluster that carries on from a backup, in this controller's empty data directory.

Every controller of the old cluster must be stopped for good first. What happened after
the backup is forgotten. Without --wiring, a node that enrolled since then and is silent
has no watts reserved.
` + afterRestore,
		Args: cobra.ExactArgs(1),
	}
	readWiring := wiringFlag(cmd, "the `file` that lists the site's nodes now; each that the backup lacks counts at its peak")
	noHistory := cmd.Flags().Bool("no-history", false, "leave out the history of the draw, as when that part of the backup is damaged")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := os.Open(args[0])
		if err != nil {
			return badInput(err)
		}
		defer func() { _ = file.Close() }()
		wiring, err := readWiring()
		if err != nil {
			return err
		}
		var backup *backupfile.Backup
		history := func(keep func([]archive.Record) error) error {
			if err := backup.History(keep); err != nil {
				return badInput(fmt.Errorf("%s: the history cannot be restored, which --no-history leaves out: %w", args[0], err))
			}
			return nil
		}
		if *noHistory {
			history = nil
		}
		if err := found(cmd, load, history, func(now site.Time, key *auth.Cluster) (*state.State, error) {
			if backup, err = backupfile.Read(file, key); err != nil {
				return nil, err
			}
			first, err := genesis.Restore(backup.State, now, key.ID(), rand.Uint64())
			if err == nil && !backup.Sealed {
				err = checkGeneration(first, key)
			}
			if err == nil {
				err = genesis.Rewire(first, now, wiring)
			}
			if err != nil {
				return nil, fmt.Errorf("%s: %w", args[0], err)
			}
			return first, nil
		}); err != nil {
			return err
		}
		fmt.Fprint(cmd.OutOrStdout(), afterRestore)
		if state.KeyIDOf(backup.State) == 0 {
			fmt.Fprintln(cmd.ErrOrStderr(), "This backup is of an earlier release and names no key, so the key could not be checked. If no node comes back, it is the wrong one.")
		}
		return nil
	}
	return cmd
}
