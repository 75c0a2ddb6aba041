//go:build linux

package cli

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"splay/internal/base/auth"
	"splay/internal/cluster/controller"
	"splay/internal/lab/bench"
	"splay/internal/lab/harness"
	"splay/internal/lab/testbed"
	"splay/internal/power/lease"
)

// maxPort leaves room above it for every controller and allocator.
const maxPort = 65_000

// bedFlags say where a live benchmark runs.
type bedFlags struct {
	config testbed.Config
}

const standFromUsage = "have the nodes of a sealed site stand if it has this many"

func (f *bedFlags) add(cmd *cobra.Command) {
	flags, c := cmd.Flags(), &f.config
	flags.StringSliceVar(&c.Machines, "machines", nil, "spread the nodes over the `host:port` of these \"splay plant\" processes")
	flags.StringSliceVar(&c.ControllerMachines, "controller-machines", nil, "run the controllers on the `host:port` of these instead")
	flags.IntVar(&c.Allocators, "allocators", 0, allocatorsUsage)
	flags.IntVar(&c.StandFrom, "stand-from", controller.DefaultStandFrom, standFromUsage)
	flags.StringSliceVar(&c.AllocatorMachines, "allocator-machines", nil, "run the allocators on the `host:port` of these instead")
	flags.StringVar(&c.Credentials, "credentials", "", "the `directory` of credentials that those machines have")
	flags.IntVar(&c.AgentsPerProcess, "agents-per-process", 1, "with more than 1, agents run their guards themselves, unless an event may end or pause them")
	flags.DurationVar(&c.StartOver, "start-over", 0, "start the agents a feeder at a time, over this long")
	flags.IntVar(&c.Port, "port", 0, "the first controller's `port`; each takes two (default: any that are free)")
}

func (f *bedFlags) check() error {
	c := &f.config
	for _, address := range slices.Concat(c.Machines, c.ControllerMachines, c.AllocatorMachines) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return badInput(fmt.Errorf("--machines: %q is not host:port", address))
		}
	}
	switch {
	case c.AgentsPerProcess < 1:
		return badInput(fmt.Errorf("--agents-per-process: must be at least 1, not %d", c.AgentsPerProcess))
	case c.StartOver < 0:
		return badInput(fmt.Errorf("--start-over: must not be negative, as %v is", c.StartOver))
	case c.Port < 0 || c.Port > maxPort:
		return badInput(fmt.Errorf("--port: must be from 1 to %d, not %d", maxPort, c.Port))
	case len(c.ControllerMachines) > 0 && len(c.Machines) == 0:
		return badInput(errors.New("--controller-machines: needs --machines"))
	case len(c.AllocatorMachines) > 0 && (len(c.Machines) == 0 || c.Allocators == 0):
		return badInput(errors.New("--allocator-machines: needs --machines and --allocators"))
	case len(c.Machines) > 0 || c.Credentials != "":
		if _, err := auth.Load(c.Credentials); err != nil {
			return badInput(fmt.Errorf("--credentials: %w", err))
		}
	}
	return checkAllocators(c.Allocators)
}

const allocatorsUsage = "serve the leases from this many allocators, beside the controllers"

func checkAllocators(count int) error {
	if count < 0 || count > lease.MaxAllocators {
		return badInput(fmt.Errorf("--allocators: must be from 0 to %d, not %d", lease.MaxAllocators, count))
	}
	return nil
}

// within calls run with a fresh directory under out, on the same disk as the
// records. Afterwards it keeps the processes' logs, in out/logs, and nothing else.
func (f *bedFlags) within(out string, run func(testbed.Config) error) (err error) {
	config := f.config
	if config.Dir, err = os.MkdirTemp(out, "site-"); err != nil {
		return badInput(fmt.Errorf("--out: %w", err))
	}
	if config.Credentials == "" {
		config.Credentials = config.Dir
	}
	if err = run(config); errors.Is(err, testbed.ErrRefused) {
		return badInput(errors.Join(err, os.RemoveAll(config.Dir)))
	}
	kept := filepath.Join(out, "logs")
	err = errors.Join(err, os.MkdirAll(kept, 0o777))
	entries, _ := os.ReadDir(config.Dir) // RemoveAll reports the same fault
	for _, entry := range entries {
		if name := entry.Name(); filepath.Ext(name) == ".log" {
			err = errors.Join(err, os.Rename(filepath.Join(config.Dir, name), filepath.Join(kept, name)))
		}
	}
	return errors.Join(err, os.RemoveAll(config.Dir))
}

