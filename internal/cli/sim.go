//go:build linux

package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"splay/internal/cluster/controller"
	"splay/internal/lab/policy"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
	"splay/internal/power/guard"
)

// scenarioFlags are those of every command that runs a scenario.
type scenarioFlags struct {
	out  string
	seed int64
	held *os.File // out, locked against other runs
}

func (f *scenarioFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.out, "out", "", "`directory` for the results (required)")
	cmd.Flags().Int64Var(&f.seed, "seed", 0, "seed of every random draw, in place of the file's")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) != 1 {
			return badInput(fmt.Errorf("want one scenario file, not %d arguments: %s", len(args), cmd.UseLine()))
		}
		return nil
	}
}

// load reads the scenario, and only if that is sound makes the directory and holds it until release.
func (f *scenarioFlags) load(cmd *cobra.Command, path string) (*scenario.Scenario, error) {
	if f.out == "" {
		return nil, badInput(errors.New("--out: required"))
	}
	s, err := scenario.Load(path)
	if err != nil {
		return nil, badInput(err)
	}
	if cmd.Flags().Changed("seed") {
		s.Seed = f.seed
	}
	warnOfSlowCards(cmd.ErrOrStderr(), s)
	if err := os.MkdirAll(f.out, 0o777); err != nil {
		return nil, badInput(fmt.Errorf("--out: %w", err))
	}
	if f.held, err = os.Open(f.out); err != nil {
		return nil, badInput(fmt.Errorf("--out: %w", err))
	}
	// Any other error is from a file system that cannot lock a directory.
	if errors.Is(unix.Flock(int(f.held.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		f.release()
		return nil, badInput(fmt.Errorf("--out: another run is writing in %s", f.out))
	}
	return s, nil
}

func (f *scenarioFlags) release() { _ = f.held.Close() } // nothing was written through it

func checkPolicy(flag, name string) error {
	if !slices.Contains(policy.Names, name) {
		return badInput(fmt.Errorf("%s: %q is not one of %s", flag, name, strings.Join(policy.Names, ", ")))
	}
	return nil
}

type simFlags struct {
	scenarioFlags
	policy, profile     string
	grants              bool
	workers, allocators int
	standFrom           int
}

func simCommand() *cobra.Command {
	var f simFlags
	cmd := &cobra.Command{
		Use:   "sim SCENARIO --out DIR",
		Short: "Run a scenario in virtual time, and check every promise",
		Long: `Run a scenario in virtual time on splay's own controllers, Raft, allocators, agents
and guards, and write power.csv, jobs.csv, attempts.csv and summary.json. A seed replays
byte for byte.

Exits 0 if every promise held, 1 if one broke, and 2 on bad input.`,
		Example: "  splay sim scenarios/small.json --out run\n  splay sim scenarios/twins-lag.json --out run --policy reactive",
		RunE:    func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	f.add(cmd)
	cmd.Flags().StringVar(&f.policy, "policy", "splay", strings.Join(policy.Names, ", "))
	cmd.Flags().BoolVar(&f.grants, "record-grants", false, "also write grants.csv, a row for each renewal")
	cmd.Flags().IntVar(&f.workers, "workers", min(max(runtime.GOMAXPROCS(0)/4, 1), 8), "cores to use, best idle ones; the records do not depend on it")
	cmd.Flags().IntVar(&f.allocators, "allocators", 0, allocatorsUsage)
	cmd.Flags().IntVar(&f.standFrom, "stand-from", controller.DefaultStandFrom, standFromUsage)
	cmd.Flags().StringVar(&f.profile, "cpu-profile", "", "write a CPU profile to this `file`")
	return cmd
}

func (f *simFlags) run(cmd *cobra.Command, path string) error {
	if err := checkAllocators(f.allocators); err != nil {
		return err
	}
	if err := checkPolicy("--policy", f.policy); err != nil {
		return err
	}
	if f.workers < 1 {
		return badInput(fmt.Errorf("--workers: must be at least 1, not %d", f.workers))
	}
	s, err := f.load(cmd, path)
	if err != nil {
		return err
	}
	defer f.release()
	if f.profile != "" {
		file, err := os.Create(f.profile)
		if err != nil {
			return badInput(fmt.Errorf("--cpu-profile: %w", err))
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	sim.PreferHugePages()
	began := time.Now()
	run, err := f.simulate(cmd, s)
	if err != nil {
		return err
	}
	took, summary := time.Since(began).Seconds(), run.Judge()
	if err := run.Write(f.out, summary); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s under %s, seed %d: %g s simulated in %.1f s (%.1f× real time); records in %s\n",
		filepath.Base(path), f.policy, s.Seed, s.DurationS, took, s.DurationS/took, f.out)
	return verdict(cmd, summary)
}

// verdict prints a run's summary, and fails if a promise broke.
func verdict(cmd *cobra.Command, summary *record.Summary) error {
	if err := summary.Print(cmd.OutOrStdout()); err != nil || summary.Held() {
		return err
	}
	return fmt.Errorf("promises broken: %s", strings.Join(summary.Broken(), ", "))
}

func (f *simFlags) simulate(cmd *cobra.Command, s *scenario.Scenario) (*record.Run, error) {
	began, line := time.Now(), newProgressLine(cmd)
	defer line.clear()
	options := sim.Options{Workers: min(f.workers, runtime.GOMAXPROCS(0)), Allocators: f.allocators, StandFrom: f.standFrom}
	options.Progress = func(now time.Duration) {
		line.show("%.0f of %g s, at %.1f× real time", now.Seconds(), s.DurationS, now.Seconds()/time.Since(began).Seconds())
	}
	var run *record.Run
	err := f.recording(f.grants, func(grants io.Writer) (err error) {
		options.Grants = grants
		if run, err = policy.Run(cmd.Context(), f.policy, s, options); errors.Is(err, sim.ErrRefused) {
			return badInput(err)
		}
		return err
	})
	return run, err
}

// recording calls run with the writer of grants.csv, or nil. It leaves that file in step with
// the other records to come: an earlier run's is replaced or removed, but only once this one has ended.
func (f *scenarioFlags) recording(grants bool, run func(grants io.Writer) error) error {
	path := filepath.Join(f.out, "grants.csv")
	partial, err := os.Create(path + ".partial")
	if err != nil {
		return badInput(fmt.Errorf("--out: %w", err))
	}
	defer os.Remove(partial.Name())
	var to io.Writer
	if grants {
		to = partial
	}
	if err := errors.Join(run(to), partial.Close()); err != nil {
		return err
	}
	if grants {
		return os.Rename(partial.Name(), path)
	}
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// warnOfSlowCards explains a run in which nodes can hardly leave their floor. The
// run is still made, since the comparison policies hold no lease.
func warnOfSlowCards(out io.Writer, s *scenario.Scenario) {
	for node := range s.Site.Nodes {
		if actuation := s.HardwareOf(node).Actuation; actuation > guard.MaxActuation {
			fmt.Fprintf(out, "warning: an actuation_ms of %d does not fit a lease of 500 ms, which has room for %d; "+
				"splay will keep such nodes at or near their floor, and a real agent would refuse to start\n",
				actuation.Milliseconds(), guard.MaxActuation.Milliseconds())
			return
		}
	}
}
