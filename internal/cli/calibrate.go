//go:build linux

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"splay/internal/base/durable"
	"splay/internal/base/wait"
	"splay/internal/daemon/agentd"
	"splay/internal/daemon/calibrate"
	"splay/internal/daemon/guardd"
	"splay/internal/daemon/nvml"
	"splay/internal/daemon/powermeter"
	"splay/internal/power/guard"
)

func calibrateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "calibrate -- COMMAND...",
		Short: "Measure how this node's accelerators obey their limits",
		Long: `Measure how this node's accelerators obey their limits, and print the hardware
section of its agent's configuration. If that has a node_meter, it measures base_w too.

Run it as root on an idle node whose agent is stopped. COMMAND must keep every
accelerator steadily busy until it is ended. For about a minute the node draws up
to its peak. If it is enrolled, the controllers first reserve that under the cap, until
its agent starts again. Otherwise the feed must have room for it. The limits are put
back however it ends.

It also tries each way of ballast, and records in the data directory the one that
works. An agent uses ballast only on the accelerators that this record names.`,
		Example: "  splay calibrate -- python3 burn.py",
		Args:    cobra.MinimumNArgs(1),
	}
	glance := nodeFlags(cmd)
	cycles := cmd.Flags().Int("cycles", 12, "how many times to step the limits down and up")
	cmd.Flags().SetInterspersed(false)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *cycles < 1 || *cycles > 1000 {
			return badInput(fmt.Errorf("--cycles: must be from 1 to 1000, not %d", *cycles))
		}
		if _, err := exec.LookPath(args[0]); err != nil {
			return badInput(err)
		}
		config, err := glance()
		if err != nil {
			return err
		}
		dir := config.DataDir
		node, err := nvml.Open()
		if err != nil {
			return err
		}
		bench, found, err := openBench(node)
		if err != nil {
			return err
		}
		bench.Meter, err = openMeter(cmd.Context(), &config.NodeMeter)
		if err != nil {
			return badInput(fmt.Errorf("node_meter.%w", err))
		}
		if err := durable.MkdirAll(dir); err != nil {
			return badInput(fmt.Errorf("the data directory: %w", err))
		}
		lock, err := guardd.Lock(dir)
		if err != nil {
			return fmt.Errorf("stop the node's agent first: %w", err)
		}
		defer func() { _ = lock.Close() }()
		if err := agentd.BorrowPeak(cmd.Context(), dir, node, config.Controllers); err != nil {
			return fmt.Errorf("the node would draw its peak, which the cap does not cover: %w", err)
		}
		own := agentd.OwnLimits(dir)
		if err := own.KeepPresets(node); err != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "the presets of power smoothing may not be given back:", err)
		}
		defer func() {
			if err := own.GiveBackPresets(node); err != nil {
				fmt.Fprintln(cmd.ErrOrStderr(), "not every accelerator has its preset of power smoothing back:", err)
			}
		}()
		backstop, err := startBackstop(dir, bench)
		if err != nil {
			return err
		}
		defer backstop.Dismiss()

		ctx, stop := untilDetached(cmd.Context())
		defer stop()
		ctx, fail := context.WithCancelCause(ctx)
		defer fail(nil)
		begun := time.Now()
		bench.Cycles, bench.Load = *cycles, (&load{until: ctx.Done(), command: args, output: cmd.ErrOrStderr(), ended: fail}).set
		bench.Now = func() time.Duration { return time.Since(begun) }
		hung := time.AfterFunc(hungAfter, func() { fail(errCardHangs) })
		defer hung.Stop()
		bench.Sleep = func(d time.Duration) error {
			hung.Reset(hungAfter)
			wait.For(ctx, d)
			return context.Cause(ctx)
		}
		bench.Progress = func(text string) { fmt.Fprintln(cmd.ErrOrStderr(), text) }
		report, err := runBench(ctx, bench, backstop)
		if err != nil {
			return err
		}
		report.Print(cmd.OutOrStdout())
		if report.Hardware.Actuation > guard.MaxActuation {
			return fmt.Errorf("a lease has room for an actuation of %v, so splay cannot run this node", guard.MaxActuation)
		}
		return found.RecordBallast(dir, nvml.Ballast(report.Way))
	}
	return cmd
}

