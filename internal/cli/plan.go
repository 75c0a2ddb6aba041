//go:build linux

package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"splay/internal/base/site"
	"splay/internal/base/units"
	"splay/internal/cli/analyze"
	"splay/internal/cli/smilog"
	"splay/internal/lab/plan"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// leastSample is the fewest accelerators on which a plan means anything.
const leastSample = 64

type planFlags struct {
	cap, limit         wattsFlag
	slowdown           percentFlag
	surge              string
	plot, save, output string
	sample, workers    int

	fit    fitFlags
	logs   logFlags
	trials []string
	// ofLogs are the flags of those three.
	ofLogs *pflag.FlagSet
}

func planCommand() *cobra.Command {
	var f planFlags
	cmd := &cobra.Command{
		Use:   "plan SCENARIO | LOG... --cap POWER",
		Short: "Find how many accelerators a cap can carry, and at what speed",
		Long: `Simulate a site's jobs on more and more accelerators under one cap, and print how many fit
at a slowdown: by nameplate, under an equal cap, under a fixed limit, and under splay.

The site is a scenario, or else power logs of nvidia-smi, dcgmi dmon, Prometheus or Grafana.
Logs do not show all that matters, so they give a range. A file of - is standard input.`,
		Example: `  splay plan scenarios/rough.json --cap 60MW --plot plan.svg
  splay plan logs/*.csv --cap 12MW --base 3kW --limit 550W`,
		Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, paths []string) error {
			return f.run(cmd, func(q *plan.Question) ([]string, error) { return f.fromFiles(cmd, q, paths) })
		},
	}
	f.add(cmd)
	flags := cmd.Flags()
	flags.StringVarP(&f.output, "output", "o", "text", "`format`: text or json")
	var ofLogs cobra.Command
	f.fit.add(&ofLogs)
	ofLogs.Flags().StringArrayVar(&f.trials, "trial", nil, "logs of the same jobs under a fixed limit, as `LIMIT=FILES`: 500W='limited/*.csv'; may be repeated")
	f.logs.add(&ofLogs)
	f.ofLogs = ofLogs.Flags()
	f.ofLogs.SortFlags = false
	flags.AddFlagSet(f.ofLogs)
	cmd.AddCommand(planShadowCommand(), planStoreCommand())
	return interruptible(cmd)[0]
}

// add gives cmd the flags that every plan has.
func (f *planFlags) add(cmd *cobra.Command) {
	f.slowdown = 0.05
	flags := cmd.Flags()
	flags.Var(&f.cap, "cap", "the site's cap; required with logs, and replaces a scenario's")
	flags.Var(&f.slowdown, "slowdown", "how much of their speed the jobs may lose, on average")
	flags.Var(&f.limit, "limit", "a fixed limit of your own for each accelerator, to compare")
	flags.StringVar(&f.surge, "surge", "1.25x10s", "the feed's short-time `rating`, or none; a scenario's own replaces the default")
	flags.StringVar(&f.plot, "plot", "", "plot speed and total work against accelerators in this SVG `file`")
	flags.StringVar(&f.save, "save", "", "write the site, with as many accelerators as splay fits, to this scenario `file`")
	flags.IntVar(&f.sample, "sample", plan.DefaultSample, "how many `accelerators` splay is simulated on; more take longer")
	flags.IntVar(&f.workers, "workers", runtime.GOMAXPROCS(0), "runs at a time")
	flags.SortFlags = false
}

// run makes a plan. describe gives the question its site, and returns what that assumes.
func (f *planFlags) run(cmd *cobra.Command, describe func(*plan.Question) ([]string, error)) error {
	q, err := f.question()
	if err != nil {
		return badInput(err)
	}
	assumed, err := describe(q)
	if cmd.Context().Err() != nil {
		return cmd.Context().Err()
	} else if err != nil {
		return badInput(err)
	}
	return f.answer(cmd, q, assumed)
}

// question checks the flags, and returns all that is asked but the site.
func (f *planFlags) question() (*plan.Question, error) {
	rating, err := units.ParseSurge(f.surge)
	switch {
	case err != nil:
		return nil, fmt.Errorf("--surge: %w", err)
	case f.slowdown < 0.001 || f.slowdown > 0.9:
		return nil, fmt.Errorf("--slowdown: must be from 0.1%% to 90%%, not %v", &f.slowdown)
	case f.sample < leastSample || f.sample > scenario.MaxNodes:
		return nil, fmt.Errorf("--sample: must be from %d to %d, not %d", leastSample, scenario.MaxNodes, f.sample)
	case f.workers < 1:
		return nil, fmt.Errorf("--workers: must be at least 1, not %d", f.workers)
	}
	q := &plan.Question{Slowdown: float64(f.slowdown), Limit: site.Watts(f.limit), Rating: rating, Sample: f.sample, Workers: f.workers}
	return q, checkOutput(f.output)
}