func benchCommand() *cobra.Command {
	var (
		files scenarioFlags
		bed   bedFlags
	)
	cmd := &cobra.Command{
		Use:   "bench SCENARIO --out DIR",
		Short: "Run a scenario on real processes, sockets and disks, and check every promise",
		Long: `Run a scenario in real time on real controllers, agents and guards, with simulated
accelerators as the meter, and write power.csv, jobs.csv, attempts.csv, summary.json
and the logs.

Exits 0 if every promise held, 1 if one broke, and 2 on bad input.`,
		Example: "  splay bench scenarios/small.json --out run --record-grants",
	}
	files.add(cmd)
	bed.add(cmd)
	recordGrants := cmd.Flags().Bool("record-grants", false, "also write grants.csv, a row for each renewal")
	guards := cmd.Flags().Bool("hit-guards", false, "aim the kills and pauses of nodes at their guards, not their agents")
	clients := cmd.Flags().Uint16("clients", 0, "submit through this many clients, each one job at a time, and report their rate")
	reads := cmd.Flags().Bool("reads", false, "time the API's reads, and the age of telemetry")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := bed.check(); err != nil {
			return err
		}
		s, err := files.load(cmd, args[0])
		if err != nil {
			return err
		}
		defer files.release()
		var result *bench.Result
		line := newProgressLine(cmd)
		err = bed.within(files.out, func(config testbed.Config) error {
			return files.recording(*recordGrants, func(grants io.Writer) (err error) {
				config.Scenario = s
				result, err = bench.Run(cmd.Context(), bench.Options{
					Config: config, Guards: *guards, Clients: int(*clients), Reads: *reads, Grants: grants,
					Progress: func(now time.Duration) { line.show("%.0f of %g s", now.Seconds(), s.DurationS) },
				})
				return err
			})
		})
		if line.clear(); err != nil {
			return err
		}
		summary := result.Judge()
		if err := result.Write(files.out, summary); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s live, seed %d: %g s on %d nodes and %d controllers; records in %s\n%s",
			filepath.Base(args[0]), s.Seed, s.DurationS, s.Site.Nodes, s.Site.Controllers, files.out, result.Findings())
		return verdict(cmd, summary)
	}
	return cmd
}

func plantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plant --credentials DIR",
		Short: "Lend this machine to `splay bench --machines`",
		Long: `Lend this machine to "splay bench --machines": simulate its share of the accelerators,
and run its share of the agents and controllers. The caller must have the same credentials,
made by "splay init" for benchmarks only. Controllers keep their disks under $TMPDIR.

If a machine that has no nodes fails, the run goes on. Start this command
again, and they rejoin from their disks.`,
		Args: cobra.NoArgs,
	}
	listen := cmd.Flags().String("listen", ":7700", "`address` to listen on")
	credentials := cmd.Flags().String("credentials", "", "`directory` of the credentials (required)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if _, err := auth.Load(*credentials); err != nil {
			return badInput(fmt.Errorf("--credentials: %w", err))
		}
		return testbed.Listen(cmd.Context(), *listen, *credentials)
	}
	// The processes of a test bed. They alone can have faults imposed, and only by their parent.
	cmd.AddCommand(
		&cobra.Command{Use: "machine CREDENTIALS", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
			return testbed.ServeMachine(cmd.Context(), args[0])
		}},
		&cobra.Command{Use: string(testbed.Controller), Aliases: []string{string(testbed.Allocator)}, Hidden: true, RunE: func(cmd *cobra.Command, _ []string) error { return harness.RunController(cmd.Context()) }},
		&cobra.Command{Use: string(testbed.Agent), Hidden: true, RunE: func(cmd *cobra.Command, _ []string) error { return harness.RunAgents(cmd.Context()) }},
	)
	return cmd
}