// hungAfter is how long the calls to the cards between two samples may take.
const hungAfter = time.Minute

var errCardHangs = errors.New("an accelerator does not answer")

// runBench runs a bench, which cannot end while a card hangs. If it is late to once ctx has ended,
// the backstop puts back the limits of the cards that answer.
func runBench(ctx context.Context, bench *calibrate.Bench, backstop *guardd.Backstop) (*calibrate.Report, error) {
	var report *calibrate.Report
	done := make(chan error, 1)
	go func() {
		var err error
		report, err = bench.Run()
		done <- err
	}()
	late := make(chan struct{})
	defer context.AfterFunc(ctx, func() { time.AfterFunc(loadGrace+time.Second, func() { close(late) }) })()
	select {
	case err := <-done:
		return report, err
	case <-late:
		backstop.Trigger()
		return nil, fmt.Errorf("%w; the others have their limits back", errCardHangs)
	}
}

// untilDetached returns a context that also ends when the terminal goes, unless this runs under nohup,
// when the output can no longer be written, and on Ctrl-Z. Each would leave the cards at their peak.
func untilDetached(ctx context.Context) (context.Context, context.CancelFunc) {
	signals := []os.Signal{syscall.SIGPIPE, syscall.SIGTSTP, syscall.SIGQUIT}
	if !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	return signal.NotifyContext(ctx, signals...)
}

// startBackstop has the limits put back even if this process is killed.
func startBackstop(dir string, bench *calibrate.Bench) (*guardd.Backstop, error) {
	limits, err := bench.Present()
	if err != nil {
		return nil, err
	}
	return guardd.StartBackstop(dir, limits, nvml.PowerFloor)
}

// openBench opens the node's accelerators, all of which must answer.
func openBench(node nvml.Node) (*calibrate.Bench, *nvml.Survey, error) {
	found, err := nvml.Find(node)
	if err != nil {
		return nil, nil, err
	}
	bench := &calibrate.Bench{Hardware: found.Hardware, Sensors: node, Limits: node, Concurrent: true}
	for _, way := range []nvml.Ballast{nvml.PowerFloor, nvml.Filler} {
		burner, err := nvml.Open()
		if err != nil {
			return nil, nil, err
		}
		burner.UseBallast(way)
		bench.Ballast = append(bench.Ballast, calibrate.Way{Name: string(way), Limits: burner, Steered: way == nvml.Filler})
	}
	return bench, found, errors.Join(found.Errors...)
}

// openMeter opens the node's own meter, or returns nil if it has none.
func openMeter(ctx context.Context, config *powermeter.Config) (*calibrate.Meter, error) {
	if err := config.Check(); err != nil || !config.Given() {
		return nil, err
	}
	read, err := config.Open()
	if err != nil {
		return nil, err
	}
	return &calibrate.Meter{MeterSpec: config.Spec(), Read: func() (float64, error) { return read(ctx) }}, nil
}

// load is the operator's command, with every process that it starts.
type load struct {
	command []string
	until   <-chan struct{} // ends it, even if nothing stops it
	output  io.Writer
	ended   func(error) // is told if it ends by itself
	stop    func()
}

// loadGrace is how long a load has to end after SIGTERM.
const loadGrace = 5 * time.Second

func (l *load) set(on bool) error {
	if !on {
		l.stop()
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	cmd := exec.CommandContext(ctx, l.command[0], l.command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = l.output, l.output, loadGrace
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	if err := cmd.Start(); err != nil {
		cancel()
		return err
	}
	gone := make(chan struct{})
	go func() {
		select {
		case <-l.until:
			cancel()
		case <-gone:
		}
	}()
	go func() {
		defer close(gone)
		if err := cmd.Wait(); ctx.Err() == nil {
			l.ended(fmt.Errorf("the load ended before the measurements did: %w", cmp.Or(err, errors.New("exit status 0"))))
		}
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // whatever it has left behind
	}()
	l.stop = func() { cancel(); <-gone }
	return nil
}