// fromFiles gives the question its site, and returns what that assumes.
func (f *planFlags) fromFiles(cmd *cobra.Command, q *plan.Question, paths []string) ([]string, error) {
	if len(paths)+len(f.logs.nodes) == 0 {
		return nil, errors.New("name a scenario, or one or more logs")
	}
	if len(paths) > 1 || len(f.logs.nodes) > 0 {
		return f.fromLogs(cmd, q, func() ([]analyze.Source, error) { return f.logs.sources(cmd, paths) })
	}
	// The file may be a pipe, so it is opened only once.
	file, err := openInput(cmd, paths[0])
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text := bufio.NewReader(file)
	start, _ := text.Peek(text.Size()) // an error comes again from the first read
	if smilog.IsOtherJSON(start) {
		return f.fromScenario(cmd, q, paths[0], text)
	}
	return f.fromLogs(cmd, q, func() ([]analyze.Source, error) {
		log, err := f.logs.parse(paths[0], text)
		return []analyze.Source{{Name: paths[0], Log: log}}, err
	})
}

func (f *planFlags) fromScenario(cmd *cobra.Command, q *plan.Question, path string, text io.Reader) ([]string, error) {
	s, err := scenario.Read(path, text)
	f.ofLogs.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && err == nil {
			err = fmt.Errorf("--%s: only for logs, and %s is a scenario; change its fields instead", flag.Name, path)
		}
	})
	if err != nil {
		return nil, err
	}
	warnOfSlowCards(cmd.ErrOrStderr(), s)
	if cmd.Flags().Changed("cap") {
		s.Site.CapW = float64(f.cap)
	}
	if s.Site.Surge != nil && !cmd.Flags().Changed("surge") {
		q.Rating = s.Rating()
	}
	q.Cases = []*scenario.Scenario{s}
	return []string{fmt.Sprintf("A node draws up to %v beside its accelerators, as node_base_w says.", site.Watts(s.Site.NodeBaseW))}, nil
}

// answer makes the plan, and prints and plots it.
func (f *planFlags) answer(cmd *cobra.Command, q *plan.Question, assumed []string) error {
	hardware := q.Cases[0].Hardware()
	if cmd.Flags().Changed("limit") && (q.Limit < hardware.Floor || q.Limit > hardware.Peak) {
		return badInput(fmt.Errorf("--limit: the accelerators take from %v to %v, not %v; with logs, --floor and --peak set those", hardware.Floor, hardware.Peak, q.Limit))
	}
	line := newProgressLine(cmd)
	q.Progress = func(done float64) { line.show("%.0f%% simulated", 100*done) }
	p, err := plan.Make(cmd.Context(), q)
	line.clear()
	if errors.Is(err, plan.ErrUnplannable) || errors.Is(err, sim.ErrRefused) {
		return badInput(err)
	} else if err != nil {
		return err
	}
	p.Assume(assumed)
	if f.output == "json" {
		err = printJSON(cmd, p)
	} else {
		err = p.Print(cmd.OutOrStdout())
	}
	if f.plot != "" {
		err = errors.Join(err, os.WriteFile(f.plot, p.SVG(), 0o666))
	}
	if f.save != "" {
		err = errors.Join(err, saveScenario(f.save, p.Scenario))
	}
	return err
}

// wattsFlag is a flag such as 60MW.
type wattsFlag float64

func (w *wattsFlag) Type() string   { return "power" }
func (w *wattsFlag) String() string { return fmt.Sprint(float64(*w)) }

func (w *wattsFlag) Set(text string) error {
	watts, err := units.ParseWatts(text)
	if watts > 1e11 {
		return errors.New("more than the limit of 100 GW")
	}
	*w = wattsFlag(watts)
	return err
}

// percentFlag is a flag such as 5%. The sign is required, since 0.5 could mean either.
type percentFlag float64

func (p *percentFlag) Type() string { return "percent" }

func (p *percentFlag) String() string {
	if *p == 0 {
		return "0" // which the help takes for no default
	}
	return fmt.Sprintf("%.4g%%", 100*float64(*p))
}

func (p *percentFlag) Set(text string) error {
	number, signed := strings.CutSuffix(text, "%")
	value, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if !signed || err != nil || !(value >= 0 && value <= 100) {
		return errors.New("write from 0% to 100%, with the sign")
	}
	*p = percentFlag(value / 100)
	return nil
}
